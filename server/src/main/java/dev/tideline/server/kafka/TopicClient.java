package dev.tideline.server.kafka;

import dev.tideline.catalog.state.KafkaConnection;
import dev.tideline.catalog.state.TopicOffsets;
import dev.tideline.catalog.state.TopicOffsets.Position;
import dev.tideline.columns.SqlException;
import dev.tideline.columns.SqlState;
import dev.tideline.columns.Utf8Span;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.apache.kafka.clients.consumer.CloseOptions;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.consumer.OffsetOutOfRangeException;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.PartitionInfo;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.AuthenticationException;
import org.apache.kafka.common.errors.AuthorizationException;
import org.apache.kafka.common.errors.InterruptException;
import org.apache.kafka.common.errors.TimeoutException;
import org.apache.kafka.common.errors.WakeupException;
import org.apache.kafka.common.memory.MemoryPool;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One topic, through one consumer. Every failure is a {@link SqlException}: 58000 if it may pass by itself. For one thread. */
public final class TopicClient implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(TopicClient.class);
    private static final Duration PATIENCE = Duration.ofSeconds(8);

    /**
     * What one poll has brought.
     *
     * @param next by partition. It may be past the last message, since markers and aborted or compacted messages have offsets too.
     */
    public record Polled(List<KafkaMessage> messages, Map<Integer, Position> next) {}

    private final KafkaConnection connection;
    private final String topic;
    private final KafkaConsumer<@Nullable Utf8Span, @Nullable Utf8Span> consumer;
    private final ClientHooks hooks;
    private final Optional<FetchTurn> turn;
    private final List<TopicPartition> assigned = new ArrayList<>();
    private final List<TopicPartition> followed = new ArrayList<>();
    private Optional<String> refusedBroker = Optional.empty();
    private long bytesLeftInPoll;

    /** For questions about offsets. It connects to nothing yet. */
    public TopicClient(KafkaConnection connection, String topic, String clientId) {
        this(connection, topic, clientId, Optional.empty());
    }

    /** For messages too. Any call may then throw {@link NoTurn}. */
    public TopicClient(KafkaConnection connection, String topic, String clientId, FetchTurn turn) {
        this(connection, topic, clientId, Optional.of(turn));
    }

    private TopicClient(KafkaConnection connection, String topic, String clientId, Optional<FetchTurn> turn) {
        this.turn = turn;
        this.connection = connection;
        this.topic = topic;
        this.consumer = this.<KafkaConsumer<@Nullable Utf8Span, @Nullable Utf8Span>>asking(() -> new KafkaConsumer<
                @Nullable Utf8Span, @Nullable Utf8Span>(
                ClientSettings.of(connection, clientId), (_, key) -> spanOf(key), (_, value) -> counted(value)));
        this.hooks = new ClientHooks(
                consumer,
                address -> admit(address.getHostString(), address.getPort()),
                turn.map(own -> own.pool(consumer::wakeup)).orElse(MemoryPool.NONE));
    }

    /** The first offsets that Kafka still has. */
    public TopicOffsets earliest() {
        return offsets(all -> consumer.beginningOffsets(all, PATIENCE));
    }

    /** The offsets after the last committed messages. */
    public TopicOffsets latest() {
        return offsets(all -> consumer.endOffsets(all, PATIENCE));
    }

    /** Of each partition's first message with that timestamp or a later one. */
    public TopicOffsets at(long millis) {
        return offsets(all -> {
            Map<TopicPartition, Long> found = new HashMap<>(consumer.endOffsets(all, PATIENCE));
            consumer.offsetsForTimes(all.stream().collect(Collectors.toMap(each -> each, _ -> millis)), PATIENCE)
                    .forEach((partition, first) -> {
                        if (first != null) {
                            found.put(partition, first.offset());
                        }
                    });
            return found;
        });
    }

    /** Fails with 55000 unless it is the same topic, and still has the next message of each of these partitions. */
    public void requireAll(TopicOffsets saved, IntPredicate isOwn) {
        TopicOffsets earliest = earliest();
        requireId(saved);
        earliest.positions().forEach((partition, first) -> {
            long next = saved.of(partition).offset();
            if (isOwn.test(partition) && next < first.offset()) {
                throw new SqlException(
                        SqlState.WRONG_STATE,
                        ("Kafka has deleted offsets %d to %d of partition %d, which were never read. "
                                        + "To go on without them, use ALTER SOURCE ... SKIP PARTITION %d TO %d.")
                                .formatted(next, first.offset() - 1, partition, partition, first.offset()));
            }
        });
    }

    /** Begins to read those of its partitions that it does not read yet. */
    public void follow(TopicOffsets saved, IntPredicate isOwn) {
        asking(() -> {
            for (TopicPartition partition : assignNew()) {
                if (isOwn.test(partition.partition())) {
                    followed.add(partition);
                } else {
                    consumer.pause(List.of(partition));
                }
                Position next = isOwn.test(partition.partition()) ? saved.of(partition.partition()) : Position.at(0);
                consumer.seek(
                        partition,
                        new OffsetAndMetadata(
                                next.offset(), Optional.of(next.epoch()).filter(epoch -> epoch >= 0), ""));
            }
            return followed;
        });
    }

    /** The messages are surely of the topic that has the saved id. Only the last takes them past the bytes. */
    public Polled poll(Duration wait, TopicOffsets saved, long maxBytes) {
        bytesLeftInPoll = Math.min(maxBytes, ClientSettings.FETCH_BYTES);
        ConsumerRecords<@Nullable Utf8Span, @Nullable Utf8Span> records = asking(() -> consumer.poll(wait));
        // A fetch names its topic by the id that the consumer knew, and it never goes back to an earlier one.
        if (!records.nextOffsets().isEmpty() || !hooks.topicId(topic).isEmpty()) {
            requireId(saved);
        }
        List<KafkaMessage> messages = new ArrayList<>(records.count());
        for (ConsumerRecord<@Nullable Utf8Span, @Nullable Utf8Span> each : records) {
            messages.add(new KafkaMessage(
                    each.partition(),
                    each.offset(),
                    each.leaderEpoch().orElse(-1),
                    each.timestamp(),
                    each.key(),
                    each.value()));
        }
        Map<Integer, Position> next = new HashMap<>();
        records.nextOffsets()
                .forEach((partition, after) -> next.put(
                        partition.partition(),
                        new Position(after.offset(), after.leaderEpoch().orElse(-1))));
        return new Polled(messages, next);
    }

    /** Where the partitions that it reads end, as far as their latest fetches have said. */
    public Map<Integer, Long> knownEnds() {
        return asking(() -> {
            Map<Integer, Long> ends = new HashMap<>();
            for (TopicPartition partition : followed) {
                consumer.currentLag(partition)
                        .ifPresent(
                                lag -> ends.put(partition.partition(), consumer.position(partition, PATIENCE) + lag));
            }
            return ends;
        });
    }

    /** Likewise, but it asks their leaders. A consumer that cannot reach one says nothing by itself. */
    public Map<Integer, Long> askForEnds(Duration patience) {
        return asking(() -> consumer.endOffsets(followed, patience).entrySet().stream()
                .collect(Collectors.toMap(end -> end.getKey().partition(), Map.Entry::getValue)));
    }

    @Override
    public void close() {
        try {
            consumer.close(CloseOptions.timeout(Duration.ZERO));
        } catch (KafkaException failure) {
            LOG.debug("A consumer did not close cleanly", failure);
        }
    }

    private TopicOffsets offsets(Function<Collection<TopicPartition>, Map<TopicPartition, Long>> finding) {
        return asking(() -> {
            List<TopicPartition> all = partitions();
            // It keeps the id only of a topic that it is assigned.
            consumer.assign(all);
            Map<Integer, Position> positions = new TreeMap<>();
            finding.apply(all).forEach((each, offset) -> positions.put(each.partition(), Position.at(offset)));
            return new TopicOffsets(hooks.topicId(topic), positions);
        });
    }

    private List<TopicPartition> assignNew() {
        List<TopicPartition> added = new ArrayList<>(partitions());
        added.removeAll(Set.copyOf(assigned));
        if (!added.isEmpty()) {
            assigned.addAll(added);
            consumer.assign(assigned);
        }
        return added;
    }

    private List<TopicPartition> partitions() {
        List<PartitionInfo> all = consumer.partitionsFor(topic, PATIENCE);
        if (all.isEmpty()) {
            throw new SqlException(SqlState.UNDEFINED_OBJECT, "Kafka has no topic \"" + topic + "\"");
        }
        for (PartitionInfo partition : all) {
            Node leader = partition.leader();
            if (leader != null && !leader.isEmpty() && !admit(leader.host(), leader.port())) {
                throw notAllowed();
            }
        }
        turn.ifPresent(own -> own.noteBrokers(
                (int) all.stream().map(PartitionInfo::leader).distinct().count()));
        return all.stream()
                .map(each -> new TopicPartition(topic, each.partition()))
                .toList();
    }

    private void requireId(TopicOffsets saved) {
        String id = hooks.topicId(topic);
        if (saved.topicId().isEmpty() || id.equals(saved.topicId())) {
            return;
        }
        throw id.isEmpty()
                ? new SqlException(SqlState.UNREACHABLE, "The brokers no longer list topic \"" + topic + "\"")
                : new SqlException(
                        SqlState.WRONG_STATE,
                        ("Topic \"%s\" is not the one that was being read: it has been made again, or these are other brokers. "
                                        + "To read this one, use ALTER SOURCE ... PAUSE, RESTART AT EARLIEST and RESUME.")
                                .formatted(topic));
    }

    private boolean admit(String host, int port) {
        String address = (host.contains(":") ? "[" + host + "]" : host) + ":" + port;
        String allowed = String.join(",", connection.brokers()) + "," + connection.option("advertised");
        boolean isAllowed = KafkaConnection.matchesAny(plain(allowed), plain(address));
        if (!isAllowed) {
            refusedBroker = Optional.of(address);
        }
        return isAllowed;
    }

    private static String plain(String addresses) {
        return addresses.toLowerCase(Locale.ROOT);
    }

    private SqlException notAllowed() {
        return new SqlException(
                SqlState.NO_PRIVILEGE,
                "The brokers name %s, which %s does not allow. An admin can add it to the option advertised."
                        .formatted(refusedBroker.orElse(""), connection));
    }

    private <T> T asking(Supplier<T> request) {
        try {
            return request.get();
        } catch (WakeupException _) {
            throw new NoTurn();
        } catch (OffsetOutOfRangeException failure) {
            Map.Entry<TopicPartition, Long> lost =
                    failure.offsetOutOfRangePartitions().entrySet().iterator().next();
            throw new SqlException(
                    SqlState.WRONG_STATE,
                    "Kafka no longer has what came before or at offset %d of partition %d: it has deleted or lost messages."
                            .formatted(lost.getValue(), lost.getKey().partition()),
                    failure);
        } catch (AuthenticationException failure) {
            throw new SqlException(SqlState.INVALID_AUTHORIZATION, "Kafka: " + causes(failure), failure);
        } catch (AuthorizationException failure) {
            throw new SqlException(SqlState.NO_PRIVILEGE, "Kafka: " + causes(failure), failure);
        } catch (InterruptException failure) {
            throw new SqlException(SqlState.CANCELLED, "canceling the wait for Kafka", failure);
        } catch (TimeoutException failure) {
            throw new SqlException(
                    SqlState.UNREACHABLE,
                    "The brokers of %s do not answer for topic \"%s\". See that they are up, and that tls and sasl are as they expect.%s"
                            .formatted(
                                    connection,
                                    topic,
                                    refusedBroker.isEmpty()
                                            ? ""
                                            : " " + notAllowed().getMessage()),
                    failure);
        } catch (KafkaException failure) {
            throw new SqlException(SqlState.UNREACHABLE, "Kafka: " + causes(failure), failure);
        }
    }

    private static String causes(Throwable failure) {
        return failure.getMessage() + (failure.getCause() == null ? "" : ": " + causes(failure.getCause()));
    }

    /**
     * The consumer limits a poll by the count of its messages, and by their bytes only while they are compressed. But when a
     * deserializer throws, it hands over the messages before that one, and tries that one again in the next poll.
     */
    private @Nullable Utf8Span counted(byte @Nullable [] value) {
        if (bytesLeftInPoll < 0) {
            throw new KafkaException("The poll is full");
        }
        bytesLeftInPoll -= value == null ? 0 : value.length;
        return spanOf(value);
    }

    private static @Nullable Utf8Span spanOf(byte @Nullable [] bytes) {
        return bytes == null ? null : new Utf8Span(bytes, 0, bytes.length);
    }
}
