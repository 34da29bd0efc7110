package dev.tideline.acceptance.freight;

import static dev.tideline.acceptance.TestCluster.assertFails;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tideline.acceptance.TestCluster;
import dev.tideline.bench.run.Loading;
import dev.tideline.bench.workload.GeneratedTable;
import dev.tideline.bench.workload.Generator;
import dev.tideline.bench.workload.Workload;
import dev.tideline.cli.client.StreamingClient;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(value = 600, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class EarlyDaysTest {
    private static final int DAYS = 100;
    private static final int ROWS_PER_DAY = 120_000;
    private static final String SCHEMA =
            "CREATE TABLE readings (sensor INTEGER, taken DATE, amount INTEGER) PARTITION BY HASH (sensor) PARTITIONS 2";
    private static final String BY_DAY = "SELECT taken, SUM(amount) FROM readings GROUP BY taken";

    /**
     * Every partition holds every day. One partition's newest segment is lost, so the scan never ends, and no clock
     * is needed to tell that the earlier days did not wait for it.
     */
    @Test
    void aLongGroupByDayReleasesEarlyDaysWhileLaterOnesAreUnread() throws Exception {
        GeneratedTable readings = new GeneratedTable(
                "readings",
                (long) DAYS * ROWS_PER_DAY,
                List.of(
                        Generator.longs(row -> row % 1000),
                        Generator.longs(row -> row / ROWS_PER_DAY),
                        Generator.longs(_ -> 2)));
        try (TestCluster cluster = TestCluster.start(5, "512m");
                StreamingClient client = new StreamingClient(cluster.url(4))) {
            Loading loading =
                    new Loading(new Workload(0, SCHEMA, List.of(readings), List.of()), List.of(cluster.url(0)));
            loading.createTables();
            loading.load(0, 1);
            loading.settle();
            deleteEveryCopy(cluster, loading.number("SELECT MAX(segment) FROM system.replicas WHERE partition_id = 1"));

            List<String> days = new ArrayList<>();
            client.run("SET tideline.partition_deadline = '10s'");
            assertFails("58000", () -> client.run(BY_DAY, row -> days.add(row[0] + " " + row[1])));
            assertThat(days)
                    .hasSizeBetween(DAYS / 2, DAYS - 1)
                    .containsExactlyInAnyOrderElementsOf(IntStream.range(0, days.size())
                            .mapToObj(day -> LocalDate.ofEpochDay(day) + " " + 2 * ROWS_PER_DAY)
                            .toList());

            days.clear();
            client.run("SET tideline.barriers = 'all'");
            assertFails("58000", () -> client.run(BY_DAY, row -> days.add(row[0])));
            assertThat(days).isEmpty();
        }
    }

    private static void deleteEveryCopy(TestCluster cluster, long segment) throws IOException {
        String prefix = "%016x-".formatted(segment);
        try (Stream<Path> copies = Files.find(
                cluster.directory(),
                4,
                (path, _) -> path.getFileName().toString().startsWith(prefix))) {
            assertThat(copies.filter(copy -> copy.toFile().delete())).hasSize(3);
        }
    }
}
