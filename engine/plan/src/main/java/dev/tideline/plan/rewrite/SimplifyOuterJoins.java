package dev.tideline.plan.rewrite;

import dev.tideline.plan.JoinKind;
import dev.tideline.plan.Plan;
import dev.tideline.plan.Plans;
import dev.tideline.plan.estimate.Range;
import dev.tideline.plan.estimate.Ranges;
import java.util.List;
import java.util.function.IntFunction;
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

    private SimplifyOuterJoins() {}

    static Plan apply(Plan plan) {
        return simplify(plan, Above.KEEPS_ALL);
    }

    private static Plan simplify(Plan plan, Above above) {
        if (plan instanceof Plan.Join written) {
            Plan.Join join = withoutDroppedPadding(written, above);
            int leftWidth = Plans.width(join.left());
            if (join.kind() == JoinKind.FULL && above.drops(column -> column >= leftWidth)) {
                int rightWidth = Plans.width(join.right());
                List<Integer> asWritten =
                        Lists.join(Plans.positions(rightWidth, rightWidth + leftWidth), Plans.positions(0, rightWidth));
                return simplify(Plans.select(Plans.turnedRound(JoinKind.LEFT, join), asWritten), above);
            }
            return simplifyInputs(join, above);
        }
        Above aboveInput = switch (plan) {
            case Plan.Filter filter -> above.or(isNull -> Ranges.rulesOut(filter.condition(), columns(isNull)));
            case Plan.Project project -> isNull -> above.drops(nullOutputs(project, isNull));
            case Plan.Aggregate groups ->
                isNull -> above.drops(column -> column < groups.keys().size()
                        && isNull.test(groups.keys().get(column)));
            case Plan.Window window ->
                isNull -> above.drops(column -> window.partition().contains(column) && isNull.test(column));
            default -> Above.KEEPS_ALL;
        };
        return Plans.mapInputs(plan, input -> simplify(input, aboveInput));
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

    private static Plan simplifyInputs(Plan.Join join, Above above) {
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
        Plan right = simplify(
                join.right(),
                isNull -> onRight.drops(column -> column >= leftWidth && isNull.test(column - leftWidth)));
        return left == join.left() && right == join.right() ? join : Plans.withInputs(join, List.of(left, right));
    }

    private static boolean cannotMatch(Plan.Join join, IntPredicate isNull) {
        int leftWidth = Plans.width(join.left());
        return Ranges.rulesOut(join.residual(), columns(isNull))
                || join.keys().stream()
                        .filter(key -> !key.nullsMatch())
                        .anyMatch(key -> isNull.test(key.left()) || isNull.test(leftWidth + key.right()));
    }

    private static IntPredicate nullOutputs(Plan.Project project, IntPredicate isNull) {
        return Lists.map(
                project.expressions(),
                value -> !Ranges.of(value, columns(isNull)).hasValues())::get;
    }

    private static IntFunction<Range> columns(IntPredicate isNull) {
        return column -> isNull.test(column) ? Range.NULL : Range.ANY;
    }
}
