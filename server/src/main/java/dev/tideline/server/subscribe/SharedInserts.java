package dev.tideline.server.subscribe;

import dev.tideline.catalog.Catalog;
import dev.tideline.catalog.state.CatalogState;
import dev.tideline.columns.Batch;
import dev.tideline.columns.Batches;
import dev.tideline.columns.SqlException;
import dev.tideline.columns.SqlState;
import dev.tideline.columns.table.Segment;
import dev.tideline.columns.table.Snapshot;
import dev.tideline.columns.table.TableSnapshot;
import dev.tideline.dataflow.Engine;
import dev.tideline.dataflow.gateway.QueryOptions;
import dev.tideline.dataflow.gateway.RunningQuery;
import dev.tideline.dataflow.protocol.Errors;
import dev.tideline.plan.Plan;
import dev.tideline.plan.certify.Certifier;
import dev.tideline.server.session.Interruption;
import dev.tideline.storage.Storage;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;

/**
 * The rows of the latest small commits, read once for all of this node's subscriptions. They are read by an ordinary scan, so
 * slow and lost replicas are dealt with as ever. Thread-safe.
 */
public final class SharedInserts {
    private static final long MAX_BYTES = Runtime.getRuntime().maxMemory() / 32;
    private static final Duration KEPT = Duration.ofSeconds(2);

    /** After this long a subscription reads for itself, under its own deadline. */
    private static final Duration PATIENCE = Duration.ofSeconds(2);

    /** A table when so many segments had arrived. */
    private record Place(long table, long arrivals) {}

    /** The rows are absent if they could not be read. */
    private record Piece(long through, List<Integer> ordinals, CompletableFuture<Optional<List<Batch>>> rows) {}

    private final Catalog catalog;
    private final Storage storage;
    private final Engine engine;
    private final CommitFeed feed;

    // Guarded by this object.
    private final Map<Place, Piece> byStart = new HashMap<>();
    private long bytes;

    public SharedInserts(Catalog catalog, Storage storage, Engine engine, CommitFeed feed) {
        this.catalog = catalog;
        this.storage = storage;
        this.engine = engine;
        this.feed = feed;
    }

    /** Empty if they are many, or cannot be had soon. The caller must be keeping the files of the earlier state. */
    Optional<List<Batch>> between(Plan.Scan scan, CatalogState before, CatalogState after, Interruption interruption) {
        TableSnapshot table = after.table(scan.table().id()).orElseThrow();
        List<Batch> all = new ArrayList<>();
        for (long from = before.table(scan.table().id()).orElseThrow().arrivals(); from < table.arrivals(); ) {
            Piece piece = pieceAt(from, table, before.version()).orElse(null);
            if (piece == null || piece.through > table.arrivals() || !piece.ordinals.containsAll(scan.ordinals())) {
                return Optional.empty();
            }
            Optional<List<Batch>> rows = await(piece, interruption);
            if (rows.isEmpty()) {
                return rows;
            }
            List<Integer> places =
                    scan.ordinals().stream().map(piece.ordinals::indexOf).toList();
            rows.get().forEach(batch -> all.add(new Batch(batch.size(), batch.columns(places))));
            from = piece.through;
        }
        return Optional.of(all);
    }

    private synchronized Optional<Piece> pieceAt(long from, TableSnapshot table, long version) {
        Place start = new Place(table.table().id(), from);
        Piece known = byStart.get(start);
        if (known != null) {
            return Optional.of(known);
        }
        List<Segment> segments = catalog.recentInsertions()
                .between(start.table, from, table.arrivals())
                .orElse(null);
        if (segments == null) {
            return Optional.empty();
        }
        Plan.Scan scan = new Plan.Scan(table.table(), feed.wantedColumns(start.table));
        long size = segments.stream()
                .mapToLong(segment -> segment.plainBytes()
                        + (long) segment.rows() * scan.ordinals().size() * Long.BYTES)
                .sum();
        if (bytes + size > MAX_BYTES) {
            return Optional.empty();
        }
        Piece piece = new Piece(table.arrivals(), scan.ordinals(), new CompletableFuture<>());
        byStart.put(start, piece);
        bytes += size;
        // The faster rows come, the sooner they make room for the next.
        Duration kept = KEPT.dividedBy(1 + 64 * size / MAX_BYTES);
        Runnable unpin = storage.pinVersion(version);
        Thread.ofVirtual().name("shared-inserts").start(() -> {
            try {
                piece.rows.complete(Optional.of(read(scan, segments, version)));
            } catch (RuntimeException | OutOfMemoryError failure) {
                Errors.forClient("Reading inserted rows", failure);
            } finally {
                piece.rows.complete(Optional.empty());
                unpin.run();
                CompletableFuture.delayedExecutor(kept.toNanos(), TimeUnit.NANOSECONDS)
                        .execute(() -> drop(start, size));
            }
        });
        return Optional.of(piece);
    }

    private synchronized void drop(Place start, long size) {
        byStart.remove(start);
        bytes -= size;
    }

    private List<Batch> read(Plan.Scan scan, List<Segment> segments, long version) {
        Snapshot only = new Snapshot(
                version, Map.of(scan.table().name(), new TableSnapshot(scan.table(), List.of()).append(segments)));
        List<Batch> batches = new ArrayList<>();
        List<Batch> small = new ArrayList<>();
        int rows = 0;
        long held = 0;
        try (RunningQuery query = engine.start(Certifier.certify(scan, only, false), only, QueryOptions.DEFAULT)) {
            for (Batch batch = query.next().orElse(null);
                    batch != null;
                    batch = query.next().orElse(null)) {
                small.add(batch);
                rows += batch.size();
                held += Batches.bytes(batch);
                if (held > MAX_BYTES) {
                    throw new SqlException(SqlState.RESOURCE_LIMIT, "The inserted rows are too large to share.");
                }
                if (rows >= Batch.USUAL_ROWS) {
                    batches.add(Batches.concatenate(small));
                    small = new ArrayList<>();
                    rows = 0;
                }
            }
        }
        if (rows > 0) {
            batches.add(Batches.concatenate(small));
        }
        return batches;
    }

    private static Optional<List<Batch>> await(Piece piece, Interruption interruption) {
        long deadline = System.nanoTime() + PATIENCE.toNanos();
        while (!piece.rows.isDone() && System.nanoTime() - deadline < 0) {
            try {
                return piece.rows.get(interruption.beforeWaiting().toNanos(), TimeUnit.NANOSECONDS);
            } catch (TimeoutException | ExecutionException _) {
                // It looks for a cancel, and waits on.
            } catch (InterruptedException _) {
                Thread.currentThread().interrupt();
                break;
            }
        }
        return piece.rows.getNow(Optional.empty());
    }
}
