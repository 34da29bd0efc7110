package dev.tideline.acceptance.freight;

/** With 32 nodes there are two cells, so scans are merged by relays, which fail and are slow like any other node. */
class MergeTreeTest extends ExactlyOnce {
    @Override
    FreightCluster startCluster() throws Exception {
        return FreightCluster.start(32, "768m");
    }
}
