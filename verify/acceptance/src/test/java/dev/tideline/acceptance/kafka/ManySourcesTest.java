package dev.tideline.acceptance.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tideline.broker.TopicWriter;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.NewTopic;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** One small node with more sources than it has room for the answers of. */
class ManySourcesTest {
    private static final int SOURCES = 160;

    /** More than there are turns. */
    private static final int CROWD = 36;

    private static final String LARGE = "{'id': 1, 'note': '%s'}".formatted("x".repeat(100_000));
    private static final int PARTITIONS = 4;
    private static final int MESSAGES = 400;

    @Test
    @Timeout(600)
    void thoseThatWaitForALockLetAnotherFetch() throws Exception {
        try (SourceRig rig = new SourceRig(1, 1, (_, _) -> Map.of());
                Connection holder = rig.cluster.connect(0);
                Statement block = holder.createStatement()) {
            rig.brokers.createTopic("hers", 1);
            rig.brokers.createTopic("his", 1);
            rig.run("CREATE TABLE hers (id INT)", "CREATE TABLE his (id INT)");
            rig.run("CREATE SOURCE his FROM CONNECTION kafka TOPIC 'his' INTO his");
            for (int source = 0; source < CROWD; source++) {
                rig.run("CREATE SOURCE s%d FROM CONNECTION kafka TOPIC 'hers' INTO hers".formatted(source));
            }
            rig.await("SELECT DISTINCT state FROM system.sources", "running");
            block.execute("BEGIN; LOCK hers");

            rig.send("hers", LARGE);
            awaitIn(
                    block,
                    "SELECT count(*) = %d FROM system.sources WHERE lag > 0 OR source_name = 'his'"
                            .formatted(CROWD + 1));
            rig.send("his", LARGE);
            awaitIn(block, "SELECT count(*) = 1 FROM his");

            block.execute("COMMIT");
            rig.await("SELECT count(*) FROM hers", Integer.toString(CROWD));
        }
    }

    @Test
    void thoseThatTakeTurnsGoOnWhileAPartitionIsOffline() throws Exception {
        try (SourceRig rig = new SourceRig(1, 2, (_, _) -> Map.of())) {
            rig.brokers.createTopic(new NewTopic("halved", Map.of(0, List.of(0), 1, List.of(1))));
            rig.run("CREATE TABLE halved (id INT)");
            for (int source = 0; source < CROWD; source++) {
                rig.run("CREATE SOURCE s%d FROM CONNECTION kafka TOPIC 'halved' INTO halved".formatted(source));
            }
            rig.await("SELECT DISTINCT state FROM system.sources", "running");
            rig.brokers.kill(1);

            rig.send("halved", LARGE);

            rig.await("SELECT count(*) FROM halved", Integer.toString(CROWD));
        }
    }

    /** In the block, since an idle one's lock would lapse. */
    private static void awaitIn(Statement block, String condition) throws SQLException, InterruptedException {
        while (true) {
            try (ResultSet answer = block.executeQuery(condition)) {
                if (answer.next() && answer.getBoolean(1)) {
                    return;
                }
            }
            Thread.sleep(100);
        }
    }

    @Test
    void allCatchUpWithABacklog() throws Exception {
        try (SourceRig rig = new SourceRig(1, 1, (_, _) -> Map.of())) {
            rig.brokers.createTopic("events", PARTITIONS);
            for (int source = 0; source < SOURCES; source++) {
                rig.run(
                        "CREATE TABLE t%d (id INT) PARTITION BY HASH (id) PARTITIONS 1".formatted(source),
                        "CREATE SOURCE s%d FROM CONNECTION kafka TOPIC 'events' INTO t%<d".formatted(source),
                        "ALTER SOURCE s%d PAUSE".formatted(source));
            }
            try (TopicWriter writer = rig.writer("events")) {
                for (int id = 0; id < MESSAGES; id++) {
                    writer.send(
                            id % PARTITIONS, null, "{\"id\": %d, \"note\": \"%s\"}".formatted(id, "x".repeat(16_000)));
                }
            }

            rig.run(String.join(
                    ";",
                    IntStream.range(0, SOURCES)
                            .mapToObj("ALTER SOURCE s%d RESUME"::formatted)
                            .toList()));

            for (int done = 1; done <= SOURCES; done++) {
                rig.await("SELECT sum(messages) >= %d FROM system.sources".formatted(done * MESSAGES), "t");
            }
            for (int source = 0; source < SOURCES; source++) {
                assertThat(rig.rows("SELECT count(*), count(DISTINCT id) FROM t" + source))
                        .containsExactly(MESSAGES + "|" + MESSAGES);
            }
        }
    }
}
