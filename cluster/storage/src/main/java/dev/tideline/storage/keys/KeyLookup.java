package dev.tideline.storage.keys;

import dev.tideline.catalog.Catalog;
import dev.tideline.columns.Batch;
import dev.tideline.columns.Batches;
import dev.tideline.columns.Cancellation;
import dev.tideline.columns.SqlException;
import dev.tideline.columns.SqlState;
import dev.tideline.columns.Values;
import dev.tideline.columns.table.ColumnStatistics;
import dev.tideline.columns.table.Segment;
import dev.tideline.columns.table.Table;
import dev.tideline.columns.table.TableSnapshot;
import dev.tideline.storage.cluster.PeerHealth;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;
import java.util.function.Supplier;
import java.util.function.ToIntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Has each segment that may hold some keys searched by one of its holders, and by another while that is slow. For one use. */
final class KeyLookup {
    private static final long POLL_NANOS = 25_000_000;

    /** Rows lie unevenly, so each holder may send more than an even share. Together they send at most so many allowances. */
    private static final int ALLOWANCES_IN_FLIGHT = 4;

    interface Asking {
        /** The answer is decoded by the caller, and not on the network thread. */
        CompletableFuture<Supplier<KeyQuestion.Answer>> ask(int node, KeyRequest request);
    }

    private static final class Open {
        final Segment segment;
        final KeyQuestion.Place place;
        final List<Integer> tried = new ArrayList<>();
        int awaited;

        Open(Segment segment, int deletedRows) {
            this.segment = segment;
            this.place = new KeyQuestion.Place(
                    segment.id(), segment.checksum(), segment.partition(), segment.rows(), deletedRows);
        }
    }

    private record Reply(
            int node, KeyQuestion question, List<Open> asked, CompletableFuture<Supplier<KeyQuestion.Answer>> answer) {}

    private final KeyFinder.Content snapshot;
    private final Table table;
    private final List<Integer> columns;
    private final Batch keys;
    private final List<Integer> wanted;
    private final RowAllowance allowance;
    private final Catalog catalog;
    private final PeerHealth peers;
    private final LateHolders late;
    private final Asking asking;
    private final IntFunction<int[]> keysOfPartition;
    private final Map<Long, Open> open = new LinkedHashMap<>();
    private final BlockingQueue<Reply> replies = new LinkedBlockingQueue<>();
    private final Map<Long, Reply> unanswered = new HashMap<>();
    private final List<KeyFinder.StoredRow> found = new ArrayList<>();

    KeyLookup(
            KeyFinder.Content snapshot,
            List<Integer> columns,
            Batch keys,
            List<Integer> wanted,
            RowAllowance allowance,
            Catalog catalog,
            PeerHealth peers,
            LateHolders late,
            Asking asking) {
        this.snapshot = snapshot;
        this.table = snapshot.content().table();
        this.columns = columns;
        this.keys = keys;
        this.wanted = wanted;
        this.allowance = allowance;
        this.catalog = catalog;
        this.peers = peers;
        this.late = late;
        this.asking = asking;
        this.keysOfPartition = KeyQuestion.byPartition(table, columns, keys);
    }

    List<KeyFinder.StoredRow> run() {
        IntStream.concat(IntStream.range(0, table.partitions()), IntStream.of(Segment.FRESH))
                .forEach(this::list);
        try {
            askAnother(open.values(), true);
            awaitAll();
            unanswered.values().stream()
                    .filter(reply -> reply.question().mayGoElsewhere())
                    .forEach(reply -> late.add(reply.node(), System.nanoTime()));
            return found;
        } finally {
            unanswered.forEach((question, reply) -> {
                var _ = asking.ask(reply.node(), new KeyRequest.Withdrawal(question));
            });
        }
    }

    private void awaitAll() {
        long heardAt = System.nanoTime();
        SearchPatience patience = new SearchPatience(
                unanswered.size(),
                unanswered.values().stream()
                        .mapToInt(reply -> reply.asked().size())
                        .max()
                        .orElse(0),
                heardAt);
        while (!open.isEmpty()) {
            int before = open.size();
            Reply reply = nextReply();
            if (reply != null) {
                take(reply);
                if (reply.question().mayGoElsewhere()) {
                    patience.noteAnswer(System.nanoTime());
                }
            }
            long now = System.nanoTime();
            heardAt = open.size() < before ? now : heardAt;
            if (now - heardAt > snapshot.deadline().toNanos()) {
                throw unreachable(open.values().iterator().next().segment);
            }
            if (replies.isEmpty() && patience.hasRunOut(now)) {
                open.values().stream().filter(each -> each.awaited == 0).forEach(each -> each.tried.clear());
                askAnother(open.values(), false);
            }
        }
    }

    @SuppressWarnings("ReferenceEquality") // A partition that has not changed has the very same list.
    private void list(int partition) {
        int[] own = keysOfPartition.apply(partition);
        if (own.length == 0 || snapshot.content().pages(partition).isEmpty()) {
            return;
        }
        ToIntFunction<Segment> deletedRows = segment -> segment.deleted().count();
        TableSnapshot committed = snapshot.committed().table(table.id()).orElse(null);
        if (committed == null
                || committed.pages(partition) != snapshot.content().pages(partition)) {
            Map<Long, Integer> counts = new HashMap<>();
            Stream.ofNullable(committed)
                    .flatMap(content -> content.segments(partition).stream())
                    .forEach(segment ->
                            counts.put(segment.id(), segment.deleted().count()));
            deletedRows = segment -> counts.getOrDefault(segment.id(), 0);
        }
        Object least = keys.column(0).get(own[0]);
        Object greatest = least;
        for (int key : own) {
            Object value = keys.column(0).get(key);
            least = Values.compare(value, least) < 0 ? value : least;
            greatest = Values.compare(value, greatest) > 0 ? value : greatest;
        }
        for (Segment segment : snapshot.content().segments(partition)) {
            ColumnStatistics bounds = segment.statistics().get(columns.getFirst());
            if (!bounds.hasBounds()
                    || (Values.compare(least, bounds.maximum()) <= 0
                            && Values.compare(greatest, bounds.minimum()) >= 0)) {
                open.put(segment.id(), new Open(segment, deletedRows.applyAsInt(segment)));
            }
        }
    }

    private void askAnother(Collection<Open> some, boolean isFirst) {
        Map<Integer, List<Open>> byNode = new HashMap<>();
        for (Open each : some) {
            nextHolder(each).ifPresent(node -> {
                each.tried.add(node);
                each.awaited++;
                byNode.computeIfAbsent(node, _ -> new ArrayList<>()).add(each);
            });
        }
        byNode.forEach((node, asked) -> {
            KeyQuestion question = new KeyQuestion(
                    table,
                    columns,
                    keysFor(asked),
                    wanted,
                    asked.stream().map(each -> each.place).toList(),
                    allowance.leftBytes() / Math.ceilDiv(byNode.size(), ALLOWANCES_IN_FLIGHT),
                    ThreadLocalRandom.current().nextLong(),
                    isFirst);
            Reply reply = new Reply(node, question, asked, asking.ask(node, question));
            unanswered.put(question.id(), reply);
            var _ = reply.answer().handle((_, _) -> replies.add(reply));
        });
    }

    /** Every gateway begins with the same holder, so that only one has the segment's keys in memory. */
    private Optional<Integer> nextHolder(Open each) {
        if (each.tried.isEmpty()) {
            for (int node : each.segment.replicas()) {
                if (peers.isGoodTarget(node) && !peers.isSlow(node) && !late.has(node, System.nanoTime())) {
                    return Optional.of(node);
                }
            }
        }
        // Repair may have moved it since the snapshot.
        Stream<Integer> holders = Stream.concat(
                each.segment.replicas().stream(),
                catalog.local().segments(table.id(), List.of(each.segment.id())).values().stream()
                        .flatMap(now -> now.replicas().stream()));
        return peers
                .bestFirst(holders.filter(node -> !each.tried.contains(node)).toList())
                .stream()
                .findFirst();
    }

    private Batch keysFor(List<Open> asked) {
        BitSet rows = new BitSet(keys.size());
        for (int partition : asked.stream()
                .mapToInt(each -> each.segment.partition())
                .distinct()
                .toArray()) {
            int[] own = keysOfPartition.apply(partition);
            if (own.length == keys.size()) {
                return keys;
            }
            Arrays.stream(own).forEach(rows::set);
        }
        return Batches.trimmed(keys.gather(rows.stream().toArray(), rows.cardinality()));
    }

    private void take(Reply reply) {
        unanswered.remove(reply.question().id());
        reply.asked().forEach(each -> each.awaited--);
        if (!reply.answer().isCompletedExceptionally()) {
            KeyQuestion.Answer answer = reply.answer().resultNow().get();
            if (answer.isTooLarge()) {
                throw new RowAllowance.Exceeded();
            }
            answer.values().ifPresent(values -> addLiveRows(answer, values));
            Set<Long> unreadable = Set.copyOf(answer.unreadable());
            reply.asked().stream()
                    .map(each -> each.segment.id())
                    .filter(id -> !unreadable.contains(id))
                    .forEach(open::remove);
        }
        askAnother(
                reply.asked().stream()
                        .filter(each -> each.awaited == 0 && open.containsKey(each.segment.id()))
                        .toList(),
                false);
    }

    private void addLiveRows(KeyQuestion.Answer answer, Batch values) {
        IntPredicate isLeftOut = _ -> true;
        for (int row = 0; row < values.size(); row++) {
            long segment = answer.segments()[row];
            if (row == 0 || segment != answer.segments()[row - 1]) {
                Open each = open.get(segment);
                isLeftOut = each == null ? _ -> true : each.segment.deleted().inRisingOrder();
            }
            int position = (int) answer.positions()[row];
            if (!isLeftOut.test(position)) {
                found.add(new KeyFinder.StoredRow(segment, position, allowance.box(values, row)));
            }
        }
    }

    private @Nullable Reply nextReply() {
        Cancellation.checkBeforeWaiting();
        try {
            return replies.poll(POLL_NANOS, TimeUnit.NANOSECONDS);
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
            throw new SqlException(SqlState.CANCELLED, "The search for keys was interrupted. Nothing was saved.");
        }
    }

    private SqlException unreachable(Segment segment) {
        return new SqlException(
                SqlState.UNREACHABLE,
                "%s of %s could not be searched for keys within %d ms (tried nodes %s). Nothing was saved."
                        .formatted(
                                segment.isFresh() ? "A fresh segment" : "partition_id " + segment.partition(),
                                table.name(),
                                snapshot.deadline().toMillis(),
                                segment.replicas()));
    }
}
