package dev.tideline.broker;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.atomic.AtomicReference;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import org.jspecify.annotations.Nullable;

/** Sends messages to one topic, each once and in order, however brokers fail. Thread-safe. */
public final class TopicWriter implements AutoCloseable {
    private final String topic;
    private final Producer<byte[], byte[]> producer;
    private final AtomicReference<@Nullable Exception> failure = new AtomicReference<>();

    /** @param settings more of the producer's */
    public TopicWriter(String brokers, String topic, Map<String, Object> settings) {
        Map<String, Object> all = new HashMap<>(Map.of(
                "bootstrap.servers",
                brokers,
                "batch.size",
                128 << 10,
                "delivery.timeout.ms",
                600_000,
                "max.block.ms",
                600_000,
                "enable.metrics.push",
                false));
        all.putAll(settings);
        this.topic = topic;
        this.producer = new KafkaProducer<>(all, new ByteArraySerializer(), new ByteArraySerializer());
    }

    /** To the partition that its key picks. A null value is a tombstone. */
    public void send(@Nullable String key, @Nullable String value) {
        sendBytes(null, bytesOf(key), bytesOf(value));
    }

    public void send(int partition, @Nullable String key, @Nullable String value) {
        sendBytes(partition, bytesOf(key), bytesOf(value));
    }

    public void sendBytes(@Nullable Integer partition, byte @Nullable [] key, byte @Nullable [] value) {
        var _ = producer.send(new ProducerRecord<>(topic, partition, key, value), (_, error) -> {
            if (error != null) {
                failure.compareAndSet(null, error);
            }
        });
    }

    /** Returns once the brokers have all that was sent. */
    public void flush() throws IOException {
        producer.flush();
        if (failure.get() != null) {
            throw new IOException("Kafka did not take a message", failure.get());
        }
    }

    public int partitions() {
        return producer.partitionsFor(topic).size();
    }

    /** For its transactions. */
    public Producer<byte[], byte[]> producer() {
        return producer;
    }

    @Override
    public void close() throws IOException {
        try {
            flush();
        } finally {
            producer.close(Duration.ZERO);
        }
    }

    private static byte @Nullable [] bytesOf(@Nullable String text) {
        return text == null ? null : text.getBytes(UTF_8);
    }
}
