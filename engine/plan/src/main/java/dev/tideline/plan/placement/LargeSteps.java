package dev.tideline.plan.placement;

import dev.tideline.plan.Plan;
import dev.tideline.plan.Plans;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;

/**
 * The steps that have proved large, whatever was estimated. Queries are planned hopefully, since a wrong hope costs
 * only the work that it took to fill the gateway's share of memory. Steps are told apart by identity. Immutable.
 */
public final class LargeSteps {
    public static final LargeSteps NONE = new LargeSteps(false);

    private final Set<Plan> steps = Collections.newSetFromMap(new IdentityHashMap<>());

    /** Windows and percentiles with one key that has too many of their rows for a shuffle by hash. */
    private final Set<Plan> skewed = Collections.newSetFromMap(new IdentityHashMap<>());

    /** LIMITs and windows that must go on from the rows that they took on the gateway. */
    private final Set<Plan> resumed = Collections.newSetFromMap(new IdentityHashMap<>());

    private final boolean overflowedGateway;

    private LargeSteps(boolean overflowedGateway) {
        this.overflowedGateway = overflowedGateway;
    }

    /**
     * Whether the rows that the gateway kept for workers, to scatter or broadcast, have proved too many for memory. Those
     * cannot spill, so as a last resort the steps that wanted them run on the gateway, where they can.
     */
    public boolean overflowedGateway() {
        return overflowedGateway;
    }

    public LargeSteps overflowingGateway() {
        LargeSteps all = new LargeSteps(true);
        all.steps.addAll(steps);
        all.skewed.addAll(skewed);
        all.resumed.addAll(resumed);
        return all;
    }

    public LargeSteps plus(List<Plan> more) {
        LargeSteps all = new LargeSteps(overflowedGateway);
        all.steps.addAll(steps);
        all.skewed.addAll(skewed);
        all.resumed.addAll(resumed);
        more.forEach(step -> all.steps.add(beneathRowByRow(step)));
        return all;
    }

    public LargeSteps plusSkewed(Plan window) {
        LargeSteps all = plus(List.of(window));
        all.skewed.add(window);
        return all;
    }

    public LargeSteps resuming(Set<Plan> more) {
        LargeSteps all = plus(List.of());
        all.resumed.addAll(more);
        return all;
    }

    public int count() {
        return steps.size();
    }

    boolean isResumed(Plan step) {
        return resumed.contains(step);
    }

    public boolean isSkewed(Plan window) {
        return skewed.contains(window);
    }

    /** Whether this step, or one whose rows it only filters and projects, has proved large. */
    public boolean contains(Plan step) {
        return !steps.isEmpty() && steps.contains(beneathRowByRow(step));
    }

    /** Whether it only filters and projects the rows of a recursion that has proved large. */
    boolean isRecursion(Plan step) {
        return contains(step) && beneathRowByRow(step) instanceof Plan.Recursion;
    }

    private static Plan beneathRowByRow(Plan step) {
        return Plans.isRowByRow(step) ? beneathRowByRow(step.inputs().getFirst()) : step;
    }
}
