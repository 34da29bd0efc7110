package dev.tideline.dataflow.worker;

import dev.tideline.columns.Batch;
import dev.tideline.dataflow.protocol.SplitData;
import dev.tideline.dataflow.shuffle.TaskInput;
import java.util.List;
import java.util.Map;

/**
 * One attempt at a split, ready to run.
 *
 * @param fetched a reduce split's input, and otherwise null
 * @param claim null unless the split is a shard of a recursion
 */
record Task(int split, SplitData work, boolean apart, TaskInput fetched, IndexCache.Claim claim) {
    private static final int NO_SPLIT = -1;

    Task(int split, SplitData work, boolean apart, TaskInput fetched) {
        this(split, work, apart, fetched, null);
    }

    /** Whether its state is in an index that is there already. */
    boolean isWarm() {
        return claim != null && claim.isWarm();
    }

    /** A part of a {@link PartitionPass}, which is no split. */
    static Task stepOfPass(SplitData.Scan morsels) {
        return new Task(NO_SPLIT, morsels, false, null);
    }

    boolean isStepOfPass() {
        return split == NO_SPLIT;
    }

    /** The operators are run once for each of these. */
    List<Map<Integer, Iterable<Batch>>> slices(boolean forTables) {
        return fetched == null
                ? List.of(Map.of())
                : work instanceof SplitData.Ranges ? List.of(fetched.whole()) : fetched.slices(forTables);
    }
}
