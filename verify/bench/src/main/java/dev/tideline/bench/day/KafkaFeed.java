package dev.tideline.bench.day;

import dev.tideline.bench.day.RequestResult.Outcome;
import dev.tideline.bench.oracle.DayData;
import dev.tideline.broker.Brokers;
import dev.tideline.broker.TopicWriter;
import dev.tideline.cli.client.StreamingClient;
import dev.tideline.columns.Batch;
import dev.tideline.columns.Column;
import dev.tideline.columns.text.ValueText;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Queue;
import java.util.StringJoiner;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;

/**
 * Sends the day's events through a real broker, to a source that appends each and upserts its shipment's status. A commit of the
 * schedule is done when a query has seen its last event.
 *
 * <p>The source cuts its own commits, and the oracle must know where. So the topic has one partition, in the order of the rows'
 * numbers, and the source also fills a table of offsets with the time of their transaction.
 */
final class KafkaFeed implements ClientConnection, AutoCloseable {
    /** Of the results that stand for the source's own commits. */
    static final String PHASE = "source";

    private static final String TOPIC = "events";
    private static final Duration LOOK_EVERY = Duration.ofMillis(100);
    private static final Duration LOOK_PATIENCE = Duration.ofSeconds(1);

    private final DayData data;
    private final List<String> urls;
    private final Brokers brokers;
    private final TopicWriter writer;
    private final ExecutorService sender = Executors.newSingleThreadExecutor();
    private final Queue<PendingRequest> unseen = new ConcurrentLinkedQueue<>();

    /** When so many events had first been sent, and seen. */
    private final NavigableMap<Long, Long> sentNanos = new ConcurrentSkipListMap<>();

    private final NavigableMap<Long, Long> seenNanos = new ConcurrentSkipListMap<>();
    private volatile boolean isClosed;

    KafkaFeed(DayData data, List<String> urls, Path folder, int port)
            throws IOException, InterruptedException, SQLException {
        this.data = data;
        this.urls = urls;
        this.brokers = new Brokers(folder, port, 1, Map.of());
        brokers.createTopic(TOPIC, 1);
        this.writer = new TopicWriter(brokers.addresses(), TOPIC, Map.of("compression.type", "lz4"));
        DayLog.say("Giving each shipment its status.");
        try (StreamingClient client = new StreamingClient(urls.getFirst())) {
            client.run("""
                    CREATE TABLE shipment_status (shipment_id BIGINT PRIMARY KEY, event_time TIMESTAMP, depot_id INTEGER, status TEXT)
                        PARTITION BY HASH (shipment_id) PARTITIONS 800;
                    CREATE TABLE arrivals (place BIGINT, saved_at TIMESTAMPTZ DEFAULT now()) PARTITION BY HASH (place) PARTITIONS 1""");
            client.run("""
                    INSERT INTO shipment_status
                    SELECT shipment_id, max(event_time), max(depot_id), max(status) FROM shipment_events GROUP BY shipment_id""");
            client.run("""
                    CREATE CONNECTION kafka TO KAFKA '%s';
                    CREATE SOURCE events FROM CONNECTION kafka TOPIC 'events'
                        INTO shipment_events INTO shipment_status KEEP GREATEST event_time INTO arrivals (place FROM OFFSET)""".formatted(brokers.addresses()));
        }
        Thread.ofPlatform().daemon().start(this::watch);
    }

    /** The same commits as lines of JSON, with their times in the order of their rows. */
    List<Arrival> asMessages(List<Arrival> commits, List<Column> columns) {
        long[] times = commits.stream().mapToLong(Arrival::offsetNanos).sorted().toArray();
        return IntStream.range(0, commits.size())
                .parallel()
                .mapToObj(index -> {
                    DayRequest request = commits.get(index).request();
                    return new Arrival(
                            times[index], 0, request, json(data.batch(request.number(), request.rows()), columns));
                })
                .toList();
    }

    void submit(PendingRequest job) {
        sentNanos.put(endOf(job), System.nanoTime());
        job.beginTry(-1, this);
        unseen.add(job);
        sender.execute(() -> job.arrival.text().lines().forEach(line -> writer.send(null, line)));
    }

    /** Call at the end. It also checks each shipment's status against its events, which the oracle has checked. */
    List<RequestResult> commitsOfSource(int node) throws SQLException {
        List<RequestResult> commits = new ArrayList<>();
        try (StreamingClient client = new StreamingClient(urls.get(node))) {
            client.run("SELECT min(place), max(place) + 1 FROM arrivals GROUP BY saved_at", row -> {
                long from = Long.parseLong(row[0]);
                long to = Long.parseLong(row[1]);
                long sent = sentNanos.ceilingEntry(to).getValue();
                Map.Entry<Long, Long> seen = seenNanos.ceilingEntry(to);
                commits.add(new RequestResult(
                        PHASE,
                        new DayRequest(RequestClass.COMMIT, data.settledRows() + from, (int) (to - from)),
                        false,
                        sent,
                        sent,
                        sent,
                        seen == null ? sent : seen.getValue(),
                        1,
                        Outcome.DONE,
                        seen == null ? "" : "seen",
                        RowTimes.NONE,
                        ""));
            });
            client.run("""
                    SELECT count(*) FILTER (WHERE s.event_time IS DISTINCT FROM e.last) + count(*) - count(DISTINCT e.shipment_id)
                    FROM shipment_status s FULL JOIN (SELECT shipment_id, max(event_time) AS last FROM shipment_events GROUP BY 1) e
                        ON s.shipment_id = e.shipment_id""", row -> {
                if (!row[0].equals("0")) {
                    commits.add(commits.removeLast().asWrong(row[0] + " shipments have a wrong status, or two"));
                }
            });
        }
        return commits;
    }

    @Override
    public Reply send(Arrival arrival) {
        throw new UnsupportedOperationException("Nothing waits for one commit before it sends the next");
    }

    @Override
    public void abort() {}

    @Override
    public void close() throws IOException {
        isClosed = true;
        sender.close();
        writer.close();
        brokers.close();
    }

    /** It moves on from a node that is slow or dead, and that time counts against the source. */
    private void watch() {
        for (int node = 0; !isClosed; node = (node + 1) % urls.size()) {
            try (StreamingClient client = new StreamingClient(urls.get(node), LOOK_PATIENCE)) {
                client.limitSilence(LOOK_PATIENCE);
                while (!isClosed) {
                    LockSupport.parkNanos(LOOK_EVERY.toNanos());
                    if (!unseen.isEmpty()) {
                        look(client);
                    }
                }
            } catch (SQLException _) {
                LockSupport.parkNanos(LOOK_EVERY.toNanos());
            }
        }
    }

    private void look(StreamingClient client) throws SQLException {
        long known = seenNanos.isEmpty() ? 0 : seenNanos.lastKey();
        client.run("SELECT coalesce(max(place) + 1, %1$d) FROM arrivals WHERE place >= %1$d".formatted(known), row -> {
            long seen = Long.parseLong(row[0]);
            seenNanos.putIfAbsent(seen, System.nanoTime());
            while (!unseen.isEmpty() && endOf(unseen.element()) <= seen) {
                unseen.remove().finish(new Reply("seen", RowTimes.NONE));
            }
        });
    }

    private long endOf(PendingRequest job) {
        return job.arrival.request().number() + job.arrival.request().rows() - data.settledRows();
    }

    /** No generated text holds a quote, so none is escaped. */
    private static String json(Batch rows, List<Column> columns) {
        StringJoiner lines = new StringJoiner("\n");
        for (int row = 0; row < rows.size(); row++) {
            StringJoiner members = new StringJoiner(",", "{", "}");
            for (int index = 0; index < columns.size(); index++) {
                Column column = columns.get(index);
                Object value = rows.column(index).get(row);
                String text = value == null ? "null" : ValueText.format(column.type(), value);
                members.add('"' + column.name() + "\":"
                        + (value == null || column.type().isNumber() ? text : '"' + text + '"'));
            }
            lines.add(members.toString());
        }
        return lines.toString();
    }
}
