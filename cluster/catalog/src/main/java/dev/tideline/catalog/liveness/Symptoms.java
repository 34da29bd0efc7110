package dev.tideline.catalog.liveness;

import java.util.List;

/**
 * What a node has found wrong with itself. {@link ClusterHealth} weighs it against what the others say.
 *
 * @param cutFrom in rising order, the nodes that answer others and not this one
 */
record Symptoms(Slowness processor, boolean slowDisk, FailedDisks failedDisks, List<Integer> cutFrom) {
    static final Symptoms NONE = new Symptoms(Slowness.NONE, false, FailedDisks.NONE, List.of());

    Symptoms withProcessor(Slowness slowness) {
        return new Symptoms(slowness, slowDisk, failedDisks, cutFrom);
    }

    Symptoms withDisks(boolean isSlow, FailedDisks failed) {
        return new Symptoms(processor, isSlow, failed, cutFrom);
    }

    Symptoms withCuts(List<Integer> nodes) {
        return new Symptoms(processor, slowDisk, failedDisks, nodes);
    }
}
