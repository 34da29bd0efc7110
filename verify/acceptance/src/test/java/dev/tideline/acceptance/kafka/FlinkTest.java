package dev.tideline.acceptance.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tideline.acceptance.Finished;
import dev.tideline.acceptance.MavenJars;
import dev.tideline.broker.TopicWriter;
import java.nio.file.Path;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** The real Flink, whose stock JDBC sink upserts from Kafka with two writers. */
@Tag("long")
@Timeout(600)
class FlinkTest {
    private static final String FILES = "src/test/resources/flink/";
    private static final Path JARS = Path.of("target/flink").toAbsolutePath();

    @Test
    void eachShipmentHasItsLastEventEvenAfterAReplay() throws Exception {
        MavenJars.fetch(FILES + "pom.xml", JARS);
        try (SourceRig rig = new SourceRig(5, 1, (_, _) -> Map.of())) {
            rig.brokers.createTopic("events", 4);
            rig.run("CREATE TABLE status (shipment BIGINT PRIMARY KEY, state TEXT, n INT)");
            Random random = new Random(1);
            Map<Integer, String> last = new TreeMap<>();
            try (TopicWriter writer = rig.writer("events")) {
                for (int n = 0; n < 50_000; n++) {
                    int shipment = random.nextInt(1 + random.nextInt(10_000));
                    writer.send(
                            Integer.toString(shipment),
                            "{\"shipment\": %d, \"state\": \"s%d\", \"n\": %d}".formatted(shipment, n % 7, n));
                    last.put(shipment, "%d|s%d|%d".formatted(shipment, n % 7, n));
                }
            }
            for (int gateway = 0; gateway < 2; gateway++) {
                run(
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "-Xmx1g",
                        "-XX:TieredStopAtLevel=1",
                        "--add-opens=java.base/java.util=ALL-UNNAMED",
                        "-cp",
                        JARS + "/*",
                        FILES + "RunFlink.java",
                        rig.brokers.addresses(),
                        "jdbc:" + rig.cluster.url(gateway).replaceFirst("//[^@]*@", "//") + "?user=tideline");
                assertThat(rig.rows("SELECT * FROM status ORDER BY shipment")).containsExactlyElementsOf(last.values());
            }
        }
    }

    private static void run(String... command) {
        Finished finished = Finished.run("", command);
        assertThat(finished.exitCode())
                .as(finished.output() + finished.errors())
                .isZero();
    }
}
