package dev.tideline.storage.cluster;

import dev.tideline.catalog.state.CatalogState;
import dev.tideline.catalog.state.ErasureBound;
import java.util.ArrayDeque;

/** Says which snapshots have been out of date for longer than the {@link ErasureBound} allows. Thread-safe. */
final class SnapshotAges {
    private record Seen(long version, long nanos) {}

    private final ArrayDeque<Seen> seen = new ArrayDeque<>();
    private volatile long oldestAllowed;

    synchronized void note(CatalogState state, long nanos) {
        ErasureBound bound = ErasureBound.of(state);
        if (seen.isEmpty() || nanos - seen.getLast().nanos() >= bound.tick().toNanos()) {
            seen.add(new Seen(state.version(), nanos));
        }
        while (!seen.isEmpty()
                && nanos - seen.getFirst().nanos() >= bound.ofSnapshots().toNanos()) {
            oldestAllowed = seen.remove().version();
        }
    }

    long oldestAllowed() {
        return oldestAllowed;
    }
}
