package dev.tideline.acceptance.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tideline.broker.TopicWriter;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.Test;

/** A source goes on, and takes each message once, while its node and a broker fail under a steady feed. */
class SourceFaultsTest {
    private static final int KEYS = 500;
    private static final String OF_SOURCE = " FROM system.sources";

    @Test
    void everyMessageArrivesOnce() throws Exception {
        try (SourceRig rig = new SourceRig(5, 2, (_, _) -> Map.of())) {
            rig.brokers.createTopic("events", 4);
            rig.run("""
                    CREATE TABLE events (id INT, n INT);
                    CREATE TABLE status (id INT PRIMARY KEY, n INT);
                    CREATE SOURCE events FROM CONNECTION kafka TOPIC 'events' INTO events INTO status""");
            AtomicInteger sent = new AtomicInteger();
            AtomicBoolean isOver = new AtomicBoolean();
            try (TopicWriter writer = rig.writer("events")) {
                Thread feed = Thread.ofPlatform().daemon().start(() -> {
                    while (!isOver.get()) {
                        int n = sent.incrementAndGet();
                        writer.send(Integer.toString(n % KEYS), "{\"id\": %d, \"n\": %d}".formatted(n % KEYS, n));
                        LockSupport.parkNanos(1_000_000);
                    }
                });
                catchUp(rig, sent);

                // It wakes with messages in hand that another has saved meanwhile.
                int paused = readerAwayFromGateway(rig, -1);
                rig.cluster.pause(paused);
                catchUp(rig, sent);
                rig.cluster.resume(paused);
                catchUp(rig, sent);

                rig.cluster.kill(readerAwayFromGateway(rig, paused));
                rig.brokers.kill(1);
                catchUp(rig, sent);
                isOver.set(true);
                feed.join();
            }
            rig.awaitMessages("events", sent.get());
            assertThat(rig.rows("SELECT count(*), count(DISTINCT n), max(n) FROM events"))
                    .containsExactly("%1$d|%1$d|%1$d".formatted(sent.get()));
            assertThat(rig.rows("SELECT id, n FROM status ORDER BY id"))
                    .isEqualTo(rig.rows("SELECT id, max(n) FROM events GROUP BY id ORDER BY id"));
        }
    }

    /** Until messages that are sent only from now on have been saved. The two tables agree at every moment. */
    private static void catchUp(SourceRig rig, AtomicInteger sent) throws Exception {
        rig.await("SELECT messages > " + (sent.get() + KEYS) + OF_SOURCE, "t");
        assertThat(rig.rows("(SELECT id, max(n) FROM events GROUP BY id) EXCEPT SELECT id, n FROM status"))
                .isEmpty();
    }

    private static int readerAwayFromGateway(SourceRig rig, int avoided) throws Exception {
        List<String> nodes;
        do {
            nodes = rig.rows("SELECT nodes" + OF_SOURCE + " WHERE nodes <> ''");
        } while (nodes.isEmpty());
        int reader = Integer.parseInt(nodes.getFirst());
        rig.gateway = (reader + 1) % 5 == avoided ? (reader + 2) % 5 : (reader + 1) % 5;
        return reader;
    }
}
