package dev.tideline.storage.upkeep;

import dev.tideline.catalog.Catalog;
import dev.tideline.catalog.state.CatalogState;
import dev.tideline.catalog.state.Command;
import dev.tideline.catalog.state.Upload;
import dev.tideline.storage.cluster.Pins;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/**
 * The copies of {@link EarlyPurges} hold committed rows, which no purge reaches. So once an original has been rewritten or
 * dropped, its copy may stay only as long as the original's own file. Then the block's upload is ended. The gateway and
 * the node that made the copy both see to that, since either may be away.
 */
public final class StaleCopies {
    private record Writer(long upload, long table) {}

    private final Catalog catalog;
    private final Pins pins;
    private final Map<Writer, Set<Long>> originals = new ConcurrentHashMap<>();

    /** A version that no longer listed one of a writer's originals. Only for the thread that tends. */
    private final Map<Writer, Long> staleAt = new HashMap<>();

    public StaleCopies(Catalog catalog, Pins pins) {
        this.catalog = catalog;
        this.pins = pins;
    }

    /** Any thread may call. */
    void watch(long table, long original, long copy) {
        if (Upload.of(original) != Upload.of(copy)) {
            originals
                    .computeIfAbsent(new Writer(Upload.of(copy), table), _ -> ConcurrentHashMap.newKeySet())
                    .add(original);
        }
    }

    /** Call once a beat, on one thread. */
    public void tend() {
        CatalogState state = catalog.local();
        originals.keySet().removeIf(writer -> state.hasEnded(writer.upload()));
        staleAt.keySet().retainAll(originals.keySet());
        originals.forEach((writer, some) -> {
            List<Long> ids = List.copyOf(some);
            if (state.segments(writer.table(), ids).size() == ids.size()) {
                // This node's catalog may have been too old to list them.
                staleAt.remove(writer);
            } else if (staleAt.computeIfAbsent(writer, _ -> state.version()) <= pins.oldestAllowed()) {
                catalog.submit(new Command.AbortUpload(writer.upload())).orThrow();
            }
        });
    }
}
