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
import java.io.UncheckedIOException;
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
import java.util.concurrent.TimeUnit;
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

    /** How long a file may take over each hop of the tree, before this node asks the holders. */
    private static final long HOP_MILLIS = 200;

    private static final long HOP_BYTES_PER_MILLI = 15_000;

    private record Name(long id, long checksum) {}

    private static final class Loan {
        final CompletableFuture<SegmentReader> copy = new CompletableFuture<>();
        /** Null if this node's own copy serves. */
        volatile @Nullable Path file;

        volatile long usedAtBeat;
        volatile boolean damaged;

        /** Null while it has only been passed on. Guarded by the loan. */
        private @Nullable CompletableFuture<PartitionRuns> runs;

        synchronized CompletableFuture<PartitionRuns> runs(Table table, Executor threads) {
            if (runs == null) {
                runs = copy.thenApplyAsync(reader -> PartitionRuns.of(reader, table), threads);
            }
            return runs;
        }

        synchronized boolean hasFailed() {
            return damaged || copy.isCompletedExceptionally() || (runs != null && runs.isCompletedExceptionally());
        }

        synchronized boolean isSettled() {
            return copy.isDone() && (runs == null || runs.isDone());
        }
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
        replicas.lendWith(this::lend);
    }

    /** As {@link dev.tideline.columns.segment.SegmentSource#borrow}. */
    public CompletableFuture<PartitionRuns> borrow(Table table, long id, long checksum, List<Integer> holders) {
        return loan(new Name(id, checksum), holders).runs(table, threads);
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
            if (loan.isSettled()
                    && idle > IDLE_BEATS_ONCE_UNLISTED
                    && (idle > IDLE_BEATS || state.segment(name.id).isEmpty())) {
                end(name, loan);
            }
        });
    }

    private Loan loan(Name name, List<Integer> holders) {
        Loan known = loans.get(name);
        boolean isRetry = known != null && isSpoilt(name, known);
        if (known != null && isRetry) {
            end(name, known);
        }
        Loan made = new Loan();
        Loan loan = Objects.requireNonNullElse(loans.putIfAbsent(name, made), made);
        loan.usedAtBeat = peers.beats();
        if (loan == made) {
            made.copy.completeAsync(() -> obtain(name, made, holders, isRetry), threads);
        }
        return loan;
    }

    private CompletableFuture<byte[]> lend(Replicas.Request.Borrow request) {
        Name name = new Name(request.name().segment(), request.name().checksum());
        Loan loan = loan(name, request.holders());
        return loan.copy.thenApply(_ -> {
            Path file = loan.file;
            try {
                return file == null ? store.read(name.id, name.checksum).orElseThrow() : Files.readAllBytes(file);
            } catch (IOException failure) {
                loan.damaged = true;
                throw new UncheckedIOException(failure);
            }
        });
    }

    /** Empty if this node is at the top of the {@link LendingTree}, or the one above it fails. */
    private Optional<byte[]> fromAbove(Segment wanted) {
        List<Integer> above = LendingTree.ancestors(
                        catalog.self(), catalog.local().members().size())
                .stream()
                .filter(node -> peers.isGoodTarget(node) && !peers.isSlow(node))
                .toList();
        if (above.isEmpty()) {
            return Optional.empty();
        }
        long bytes = catalog.local().segment(wanted.id()).map(Segment::bytes).orElse(0L);
        long patienceMillis = (above.size() + 1) * (HOP_MILLIS + bytes / HOP_BYTES_PER_MILLI);
        Optional<byte[]> file = replicas.borrow(above.getFirst(), wanted)
                .handle((given, _) -> Optional.ofNullable(given))
                .completeOnTimeout(Optional.empty(), patienceMillis, TimeUnit.MILLISECONDS)
                .join();
        if (file.isEmpty()) {
            peers.suspect(above.getFirst());
        }
        return file;
    }

    private boolean isSpoilt(Name name, Loan loan) {
        return loan.isSettled()
                && (loan.hasFailed()
                        || (loan.file == null
                                && store.goodCopy(name.id, name.checksum).isEmpty()));
    }

    /** @param isRetry then it goes to the holders, since the node above may have passed on a copy that it does not know to be damaged */
    private SegmentReader obtain(Name name, Loan loan, List<Integer> holders, boolean isRetry) {
        if (store.goodCopy(name.id, name.checksum).isPresent()) {
            return store.open(name.id, name.checksum);
        }
        // Repair may have copied it elsewhere since the query took its snapshot.
        List<Integer> nodes = new ArrayList<>(holders);
        catalog.local().segment(name.id).ifPresent(listed -> nodes.addAll(listed.replicas()));
        Segment wanted = new Segment(name.id, name.checksum, Segment.FRESH, 0, 0, List.of(), peers.bestFirst(nodes));
        byte[] bytes = (isRetry ? Optional.<byte[]>empty() : fromAbove(wanted))
                .or(() -> Confirmation.fetch(List.of(wanted), replicas).getFirst())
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
