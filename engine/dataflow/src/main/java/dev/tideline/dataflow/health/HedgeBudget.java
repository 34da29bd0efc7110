package dev.tideline.dataflow.health;

import static dev.tideline.dataflow.host.Durations.MILLISECOND;

import java.util.function.BooleanSupplier;

/**
 * Decides on all work that this node would have done twice because some node seems slow: splits and shuffled
 * pieces, of all its queries. While the cluster has time to spare that is free. In a busy cluster it takes time from other
 * queries, which makes more nodes seem slow. Lives on the control thread.
 */
public final class HedgeBudget {
    /** Second attempts for each first attempt. */
    private static final double SHARE = 0.05;

    private static final double MAX_SAVED = 64;
    private static final long LEAST_PATIENCE = 50 * MILLISECOND;

    /**
     * Work that a node is late with.
     *
     * @param silentNanos for how long it has not answered at all
     * @param lateNanos for how long it has been seen to be late
     * @param usualNanos how long its peers needed for the like
     */
    public record Suspect(int node, int splits, long silentNanos, long lateNanos, long usualNanos) {}

    private final PeerLoads loads;
    private double saved;

    HedgeBudget(PeerLoads loads) {
        this.loads = loads;
    }

    public void earn(int firstAttempts) {
        saved = Math.min(MAX_SAVED, saved + SHARE * firstAttempts);
    }

    /**
     * A refusal only puts the second attempt off: a node that stays late comes to stand out.
     *
     * @param hasIdleHelper whether some node that could do the work has time to spare
     */
    public boolean trySpend(Suspect suspect, BooleanSupplier hasIdleHelper) {
        if (dev.tideline.dataflow.host.Lab.knob("free", 0) == 1 || loads.haveSpareTime() || standsOut(suspect)) {
            return true;
        }
        if (saved < suspect.splits() || !hasIdleHelper.getAsBoolean()) {
            return false;
        }
        saved -= suspect.splits();
        return true;
    }

    private boolean standsOut(Suspect suspect) {
        long patience = LEAST_PATIENCE + loads.extraPatience();
        return loads.lagsAlone(suspect.node())
                || suspect.silentNanos() > patience
                || suspect.lateNanos() > patience + suspect.usualNanos();
    }
}
