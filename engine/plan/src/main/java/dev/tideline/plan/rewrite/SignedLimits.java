package dev.tideline.plan.rewrite;

import dev.tideline.plan.Carrying;
import dev.tideline.plan.Plan;
import dev.tideline.plan.Plans;
import dev.tideline.plan.SortKey;
import dev.tideline.plan.estimate.Bounds;
import dev.tideline.plan.estimate.MinusZeros;
import java.util.List;

/**
 * A LIMIT that takes a recursion's distinct rows as they come gets each zero as 0. Where a key may be -0, this has it take them
 * by depth instead, so that {@link ShallowestZeros} can give them their signs.
 */
public final class SignedLimits {
    private final Plan whole;
    private final MinusZeros zeros;

    private SignedLimits(Plan whole, MinusZeros zeros) {
        this.whole = whole;
        this.zeros = zeros;
    }

    /** Takes a plan that has not been rewritten. Returns the very same one if it has no such LIMIT. */
    public static Plan byDepth(Plan plan, Bounds bounds) {
        return new SignedLimits(plan, new MinusZeros(bounds)).outermost(plan);
    }

    /** An inner LIMIT may never be filled, so it must not wait for that. */
    private Plan outermost(Plan step) {
        if (!(step instanceof Plan.Limit limit)) {
            return Plans.mapInputs(step, this::outermost);
        }
        Plan source = limit.input();
        while (Plans.isRowByRow(source)) {
            source = source.inputs().getFirst();
        }
        if (limit.count() >= Plan.Sort.ALL - limit.offset()
                || !(source instanceof Plan.Recursion recursion && losesSigns(recursion))) {
            return limit;
        }
        int width = Plans.width(limit);
        Plan first = new Plan.Sort(
                withDepths(limit.input(), recursion),
                List.of(new SortKey(width, false, false)),
                limit.offset() + limit.count());
        return Plans.select(new Plan.Limit(first, limit.offset(), limit.count()), Plans.positions(0, width));
    }

    /** A level that reads another recursion may have no end. Copies must have the same columns, and trials the same rows. */
    private boolean losesSigns(Plan.Recursion recursion) {
        return recursion.distinct()
                && recursion.best().isEmpty()
                && recursion.inputs().stream().noneMatch(Plans::hasRecursion)
                && !zeros.among(recursion, recursion.keys()).isEmpty()
                && copies(whole, recursion.id()) == 1
                && recursion.inputs().stream().allMatch(Plans::hasOneAnswer);
    }

    private static int copies(Plan step, int id) {
        return (step instanceof Plan.Recursion recursion && recursion.id() == id ? 1 : 0)
                + step.inputs().stream().mapToInt(input -> copies(input, id)).sum();
    }

    private static Plan withDepths(Plan rows, Plan.Recursion plain) {
        Plan counted = Carrying.counted(
                        plain,
                        Carrying.along(plain.seed(), plain.id(), List.of(Carrying.DEPTH)),
                        List.of(Carrying.DEPTH))
                .atLeastDepths();
        Plan asStep = Plans.transformUp(
                rows, step -> step.equals(plain) ? new Plan.WorkTable(plain.id(), plain.columns()) : step);
        return Plans.transformUp(
                Carrying.along(asStep, plain.id(), List.of(Carrying.DEPTH)),
                step -> step instanceof Plan.WorkTable ? counted : step);
    }
}
