package dev.tideline.plan;

import dev.tideline.columns.Cancellation;
import dev.tideline.columns.Column;
import dev.tideline.plan.Expression.Reference;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.UnaryOperator;

/** Walking and building plans. */
public final class Plans {
    private Plans() {}

    /** The same step over other inputs, which must have the same types. */
    public static Plan withInputs(Plan plan, List<Plan> inputs) {
        return switch (plan) {
            case Plan.Leaf _ -> plan;
            case Plan.Filter filter -> new Plan.Filter(inputs.getFirst(), filter.condition());
            case Plan.Project project -> new Plan.Project(inputs.getFirst(), project.expressions(), project.columns());
            case Plan.Aggregate group -> new Plan.Aggregate(inputs.getFirst(), group.keys(), group.calls());
            case Plan.Having group ->
                new Plan.Having(inputs.getFirst(), group.keys(), group.calls(), group.condition());
            case Plan.Sort sort -> new Plan.Sort(inputs.getFirst(), sort.keys(), sort.limit());
            case Plan.Window window -> window.remap(inputs.getFirst(), column -> column);
            case Plan.Unnest unnest -> new Plan.Unnest(inputs.getFirst(), unnest.arrays(), unnest.series());
            case Plan.Limit limit -> new Plan.Limit(inputs.getFirst(), limit.offset(), limit.count());
            case Plan.Join join ->
                new Plan.Join(join.kind(), inputs.get(0), inputs.get(1), join.keys(), join.residual());
            case Plan.Union union -> new Plan.Union(List.copyOf(inputs), union.columns());
            case Plan.SetOperation tally -> new Plan.SetOperation(tally.kind(), inputs.get(0), inputs.get(1));
            case Plan.Recursion loop ->
                new Plan.Recursion(
                        loop.id(),
                        inputs.get(0),
                        inputs.get(1),
                        loop.distinct(),
                        loop.columns(),
                        loop.best(),
                        loop.countsDepth(),
                        loop.inLevels());
        };
    }

    /** The same step, with only the columns of its inputs left beneath it. */
    @SuppressWarnings("unchecked")
    public static <T extends Plan> T detached(T step) {
        List<Plan> inputs = new ArrayList<>(2);
        for (Plan input : step.inputs()) {
            inputs.add(new Plan.RemoteSource(inputs.size(), input.columns()));
        }
        return (T) withInputs(step, inputs);
    }

    /** Whether a step treats each row by itself. */
    public static boolean isRowByRow(Plan step) {
        return step instanceof Plan.Filter || step instanceof Plan.Project;
    }

    /** Whether the plan's shape alone shows that. */
    public static boolean hasAtMostOneRow(Plan plan) {
        return switch (plan) {
            case Plan.Rows rows -> rows.rows().size() <= 1;
            case Plan.Grouped grouped -> grouped.keys().isEmpty();
            case Plan.Sort sort when sort.limit() <= 1 -> true;
            case Plan.Limit limit when limit.count() <= 1 -> true;
            case Plan.Unary _, Plan.Join _ ->
                !(plan instanceof Plan.Join join && join.kind() == JoinKind.FULL)
                        && plan.inputs().stream().allMatch(Plans::hasAtMostOneRow);
            default -> false;
        };
    }

    /** The scan of a stored table whose rows this only filters and projects. */
    public static Optional<Plan.Scan> scanBeneath(Plan plan) {
        return isRowByRow(plan)
                ? scanBeneath(plan.inputs().getFirst())
                : plan instanceof Plan.Scan scan && scan.isStored() ? Optional.of(scan) : Optional.empty();
    }

    /** Changes each direct input. Returns the very same plan if none changed. */
    public static Plan mapInputs(Plan plan, UnaryOperator<Plan> change) {
        List<Plan> inputs = new ArrayList<>(2);
        boolean changed = false;
        for (Plan input : plan.inputs()) {
            inputs.add(change.apply(input));
            changed |= inputs.getLast() != input;
        }
        return changed ? withInputs(plan, inputs) : plan;
    }

    /** Changes every step, inputs first. */
    public static Plan transformUp(Plan plan, UnaryOperator<Plan> change) {
        Cancellation.check();
        return change.apply(mapInputs(plan, input -> transformUp(input, change)));
    }

    /** An equal plan in which no object is at two places, so that its steps can be told apart by identity. */
    public static Plan unshared(Plan plan) {
        return transformUp(plan, step -> switch (step) {
            case Plan.Scan scan -> new Plan.Scan(scan.table(), scan.ordinals(), scan.source());
            case Plan.Rows rows -> new Plan.Rows(rows.columns(), rows.rows());
            case Plan.WorkTable found -> new Plan.WorkTable(found.id(), found.columns());
            default -> step;
        });
    }

    public static boolean hasRecursion(Plan plan) {
        return plan instanceof Plan.Recursion || plan.inputs().stream().anyMatch(Plans::hasRecursion);
    }

    /** Whether the plan reads rows found by a recursion that encloses it. */
    public static boolean readsFound(Plan plan) {
        return readsFound(plan, Set.of());
    }

    private static boolean readsFound(Plan plan, Set<Integer> enclosed) {
        if (plan instanceof Plan.WorkTable found) {
            return !enclosed.contains(found.id());
        }
        Set<Integer> inside = enclosed;
        if (plan instanceof Plan.Recursion recursion) {
            inside = new HashSet<>(enclosed);
            inside.add(recursion.id());
        }
        for (Plan input : plan.inputs()) {
            if (readsFound(input, inside)) {
                return true;
            }
        }
        return false;
    }

    /**
     * Whether any two plans for it give the same rows, so that it may be read twice. That is more than that one plan is
     * repeatable, since each copy is planned apart, and may settle a tie or a limit in its own way. An endless
     * recursion gives as many rows as it has time for.
     */
    public static boolean hasOneAnswer(Plan plan) {
        // Rows without columns are all alike, so it does not matter which are taken.
        boolean chooses = plan instanceof Plan.Limit && width(plan) > 0
                || plan instanceof Plan.Sort sort && sort.limit() != Plan.Sort.ALL
                || plan instanceof Plan.Window window && !window.isRepeatable()
                || plan instanceof Plan.Recursion recursion && (recursion.best().isPresent() || recursion.isEndless());
        return !chooses && plan.inputs().stream().allMatch(Plans::hasOneAnswer);
    }

    /** Whether copies of this very plan give the same rows. If none is rewritten, their sorts settle ties alike. */
    public static boolean isRepeatable(Plan plan) {
        boolean chooses = plan instanceof Plan.Limit limit && width(plan) > 0 && !isSorted(limit.input())
                || plan instanceof Plan.Window window && !window.isRepeatable();
        return !chooses && plan.inputs().stream().allMatch(Plans::isRepeatable);
    }

    public static boolean isSorted(Plan plan) {
        return isRowByRow(plan) || plan instanceof Plan.Limit
                ? isSorted(plan.inputs().getFirst())
                : plan instanceof Plan.Sort;
    }

    public static int width(Plan plan) {
        // Following one column down a plan visits no list of inputs, but asks this at every join.
        Cancellation.check();
        return switch (plan) {
            case Plan.Scan scan -> scan.ordinals().size();
            case Plan.Filter _, Plan.Sort _, Plan.Limit _ -> width(((Plan.Unary) plan).input());
            case Plan.Aggregate groups -> groups.keys().size() + groups.calls().size();
            case Plan.Having groups -> groups.keys().size();
            case Plan.Window window -> width(window.input()) + window.calls().size();
            case Plan.Join join -> width(join.left()) + (join.kind().keepsRightColumns() ? width(join.right()) : 0);
            default -> plan.columns().size();
        };
    }

    /** The numbers from {@code from} up to, but without, {@code to}. */
    public static List<Integer> positions(int from, int to) {
        List<Integer> positions = new ArrayList<>(to - from);
        for (int position = from; position < to; position++) {
            positions.add(position);
        }
        return positions;
    }

    /** The rows for which every conjunct, tried in order, is true. */
    public static Plan filter(Plan input, List<Expression> conjuncts) {
        return conjuncts.isEmpty() ? input : new Plan.Filter(input, Expressions.and(conjuncts));
    }

    /** The given columns of the input, in that order. */
    public static Plan select(Plan input, List<Integer> chosen) {
        List<Column> available = input.columns();
        if (chosen.equals(positions(0, available.size()))) {
            return input;
        }
        List<Expression> references = new ArrayList<>();
        List<Column> columns = new ArrayList<>();
        for (int column : chosen) {
            references.add(new Reference(column, available.get(column).type()));
            columns.add(available.get(column));
        }
        return new Plan.Project(input, references, columns);
    }

    /** A join of the given kind on the same condition, with the inputs swapped. */
    public static Plan.Join turnedRound(JoinKind kind, Plan.Join join) {
        int leftWidth = width(join.left());
        int rightWidth = width(join.right());
        return new Plan.Join(
                kind,
                join.right(),
                join.left(),
                join.keys().stream()
                        .map(key -> new Plan.Join.Key(key.right(), key.left(), key.nullsMatch()))
                        .toList(),
                Expressions.remap(
                        join.residual(), column -> column < leftWidth ? column + rightWidth : column - leftWidth));
    }

    public static Plan distinct(Plan input) {
        return new Plan.Aggregate(input, positions(0, width(input)), List.of());
    }
}
