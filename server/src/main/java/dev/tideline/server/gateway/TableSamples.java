package dev.tideline.server.gateway;

import dev.tideline.columns.Droppable;
import dev.tideline.columns.SqlException;
import dev.tideline.columns.table.Snapshot;
import dev.tideline.columns.table.Table;
import dev.tideline.columns.table.TableSnapshot;
import dev.tideline.plan.Plan;
import dev.tideline.plan.estimate.Bounds;
import dev.tideline.plan.estimate.Samples;
import dev.tideline.plan.estimate.TableSample;
import dev.tideline.storage.PinnedSnapshot;
import dev.tideline.storage.Storage;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;

/**
 * This node's samples of the tables that its clients join. One is drawn when a query first wants it, and again
 * once its table has changed much. No query waits for that, and there is no ANALYZE to remember. They are kept only in memory.
 */
final class TableSamples {
    /** With no table larger than this, every plan is quick. Only the query fuzzer lowers it, since its tables are small. */
    private static final long FEWEST_ROWS = Long.getLong("tideline.fewestRowsSampled", 200_000);

    /** A table that grows quickly is not sampled more often than this. */
    private static final Duration LEAST_AGE = Duration.ofSeconds(10);

    private static final double MOST_CHANGE = 0.25;

    /** After this long a sample is drawn again if its table has changed at all, or if none could be had. */
    private static final Duration REFRESH = Duration.ofMinutes(10);

    private static final int PARTS_OF_HEAP = 24;

    /** @param sample never fails */
    private record Entry(
            Table table,
            long rows,
            long arrivals,
            long startedAt,
            CompletableFuture<Optional<TableSample>> sample,
            Optional<TableSample> earlier) {
        Optional<TableSample> latest() {
            return sample.getNow(Optional.empty()).or(this::earlier);
        }

        boolean isStale(TableSnapshot now) {
            long age = System.nanoTime() - startedAt;
            boolean isOld = age > REFRESH.toNanos();
            return sample.isDone()
                    && (!table.equals(now.table())
                            || (age > LEAST_AGE.toNanos() && Math.abs(now.rows() - rows) > MOST_CHANGE * rows)
                            || (isOld && (now.arrivals() != arrivals || latest().isEmpty())));
        }
    }

    private final Storage storage;
    private final TableSampler sampler;
    private final Semaphore drawing = new Semaphore(2);

    /** By table id, the most recently used last. The map is guarded by itself. */
    private final Droppable<LinkedHashMap<Long, Entry>> entries = new Droppable<>();

    TableSamples(Storage storage, TableSampler sampler) {
        this.storage = storage;
        this.sampler = sampler;
    }

    Samples forPlanning(Plan plan, Snapshot snapshot) {
        List<TableSnapshot> tables = joinedTables(plan, snapshot);
        if (tables.stream().allMatch(table -> table.rows() < FEWEST_ROWS)) {
            return Samples.NONE;
        }
        List<Entry> wanted = entriesOf(tables);
        Map<Long, TableSample> byId = new HashMap<>();
        wanted.forEach(entry -> entry.latest().ifPresent(sample -> byId.put(entry.table.id(), sample)));
        return new Samples(byId);
    }

    /** Empty if the plan has no join. */
    private static List<TableSnapshot> joinedTables(Plan plan, Snapshot snapshot) {
        Map<Long, TableSnapshot> tables = new LinkedHashMap<>();
        boolean joins = false;
        Deque<Plan> steps = new ArrayDeque<>(List.of(plan));
        while (!steps.isEmpty()) {
            Plan step = steps.pop();
            joins |= step instanceof Plan.Join;
            if (step instanceof Plan.Scan scan) {
                Bounds.table(snapshot, scan)
                        .ifPresent(table -> tables.put(table.table().id(), table));
            }
            step.inputs().forEach(steps::push);
        }
        return joins ? List.copyOf(tables.values()) : List.of();
    }

    private List<Entry> entriesOf(List<TableSnapshot> tables) {
        LinkedHashMap<Long, Entry> kept = entries.get(() -> new LinkedHashMap<>(16, 0.75f, true));
        List<Entry> found = new ArrayList<>();
        synchronized (kept) {
            for (TableSnapshot table : tables) {
                Entry entry = kept.get(table.table().id());
                if (entry == null || entry.isStale(table)) {
                    entry = start(table, entry == null ? Optional.empty() : entry.latest());
                    kept.put(table.table().id(), entry);
                    while (kept.size() > tables.size()
                            && bytes(kept) > Runtime.getRuntime().maxMemory() / PARTS_OF_HEAP) {
                        kept.pollFirstEntry();
                    }
                }
                found.add(entry);
            }
        }
        return found;
    }

    private static long bytes(Map<Long, Entry> kept) {
        return kept.values().stream()
                .flatMap(entry -> entry.latest().stream())
                .mapToLong(TableSample::bytes)
                .sum();
    }

    private Entry start(TableSnapshot table, Optional<TableSample> earlier) {
        CompletableFuture<Optional<TableSample>> sample = new CompletableFuture<>();
        Thread.ofVirtual().name("sample-" + table.table().id()).start(() -> {
            drawing.acquireUninterruptibly();
            try {
                sample.complete(draw(table.table()));
            } finally {
                drawing.release();
                sample.complete(Optional.empty());
            }
        });
        return new Entry(table.table(), table.rows(), table.arrivals(), System.nanoTime(), sample, earlier);
    }

    private Optional<TableSample> draw(Table table) {
        try (PinnedSnapshot pinned = storage.pinSnapshot()) {
            return pinned.state()
                    .table(table.id())
                    .flatMap(committed -> sampler.draw(committed, pinned.state().version()));
        } catch (SqlException unavailable) {
            return Optional.empty();
        }
    }
}
