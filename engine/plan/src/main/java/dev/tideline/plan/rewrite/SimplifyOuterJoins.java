package dev.tideline.plan.rewrite;

import dev.tideline.plan.Expression;
import dev.tideline.plan.JoinKind;
import dev.tideline.plan.Plan;
import dev.tideline.plan.Plans;
import dev.tideline.plan.estimate.Range;
import dev.tideline.plan.estimate.Ranges;
import java.util.List;
import java.util.function.IntPredicate;

/**
 * An outer join need not pad a row with NULLs if a filter or a join above it is sure to drop that row. A left join
 * is then an inner one, which is free to be reordered. The steps in between see fewer rows, and no new ones.
 */
final class SimplifyOuterJoins {
    /** What the steps above a plan do to its rows. */
    private interface Above {
        Above KEEPS_ALL = _ -> false;

        /** Whether a row adds nothing to the answer if the given columns are NULL, whatever the others hold. */
        boolean drops(IntPredicate isNull);

        default Above or(Above other) {
            return isNull -> drops(isNull) || other.drops(isNull);
        }
    }

    private final boolean isCareful;
    private final boolean isInASubquery;

    private SimplifyOuterJoins(boolean isCareful, boolean isInASubquery) {
        this.isCareful = isCareful;
        this.isInASubquery = isInASubquery;
    }

    static Plan apply(Plan plan) {
        return new SimplifyOuterJoins(false, false).simplify(plan, Above.KEEPS_ALL);
    }

    /**
     * For {@link CarefulSubqueries}, which can guard nothing beneath a full join. This also sees through the grouping or
     * window that a correlation has become a key of, and swaps the inputs of a full join that need keep only its right rows.
     */
    static Plan carefully(Plan plan) {
        return new SimplifyOuterJoins(true, false).simplify(plan, Above.KEEPS_ALL);
    }

    private Plan simplify(Plan plan, Above above) {
        if (plan instanceof Plan.Join written) {
            Plan.Join join = withoutDroppedPadding(written, above);
            int leftWidth = Plans.width(join.left());
            if (isCareful && join.kind() == JoinKind.FULL && above.drops(column -> column >= leftWidth)) {
                int rightWidth = Plans.width(join.right());
                List<Integer> asWritten =
                        Lists.join(Plans.positions(rightWidth, rightWidth + leftWidth), Plans.positions(0, rightWidth));
                return simplify(Plans.select(Plans.turnedRound(JoinKind.LEFT, join), asWritten), above);
            }
            Plan simplified = simplifyInputs(join, above);
            return isCareful && staysLeft(written) ? Plans.withInputs(written, simplified.inputs()) : simplified;
        }
        Above aboveInput = switch (plan) {
            case Plan.Filter filter ->
                above.or(isNull -> !range(filter.condition(), isNull).mayBeTrue());
            case Plan.Project project -> isNull -> above.drops(nullOutputs(project, isNull));
            case Plan.Aggregate groups
            when isCareful ->
                isNull -> above.drops(column -> column < groups.keys().size()
                        && isNull.test(groups.keys().get(column)));
            case Plan.Window window
            when isCareful ->
                isNull -> above.drops(column -> window.partition().contains(column) && isNull.test(column));
            default -> Above.KEEPS_ALL;
        };
        return Plans.mapInputs(plan, input -> simplify(input, aboveInput));
    }

    /**
     * A left join may be a subquery's, whose right input must not come to ask for the outer rows. But one that is written
     * inside a subquery must become inner if it can, since no asker reaches a padded side.
     */
    private boolean staysLeft(Plan.Join join) {
        return join.kind() == JoinKind.LEFT && (!isInASubquery || GuardLookups.isLookup(join));
    }

    private static Plan.Join withoutDroppedPadding(Plan.Join join, Above above) {
        int leftWidth = Plans.width(join.left());
        JoinKind kind = join.kind();
        if (kind == JoinKind.FULL && above.drops(column -> column < leftWidth)) {
            kind = JoinKind.LEFT;
        }
        if (kind == JoinKind.LEFT && above.drops(column -> column >= leftWidth)) {
            kind = JoinKind.INNER;
        }
        return kind == join.kind()
                ? join
                : new Plan.Join(kind, join.left(), join.right(), join.keys(), join.residual());
    }

    private Plan simplifyInputs(Plan.Join join, Above above) {
        Above unmatched = isNull -> cannotMatch(join, isNull);
        Above onLeft = switch (join.kind()) {
            case INNER, SEMI -> above.or(unmatched);
            case LEFT, ANTI, NOT_IN -> above;
            case FULL -> Above.KEEPS_ALL;
        };
        Above onRight = switch (join.kind()) {
            case INNER -> above.or(unmatched);
            case LEFT, SEMI, ANTI -> unmatched;
            case FULL, NOT_IN -> Above.KEEPS_ALL;
        };
        int leftWidth = Plans.width(join.left());
        Plan left = simplify(join.left(), isNull -> onLeft.drops(column -> column < leftWidth && isNull.test(column)));
        SimplifyOuterJoins inRight = new SimplifyOuterJoins(isCareful, isInASubquery || join.kind() != JoinKind.INNER);
        Plan right = inRight.simplify(
                join.right(),
                isNull -> onRight.drops(column -> column >= leftWidth && isNull.test(column - leftWidth)));
        return left == join.left() && right == join.right() ? join : Plans.withInputs(join, List.of(left, right));
    }

    private static boolean cannotMatch(Plan.Join join, IntPredicate isNull) {
        int leftWidth = Plans.width(join.left());
        return !range(join.residual(), isNull).mayBeTrue()
                || join.keys().stream()
                        .filter(key -> !key.nullsMatch())
                        .anyMatch(key -> isNull.test(key.left()) || isNull.test(leftWidth + key.right()));
    }

    private static IntPredicate nullOutputs(Plan.Project project, IntPredicate isNull) {
        return Lists.map(project.expressions(), value -> !range(value, isNull).hasValues())::get;
    }

    private static Range range(Expression expression, IntPredicate isNull) {
        return Ranges.of(expression, column -> isNull.test(column) ? Range.NULL : Range.ANY);
    }
}
