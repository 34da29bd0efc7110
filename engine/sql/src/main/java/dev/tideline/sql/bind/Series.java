package dev.tideline.sql.bind;

import dev.tideline.columns.Column;
import dev.tideline.columns.SqlException;
import dev.tideline.columns.SqlState;
import dev.tideline.columns.Type;
import dev.tideline.columns.table.Table;
import dev.tideline.plan.Casts;
import dev.tideline.plan.Expression;
import dev.tideline.plan.Expression.Literal;
import dev.tideline.plan.Expressions;
import dev.tideline.plan.Function;
import dev.tideline.plan.JoinKind;
import dev.tideline.plan.Plan;
import dev.tideline.plan.Plans;
import dev.tideline.plan.function.CallLimits;
import dev.tideline.plan.source.SeriesSource;
import dev.tideline.sql.tree.ExpressionNode.FunctionCall;
import dev.tideline.sql.typing.Arithmetic;
import dev.tideline.sql.typing.Coercions;
import dev.tideline.sql.typing.Conditions;
import dev.tideline.sql.typing.FixedLengths;
import dev.tideline.sql.typing.Intervals;
import dev.tideline.sql.typing.Literals;
import dev.tideline.sql.typing.Times;
import dev.tideline.sql.typing.TypedExpression;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;

/** generate_series. Constant integers are a list, or a table source if they are many. The rest is a recursion. */
final class Series {
    static final String NAME = "generate_series";

    private static final int LONGEST_LIST = 4096;

    /** A sort reads the whole series, and a longer one may be there to stand for no end. */
    private static final long LONGEST_ORDERED = 100_000_000;

    private Series() {}

    static Result bind(Scope outer, FunctionCall call) {
        Binding binding = outer.binding();
        Block first = new Block(Relation.unit(binding));
        Result bounds = binding.draws().once(() -> arguments(outer, first, call));
        if (first.hasDrawn() && bounds.isCorrelated()) {
            bounds = drawnForEachRow(outer, call, bounds);
        }
        List<TypedExpression> terms = bounds.terms();
        List<Expression> arguments = typed(terms).stream().map(binding::fold).toList();
        Literal step = stepOf(arguments, binding);
        Relation.With series = step.type().isInteger()
                        && arguments.get(0) instanceof Literal(Long start, Type type)
                        && arguments.get(1) instanceof Literal(Long stop, Type _)
                        && step.value() instanceof Long stride
                ? counted(binding, start, stop, stride, type)
                : stepped(bounds.relation().compute(arguments.subList(0, 2)), step);
        Result plain =
                Result.of(series.relation(), List.of(NAME), series.values()).computed();
        if (series.relation().plan() instanceof Plan.Scan scan
                && ((SeriesSource) scan.source()).count() > LONGEST_ORDERED) {
            return plain;
        }
        boolean descends = Expressions.isTrue(binding.fold(compareWithZero(Function.LESS, step)));
        return binding.naturalOrders().of(call, plain, () -> plain, descends);
    }

    /** Whether a call with these arguments can be had as an array, as other functions that return rows can. */
    static boolean isOfIntegers(List<TypedExpression> terms) {
        return terms.stream()
                .allMatch(term -> !(term instanceof TypedExpression.Typed(Expression value))
                        || value.type().isInteger());
    }

    /** Whether integers are constants, and give too many values for an array. */
    static boolean isLong(List<TypedExpression> terms, Binding binding) {
        List<Expression> arguments = typed(terms).stream().map(binding::fold).toList();
        return arguments.get(0) instanceof Literal(Long start, Type _)
                && arguments.get(1) instanceof Literal(Long stop, Type _)
                && arguments.get(2) instanceof Literal(Long step, Type _)
                && step != 0
                && ((double) stop - start) / step >= CallLimits.MAX_SERIES_IN_ARRAY;
    }

    /** As {@link #expand}, for a series that {@link #isLong}, and so is the same for every row. */
    static Relation.With joined(FunctionCall call, Scope scope) {
        Result series = bind(scope, call);
        Expression value = series.terms().getFirst().value();
        Literal step = stepOf(
                typed(TableFunctions.arguments(call, scope)).stream()
                        .map(scope.binding()::fold)
                        .toList(),
                scope.binding());
        TypedExpression place = Arithmetic.apply(
                Function.MULTIPLY,
                TypedExpression.of(FrameBinder.widened(value)),
                TypedExpression.of(Literals.bigint(Long.signum((Long) step.value()))));
        return Decorrelation.filled(scope.block().relation())
                .join(JoinKind.INNER, series.relation(), Expression.TRUE)
                .compute(List.of(value, Coercions.sortable(place)));
    }

    /** For a select list: the rows, each once for each value of its series. Gives that value, and then its place. */
    static Relation.With expand(FunctionCall call, Relation rows, List<TypedExpression> terms) {
        Binding binding = rows.binding();
        List<Expression> arguments = typed(terms).stream().map(binding::fold).toList();
        Literal step = stepOf(arguments, binding);
        Relation.With bounds = Decorrelation.filled(rows).compute(arguments.subList(0, 2));
        Relation.With series = stepped(bounds, step);
        Expression value = series.values().getFirst();
        Expression place = Expressions.isTrue(binding.fold(compareWithZero(Function.LESS, step)))
                ? Coercions.sortable(Arithmetic.apply(
                        Function.SUBTRACT, TypedExpression.of(bounds.values().getFirst()), TypedExpression.of(value)))
                : value;
        Relation.With placed = series.relation().withOrder(rows.order()).compute(List.of(place));
        return new Relation.With(
                binding.naturalOrders()
                        .withinEachRow(
                                call, rows, placed.relation(), placed.values().getFirst()),
                List.of(value, placed.values().getFirst()));
    }

    private static Literal stepOf(List<Expression> arguments, Binding binding) {
        if (!(arguments.getLast() instanceof Literal step)) {
            throw SqlException.notSupported("A step of generate_series that is not a constant");
        }
        if (step.value() != null && Expressions.isTrue(binding.fold(compareWithZero(Function.EQUAL, step)))) {
            throw new SqlException(SqlState.INVALID_PARAMETER, "step size cannot equal zero");
        }

        return step;
    }

    private static Result arguments(Scope outer, Block block, FunctionCall call) {
        ExpressionBinder binder = new ExpressionBinder(outer.inside(block, Names.NONE));
        List<Field> fields = outer.binding()
                .within(
                        block,
                        () -> call.arguments().stream()
                                .map(operand -> new Field(NAME, binder.term(operand)))
                                .toList());
        return new Result(block.relation(), fields);
    }

    /** Bounds that read the rows to their left are worked out for each of those, and so draw again for each. */
    private static Result drawnForEachRow(Scope outer, FunctionCall call, Result drawnOnce) {
        Relation left = outer.block().relation();
        List<Expression> read = new ArrayList<>(typed(drawnOnce.terms()));
        read.addAll(drawnOnce.relation().correlations());
        if (!Decorrelation.variables(read, variable -> !drawnOnce.relation().has(variable) && !left.has(variable))
                .isEmpty()) {
            throw RandomDraws.inCorrelatedSubquery();
        }
        return arguments(outer, new Block(Relation.unit(outer.binding()), outer.block()), call);
    }

    /** The start, the stop and the step. */
    private static List<Expression> typed(List<TypedExpression> terms) {
        boolean ofTimes = terms.stream().anyMatch(term -> Arithmetic.isTime(term) || Intervals.is(term));
        if (ofTimes && terms.size() == 3) {
            Column time = new Column(NAME, Times.timestampType(terms.subList(0, 2)), true);
            return List.of(
                    Coercions.assign(terms.get(0), time),
                    Coercions.assign(terms.get(1), time),
                    Coercions.assign(terms.get(2), new Column("step", Type.INTERVAL, true)));
        }
        List<TypedExpression> withStep = new ArrayList<>(terms);
        withStep.add(TypedExpression.of(new Literal(1L, Type.INTEGER)));
        List<Expression> numbers =
                ofTimes || terms.size() < 2 || terms.size() > 3 ? List.of() : Coercions.unify(withStep, NAME);
        if (numbers.isEmpty() || !Casts.isExact(numbers.getFirst().type())) {
            throw new SqlException(
                    SqlState.UNDEFINED_FUNCTION,
                    "generate_series takes two or three exact numbers, or two times and an interval");
        }
        return numbers.subList(0, 3);
    }

    private static Relation.With counted(Binding binding, long start, long stop, long step, Type type) {
        BigDecimal steps = BigDecimal.valueOf(stop)
                .subtract(BigDecimal.valueOf(start))
                .divide(BigDecimal.valueOf(step), 0, RoundingMode.FLOOR);
        if (steps.toBigInteger().bitLength() >= Long.SIZE - 2 && steps.signum() > 0) {
            throw new SqlException(SqlState.RESOURCE_LIMIT, "The series is too long");
        }
        long count = steps.signum() < 0 ? 0 : steps.longValue() + 1;
        Table table = SeriesSource.table(NAME, type);
        Plan numbers = count <= LONGEST_LIST
                ? new Plan.Rows(
                        table.columns(),
                        LongStream.range(0, count)
                                .mapToObj(index -> List.<Object>of(start + index * step))
                                .toList())
                : new Plan.Scan(
                        table,
                        Plans.positions(0, binding.draws().areExpected() ? 2 : 1),
                        new SeriesSource(start, step, count));
        Relation series = Relation.of(binding, numbers);
        return new Relation.With(series, List.of(series.variables().getFirst()));
    }

    /** Each row of bounds keeps its columns, and so its ties to any enclosing query, and gains a value that advances. */
    private static Relation.With stepped(Relation.With bounds, Literal step) {
        Relation input = bounds.relation();
        Binding binding = input.binding();
        List<Column> columns = new ArrayList<>(input.plan().columns());
        List<Expression> first = Expressions.references(columns);
        first.add(first.get(input.position(bounds.values().getFirst())));
        Type type = first.getLast().type();
        columns.add(new Column(NAME, type, true));

        List<Expression> next = Expressions.references(columns);
        Expression value = next.removeLast();
        Expression stop = next.get(input.position(bounds.values().getLast()));
        next.add(Coercions.cast(advanced(value, step), type));
        Function within = Expressions.isTrue(binding.fold(compareWithZero(Function.LESS, step)))
                ? Function.GREATER_OR_EQUAL
                : Function.LESS_OR_EQUAL;
        Expression starts = step.value() == null ? Literals.FALSE : Expressions.test(within, value, stop);
        // The value after the last need not fit the type.
        Expression beyond = advanced(FrameBinder.widened(value), step);
        Expression goesOn = Conditions.compare(within, TypedExpression.of(beyond), TypedExpression.of(stop));

        int id = binding.freshNumber();
        Plan seed = new Plan.Filter(new Plan.Project(input.plan(), first, columns), starts);
        Plan following = new Plan.Project(new Plan.Filter(new Plan.WorkTable(id, columns), goesOn), next, columns);
        List<Expression.Reference> variables = new ArrayList<>(input.variables());
        variables.add(new Expression.Reference(binding.freshNumber(), type));
        Plan all = new Plan.Recursion(id, seed, following, false, columns);
        return new Relation.With(
                new Relation(binding, all, variables, input.correlations(), false), List.of(variables.getLast()));
    }

    private static Expression advanced(Expression value, Literal step) {
        return FixedLengths.lower(Arithmetic.apply(Function.ADD, TypedExpression.of(value), TypedExpression.of(step))
                .value());
    }

    private static Expression compareWithZero(Function comparison, Literal step) {
        return Conditions.compare(comparison, TypedExpression.of(step), new TypedExpression.Untyped("0"));
    }
}
