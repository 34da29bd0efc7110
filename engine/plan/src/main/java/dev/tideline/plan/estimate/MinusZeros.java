package dev.tideline.plan.estimate;

import dev.tideline.algebra.AggregateFunction.BuiltIn;
import dev.tideline.columns.Type;
import dev.tideline.columns.table.ColumnStatistics;
import dev.tideline.plan.AggregateCall;
import dev.tideline.plan.Expression;
import dev.tideline.plan.Expression.Call;
import dev.tideline.plan.Plan;
import dev.tideline.plan.Plans;
import java.util.Comparator;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/** Which doubles of a plan may be -0. A {@link Range} cannot say, since the two zeros are equal. It errs towards yes. */
public final class MinusZeros {
    /** Each allows all that those before it do. */
    private enum Signs {
        NO_MINUS,
        NO_MINUS_ZERO,
        ANY
    }

    private static final Set<BuiltIn> KEEP_SIGNS = Set.of(BuiltIn.MIN, BuiltIn.MAX, BuiltIn.SUM, BuiltIn.SINGLE_VALUE);

    private final Bounds bounds;
    private final IdentityHashMap<Plan, Map<Integer, Signs>> known = new IdentityHashMap<>();

    /** By a recursion's id, what is assumed of the rows that it has found. */
    private final Map<Integer, List<Signs>> assumed;

    public MinusZeros(Bounds bounds) {
        this(bounds, Map.of());
    }

    private MinusZeros(Bounds bounds, Map<Integer, List<Signs>> assumed) {
        this.bounds = bounds;
        this.assumed = assumed;
    }

    /** Those of some columns that may hold one. */
    public List<Integer> among(Plan plan, List<Integer> columns) {
        List<Type> types = plan.types();
        return columns.stream()
                .filter(column -> isDouble(types.get(column))
                        && signs(plan, column) == Signs.ANY
                        && bounds.column(plan, column).mayEqual(Range.exactly(0.0)))
                .toList();
    }

    private Signs signs(Plan plan, int column) {
        Map<Integer, Signs> columns = known.computeIfAbsent(plan, _ -> new HashMap<>());
        return columns.computeIfAbsent(column, _ -> derive(plan, column));
    }

    private Signs derive(Plan plan, int column) {
        return switch (plan) {
            case Plan.Scan scan -> stored(scan, column);
            case Plan.Rows rows ->
                widest(rows.rows().stream()
                        .map(row -> row.get(column) instanceof Double value ? of(value) : Signs.NO_MINUS));
            case Plan.Project project ->
                of(project.input(), project.expressions().get(column));
            case Plan.Grouped groups
            when column < groups.keys().size() ->
                signs(groups.input(), groups.keys().get(column));
            case Plan.Grouped groups -> {
                AggregateCall call = groups.calls().get(column - groups.keys().size());
                yield KEEP_SIGNS.contains(call.function())
                        ? signs(groups.input(), call.arguments().getFirst())
                        : Signs.ANY;
            }
            case Plan.Join join
            when column >= Plans.width(join.left()) -> signs(join.right(), column - Plans.width(join.left()));
            case Plan.Union union -> widest(union.inputs().stream().map(input -> signs(input, column)));
            case Plan.Recursion recursion -> ofRecursion(recursion).get(column);
            case Plan.WorkTable found ->
                assumed.containsKey(found.id()) ? assumed.get(found.id()).get(column) : Signs.ANY;
            case Plan.RemoteSource _ -> Signs.ANY;
            case Plan.Join _,
                    Plan.Filter _,
                    Plan.Sort _,
                    Plan.Limit _,
                    Plan.SetOperation _,
                    Plan.Window _,
                    Plan.Unnest _ -> {
                Plan input = plan.inputs().getFirst();
                yield column < Plans.width(input) ? signs(input, column) : Signs.ANY;
            }
        };
    }

    private Signs stored(Plan.Scan scan, int column) {
        boolean hasNone = Bounds.statistics(bounds.snapshot(), scan)
                .filter(table -> table.statistics(scan.ordinals().get(column)).has(ColumnStatistics.NO_MINUS_ZERO))
                .isPresent();
        Range range = bounds.column(scan, column);
        return hasNone || !range.mayEqual(Range.exactly(0.0)) ? withoutMinusZero(range) : Signs.ANY;
    }

    /** Widens what holds of the seed until the step adds nothing to it. */
    private List<Signs> ofRecursion(Plan.Recursion recursion) {
        Map<Integer, List<Signs>> inside = new HashMap<>(assumed);
        List<Signs> row = ofRow(recursion.seed());
        while (!row.equals(inside.put(recursion.id(), row))) {
            List<Signs> before = row;
            List<Signs> derived = new MinusZeros(bounds, inside).ofRow(recursion.step());
            row = Plans.positions(0, before.size()).stream()
                    .map(column -> widest(Stream.of(before.get(column), derived.get(column))))
                    .toList();
        }
        return row;
    }

    private List<Signs> ofRow(Plan plan) {
        List<Type> types = plan.types();
        return Plans.positions(0, types.size()).stream()
                .map(column -> isDouble(types.get(column)) ? signs(plan, column) : Signs.ANY)
                .toList();
    }

    private Signs of(Plan input, Expression number) {
        return switch (number) {
            case Expression.Literal literal -> literal.value() instanceof Double value ? of(value) : Signs.NO_MINUS;
            case Expression.Reference reference -> signs(input, reference.column());
            case Call call -> ofCall(input, call);
        };
    }

    private Signs ofCall(Plan input, Call call) {
        List<Signs> doubles = call.arguments().stream()
                .filter(argument -> isDouble(argument.type()))
                .map(argument -> of(input, argument))
                .toList();
        Signs widest = widest(doubles.stream());
        // A negative number may round, or shrink, to -0.
        Signs shrunk = widest == Signs.NO_MINUS ? widest : Signs.ANY;
        return switch (call.function()) {
            case ABS, EXP, RANDOM -> Signs.NO_MINUS;
            case CASE, COALESCE, GREATEST, LEAST, FLOOR, SQRT -> widest;
            case ADD -> widest == Signs.ANY && doubles.getFirst() != doubles.getLast() ? Signs.NO_MINUS_ZERO : widest;
            case SUBTRACT -> doubles.getFirst() == Signs.ANY ? Signs.ANY : Signs.NO_MINUS_ZERO;
            case MULTIPLY, DIVIDE, ROUND, TRUNC, CEIL -> shrunk;
            case CAST -> {
                Type from = call.arguments().getFirst().type();
                if (from.isInteger() || from.isDecimal()) {
                    yield withoutMinusZero(bounds.of(input, call));
                }
                yield from.equals(Type.REAL) ? widest : isDouble(from) ? shrunk : Signs.ANY;
            }
            default -> Signs.ANY;
        };
    }

    private static Signs of(double value) {
        return Double.compare(value, 0.0) >= 0 ? Signs.NO_MINUS : value < 0 ? Signs.NO_MINUS_ZERO : Signs.ANY;
    }

    private static Signs withoutMinusZero(Range range) {
        return !range.hasValues() || (range.low() instanceof Double low && low >= 0)
                ? Signs.NO_MINUS
                : Signs.NO_MINUS_ZERO;
    }

    private static Signs widest(Stream<Signs> each) {
        return each.max(Comparator.naturalOrder()).orElse(Signs.NO_MINUS);
    }

    private static boolean isDouble(Type type) {
        return type.layout() == Type.Layout.DOUBLE;
    }
}
