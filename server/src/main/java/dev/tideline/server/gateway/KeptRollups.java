package dev.tideline.server.gateway;

import dev.tideline.catalog.Catalog;
import dev.tideline.catalog.state.CatalogState;
import dev.tideline.catalog.state.Premise;
import dev.tideline.columns.Batch;
import dev.tideline.columns.DeepStack;
import dev.tideline.plan.Plan;
import dev.tideline.plan.subscribe.Rollup;
import dev.tideline.plan.subscribe.SubscriptionPlan;
import dev.tideline.storage.Storage;
import java.time.Duration;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.locks.LockSupport;

/**
 * The merged states of the fresh materialized views that this node's clients have read. They are a cache, and are kept only in
 * memory. Each keeps the files of its commit for a short while, so that the rows inserted since can be read apart from the rest.
 * After that it is of use, and is kept, only until its tables change. Thread-safe.
 */
final class KeptRollups {
    static final long MAX_BYTES_OF_ONE = Runtime.getRuntime().maxMemory() / 128;

    private static final long MAX_BYTES = 4 * MAX_BYTES_OF_ONE;
    private static final long BYTES_OF_AN_ENTRY = 16 << 10;
    private static final Duration FILES_KEPT = Duration.ofSeconds(15);
    private static final Duration LOOK_EVERY = Duration.ofSeconds(1);

    /** A grouping's states as of one commit, and the rows that they finalize to. */
    record Groups(List<Batch> states, Plan.Rows rows, long bytes) {}

    /** What is known of a rollup. */
    sealed interface Known {
        /** Its tables have the same rows as when these were made. */
        record Current(Groups groups) implements Known {}

        /** The caller must close it once it has read the later rows. */
        record Earlier(Groups groups, CatalogState state, Runnable unpin) implements Known, AutoCloseable {
            @Override
            public void close() {
                unpin.run();
            }
        }

        record TooLarge() implements Known {}

        record Nothing() implements Known {}
    }

    /** The groups are absent if they were too many. */
    private record Entry(
            long version,
            List<Premise.SameRows> tables,
            Optional<Groups> groups,
            Optional<Known.Earlier> pinned,
            long madeNanos) {
        boolean holdsIn(CatalogState state) {
            return tables.stream()
                    .allMatch(table -> groups.isPresent()
                            ? table.holdsIn(state)
                            : state.table(table.table())
                                    .filter(now -> 2 * Premise.SameRows.of(now).liveRows() >= table.liveRows())
                                    .isPresent());
        }

        long bytes() {
            return BYTES_OF_AN_ENTRY + groups.map(Groups::bytes).orElse(0L);
        }

        Entry unpinned() {
            pinned.ifPresent(Known.Earlier::close);
            return new Entry(version, tables, groups, Optional.empty(), madeNanos);
        }
    }

    private final Catalog catalog;
    private final Storage storage;

    /** The longest unused comes first. Guarded by this object. */
    private final Map<Rollup, Entry> entries = new LinkedHashMap<>(16, 0.75f, true);

    private boolean isSweeping;

    KeptRollups(Catalog catalog, Storage storage) {
        this.catalog = catalog;
        this.storage = storage;
    }

    synchronized Known find(Rollup rollup, CatalogState state) {
        Entry entry = entries.get(rollup);
        if (entry != null && entry.holdsIn(state)) {
            return entry.groups.<Known>map(Known.Current::new).orElseGet(Known.TooLarge::new);
        }
        Known.Earlier earlier = entry == null ? null : entry.pinned.orElse(null);
        return earlier != null && earlier.state().version() < state.version()
                ? new Known.Earlier(
                        earlier.groups(),
                        earlier.state(),
                        storage.pinVersion(earlier.state().version()))
                : new Known.Nothing();
    }

    /** The caller must be keeping the state's files. Without groups, it notes that they are too many. */
    synchronized void keep(Rollup rollup, CatalogState state, Optional<Groups> groups) {
        Entry former = entries.get(rollup);
        if (former != null && former.version > state.version()) {
            return;
        }
        List<Premise.SameRows> tables = SubscriptionPlan.scans(rollup.groups())
                .map(scan -> Premise.SameRows.of(state.table(scan.table().id()).orElseThrow()))
                .toList();
        entries.put(
                rollup,
                new Entry(
                        state.version(),
                        tables,
                        groups,
                        groups.map(kept -> new Known.Earlier(kept, state, storage.pinVersion(state.version()))),
                        System.nanoTime()));
        if (former != null) {
            former.unpinned();
        }
        long bytes = entries.values().stream().mapToLong(Entry::bytes).sum();
        for (Iterator<Entry> oldest = entries.values().iterator(); bytes > MAX_BYTES; oldest.remove()) {
            bytes -= oldest.next().unpinned().bytes();
        }
        if (!isSweeping) {
            isSweeping = true;
            Thread.ofPlatform()
                    .name("kept-rollups")
                    .stackSize(DeepStack.BYTES)
                    .daemon()
                    .start(() -> {
                        do {
                            LockSupport.parkNanos(LOOK_EVERY.toNanos());
                        } while (sweep());
                    });
        }
    }

    private synchronized boolean sweep() {
        CatalogState latest = catalog.local();
        entries.replaceAll(
                (_, entry) -> System.nanoTime() - entry.madeNanos > FILES_KEPT.toNanos() ? entry.unpinned() : entry);
        entries.values().removeIf(entry -> entry.pinned.isEmpty() && !entry.holdsIn(latest));
        isSweeping = !entries.isEmpty();
        return isSweeping;
    }
}
