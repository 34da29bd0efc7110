package dev.tideline.storage.shipping;

import dev.tideline.catalog.Catalog;
import dev.tideline.catalog.state.CatalogState;
import dev.tideline.catalog.state.Member;
import dev.tideline.columns.segment.ChunkCache;
import dev.tideline.columns.segment.EncodedSegment;
import dev.tideline.columns.segment.FreshSlice;
import dev.tideline.columns.segment.PartitionRuns;
import dev.tideline.columns.segment.SegmentReader;
import dev.tideline.columns.segment.SegmentUnavailableException;
import dev.tideline.columns.table.Cells;
import dev.tideline.columns.table.Table;
import dev.tideline.storage.cluster.PeerHealth;
import dev.tideline.storage.disk.SegmentStore;
import dev.tideline.storage.placement.Placement;
import dev.tideline.storage.shipping.Lenders.Parcel;
import dev.tideline.storage.shipping.Lenders.Wanted;
import dev.tideline.transport.Transport;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/**
 * Lets queries on this node read any fresh segment by partition. If it is not here, the rows of one cell's partitions are copied from
 * the {@link Lenders}, and kept while queries use them. Such a copy is no replica: it is not synced, listed or counted. Thread-safe.
 */
public final class BorrowedSegments {
    /** A query whose copy has gone borrows it again, so these only weigh room against network. */
    private static final int IDLE_BEATS = 600;

    private static final int IDLE_BEATS_ONCE_UNLISTED = 10;

    /** A slice of a smaller file would be hardly smaller. */
    private static final int MIN_ROWS_TO_SLICE = 128;

    private record Name(long id, long checksum) {}

    /** @param kept null if this node's own copy serves, or the slice has no rows */
    private record Copy(FreshSlice slice, LoanShelf.@Nullable Kept kept, boolean isOwn) {}

    private static final class Loan {
        final CompletableFuture<Copy> copy = new CompletableFuture<>();
        volatile long usedAtBeat;

        Optional<Copy> ifReady() {
            return copy.isDone() && !copy.isCompletedExceptionally() ? Optional.of(copy.resultNow()) : Optional.empty();
        }
    }

    private final Catalog catalog;
    private final PeerHealth peers;
    private final SegmentStore store;
    private final LoanShelf shelf;
    private final Lenders lenders;
    private final Executor fetching;
    private final Executor cutting;
    private final Map<Wanted, Loan> loans = new ConcurrentHashMap<>();

    /** By the checksums of their slices. */
    private final Map<Name, Loan> readable = new ConcurrentHashMap<>();

    /**
     * @param fetching each of its threads has one file on its way, which bounds what this node can ask of others
     * @param cutting never waits for another node
     */
    public BorrowedSegments(
            Transport transport,
            Catalog catalog,
            PeerHealth peers,
            SegmentStore store,
            ChunkCache cache,
            Path scratch,
            Executor fetching,
            Executor cutting) {
        this.catalog = catalog;
        this.peers = peers;
        this.store = store;
        this.shelf = new LoanShelf(cache, scratch);
        this.fetching = fetching;
        this.cutting = cutting;
        this.lenders = new Lenders(transport, catalog, peers, this::lend);
    }

    /** As {@link dev.tideline.columns.segment.SegmentSource#borrow}. */
    public CompletableFuture<FreshSlice> borrow(
            Table table, long id, long checksum, List<Integer> holders, int partition) {
        Loan loan = loan(wantedFor(table, id, checksum, partition), table, holders);
        return loan.copy.thenApply(copy -> {
            if (copy.kept() != null) {
                readable.put(new Name(id, copy.slice().checksum()), loan);
            }
            return copy.slice();
        });
    }

    /** Empty unless a copy or a slice with that checksum has been borrowed. */
    public Optional<SegmentReader> open(long id, long checksum) {
        Loan loan = readable.get(new Name(id, checksum));
        if (loan == null) {
            return Optional.empty();
        }
        loan.usedAtBeat = peers.beats();
        return loan.ifReady().map(Copy::kept).map(LoanShelf.Kept::open);
    }

    /** Call once a beat. */
    public void returnIdle() {
        CatalogState state = catalog.local();
        loans.forEach((wanted, loan) -> {
            long idle = peers.beats() - loan.usedAtBeat;
            if (loan.copy.isDone()
                    && idle > IDLE_BEATS_ONCE_UNLISTED
                    && (idle > IDLE_BEATS || state.segment(wanted.segment()).isEmpty())) {
                end(wanted, loan);
            }
        });
        readable.values().removeIf(loan -> peers.beats() - loan.usedAtBeat > IDLE_BEATS);
    }

    private Wanted wantedFor(Table table, long id, long checksum, int partition) {
        List<Member> members = catalog.local().members();
        if (Cells.count(members.size()) == 1
                || partition >= table.partitions()
                || store.goodCopy(id, checksum).isPresent()) {
            return whole(id, checksum);
        }
        Placement placement = Placement.of(table.partitions(), members);
        int cell = placement.cellOf(partition);
        return new Wanted(
                id,
                checksum,
                cell,
                Arrays.stream(placement.partitionsOf(cell).toLongArray())
                        .boxed()
                        .toList());
    }

    private static Wanted whole(long id, long checksum) {
        return new Wanted(id, checksum, Lenders.NO_CELL, List.of());
    }

    private Loan loan(Wanted wanted, Table table, List<Integer> holders) {
        Loan known = loans.get(wanted);
        if (known != null && isSpoilt(wanted, known)) {
            end(wanted, known);
        }
        Loan made = new Loan();
        made.usedAtBeat = peers.beats();
        Loan loan = Objects.requireNonNullElse(loans.putIfAbsent(wanted, made), made);
        loan.usedAtBeat = peers.beats();
        if (loan != made) {
            return loan;
        }
        if (!holds(wanted)) {
            made.copy.completeAsync(() -> kept(wanted, lenders.fetch(wanted, table, holders)), fetching);
        } else if (wanted.partitions().isEmpty()) {
            made.copy.completeAsync(() -> own(wanted, table), cutting);
        } else {
            var _ = cut(wanted, table)
                    .thenApply(parcel -> kept(wanted, parcel))
                    .whenComplete((copy, failure) -> complete(made.copy, copy, failure));
        }
        return loan;
    }

    private static void complete(CompletableFuture<Copy> promise, @Nullable Copy copy, @Nullable Throwable failure) {
        if (failure == null) {
            promise.complete(copy);
        } else {
            promise.completeExceptionally(failure);
        }
    }

    private boolean holds(Wanted wanted) {
        return store.goodCopy(wanted.segment(), wanted.checksum()).isPresent();
    }

    private boolean isSpoilt(Wanted wanted, Loan loan) {
        return loan.copy.isCompletedExceptionally()
                || loan.ifReady()
                        .filter(copy -> copy.kept() == null
                                ? copy.isOwn() && !holds(wanted)
                                : copy.kept().isDamaged())
                        .isPresent();
    }

    private Copy own(Wanted wanted, Table table) {
        PartitionRuns runs = PartitionRuns.of(store.open(wanted.segment(), wanted.checksum()), table);
        return new Copy(FreshSlice.whole(wanted.checksum(), runs), null, true);
    }

    private Copy kept(Wanted wanted, Parcel parcel) {
        BitSet partitions = partitionsOf(wanted);
        var slice = new FreshSlice(
                parcel.checksum(),
                new PartitionRuns(parcel.layout()),
                partition -> partitions.isEmpty() || partitions.get(partition));
        return new Copy(
                slice, parcel.bytes().length == 0 ? null : shelf.keep(parcel.bytes(), parcel.checksum()), false);
    }

    private static BitSet partitionsOf(Wanted wanted) {
        return BitSet.valueOf(
                wanted.partitions().stream().mapToLong(Long::longValue).toArray());
    }

    private CompletableFuture<Parcel> lend(Lenders.Request request) {
        Wanted wanted = request.wanted();
        if (!request.isToHead() || wanted.partitions().isEmpty()) {
            return holds(wanted)
                    ? cut(wanted, request.table())
                    : CompletableFuture.failedFuture(
                            new SegmentUnavailableException("Segment " + wanted.segment() + " is not here"));
        }
        return loan(wanted, request.table(), request.holders())
                .copy
                .thenApplyAsync(
                        copy -> new Parcel(
                                copy.kept() == null ? new byte[0] : copy.kept().bytes(),
                                copy.slice().checksum(),
                                copy.slice().runs().layout()),
                        cutting);
    }

    /** From this node's own copy. */
    private CompletableFuture<Parcel> cut(Wanted wanted, Table table) {
        return loan(whole(wanted.segment(), wanted.checksum()), table, List.of())
                .copy
                .thenApplyAsync(copy -> cut(wanted, table, copy.slice().runs().layout()), cutting);
    }

    private Parcel cut(Wanted wanted, Table table, PartitionRuns.Layout all) {
        SegmentReader reader = store.open(wanted.segment(), wanted.checksum());
        PartitionRuns.Layout some = wanted.partitions().isEmpty() ? all : all.keeping(partitionsOf(wanted));
        if (some.lengths().length == 0) {
            return new Parcel(new byte[0], 0, some);
        }
        if (some.lengths().length == all.lengths().length
                || reader.rows() < MIN_ROWS_TO_SLICE
                || reader.columns() > table.columns().size()) {
            return new Parcel(store.read(wanted.segment(), wanted.checksum()).orElseThrow(), wanted.checksum(), all);
        }
        EncodedSegment slice = reader.slice(table, some.positions());
        return new Parcel(slice.bytes(), slice.checksum(), some);
    }

    private void end(Wanted wanted, Loan loan) {
        if (loans.remove(wanted, loan)) {
            loan.ifReady().ifPresent(copy -> {
                readable.remove(new Name(wanted.segment(), copy.slice().checksum()), loan);
                Optional.ofNullable(copy.kept()).ifPresent(LoanShelf.Kept::discard);
            });
        }
    }
}
