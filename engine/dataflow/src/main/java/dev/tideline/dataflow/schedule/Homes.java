package dev.tideline.dataflow.schedule;

import dev.tideline.columns.RowHash;
import dev.tideline.columns.chunk.Chunk;
import dev.tideline.columns.kept.KeptStates;
import dev.tideline.dataflow.protocol.Split;
import dev.tideline.dataflow.protocol.SplitData;
import dev.tideline.plan.source.FileSplit;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;

/**
 * The replica that usually reads a range of a segment's rows, whatever else a query reads. So only one replica caches
 * them, and a repeated query finds the states that it left. A hash of the segment and each node puts the replicas in an
 * order, and the segment's stripes take turns at it, which keeps even a few splits evenly spread.
 */
final class Homes {
    private Homes() {}

    /** A tiny split has no state and few bytes, so it is better used to even out the shares. */
    static boolean applyTo(Split split) {
        if (split.work() instanceof SplitData.Sourced sourced) {
            return sourced.splits().getFirst() instanceof FileSplit;
        }
        return split.work() instanceof SplitData.Scan scan
                && (scan.morsels().size() == 1 || scan.storedRows() <= Chunk.MAX_ROWS)
                && scan.neighbours().isEmpty()
                && scan.storedRows() >= KeptStates.LEAST_ROWS;
    }

    /** Its replicas, home first. */
    static List<Integer> inOrder(Split split) {
        if (split.work() instanceof SplitData.Sourced) {
            return split.replicas();
        }
        SplitData.Morsel morsel = ((SplitData.Scan) split.work()).morsels().getFirst();
        long segment = RowHash.mix(morsel.segment());
        List<Integer> nodes = new ArrayList<>(split.replicas());
        nodes.sort(Comparator.comparingLong(node -> RowHash.mix(segment + node)));
        Collections.rotate(nodes, morsel.fromRow() / Chunk.MAX_ROWS);
        return nodes;
    }
}
