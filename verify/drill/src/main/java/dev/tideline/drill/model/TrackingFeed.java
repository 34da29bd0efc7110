package dev.tideline.drill.model;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;

/**
 * One partition of the drill's topic, and what a source must have made of each of its beginnings. Some messages are bad, some are
 * tombstones, and some are older ones that are delivered again. Clients upsert other keys of the same table meanwhile.
 */
public final class TrackingFeed {
    public static final int PARTITIONS = 3;
    public static final String TOPIC = "tracking";

    /** Each upsert adds one to so many tallies. */
    public static final int KEYS_OF_UPSERT = 8;

    /** The tallies have this for their partition. */
    public static final int TALLIES = -1;

    public static final List<String> TABLES = List.of(
            "CREATE TABLE tracked (id BIGINT NOT NULL, p INT, o BIGINT) PARTITION BY HASH (id) PARTITIONS 4",
            "CREATE TABLE latest (id BIGINT PRIMARY KEY, p INT, v BIGINT CHECK (v >= 0)) PARTITION BY HASH (id) PARTITIONS 4",
            "CREATE TABLE refused (topic TEXT, partition_id INT, message_offset BIGINT, sent_at TIMESTAMPTZ, message_key BYTEA, message BYTEA, error TEXT)");

    public static final String SOURCE = """
            CREATE SOURCE tracking FROM CONNECTION drill TOPIC 'tracking'
            INTO tracked (id, p FROM PARTITION, o FROM OFFSET) INTO latest (id, p FROM PARTITION, v) KEEP GREATEST v
            ON TOMBSTONE DELETE REJECTS INTO refused READERS 2""";

    /** A row for each partition: its number, and then a {@link #summary}. */
    public static final String QUERY = """
            SELECT p, count(o), coalesce(sum(o), 0), count(bad), count(id), count(DISTINCT id), coalesce(sum(v), 0)
            FROM (SELECT p, o, NULL::bigint AS bad, NULL::bigint AS id, NULL::bigint AS v FROM tracked
                UNION ALL SELECT partition_id, NULL, message_offset, NULL, NULL FROM refused
                UNION ALL SELECT p, NULL, NULL, id, v FROM latest) every
            GROUP BY p""";

    /** A negative version is bad. */
    public record Message(long id, long version, boolean isTombstone) {
        public String json() {
            return "{\"id\": %d, \"v\": %d}".formatted(id, version);
        }
    }

    private final int partition;
    private final Map<Long, Long> latest = new HashMap<>();
    private long offset;
    private long rows;
    private long sumOfOffsets;
    private long bad;
    private long sumOfVersions;

    public TrackingFeed(int partition) {
        this.partition = partition;
    }

    public static Message at(int partition, long offset) {
        SplittableRandom random = new SplittableRandom(offset * PARTITIONS + partition);
        int kind = random.nextInt(500);
        if (kind < 25 && offset > 0) {
            return at(partition, random.nextLong(Math.max(0, offset - 2000), offset));
        }
        // The recent shipments are the busiest.
        long shipment = offset / 8 - (long) Math.pow(offset / 8.0 + 1, random.nextDouble()) + 1;
        return new Message(shipment * PARTITIONS + partition, kind == 25 ? -1 : offset + 1, kind == 26);
    }

    /** Takes the next message. */
    public void step() {
        Message message = at(partition, offset);
        long old = latest.getOrDefault(message.id(), 0L);
        if (message.isTombstone()) {
            latest.remove(message.id());
            sumOfVersions -= old;
        } else if (message.version() < 0) {
            bad++;
        } else {
            rows++;
            sumOfOffsets += offset;
            sumOfVersions += latest.merge(message.id(), message.version(), Math::max) - old;
        }
        offset++;
    }

    public List<Long> summary() {
        return List.of(rows, sumOfOffsets, bad, (long) latest.size(), (long) latest.size(), sumOfVersions);
    }
}
