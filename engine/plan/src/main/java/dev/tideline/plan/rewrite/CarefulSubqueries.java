package dev.tideline.plan.rewrite;

import dev.tideline.columns.table.Snapshot;
import dev.tideline.plan.Expression;
import dev.tideline.plan.JoinKind;
import dev.tideline.plan.Plan;
import dev.tideline.plan.PlanSize;
import dev.tideline.plan.Plans;
import dev.tideline.plan.certificate.Certificate;
import dev.tideline.plan.certificate.Release;
import dev.tideline.plan.certificate.Wait;
import dev.tideline.plan.estimate.Bounds;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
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
    private final boolean hidesRows;
    private final FailingSteps failures;
    private long readsAdded;
    private boolean isInACopy;

    private CarefulSubqueries(Plan original, Snapshot snapshot, boolean hidesRows, UnaryOperator<Plan> repeatable) {
        this.hidesRows = hidesRows;
        this.original = original;
        this.snapshot = snapshot;
        this.repeatable = repeatable;
        this.failures = new FailingSteps(new Bounds(snapshot));
    }

    /**
     * Empty if the statistics show that no subquery can fail.
     *
     * @param original not yet rewritten
     * @param hidesRows as for {@link Bounds}
     * @param repeatable settles a plan's choices among rows, so that it can be read twice
     */
    public static Optional<CarefulSubqueries> of(
            Plan original, Snapshot snapshot, boolean hidesRows, UnaryOperator<Plan> repeatable) {
        return Optional.of(new CarefulSubqueries(original, snapshot, hidesRows, repeatable))
                .filter(it -> it.isNeededIn(original) || it.hasLateOutputs());
    }

    /** Rewritten, and ready to be certified. Empty if it would be no different, or too large. */
    public Optional<Plan> plan() {
        readsAdded = 0;
        Plan pushed = pushed().orElse(null);
        if (pushed == null) {
            return Optional.empty();
        }
        return Optional.of(isNeededIn(original) ? restricted(pushed, false, ImprovingValue.NONE) : pushed)
                .filter(PlanSize::fits)
                .map(new LateOutputs(failures)::apply)
                .filter(careful -> careful != pushed)
                .map(careful -> Plans.transformUp(careful, new KeysThatMayFail(failures)::apply))
                .map(careful -> Rewriter.named(
                        Rewriter.rewrite(careful, snapshot, RewriteOptions.DEFAULT.hidingRows(hidesRows)),
                        original.columns()))
                .filter(PlanSize::fits);
    }

    /** With each condition as near as it can be to the rows that it guards. None gets past a full join. */
    private Optional<Plan> pushed() {
        Plan unsorted = Plans.transformUp(original, SortRemoval::apply);
        Plan guarded = new GuardLookups(failures, ImprovingValue.NONE)
                .apply(Plans.transformUp(unsorted, TopRowsBeforeLookups::apply));
        if (!PlanSize.fits(guarded)) {
            return Optional.empty();
        }
        Plan pushed =
                new PushFilters(new Bounds(snapshot, hidesRows), true).apply(SimplifyOuterJoins.carefully(guarded));
        return Optional.of(Plans.transformUp(PruneColumns.apply(pushed), MergeProjections::apply));
    }

    /** The original is quicker to ask, but does not show which values are keys, and which are never read. */
    private boolean hasLateOutputs() {
        Predicate<Plan> hasAny = plan -> new LateOutputs(failures).apply(plan) != plan;
        return hasAny.test(original) && pushed().filter(hasAny).isPresent();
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
        if (step instanceof Plan.Join join && (suits(join) || new ValuesAfterJoin(failures).mayHelp(join))) {
            return true;
        }
        for (Plan input : step.inputs()) {
            if (isNeededIn(input)) {
                return true;
            }
        }
        return false;
    }

    /** A recursion, and the conditions of a view that it is joined to, are worked out in full, as in PostgreSQL. */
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
                : plan instanceof Plan.Window
                        || plan instanceof Plan.Grouped groups
                                && !(groups.input() instanceof Plan.Recursion recursion
                                        && recursion.best().isPresent());
    }

    /** @param isLimited whether a LIMIT above may be all that ends a recursion, so that nothing may wait for its rows */
    private Plan restricted(Plan step, boolean isLimited, ImprovingValue improving) {
        if (!failures.within(step)) {
            return step;
        }
        if (!(step instanceof Plan.Join written)) {
            ImprovingValue inside = step instanceof Plan.Recursion recursion ? ImprovingValue.of(recursion) : improving;
            return Plans.mapInputs(step, input -> restricted(input, isLimited || Askers.isLimit(step), inside));
        }
        UnaryOperator<Plan> restricted = input -> restricted(input, isLimited, improving);
        Plan.Join join = dropsRowsOfASubquery(written) ? withLeftRestricted(written) : written;
        if (!suits(join)) {
            Plan later = new ValuesAfterJoin(failures).apply(join);
            return Plans.mapInputs(later, later == join ? restricted : joined -> Plans.mapInputs(joined, restricted));
        }
        boolean isReadOnce = Plans.readsFound(join.left())
                || Askers.hasRecursion(join.left()) && (isLimited || !Plans.hasOneAnswer(join.left()));
        Plan left = restricted.apply(isReadOnce ? join.left() : repeatable.apply(join.left()));
        Plan.Join asking = with(join, left, join.right());
        return (isReadOnce ? Optional.<Plan>empty() : asked(asking))
                .map(right -> with(join, left, restricted.apply(right)))
                .or(() -> apart(asking, isLimited, improving))
                .orElseGet(() -> with(join, left, restricted.apply(join.right())));
    }

    /** As where a view with a subquery among its outputs is joined to a table. Askers have had their say already. */
    private boolean dropsRowsOfASubquery(Plan.Join join) {
        return (join.kind() == JoinKind.INNER || join.kind() == JoinKind.SEMI)
                && !failures.within(join.right())
                && !failures.isExcused(join.right())
                && !Askers.hasRecursion(join)
                && !Plans.readsFound(join)
                && isNeededIn(join.left());
    }

    private Plan.Join withLeftRestricted(Plan.Join join) {
        Plan right = repeatable.apply(join.right());
        Plan.Join turned = Plans.turnedRound(JoinKind.INNER, with(join, join.left(), right));
        return with(join, asked(turned).orElse(join.left()), right);
    }

    /** The join's right input, restricted, if the plan has room for that. */
    private Optional<Plan> asked(Plan.Join join) {
        return isInACopy || !isNeededIn(join.right())
                ? asked(join, UnaryOperator.identity())
                : asked(join, this::restrictedCopy).or(() -> asked(join, UnaryOperator.identity()));
    }

    private Optional<Plan> asked(Plan.Join join, UnaryOperator<Plan> spared) {
        return readsAdded < MOST_READS
                ? Askers.restrictRight(join, failures, new Askers.Copying(repeatable, spared), MOST_READS_COPIED)
                        .filter(asked -> takeRoom(asked, join.right(), MOST_READS_COPIED))
                : Optional.empty();
    }

    /** Copies within the copy are left as they are, which bounds the work. Its reads count once it is put to use. */
    private Plan restrictedCopy(Plan copy) {
        long readsBefore = readsAdded;
        isInACopy = true;
        Plan restricted = restricted(copy, false, ImprovingValue.NONE);
        isInACopy = false;
        readsAdded = readsBefore;
        return restricted;
    }

    /** This reads only the right input again, so a chain of them does not double the plan. */
    private Optional<Plan.Join> apart(Plan.Join join, boolean isLimited, ImprovingValue improving) {
        if (!mayBeReadInFull(join.right(), isLimited || !Plans.readsFound(join.left()))) {
            return Optional.empty();
        }
        List<Expression> conditions = Correlations.of(join, failures).stream()
                .filter(improving.isUnreadIn(join.left()))
                .toList();
        Plan.Join settled = with(join, join.left(), repeatable.apply(join.right()));
        return Optional.of(FailingRowsApart.apply(settled, conditions, failures))
                .filter(apart -> apart != settled && takeRoom(apart, join, MOST_READS - readsAdded));
    }

    /**
     * A copy of a recursion might never end, if a LIMIT is all that ends it. Nor would its own subqueries be spared.
     *
     * @param isLimited whether a step above may do without some of the rows
     */
    private boolean mayBeReadInFull(Plan step, boolean isLimited) {
        if (step instanceof Plan.Recursion && (isLimited || isNeededIn(step))) {
            return false;
        }
        return step.inputs().stream().allMatch(input -> mayBeReadInFull(input, isLimited || Askers.isLimit(step)));
    }

    private boolean takeRoom(Plan larger, Plan replaced, long mostAdded) {
        long added = PlanSize.fits(larger) ? Askers.reads(larger) - Askers.reads(replaced) : Long.MAX_VALUE;
        readsAdded += added <= mostAdded ? added : 0;
        return added <= mostAdded;
    }

    private static Plan.Join with(Plan.Join join, Plan left, Plan right) {
        return left == join.left() && right == join.right()
                ? join
                : new Plan.Join(join.kind(), left, right, join.keys(), join.residual());
    }
}
