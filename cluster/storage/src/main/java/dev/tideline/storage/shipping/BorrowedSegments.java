package dev.tideline.storage.shipping;

import dev.tideline.catalog.Catalog;
import dev.tideline.catalog.state.CatalogState;
import dev.tideline.columns.segment.ChunkCache;
import dev.tideline.columns.segment.PartitionRuns;
import dev.tideline.columns.segment.SegmentReader;
import dev.tideline.columns.segment.SegmentUnavailableException;
import dev.tideline.columns.table.Segment;
import dev.tideline.columns.table.Table;
import dev.tideline.storage.cluster.PeerHealth;
import dev.tideline.storage.disk.SegmentStore;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Lets queries on this node read any fresh segment by partition. One that is not here is copied to the scratch folder, and
 * kept while queries use it. Such a copy is no replica: it is not synced, listed or counted. Thread-safe.
 */
public final class BorrowedSegments {
    private static final Logger LOG = LoggerFactory.getLogger(BorrowedSegments.class);
    /** A query whose copy has gone borrows it again, so these only weigh disk against network. */
    private static final int IDLE_BEATS = 600;

    private static final int IDLE_BEATS_ONCE_UNLISTED = 10;

    private record Name(long id, long checksum) {}

    private static final class Loan {
        final CompletableFuture<PartitionRuns> runs = new CompletableFuture<>();
        /** Null if this node's own copy serves. */
        volatile @Nullable Path file;

        volatile long usedAtBeat;
        volatile boolean damaged;
    }

    private final Catalog catalog;
    private final PeerHealth peers;
    private final SegmentStore store;
    private final Replicas replicas;
    private final ChunkCache cache;
    private final Path scratch;
    private final Executor threads;
    private final Map<Name, Loan> loans = new ConcurrentHashMap<>();

    public BorrowedSegments(
            Catalog catalog,
            PeerHealth peers,
            SegmentStore store,
            Replicas replicas,
            ChunkCache cache,
            Path scratch,
            Executor threads) {
        this.catalog = catalog;
        this.peers = peers;
        this.store = store;
        this.replicas = replicas;
        this.cache = cache;
        this.scratch = scratch;
        this.threads = threads;
    }

    /** As {@link dev.tideline.columns.segment.SegmentSource#borrow}. */
    public CompletableFuture<PartitionRuns> borrow(Table table, long id, long checksum, List<Integer> holders) {
        Name name = new Name(id, checksum);
        Loan known = loans.get(name);
        if (known != null && isSpoilt(name, known)) {
            end(name, known);
        }
        Loan made = new Loan();
        Loan loan = Objects.requireNonNullElse(loans.putIfAbsent(name, made), made);
        loan.usedAtBeat = peers.beats();
        if (loan == made) {
            made.runs.completeAsync(() -> PartitionRuns.of(obtain(name, made, holders), table), threads);
        }
        return loan.runs;
    }

    /** Empty unless a copy has been borrowed. */
    public Optional<SegmentReader> open(long id, long checksum) {
        Loan loan = loans.get(new Name(id, checksum));
        Path file = loan == null ? null : loan.file;
        if (loan == null || file == null) {
            return Optional.empty();
        }
        loan.usedAtBeat = peers.beats();
        return Optional.of(SegmentReader.open(file, checksum, cache, () -> loan.damaged = true));
    }

    /** Call once a beat. */
    public void returnIdle() {
        CatalogState state = catalog.local();
        loans.forEach((name, loan) -> {
            long idle = peers.beats() - loan.usedAtBeat;
            if (loan.runs.isDone()
                    && idle > IDLE_BEATS_ONCE_UNLISTED
                    && (idle > IDLE_BEATS || state.segment(name.id).isEmpty())) {
                end(name, loan);
            }
        });
    }

    private boolean isSpoilt(Name name, Loan loan) {
        return loan.runs.isDone()
                && (loan.runs.isCompletedExceptionally()
                        || loan.damaged
                        || (loan.file == null
                                && store.goodCopy(name.id, name.checksum).isEmpty()));
    }

    private SegmentReader obtain(Name name, Loan loan, List<Integer> holders) {
        if (store.goodCopy(name.id, name.checksum).isPresent()) {
            return store.open(name.id, name.checksum);
        }
        // Repair may have copied it elsewhere since the query took its snapshot.
        List<Integer> nodes = new ArrayList<>(holders);
        catalog.local().segment(name.id).ifPresent(listed -> nodes.addAll(listed.replicas()));
        Segment wanted = new Segment(name.id, name.checksum, Segment.FRESH, 0, 0, List.of(), peers.bestFirst(nodes));
        byte[] bytes = Confirmation.fetch(List.of(wanted), replicas)
                .getFirst()
                .orElseThrow(() -> new SegmentUnavailableException("No holder gave segment " + name.id));
        try {
            Path file = Files.createTempFile(Files.createDirectories(scratch), "borrowed", null);
            try {
                Files.write(file, bytes);
            } finally {
                loan.file = file;
            }
            return SegmentReader.open(file, name.checksum, cache, () -> loan.damaged = true);
        } catch (IOException failure) {
            throw new SegmentUnavailableException(
                    "Segment " + name.id + " could not be kept: " + failure.getMessage(), failure);
        }
    }

    private void end(Name name, Loan loan) {
        Path file = loan.file;
        if (loans.remove(name, loan) && file != null) {
            cache.forget(file, name.checksum);
            try {
                Files.deleteIfExists(file);
            } catch (IOException failure) {
                LOG.warn("{} stays until the next start: {}", file, failure.getMessage());
            }
        }
    }
}
