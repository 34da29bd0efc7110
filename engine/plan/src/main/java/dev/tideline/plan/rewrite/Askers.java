package dev.tideline.plan.rewrite;

import dev.tideline.columns.Column;
import dev.tideline.plan.Expression;
import dev.tideline.plan.Expression.Reference;
import dev.tideline.plan.Expressions;
import dev.tideline.plan.JoinKind;
import dev.tideline.plan.ListedOrder;
import dev.tideline.plan.Plan;
import dev.tideline.plan.PlanSize;
import dev.tideline.plan.Plans;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;

/**
 * The rows on one side of a join, which ask for rows of the other side. It puts a semi join with them beneath each step
 * there that may fail, so that the step meets only rows that are asked for.
 */
final class Askers {
    /** In nested queries that each compute, a key's formula can double at every level. */
    private static final long LARGE_KEY_BYTES = 128 << 10;

    /**
     * How to ready the rows inside a subquery that ask in their turn, and so are copied.
     *
     * @param repeatable settles their choices among rows
     * @param spared restricts the copy's own subqueries, since nothing will once it is excused
     */
    record Copying(UnaryOperator<Plan> repeatable, UnaryOperator<Plan> spared) {}

    private final FailingSteps failures;
    private final Copying copying;
    private final Plan rows;
    private final int width;
    private final Correlations correlations;

    /** Shared with the askers that these ask in their turn. Their copies hold copies, so they can double at each join. */
    private final AtomicLong readsLeft;

    private Askers(FailingSteps failures, Copying copying, Plan rows, AtomicLong readsLeft) {
        this.readsLeft = readsLeft;
        this.copying = copying;
        this.failures = failures;
        this.rows = failures.excuse(rows);
        this.width = Plans.width(rows);
        this.correlations = new Correlations(width);
    }

    /**
     * A right input with which the join gives the same rows. The left input is then read again, perhaps several times.
     * Empty if that would add more than so many reads of tables.
     */
    static Optional<Plan> restrictRight(Plan.Join join, FailingSteps failures, Copying copying, long mostReads) {
        AtomicLong readsLeft = new AtomicLong(mostReads);
        return Optional.of(restrictRight(join, failures, copying, readsLeft)).filter(_ -> readsLeft.get() >= 0);
    }

    static long reads(Plan plan) {
        return Math.max(1, plan.inputs().stream().mapToLong(Askers::reads).sum());
    }

    private static Plan restrictRight(Plan.Join join, FailingSteps failures, Copying copying, AtomicLong readsLeft) {
        int width = Plans.width(join.left());
        List<Expression> own = new ArrayList<>();
        List<Expression> conditions = new ArrayList<>();
        for (Expression condition : Correlations.of(join, failures)) {
            (Expressions.readsOnly(condition, 0, width) ? own : conditions).add(condition);
        }
        BitSet used = Expressions.columnsUsed(Expressions.and(conditions)).get(0, width);
        Plan rows = withoutUnusedJoins(Plans.filter(join.left(), own), used);
        // A step of its own, since the join's own input is not excused.
        Plan copy = new Plan.Project(rows, Expressions.references(rows.columns()), rows.columns());
        return new Askers(failures, copying, copy, readsLeft).restrict(join.right(), conditions, false);
    }

    static boolean isLimit(Plan step) {
        return step instanceof Plan.Limit || step instanceof Plan.Sort sort && sort.limit() != Plan.Sort.ALL;
    }

    /** A second copy of one might never end. */
    static boolean hasRecursion(Plan plan) {
        return plan instanceof Plan.Recursion || plan.inputs().stream().anyMatch(Askers::hasRecursion);
    }

    /** The same values in these columns. With all earlier subqueries in it, each one would double the plan. */
    private static Plan withoutUnusedJoins(Plan plan, BitSet columns) {
        BitSet used = (BitSet) columns.clone();
        switch (plan) {
            case Plan.Filter filter -> Expressions.addColumnsUsed(filter.condition(), used);
            case Plan.Project project -> {
                used.clear();
                columns.stream()
                        .forEach(column ->
                                Expressions.addColumnsUsed(project.expressions().get(column), used));
            }
            case Plan.Join join
            when join.kind() == JoinKind.LEFT && used.length() <= Plans.width(join.left()) -> {
                List<Column> all = join.columns();
                List<Expression> values = Expressions.references(join.left().columns());
                all.subList(values.size(), all.size())
                        .forEach(unused -> values.add(new Expression.Literal(null, unused.type())));
                return new Plan.Project(withoutUnusedJoins(join.left(), used), values, all);
            }
            case Plan.Join join -> {
                Expressions.addColumnsUsed(join.residual(), used);
                join.keys().forEach(key -> used.set(key.left()));
                Plan left = withoutUnusedJoins(join.left(), used.get(0, Plans.width(join.left())));
                return Plans.withInputs(join, List.of(left, join.right()));
            }
            default -> {
                return plan;
            }
        }
        return Plans.mapInputs(plan, input -> withoutUnusedJoins(input, used));
    }

    /** @param exactly whether rows that nobody asks for must go. Otherwise they may, and some may be wrong. */
    private Plan restrict(Plan step, List<Expression> conditions, boolean exactly) {
        if (readsLeft.get() < 0) {
            return step;
        }
        // What ends a recursion is left as it is.
        if (!failures.within(step) || isLimit(step) && hasRecursion(step)) {
            return exactly ? asked(step, conditions) : step;
        }
        return switch (step) {
            case Plan.Project project -> project(project, conditions, exactly);
            case Plan.Join join -> join(join, conditions, exactly);
            case Plan.Filter filter ->
                EarliestBranch.of(filter)
                        .flatMap(union -> inTurn(union, correlations.over(conditions, union.outputs())))
                        .map(first -> exactly ? asked(first, conditions) : first)
                        .orElseGet(() -> through(step, conditions, conditions, exactly));
            case Plan.Union _ -> through(step, conditions, conditions, exactly);
            case Plan.Sort sort when sort.limit() == Plan.Sort.ALL -> through(step, conditions, conditions, exactly);
            case Plan.Grouped grouped -> {
                List<Expression> inputs = Expressions.references(grouped.input().columns());
                List<Expression> onKeys = correlations.onGroups(
                        conditions, Plans.positions(0, grouped.keys().size()));
                Plan restricted = through(
                        step, conditions, correlations.over(onKeys, Lists.map(grouped.keys(), inputs::get)), exactly);
                // Without keys there is a row even if no input passes.
                yield exactly && grouped.keys().isEmpty() && conditions.isEmpty()
                        ? asked(restricted, conditions)
                        : restricted;
            }
            case Plan.Window window ->
                through(step, conditions, correlations.onGroups(conditions, window.partition()), exactly);
            case Plan.Unnest unnest ->
                through(
                        step,
                        conditions,
                        correlations.reading(conditions, column -> column < Plans.width(unnest.input())),
                        exactly);
            case Plan.SetOperation _ ->
                through(
                        step,
                        conditions,
                        correlations.onGroups(conditions, Plans.positions(0, Plans.width(step))),
                        exactly);
            // The askers run it in full anyway, and inside it their copy's work table would pass for its own.
            case Plan.Recursion recursion when runs(rows, recursion) -> exactly ? asked(step, conditions) : step;
            // Any row may bear on any other, so it only matters whether anyone asks at all.
            case Plan.Sort _, Plan.Limit _, Plan.Recursion _, Plan.Leaf _ ->
                through(step, conditions, List.of(), exactly);
        };
    }

    /** A branch is asked only by the rows for which those before it have none. That doubles the askers at each branch. */
    private Optional<Plan> inTurn(EarliestBranch union, List<Expression> conditions) {
        List<Plan> branches = union.branches();
        List<Plan> earlier = branches.subList(0, branches.size() - 1);
        List<Expression> keys = union.keys(conditions, width).orElse(null);
        if (keys == null
                || failures.at(union.filter())
                || branches.stream().skip(1).noneMatch(failures::within)
                || !earlier.stream().allMatch(this::mayBeCopied)
                || Plans.readsFound(union.window())) {
            return Optional.empty();
        }
        List<Expression> onKeys =
                correlations.onGroups(conditions, union.window().partition());
        // Half is left for the rest of the subquery, which is spared nothing if the reads run out.
        long allowed = readsLeft.get() / 2;
        AtomicLong left = new AtomicLong(allowed);
        List<Plan> restricted = new ArrayList<>();
        Plan unanswered = rows;
        for (Plan branch : earlier) {
            Plan asked = new Askers(failures, copying, unanswered, left)
                    .restrict(copying.repeatable.apply(branch), onKeys, false);
            restricted.add(asked);
            if (left.addAndGet(-reads(asked)) < 0) {
                return Optional.empty();
            }
            unanswered = new Plan.Join(
                    JoinKind.ANTI, unanswered, copying.spared.apply(asked), List.of(), Expressions.and(keys));
        }
        restricted.add(new Askers(failures, copying, unanswered, left).restrict(branches.getLast(), onKeys, false));
        if (left.get() < 0) {
            return Optional.empty();
        }
        readsLeft.addAndGet(left.get() - allowed);
        return Optional.of(union.with(restricted));
    }

    private static boolean runs(Plan plan, Plan.Recursion recursion) {
        return plan instanceof Plan.Recursion copy && copy.id() == recursion.id()
                || plan.inputs().stream().anyMatch(input -> runs(input, recursion));
    }

    /** @param passing those of the conditions that can be tried on the step's inputs instead */
    private Plan through(Plan step, List<Expression> conditions, List<Expression> passing, boolean exactly) {
        boolean allPass = passing.size() == conditions.size();
        boolean beneath = exactly && allPass || failures.at(step) || step instanceof Plan.Recursion;
        Plan restricted = Plans.mapInputs(step, input -> restrict(input, passing, beneath));
        return exactly && !allPass ? asked(restricted, conditions) : restricted;
    }

    /** A value that may fail, and that a condition reads, is worked out ahead of the others. */
    private Plan project(Plan.Project project, List<Expression> conditions, boolean exactly) {
        Plan input = project.input();
        List<Expression> values = project.expressions();
        Predicate<Integer> mayFail = column -> failures.of(input, values.get(column));
        List<Expression> passing = correlations.over(correlations.reading(conditions, mayFail.negate()), values);
        if (failures.within(input)) {
            // What is worked out before such a key is spared too, unless that would try all pairs.
            List<Expression> all = correlations.beneath(project, conditions, failures);
            KeysThatMayFail keys = new KeysThatMayFail(failures);
            if (PlanSize.of(all) < LARGE_KEY_BYTES
                    && all.stream().allMatch(it -> passing.contains(it) || keys.isKey(it, rows))) {
                return through(project, conditions, all, exactly);
            }
        }
        List<Integer> read = correlations.columnsRead(Expressions.and(conditions));
        if (passing.size() == conditions.size()
                || read.containsAll(Plans.positions(0, values.size()).stream()
                        .filter(mayFail)
                        .toList())) {
            return through(project, conditions, passing, exactly);
        }
        Projector first = Projector.extending(input);
        List<Expression> rest = new ArrayList<>(values);
        read.forEach(column -> rest.set(
                column,
                new Reference(first.add(values.get(column)), values.get(column).type())));
        return new Plan.Project(
                restrict(first.build(), correlations.over(conditions, rest), true), rest, project.columns());
    }

    /** What the join's own left rows ask of its right input is left for later, once they are as few as they can be. */
    private Plan join(Plan.Join join, List<Expression> conditions, boolean exactly) {
        if (join.kind() == JoinKind.FULL) {
            return through(join, conditions, List.of(), exactly);
        }
        int leftWidth = Plans.width(join.left());
        List<Expression> onLeft = correlations.reading(conditions, column -> column < leftWidth);
        boolean allOnLeft = onLeft.size() == conditions.size();
        boolean risky = failures.at(join) || failures.within(join.right());
        Plan left = restrict(join.left(), onLeft, risky || exactly && allOnLeft);
        Plan right = join.right();
        List<Expression> onRight = Lists.map(
                correlations.reading(conditions, column -> column >= leftWidth),
                it -> Expressions.remap(it, column -> column < width ? column : column - leftWidth));
        if (join.kind() == JoinKind.INNER && !onRight.isEmpty()) {
            // This is how a correlation that is no equality reaches a table: through a join with the outer values.
            boolean leftIsAsked = failures.within(left)
                    && mayBeCopied(right)
                    && !Plans.readsFound(join)
                    && !mayFailInAnyGroup(right, onRight);
            right = restrict(leftIsAsked ? copying.repeatable.apply(right) : right, onRight, risky || leftIsAsked);
            if (leftIsAsked) {
                Plan.Join both = (Plan.Join) Plans.withInputs(join, List.of(left, copying.spared.apply(right)));
                left = restrictRight(Plans.turnedRound(JoinKind.INNER, both), failures, copying, readsLeft);
            }
        }
        Plan restricted = Plans.withInputs(join, List.of(left, right));
        return exactly && !allOnLeft ? asked(restricted, conditions) : restricted;
    }

    /** As a lateral subquery may, if only its value is asked for. It is for the join's left rows to narrow that one. */
    private boolean mayFailInAnyGroup(Plan step, List<Expression> conditions) {
        return failures.within(step)
                && switch (step) {
                    case Plan.Filter filter -> mayFailInAnyGroup(filter.input(), conditions);
                    case Plan.Project project ->
                        mayFailInAnyGroup(project.input(), correlations.over(conditions, project.expressions()));
                    case Plan.Grouped groups ->
                        correlations
                                .reading(
                                        conditions,
                                        column -> column < groups.keys().size())
                                .isEmpty();
                    case Plan.Window window ->
                        correlations
                                .reading(conditions, window.partition()::contains)
                                .isEmpty();
                    case Plan.Join join ->
                        join.kind() == JoinKind.LEFT
                                && correlations
                                        .reading(conditions, column -> column < Plans.width(join.left()))
                                        .isEmpty();
                    default -> false;
                };
    }

    /** A recursion may be, if the askers run it to its end anyway, as they do a series of days. */
    private boolean mayBeCopied(Plan step) {
        return !hasRecursion(step)
                || Plans.hasOneAnswer(step)
                        && (step instanceof Plan.Recursion recursion
                                ? runs(rows, recursion)
                                : step.inputs().stream().allMatch(this::mayBeCopied));
    }

    private Plan asked(Plan step, List<Expression> conditions) {
        // What a recursion finds comes of its seed, which has been asked for.
        if (Plans.readsFound(step)) {
            return step;
        }
        // A join scatters its rows, and a LIMIT above may go by their order. It has left only the question whether
        // anyone asks, which can as well be put beneath the sort.
        if (conditions.isEmpty() && (Plans.isSorted(step) || ListedOrder.holdsFor(step)) && !hasRecursion(step)) {
            return switch (step) {
                case Plan.Rows listed -> askedBeneathSort(ListedOrder.asSort(listed));
                case Plan.Sort _ -> askedBeneathSort(step);
                default -> Plans.mapInputs(step, input -> asked(input, conditions));
            };
        }
        return semiJoin(step, conditions);
    }

    private Plan askedBeneathSort(Plan step) {
        return Plans.mapInputs(
                step, input -> step instanceof Plan.Sort ? semiJoin(input, List.of()) : askedBeneathSort(input));
    }

    private Plan semiJoin(Plan step, List<Expression> conditions) {
        if (readsLeft.get() < 0 || readsLeft.addAndGet(-reads(rows)) < 0) {
            return step;
        }
        return Plans.turnedRound(
                JoinKind.SEMI, new Plan.Join(JoinKind.INNER, rows, step, List.of(), Expressions.and(conditions)));
    }
}
