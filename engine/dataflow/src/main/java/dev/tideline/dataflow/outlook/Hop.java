package dev.tideline.dataflow.outlook;

import dev.tideline.columns.Batch;
import dev.tideline.columns.DoubleVector;
import dev.tideline.columns.LongVector;
import dev.tideline.columns.Type;
import dev.tideline.columns.Vector;
import dev.tideline.columns.WideVector;
import dev.tideline.operators.expression.Evaluator;
import dev.tideline.plan.Expression;
import dev.tideline.plan.Expression.Call;
import dev.tideline.plan.Expression.Literal;
import dev.tideline.plan.Expressions;
import dev.tideline.plan.Function;
import dev.tideline.plan.JoinKind;
import dev.tideline.plan.Plan;
import dev.tideline.plan.estimate.Range;
import dev.tideline.plan.physical.Operation;
import dev.tideline.plan.physical.PhysicalNode;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** One inner join of a recursion's found rows to edges, with the filters and projections above it. */
public final class Hop {
    /** More boxes of edges than this are taken together. */
    private static final int MOST_BOXES = 16;

    private final List<Operation> above;
    private final PhysicalNode node;
    private final Plan.Join join;
    private final int foundSide;

    private Hop(List<Operation> above, PhysicalNode node, Plan.Join join, int foundSide) {
        this.above = above;
        this.node = node;
        this.join = join;
        this.foundSide = foundSide;
    }

    /** Empty unless that is all there is to the step, apart from filters and projections of the found rows. */
    public static Optional<Hop> of(PhysicalNode step) {
        List<Operation> above = new ArrayList<>();
        PhysicalNode node = beneathRowByRow(step, above);
        if (node.operation() instanceof Operation.Join(var join, var _) && join.kind() == JoinKind.INNER) {
            for (int side = 0; side < 2; side++) {
                Operation leaf = beneathRowByRow(node.inputs().get(side), new ArrayList<>())
                        .operation();
                if (leaf instanceof Operation.WorkTable || leaf instanceof Operation.Partners) {
                    return Optional.of(new Hop(above, node, join, side));
                }
            }
        }
        return Optional.empty();
    }

    /** Adds the filters and projections that it passes to a list, which ends up with the lowest first. */
    public static PhysicalNode beneathRowByRow(PhysicalNode top, List<Operation> passed) {
        PhysicalNode node = top;
        for (;
                node.operation() instanceof Operation.Filter || node.operation() instanceof Operation.Project;
                node = node.input()) {
            passed.addFirst(node.operation());
        }
        return node;
    }

    public PhysicalNode found() {
        return node.inputs().get(foundSide);
    }

    /**
     * Where a column lies in all that these rows can derive from the edges that have yet to reach the join.
     *
     * @param rows as {@link #found} gives them
     */
    public Range derivable(List<Batch> rows, PendingRows pending, int column) {
        List<RowBox> pairs = new ArrayList<>();
        List<RowBox> edges =
                rows.isEmpty() ? List.of() : pending.toCome(node.inputs().get(1 - foundSide));
        for (List<RowBox> some : fewLists(edges)) {
            List<Range> edge = new ArrayList<>(some.getFirst().columns());
            some.forEach(box -> widen(edge, box.columns()));
            List<Range> partner = hull(rows, mayMatch(edge, some));
            if (!partner.isEmpty()) {
                Stream<List<Range>> sides = foundSide == 0 ? Stream.of(partner, edge) : Stream.of(edge, partner);
                pairs.add(RowBox.of(sides.flatMap(List::stream).toList(), 0, RowBox.COUNTLESS));
            }
        }
        List<RowBox> derived = RangeEvaluator.filter(pairs, join.residual());
        for (Operation operation : above) {
            derived = operation instanceof Operation.Filter(var filter)
                    ? RangeEvaluator.filter(derived, filter.condition())
                    : RangeEvaluator.project(
                            derived, ((Operation.Project) operation).step().expressions());
        }
        return RowBox.hull(derived, column);
    }

    /** Where a column of numbers lies. */
    public static Range hull(Vector values) {
        if (values instanceof LongVector longs && longs.nulls() == null && longs.size() > 0) {
            long least = Long.MAX_VALUE;
            long greatest = Long.MIN_VALUE;
            for (int row = 0; row < longs.size(); row++) {
                least = Math.min(least, longs.values()[row]);
                greatest = Math.max(greatest, longs.values()[row]);
            }
            return new Range(least, greatest, true, false, false);
        }
        if (!(values instanceof LongVector || values instanceof DoubleVector || values instanceof WideVector)) {
            return Range.ANY;
        }
        Object least = null;
        Object greatest = null;
        for (int row = 0; row < values.size(); row++) {
            Object value = values.get(row);
            least = RangeEvaluator.lesser(least, value);
            greatest = RangeEvaluator.greater(greatest, value);
        }
        return new Range(least, greatest, least != null, true, false);
    }

    /** Of the rows that meet a condition. Empty if none do. */
    private static List<Range> hull(List<Batch> rows, Expression condition) {
        Evaluator test = Evaluator.of(condition);
        List<Range> hull = new ArrayList<>();
        for (Batch batch : rows) {
            int[] chosen = new int[batch.size()];
            int count = test.select(batch, chosen);
            if (count > 0) {
                List<Range> own = batch.gather(chosen, count).columns().stream()
                        .map(Hop::hull)
                        .toList();
                hull.addAll(hull.isEmpty() ? own : List.of());
                widen(hull, own);
            }
        }
        return hull;
    }

    private static void widen(List<Range> hull, List<Range> more) {
        for (int column = 0; column < hull.size(); column++) {
            hull.set(column, hull.get(column).union(more.get(column)));
        }
    }

    /** The boxes of each list are partitioned alike. */
    private static Collection<List<RowBox>> fewLists(List<RowBox> boxes) {
        return boxes.size() <= MOST_BOXES
                ? boxes.stream().map(List::of).toList()
                : boxes.stream()
                        .collect(Collectors.groupingBy(box -> box.partition().map(RowBox.Partition::scheme)))
                        .values();
    }

    /** A condition that a found row meets if it has a partner in these boxes. */
    private Expression mayMatch(List<Range> edge, List<RowBox> boxes) {
        List<Expression> columns = Expressions.references(found().columns());
        List<Expression> tests = new ArrayList<>();
        Map<Integer, Expression> equalToEdge = new HashMap<>();
        for (Plan.Join.Key key : join.keys()) {
            Expression own = columns.get(foundSide == 0 ? key.left() : key.right());
            int other = foundSide == 0 ? key.right() : key.left();
            Range range = edge.get(other);
            if (!key.nullsMatch() && own.type().isItsOwnKey()) {
                equalToEdge.put(other, own);
                if (range.low() != null && range.high() != null) {
                    tests.add(Expressions.test(Function.GREATER_OR_EQUAL, own, new Literal(range.low(), own.type())));
                    tests.add(Expressions.test(Function.LESS_OR_EQUAL, own, new Literal(range.high(), own.type())));
                }
            }
        }
        boxes.getFirst()
                .partition()
                .map(RowBox.Partition::scheme)
                .filter(scheme -> equalToEdge.keySet().containsAll(scheme.key()))
                .ifPresent(scheme -> {
                    List<Expression> countAndKey = new ArrayList<>(List.of(number(scheme.count())));
                    scheme.key().forEach(column -> countAndKey.add(equalToEdge.get(column)));
                    List<Expression> arguments =
                            new ArrayList<>(List.of(new Call(Function.PARTITION_OF, countAndKey, Type.BIGINT)));
                    boxes.stream()
                            .map(box -> box.partition().orElseThrow().number())
                            .distinct()
                            .forEach(partition -> arguments.add(number(partition)));
                    tests.add(new Call(Function.IN, arguments, Type.BOOLEAN));
                });
        return Expressions.and(tests);
    }

    private static Expression number(long value) {
        return new Literal(value, Type.BIGINT);
    }
}
