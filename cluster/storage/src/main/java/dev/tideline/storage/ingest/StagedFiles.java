package dev.tideline.storage.ingest;

import dev.tideline.catalog.Catalog;
import dev.tideline.catalog.state.CatalogState;
import dev.tideline.catalog.state.Upload;
import dev.tideline.columns.SqlException;
import dev.tideline.columns.table.Segment;
import dev.tideline.columns.table.Table;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps the files of open transactions on three nodes. No table lists them, so repair does not see them, and a block may stay
 * open for hours. The catalog notes in each upload which nodes have {@linkplain dev.tideline.catalog.state.Vouching lost their
 * word} since, and their files are then checked and copied again. A commit still asks the holders itself. Thread-safe.
 */
public final class StagedFiles {
    private static final Logger LOG = LoggerFactory.getLogger(StagedFiles.class);

    private record Owned(Table table, Segment segment) {}

    /** The files of one transaction. */
    public final class Watch implements AutoCloseable {
        private final long upload;
        private final Supplier<Optional<Staging>> stagings;
        private final Map<Long, Owned> files = new ConcurrentHashMap<>();
        private final AtomicBoolean hasNews = new AtomicBoolean();
        /** Withdrawals up to this version have been seen to. Only for the thread that repairs. */
        private long repairedThrough;

        private Watch(Staging staging) {
            this.upload = staging.openUpload();
            this.stagings = staging.siblings();
        }

        public void add(Table table, List<Segment> segments) {
            segments.forEach(segment -> files.put(segment.id(), new Owned(table, segment)));
        }

        public void forget(List<Segment> segments) {
            segments.forEach(segment -> files.remove(segment.id()));
        }

        /** Whether any file has been copied since this was last asked. */
        public boolean takeNews() {
            return hasNews.getAndSet(false);
        }

        /** With the nodes that were last known to hold it. */
        public Segment latest(Segment segment) {
            Owned owned = files.get(segment.id());
            return owned == null
                    ? segment
                    : segment.withReplicas(owned.segment().replicas());
        }

        @Override
        public void close() {
            watches.remove(this);
        }

        private void repair(CatalogState state) {
            Upload open = state.uploads().get(upload);
            Map<Integer, Long> withdrawals = open == null || open.hasExpired() ? Map.of() : open.withdrawals();
            if (withdrawals.values().stream().noneMatch(version -> version > repairedThrough)) {
                return;
            }
            Map<Long, Owned> doubted = new TreeMap<>(files);
            doubted.values()
                    .removeIf(owned -> owned.segment().replicas().stream()
                            .noneMatch(node -> withdrawals.getOrDefault(node, 0L) > repairedThrough));
            Staging staging = stagings.get().orElse(null);
            if (staging != null) {
                try (staging) {
                    staging.restore(
                                    doubted.values().stream()
                                            .map(Owned::segment)
                                            .toList(),
                                    id -> Objects.requireNonNull(doubted.get(id))
                                            .table(),
                                    _ -> true)
                            .forEach((id, copied) ->
                                    files.computeIfPresent(id, (_, old) -> new Owned(old.table(), copied)));
                    hasNews.set(true);
                }
            }
            repairedThrough = state.version();
        }
    }

    private final Catalog catalog;
    private final Set<Watch> watches = ConcurrentHashMap.newKeySet();

    public StagedFiles(Catalog catalog) {
        this.catalog = catalog;
    }

    /** Call on the staging's own thread. */
    public Watch watch(Staging staging) {
        Watch watch = new Watch(staging);
        watches.add(watch);
        return watch;
    }

    /** Call once a beat, on one thread. */
    public void repair() {
        for (Watch watch : watches) {
            try {
                watch.repair(catalog.local());
            } catch (SqlException outage) {
                LOG.debug("Postponed the repair of upload {}: {}", watch.upload, outage.getMessage());
            }
        }
    }
}
