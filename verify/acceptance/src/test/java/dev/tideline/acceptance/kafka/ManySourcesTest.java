package dev.tideline.acceptance.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tideline.broker.TopicWriter;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** One small node with more sources than it has room for the answers of. */
class ManySourcesTest {
    private static final int SOURCES = 160;
    private static final int PARTITIONS = 4;
    private static final int MESSAGES = 400;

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
