package dev.tideline.plan.rewrite;

import dev.tideline.columns.table.Snapshot;
import dev.tideline.plan.JoinKind;
import dev.tideline.plan.Plan;
import dev.tideline.plan.PlanSize;
import dev.tideline.plan.Plans;
import dev.tideline.plan.certificate.Certificate;
import dev.tideline.plan.certificate.Release;
import dev.tideline.plan.certificate.Wait;
import dev.tideline.plan.estimate.Bounds;
import java.util.Optional;
import java.util.function.UnaryOperator;

/**
 * A subquery runs once, as the right input of a join, and so may fail on a row that no outer row asks for. The careful
 * plan first drops such rows, by semi joins with the outer rows. That reads those again, so it is kept for a query that
 * has met an error, or that could not start over if it did.
 */
public final class CarefulSubqueries {
    /** The outer rows may hold earlier copies of themselves, so the plan can double with each subquery. */
    private static final int MOST_READS = 500;

    private static final int MOST_READS_COPIED = 64;

    private final Plan original;
    private final Snapshot snapshot;
    private final UnaryOperator<Plan> repeatable;
    private final FailingSteps failures;
    private long readsAdded;

    private CarefulSubqueries(Plan original, Snapshot snapshot, UnaryOperator<Plan> repeatable) {
        this.original = original;
        this.snapshot = snapshot;
        this.repeatable = repeatable;
        this.failures = new FailingSteps(new Bounds(snapshot));
    }

    /**
     * Empty if the statistics show that no subquery can fail.
     *
     * @param original not yet rewritten
     * @param repeatable settles a plan's choices among rows, so that it can be read twice
     */
    public static Optional<CarefulSubqueries> of(Plan original, Snapshot snapshot, UnaryOperator<Plan> repeatable) {
        return Optional.of(new CarefulSubqueries(original, snapshot, repeatable))
                .filter(it -> it.isNeededIn(original));
    }

    /** Rewritten, and ready to be certified. Empty if it would be no different, or too large. */
    public Optional<Plan> plan() {
        readsAdded = 0;
        Plan unsorted = Plans.transformUp(original, SortRemoval::apply);
        Plan guarded = new GuardLookups(failures).apply(Plans.transformUp(unsorted, TopRowsBeforeLookups::apply));
        if (!PlanSize.fits(guarded)) {
            return Optional.empty();
        }
        Plan pushed = Plans.transformUp(
                PruneColumns.apply(new PushFilters(new Bounds(snapshot)).apply(guarded)), MergeProjections::apply);
        return Optional.of(restricted(pushed, false))
                .filter(careful -> careful != pushed && PlanSize.fits(careful))
                .map(careful -> Rewriter.named(Rewriter.rewrite(careful, snapshot), original.columns()))
                .filter(PlanSize::fits);
    }

    /** Whether it can go on from the usual plan's rows. Two plans may settle a tie or a LIMIT in different ways. */
    public boolean canResume() {
        return Plans.hasOneAnswer(original) && !Plans.isSorted(original);
    }

    /** Whether it only spares the errors of derived tables under inner joins, which PostgreSQL may raise too. */
    public boolean isOnlyForJoinedViews() {
        return hasOnlyJoinedViews(original);
    }

    private boolean hasOnlyJoinedViews(Plan step) {
        return !(step instanceof Plan.Join join && join.kind() != JoinKind.INNER && suits(join))
                && step.inputs().stream().allMatch(this::hasOnlyJoinedViews);
    }

    /** Whether the usual plan may have sent rows by the time that a subquery fails. */
    public boolean mayBeNeededLate(Certificate usual) {
        return failsAfterARow(usual, false);
    }

    private boolean failsAfterARow(Certificate certified, boolean isJoined) {
        Plan step = certified.plan();
        if (isJoined && failures.at(step) && !Plans.hasAtMostOneRow(step)) {
            return true;
        }
        if (certified.release() instanceof Release.AtEnd && certified.delay() == Wait.BARRIER) {
            return false;
        }
        // Does each row that it gives follow a row, or the end, of every input?
        boolean hearsFromAll = step instanceof Plan.Unary
                || step instanceof Plan.Join join
                        && join.kind() != JoinKind.FULL
                        && !(certified.release() instanceof Release.ByFrontier);
        return certified.inputs().stream()
                .anyMatch(input -> hearsFromAll
                        ? failsAfterARow(input, isJoined || step instanceof Plan.Join)
                        : failures.within(input.plan()));
    }

    private boolean isNeededIn(Plan step) {
        if (step instanceof Plan.Join join && suits(join)) {
            return true;
        }
        for (Plan input : step.inputs()) {
            if (isNeededIn(input)) {
                return true;
            }
        }
        return false;
    }

    /** A recursion, and a table that it is joined to, are worked out in full, as in PostgreSQL. */
    private boolean suits(Plan.Join join) {
        boolean isSubquery = !join.kind().keepsRightColumns() || isGrouped(join.right());
        return join.kind() != JoinKind.FULL
                && failures.within(join.right())
                && (isSubquery || !Askers.hasRecursion(join) && !Plans.readsFound(join))
                && !Plans.readsFound(join.right());
    }

    private static boolean isGrouped(Plan plan) {
        return Plans.isRowByRow(plan)
                ? isGrouped(plan.inputs().getFirst())
                : plan instanceof Plan.Aggregate groups
                        && !(groups.input() instanceof Plan.Recursion recursion
                                && recursion.best().isPresent());
    }

    /** @param isLimited whether a LIMIT above may be all that ends a recursion, so that nothing may wait for its rows */
    private Plan restricted(Plan step, boolean isLimited) {
        // Under USING KEY, timing decides which rows ask.
        if (!failures.within(step)
                || step instanceof Plan.Recursion recursion && recursion.best().isPresent()) {
            return step;
        }
        if (!(step instanceof Plan.Join written)) {
            return Plans.mapInputs(step, input -> restricted(input, isLimited || Askers.isLimit(step)));
        }
        Plan.Join join = dropsRowsOfASubquery(written) ? withLeftRestricted(written) : written;
        if (!suits(join)) {
            return Plans.mapInputs(join, input -> restricted(input, isLimited));
        }
        if (Plans.readsFound(join.left())
                || Askers.hasRecursion(join.left()) && (isLimited || !Plans.hasOneAnswer(join.left()))) {
            return FailingRowsApart.apply(with(join, restricted(join.left(), isLimited), join.right()), failures);
        }
        Plan left = restricted(repeatable.apply(join.left()), isLimited);
        return with(join, left, restricted(asked(with(join, left, join.right())), isLimited));
    }

    /** As where a view with a subquery among its outputs is joined to a table. */
    private boolean dropsRowsOfASubquery(Plan.Join join) {
        return (join.kind() == JoinKind.INNER || join.kind() == JoinKind.SEMI)
                && !failures.within(join.right())
                && !Askers.hasRecursion(join)
                && !Plans.readsFound(join)
                && isNeededIn(join.left());
    }

    private Plan.Join withLeftRestricted(Plan.Join join) {
        Plan right = repeatable.apply(join.right());
        return with(join, asked(Plans.turnedRound(JoinKind.INNER, with(join, join.left(), right))), right);
    }

    /** The join's right input, restricted if the plan has room for that. */
    private Plan asked(Plan.Join join) {
        if (readsAdded < MOST_READS) {
            Plan asked = Askers.restrictRight(join, failures, repeatable);
            long added = PlanSize.fits(asked) ? reads(asked) - reads(join.right()) : Long.MAX_VALUE;
            if (added <= MOST_READS_COPIED) {
                readsAdded += added;
                return asked;
            }
        }
        return join.right();
    }

    private static Plan.Join with(Plan.Join join, Plan left, Plan right) {
        return left == join.left() && right == join.right()
                ? join
                : new Plan.Join(join.kind(), left, right, join.keys(), join.residual());
    }

    private static long reads(Plan plan) {
        return Math.max(
                1, plan.inputs().stream().mapToLong(CarefulSubqueries::reads).sum());
    }
}
