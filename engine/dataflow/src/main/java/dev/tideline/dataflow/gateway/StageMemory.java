package dev.tideline.dataflow.gateway;

import dev.tideline.columns.MemoryBudget;
import dev.tideline.dataflow.protocol.Split;
import dev.tideline.dataflow.roster.ScanSplits;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;

/**
 * Charges a query of very many stages for what they keep on its gateway, which a short text can make most of a heap.
 * Like a broadcast, that cannot spill, so queries that come late are turned back. Used while wiring.
 */
public final class StageMemory {
    private static final long BYTES_PER_STAGE = 6 << 10;
    private static final long BYTES_PER_SPLIT = 200;

    /** Ordinary queries are charged nothing. */
    private static final long FREE_BYTES = 4 << 20;

    private final Query query;

    /** Scans of the same rows may share their splits. */
    private final Set<List<Split>> seen = Collections.newSetFromMap(new IdentityHashMap<>());

    private MemoryBudget budget;
    private long totalBytes;

    StageMemory(Query query) {
        this.query = query;
    }

    public void add(Pipeline pipeline) {
        long bytes = BYTES_PER_STAGE + BYTES_PER_SPLIT * newSplits(pipeline.scanSplits());
        totalBytes += bytes;
        if (totalBytes <= FREE_BYTES) {
            return;
        }
        if (!query.gatewayRoom().addBroadcast(query, bytes)) {
            query.recovery().startOverIfPossible();
        }
        budget = budget == null ? query.budget().givingWay() : budget;
        budget.reserve(bytes);
    }

    private int newSplits(List<Split> splits) {
        if (!seen.add(splits)) {
            return 0;
        }
        return splits instanceof ScanSplits numbered ? numbered.rangeCount() : splits.size();
    }
}
