package dev.tideline.acceptance.recursion;

import static dev.tideline.acceptance.TestCluster.assertFails;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tideline.acceptance.KnownIssue;
import dev.tideline.acceptance.TestCluster;
import dev.tideline.cli.client.StreamingClient;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** While a partition is away a recursion gives all that the others prove. The deadline ends that, however much is left. */
@Timeout(value = 240, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class RecursionDeadlineTest {
    /** Any edges are too many to gather. */
    private static final String IN_WAVES = "20,100000,100000,8192,20000,0,1000,65536,4000000,4000000,4000000,4000000";

    /** Rows go round loops in the partition that is left. Each hop is a round trip. */
    private static final String LOOPS = """
            WITH RECURSIVE r (n, hops) AS (
              SELECT x, 0 FROM generate_series(1, 10) g (x)
              UNION SELECT x, hops + 1 FROM r JOIN places ON x = n WHERE hops < %d)
            SELECT n, hops FROM r""";

    private static final int FEW_HOPS = 300;

    @Test
    void aRecursionGivesWhatTheOtherPartitionsProveUntilItsDeadline() throws Exception {
        try (TestCluster cluster = TestCluster.create(5, "512m")) {
            startWithoutAPartition(cluster);
            try (StreamingClient client = new StreamingClient(cluster.url(0))) {
                List<List<String>> early = new ArrayList<>();
                client.run("SET tideline.partition_deadline = '1s'");
                assertFails("58000", () -> client.run(LOOPS.formatted(1_000_000), row -> early.add(List.of(row))));
                Set<List<String>> distinct = Set.copyOf(early);
                assertThat(distinct).hasSameSizeAs(early).allMatch(row -> isDerived(row, distinct));

                AtomicInteger deepest = new AtomicInteger();
                client.run("SET tideline.partition_deadline = '1h'");
                client.run("SET statement_timeout = '120s'");
                assertFails(
                        "57014",
                        () -> client.run(LOOPS.formatted(FEW_HOPS), row -> {
                            if (deepest.getAndAccumulate(Integer.parseInt(row[1]), Math::max) < FEW_HOPS
                                    && deepest.get() == FEW_HOPS) {
                                cancel(client);
                            }
                        }));
                assertThat(deepest).as("hops while the partition was away").hasValue(FEW_HOPS);
            }
        }
    }

    /** No machine makes a million round trips in six seconds. */
    @Test
    @KnownIssue(name = "long-recursion-misses-its-deadline", failsWith = "rows before the error")
    void aLongRecursionGivesAllThatTheOtherPartitionsProve() throws Exception {
        AtomicInteger deepest = new AtomicInteger();
        try (TestCluster cluster = TestCluster.create(5, "512m")) {
            startWithoutAPartition(cluster);
            try (StreamingClient client = new StreamingClient(cluster.url(0))) {
                client.run("SET tideline.partition_deadline = '1s'");
                assertFails(
                        "58000",
                        () -> client.run(
                                LOOPS.formatted(1_000_000),
                                row -> deepest.accumulateAndGet(Integer.parseInt(row[1]), Math::max)));
            }
        }
        assertThat(deepest.get()).as("hops of the rows before the error").isEqualTo(1_000_000);
    }

    private static void startWithoutAPartition(TestCluster cluster) throws SQLException, IOException {
        cluster.local().withJavaOptions(_ -> List.of("-Dtideline.sizes=" + IN_WAVES));
        cluster.restart();
        cluster.execute(0, """
                CREATE TABLE places PARTITION BY HASH (x) PARTITIONS 2 AS SELECT x FROM generate_series(1, 1000) g (x)""");
        loseASegment(cluster);
    }

    private static boolean isDerived(List<String> row, Set<List<String>> rows) {
        int hops = Integer.parseInt(row.getLast());
        return hops == 0
                ? Integer.parseInt(row.getFirst()) <= 10
                : rows.contains(List.of(row.getFirst(), String.valueOf(hops - 1)));
    }

    private static void cancel(StreamingClient client) {
        try {
            client.cancel();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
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
