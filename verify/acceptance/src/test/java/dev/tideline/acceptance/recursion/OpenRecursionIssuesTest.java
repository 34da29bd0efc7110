package dev.tideline.acceptance.recursion;

import static dev.tideline.acceptance.TestCluster.assertFails;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tideline.acceptance.KnownIssue;
import dev.tideline.acceptance.TestCluster;
import dev.tideline.cli.client.StreamingClient;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(value = 300, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class OpenRecursionIssuesTest {
    /** Any edges are too many to gather. */
    private static final String IN_WAVES = "20,100000,100000,8192,20000,0,1000,65536,4000000,4000000,4000000,4000000";

    private static final String PLACES = """
            CREATE TABLE places PARTITION BY HASH (x) PARTITIONS 2 AS SELECT x FROM generate_series(1, 1000) g (x)""";

    /** Rows go round loops in the partition that is left. Each hop is a round trip, so no machine is done in six seconds. */
    @Test
    @KnownIssue(name = "long-recursion-misses-its-deadline", failsWith = "rows before the error")
    void aLongRecursionGivesAllThatTheOtherPartitionsProve() throws Exception {
        AtomicLong deepest = new AtomicLong();
        try (TestCluster cluster = TestCluster.create(5, "512m")) {
            cluster.local().withJavaOptions(_ -> List.of("-Dtideline.sizes=" + IN_WAVES));
            cluster.restart();
            cluster.execute(0, PLACES);
            loseASegment(cluster);
            try (StreamingClient client = new StreamingClient(cluster.url(0))) {
                client.run("SET tideline.partition_deadline = '1s'");
                assertFails(
                        "58000",
                        () -> client.run("""
                        WITH RECURSIVE r (n, hops) AS (
                          SELECT x, 0 FROM generate_series(1, 10) g (x)
                          UNION SELECT x, hops + 1 FROM r JOIN places ON x = n WHERE hops < 1000000)
                        SELECT hops FROM r""", row -> deepest.accumulateAndGet(Long.parseLong(row[0]), Math::max)));
            }
        }
        assertThat(deepest.get()).as("hops of the rows before the error").isEqualTo(1_000_000);
    }

    /** The seed's rows leave at once, and another run might number them otherwise. The rows found are 300 MB. */
    @Test
    @KnownIssue(name = "finite-recursion-gets-53200", failsWith = "that a node has for queries")
    void aRecursionMayOutgrowTheGatewayAfterAWindowHasNumberedTies() throws SQLException {
        try (TestCluster cluster = TestCluster.start(5, "512m")) {
            cluster.execute(0, PLACES);
            assertThat(cluster.query(1, """
                    WITH RECURSIVE r (number, hops, note) AS (
                      SELECT row_number() OVER (), 0, repeat(md5(x::text), 32) FROM places
                      UNION SELECT number, hops + 1, md5(note) || substr(note, 33) FROM r WHERE hops < 299)
                    SELECT number FROM r WHERE hops % 100 = 0""")).hasSize(3000);
        }
    }

    /** The nodes are stopped meanwhile, since they may have it in memory. */
    private static void loseASegment(TestCluster cluster) throws SQLException, IOException {
        String segment =
                cluster.query(0, "SELECT max(segment) FROM system.replicas").getFirst();
        String prefix = "%016x-".formatted(Long.parseLong(segment));
        cluster.kill(0, 1, 2, 3, 4);
        for (int node : cluster.local().nodes()) {
            try (Stream<Path> files =
                    Files.list(cluster.local().dataDirectory(node).resolve("storage/segments"))) {
                files.filter(file -> file.getFileName().toString().startsWith(prefix))
                        .forEach(copy -> copy.toFile().delete());
            }
        }
        cluster.restart();
    }
}
