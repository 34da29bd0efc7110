package dev.tideline.server.source;

import dev.tideline.catalog.state.TopicOffsets;
import dev.tideline.catalog.state.TopicOffsets.Position;
import dev.tideline.catalog.state.TransactionStep.Advance.Move;
import dev.tideline.columns.SqlException;
import dev.tideline.columns.SqlState;
import dev.tideline.plan.function.QuotingFunctions;
import dev.tideline.server.kafka.KafkaMessage;
import dev.tideline.server.kafka.TopicClient;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Collectors;

/** What a reader has polled and not yet saved, in order, and the offsets from which that goes on. For one thread. */
final class PendingMessages {
    /** With one more poll, they still wait in memory for their table's turn. */
    private static final int MOST_MESSAGES = 60_000;

    private static final long MOST_BYTES = 32 << 20;

    /** A node's readers share this, and those that have a turn to fetch as much again. So may the rows of their commits. */
    private static final long BYTES_OF_NODE = Runtime.getRuntime().maxMemory() / 32;

    private final TopicOffsets first;
    private final Map<Integer, Long> saved = new HashMap<>();
    private final Map<Integer, Position> polled = new TreeMap<>();
    private final List<KafkaMessage> messages = new ArrayList<>();
    private long bytes;

    PendingMessages(TopicOffsets first) {
        this.first = first;
    }

    void add(TopicClient.Polled more) {
        messages.addAll(more.messages());
        polled.putAll(more.next());
        for (KafkaMessage message : more.messages()) {
            bytes += message.bytes();
        }
    }

    List<KafkaMessage> messages() {
        return messages;
    }

    /** The first offset that is not saved. */
    long next(int partition) {
        return saved.getOrDefault(partition, first.of(partition).offset());
    }

    /** For a poll that found no room. Takes where the partitions end, and is empty if none is known to have more. */
    Optional<SqlException> unfetched(String source, Map<Integer, Long> ends) {
        List<Integer> behind = ends.entrySet().stream()
                .filter(end -> next(end.getKey()) < end.getValue())
                .map(Map.Entry::getKey)
                .sorted()
                .toList();
        if (behind.isEmpty()) {
            return Optional.empty();
        }
        int partition = behind.getFirst();
        return Optional.of(new SqlException(
                SqlState.RESOURCE_LIMIT,
                ("The node finds no room to fetch more. If this lasts, the batch of messages at %s is too large for it. "
                                + "To go on without a message, use ALTER SOURCE %s SKIP PARTITION %s.")
                        .formatted(
                                behind.stream()
                                        .map(each -> "offset %d of partition %d".formatted(next(each), each))
                                        .collect(Collectors.joining(" or ")),
                                QuotingFunctions.name(source),
                                behind.size() == 1 ? partition + " TO " + (next(partition) + 1) : "... TO ...")));
    }

    /** Even with no messages, it may have passed the markers of Kafka's transactions. */
    boolean isEmpty() {
        return messages.isEmpty() && moves(0).isEmpty();
    }

    boolean isFull(int readersOnNode) {
        return messages.size() >= MOST_MESSAGES || bytes >= maxBytes(readersOnNode);
    }

    static long maxBytes(int readersOnNode) {
        return Math.min(MOST_BYTES, BYTES_OF_NODE / Math.max(1, readersOnNode));
    }

    /** What saving so many of the first messages does to the offsets. */
    List<Move> moves(int count) {
        Map<Integer, Position> after = polled;
        if (count < messages.size()) {
            after = new TreeMap<>();
            for (KafkaMessage message : messages.subList(0, count)) {
                after.put(message.partition(), new Position(message.offset() + 1, message.epoch()));
            }
        }
        return after.entrySet().stream()
                .map(to -> new Move(to.getKey(), next(to.getKey()), to.getValue()))
                .filter(move -> move.to().offset() > move.from())
                .toList();
    }

    void noteSaved(int count) {
        moves(count).forEach(move -> saved.put(move.partition(), move.to().offset()));
        messages.subList(0, count).clear();
        bytes = messages.stream().mapToLong(KafkaMessage::bytes).sum();
    }
}
