package dev.tideline.sql.bind;

import dev.tideline.columns.Column;
import dev.tideline.columns.Type;
import dev.tideline.plan.AggregateCall;
import dev.tideline.plan.Expression;
import dev.tideline.plan.Expression.Call;
import dev.tideline.plan.Expression.Reference;
import dev.tideline.plan.Expressions;
import dev.tideline.plan.Frame;
import dev.tideline.plan.Function;
import dev.tideline.plan.Plan;
import dev.tideline.plan.SortKey;
import dev.tideline.plan.WindowCall;
import dev.tideline.sql.typing.Literals;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.function.IntUnaryOperator;

/** Collects the calls over one partitioning and order, then adds them to a relation as a single step. */
final class WindowStep {
    /** @param sources the {@link NaturalOrders} that it stands for, if no ORDER BY gave it */
    record Key(Expression value, boolean descending, boolean nullsFirst, Set<Integer> sources) {
        Key(Expression value, boolean descending, boolean nullsFirst) {
            this(value, descending, nullsFirst, Set.of());
        }

        boolean isNatural() {
            return !sources.isEmpty();
        }

        static Key ascending(Expression value) {
            return new Key(value, false, false);
        }

        Key of(Expression other) {
            return new Key(other, descending, nullsFirst, sources);
        }

        SortKey at(int column) {
            return new SortKey(column, descending, nullsFirst);
        }
    }

    private final Binding binding;
    private final List<Expression> partition;
    private final List<Key> order;
    /** Until the step is added, calls number their columns by position in this list. */
    private final List<Expression> operands = new ArrayList<>();

    private final Map<WindowCall, Reference> calls = new LinkedHashMap<>();

    WindowStep(Binding binding, List<Expression> partition, List<Key> order) {
        this.binding = binding;
        this.partition = partition;
        this.order = order;
    }

    /** Keeps some of the first rows of each partition. */
    static Relation firstRows(Relation rows, List<Expression> partition, List<Key> order, long skipped, long last) {
        WindowStep step = new WindowStep(rows.binding(), partition, order);
        Expression number = step.position(WindowCall.Position.Kind.ROW_NUMBER);
        Expression notTooLate = Expressions.test(Function.LESS_OR_EQUAL, number, Literals.bigint(last));
        Expression notTooEarly = Expressions.test(Function.GREATER, number, Literals.bigint(skipped));
        return step.over(rows).filter(skipped == 0 ? notTooLate : Expressions.and(List.of(notTooEarly, notTooLate)));
    }

    /** Keeps the first rows, and their peers. */
    static Relation firstRanks(Relation rows, List<Key> order, long last) {
        WindowStep step = new WindowStep(rows.binding(), List.of(), order);
        Expression rank = step.position(WindowCall.Position.Kind.RANK);
        return step.over(rows).filter(Expressions.test(Function.LESS_OR_EQUAL, rank, Literals.bigint(last)));
    }

    int operand(Expression value) {
        if (!operands.contains(value)) {
            operands.add(value);
        }
        return operands.indexOf(value);
    }

    Expression position(WindowCall.Position.Kind kind) {
        return add(new WindowCall.Position(kind, new Column(kind.name().toLowerCase(Locale.ROOT), Type.BIGINT, false)));
    }

    Expression pick(String name, Expression value, long index, Frame frame) {
        return add(new WindowCall.Pick(operand(value), index, frame, new Column(name, value.type(), true)));
    }

    Expression total(Measure measure, Frame frame) {
        return total(measure.function().toString().toLowerCase(Locale.ROOT), measure, frame);
    }

    Expression total(String name, Measure measure, Frame frame) {
        List<Integer> arguments =
                measure.arguments().stream().map(this::operand).toList();
        Column result = new Column(name, measure.type(), true);
        return add(new WindowCall.Total(new AggregateCall(measure.function(), arguments, result), frame));
    }

    private Expression add(WindowCall call) {
        return calls.computeIfAbsent(
                call, _ -> new Reference(binding.freshNumber(), call.result().type()));
    }

    boolean hasKeys() {
        return !partition.isEmpty() || !order.isEmpty();
    }

    /** Adds a window that the query wrote. It takes peers in the order that they have, and passes that order on. */
    Relation keepingOrder(Relation source) {
        // A sort in PostgreSQL need not leave ties as they came, so nobody can lean on a natural order among them.
        ImpliedOrder after = hasKeys() ? source.order().asWritten().resorted(partition, order) : source.order();
        if (after.isEmpty() || calls.keySet().stream().noneMatch(WindowCall::tellsPeersApart)) {
            return over(source).withOrder(after);
        }
        binding.naturalOrders().need(after.keys());
        // Ties that remain are settled here once, so that a LIMIT above takes the rows that were numbered first.
        Expression number = position(WindowCall.Position.Kind.ROW_NUMBER);
        int own = partition.size() + order.size();
        return over(source, after.keys().subList(own, after.keys().size())).withOrder(after.then(number));
    }

    Relation over(Relation source) {
        return over(source, List.of());
    }

    /** In a correlated subquery, the rows for different outer rows are kept in different partitions. */
    private Relation over(Relation source, List<Key> tieBreakers) {
        partition.forEach(this::operand);
        order.forEach(key -> operand(key.value()));
        tieBreakers.forEach(key -> operand(key.value()));
        Relation.With computed = source.compute(operands);
        Relation equated = Decorrelation.equated(computed.relation());
        Relation.With sides = equated.compute(equated.correlations().stream()
                .filter(correlation -> !Decorrelation.isOuter(correlation, equated))
                .map(equality -> ((Call) equality).arguments().getFirst())
                .toList());
        Relation input = sides.relation();
        IntUnaryOperator column = operand -> input.position(computed.values().get(operand));
        List<Integer> partitionColumns = new ArrayList<>();
        partition.forEach(value -> partitionColumns.add(column.applyAsInt(operand(value))));
        sides.values().forEach(side -> partitionColumns.add(input.position(side)));
        java.util.function.Function<Key, SortKey> sortKey = key -> key.at(column.applyAsInt(operand(key.value())));
        Plan window = new Plan.Window(
                input.plan(),
                partitionColumns,
                order.stream().map(sortKey).toList(),
                tieBreakers.stream().map(sortKey).toList(),
                calls.keySet().stream().map(call -> call.remap(column)).toList());
        List<Reference> variables = new ArrayList<>(input.variables());
        variables.addAll(calls.values());
        return new Relation(binding, window, variables, onPartitions(equated, sides.values()), false, source.order());
    }

    /** Over the columns that tell partitions apart, a correlation is seen to keep or drop whole ones. */
    private static List<Expression> onPartitions(Relation equated, List<Expression> sides) {
        Iterator<Expression> side = sides.iterator();
        List<Expression> correlations = new ArrayList<>();
        for (Expression correlation : equated.correlations()) {
            correlations.add(
                    !Decorrelation.isOuter(correlation, equated) && correlation instanceof Call equality
                            ? Expressions.test(
                                    equality.function(),
                                    side.next(),
                                    equality.arguments().getLast())
                            : correlation);
        }
        return correlations;
    }
}
