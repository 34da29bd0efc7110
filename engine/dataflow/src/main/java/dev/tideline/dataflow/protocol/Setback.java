package dev.tideline.dataflow.protocol;

import dev.tideline.columns.wire.Ignorable;
import java.util.List;

/** Why a worker could not do its splits, where that matters to the whole query. */
public sealed interface Setback {
    /** Other work holds the worker's memory, so it has dropped the job. */
    record CrowdedOut() implements Setback {}

    /**
     * The worker has dropped the job, since its disk would not take what its memory could not hold.
     *
     * @param shortage the client's error, if trying again there would not help; otherwise empty
     */
    record CannotSpill(int node, String shortage) implements Setback {}

    /**
     * A reducer has long heard nothing from these holders.
     *
     * @param stillWaits it has not given up its split, but they do not even answer its pings
     */
    record Unreached(
            int split,
            int reader,
            List<Integer> holders,
            @Ignorable boolean stillWaits) implements Setback {}
}
