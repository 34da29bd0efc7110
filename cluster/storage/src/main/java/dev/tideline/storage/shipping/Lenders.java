package dev.tideline.storage.shipping;

import dev.tideline.catalog.Catalog;
import dev.tideline.catalog.state.Member;
import dev.tideline.columns.segment.PartitionRuns;
import dev.tideline.columns.segment.SegmentReader;
import dev.tideline.columns.segment.SegmentUnavailableException;
import dev.tideline.columns.table.Cells;
import dev.tideline.columns.table.Segment;
import dev.tideline.columns.table.Table;
import dev.tideline.columns.wire.Codec;
import dev.tideline.storage.cluster.PeerHealth;
import dev.tideline.transport.Calls;
import dev.tideline.transport.Channel;
import dev.tideline.transport.Transport;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Whom a node asks for rows of a fresh segment. All nodes want the same files at the same moment, so among several cells only each
 * cell's <i>head</i> asks a holder, and only for that cell's partitions. A cell has three heads in a fixed order, and each asks only
 * those before it, so no two wait for each other. Nobody is asked twice, and each further node gets twice as long as the last: under
 * overload, asking more only makes all answers later. See journal/decisions/writes/lending-slices.md. Thread-safe.
 */
final class Lenders {
    /** For a cell, if the whole file is wanted from a holder. */
    static final int NO_CELL = -1;

    private static final Channel CHANNEL = Channel.bulk(107);
    private static final int HEADS = 3;
    private static final long FIRST_PATIENCE_MILLIS = 400;
    private static final long BYTES_PER_MILLI = 15_000;
    private static final long PASSED_OVER_NANOS = Duration.ofSeconds(2).toNanos();

    /** @param partitions as the words of a set. Nodes may disagree on which belong to the cell. There are none if all are wanted. */
    record Wanted(long segment, long checksum, int cell, List<Long> partitions) {}

    /** @param isToHead false if the node is asked as a holder, and so must not borrow the rows itself */
    record Request(Wanted wanted, Table table, List<Integer> holders, boolean isToHead) {}

    /** @param bytes a segment with that checksum, or none if no row was wanted */
    @SuppressWarnings("ArrayRecordComponent") // It is only a message.
    record Parcel(byte[] bytes, long checksum, PartitionRuns.Layout layout) {}

    private record Source(int node, boolean isHead) {}

    @SuppressWarnings("ArrayRecordComponent") // It is never compared.
    private record Reply(Source from, byte @Nullable [] bytes) {}

    private static final Codec<Request> REQUESTS = Codec.of(Request.class);
    private static final Codec<Parcel> PARCELS = Codec.of(Parcel.class);

    private final Catalog catalog;
    private final PeerHealth peers;
    private final Calls calls;
    private final Map<Integer, Long> lateAtNanos = new ConcurrentHashMap<>();

    /** @param lending is called on the network thread */
    Lenders(
            Transport transport,
            Catalog catalog,
            PeerHealth peers,
            Function<Request, CompletableFuture<Parcel>> lending) {
        this.catalog = catalog;
        this.peers = peers;
        this.calls = new Calls(
                transport,
                CHANNEL,
                (_, bytes) -> lending.apply(REQUESTS.decode(bytes)).thenApply(PARCELS::encode));
    }

    /** Blocks. */
    Parcel fetch(Wanted wanted, Table table, List<Integer> firstHolders) {
        // Repair may have copied it elsewhere since the query took its snapshot.
        Optional<Segment> listed = catalog.local().segment(wanted.segment());
        List<Integer> holders = new ArrayList<>(firstHolders);
        listed.ifPresent(segment -> holders.addAll(segment.replicas()));
        List<Source> unasked = sources(wanted.cell(), holders);
        List<Source> awaited = new ArrayList<>();
        BlockingQueue<Reply> replies = new LinkedBlockingQueue<>();
        long patienceMillis = FIRST_PATIENCE_MILLIS + listed.map(Segment::bytes).orElse(0L) / BYTES_PER_MILLI;
        while (!unasked.isEmpty() || !awaited.isEmpty()) {
            if (!unasked.isEmpty()) {
                Source next = unasked.removeFirst();
                awaited.add(next);
                var _ = calls.call(
                                next.node(),
                                REQUESTS.encode(new Request(wanted, table, firstHolders, next.isHead())),
                                Replicas.TIMEOUT)
                        .handle((bytes, _) -> replies.add(new Reply(next, bytes)));
            }
            Reply reply = poll(replies, patienceMillis);
            if (reply == null) {
                patienceMillis = Math.min(2 * patienceMillis, Replicas.TIMEOUT.toMillis());
                continue;
            }
            Parcel parcel = reply.bytes() == null ? null : PARCELS.decode(reply.bytes());
            if (parcel != null && isSound(parcel)) {
                awaited.subList(0, awaited.indexOf(reply.from()))
                        .forEach(late -> lateAtNanos.put(late.node(), System.nanoTime()));
                return parcel;
            }
            awaited.remove(reply.from());
        }
        throw new SegmentUnavailableException("No holder gave segment " + wanted.segment());
    }

    private static boolean isSound(Parcel parcel) {
        return parcel.layout().lengths().length == 0 || SegmentReader.verify(parcel.bytes(), parcel.checksum());
    }

    private List<Source> sources(int cell, List<Integer> holders) {
        List<Integer> heads = headsOf(cell);
        int own = heads.indexOf(catalog.self());
        List<Source> sources = new ArrayList<>();
        for (int node : heads.subList(0, own < 0 ? heads.size() : own)) {
            // A head has the holders to turn to. For the others, even a slow head is better than that.
            if (peers.isUp(node) && (own < 0 || isPrompt(node))) {
                sources.add(new Source(node, true));
            }
        }
        peers.bestFirst(holders).forEach(node -> sources.add(new Source(node, false)));
        sources.sort(Comparator.comparing((Source source) -> !source.isHead())
                .thenComparing(source -> !isPrompt(source.node())));
        return sources;
    }

    /** From the cell's end, since the first nodes are voters. */
    private List<Integer> headsOf(int cell) {
        List<Member> members = catalog.local().members();
        if (cell < 0 || cell >= Cells.count(members.size())) {
            return List.of();
        }
        return IntStream.iterate(
                        Cells.end(cell, members.size()) - 1,
                        node -> node >= cell * Cells.NODES_PER_CELL,
                        node -> node - 1)
                .filter(node -> members.get(node).takesWork())
                .limit(HEADS)
                .boxed()
                .toList();
    }

    private boolean isPrompt(int node) {
        Long late = lateAtNanos.get(node);
        return peers.isUp(node)
                && !peers.isSlow(node)
                && (late == null || System.nanoTime() - late > PASSED_OVER_NANOS);
    }

    private static @Nullable Reply poll(BlockingQueue<Reply> replies, long millis) {
        try {
            return replies.poll(millis, TimeUnit.MILLISECONDS);
        } catch (InterruptedException stopping) {
            Thread.currentThread().interrupt();
            throw new SegmentUnavailableException("The node is stopping", stopping);
        }
    }
}
