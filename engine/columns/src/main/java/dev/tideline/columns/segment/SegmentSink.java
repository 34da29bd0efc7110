package dev.tideline.columns.segment;

import dev.tideline.columns.table.Segment;
import dev.tideline.columns.table.Table;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Where a worker puts the segments that it makes. They become part of no table until the statement's gateway commits them. */
@FunctionalInterface
public interface SegmentSink {

    /**
     * What one statement writes to.
     *
     * @param upload keeps every file that is stored under it until it ends, and then only those that it commits
     * @param expectedRows a guess at the table's size afterwards, by which very large partitions are spread
     */
    record Destination(long upload, Table table, long expectedRows) {}

    /** @param stretch about how many full segments come before it in its partition */
    record NewSegment(int partition, int stretch, EncodedSegment file) {}

    /**
     * Returns at once. Completes, on any thread, once every file is synced on three nodes under an id that no other
     * call gets; or else with the reason why this node cannot bring that about.
     *
     * @return the segments in the same order
     */
    CompletableFuture<List<Segment>> store(Destination destination, List<NewSegment> segments);

    /** A hint that this node is slow, so that files should go to others for a while. */
    default void avoid(int node) {}
}
