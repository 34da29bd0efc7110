package dev.tideline.acceptance.queries;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tideline.acceptance.TestCluster;
import dev.tideline.acceptance.sql.Postgres;
import dev.tideline.cli.client.StreamingClient;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Random queries on a cluster and on PostgreSQL. {@code -Dfuzz.count} and {@code -Dfuzz.firstSeed} choose more or others. */
class QueryFuzzTest {
    private static final int USUAL_COUNT = 1500;
    private static final int COUNT = Integer.getInteger("fuzz.count", USUAL_COUNT);
    private static final long FIRST_SEED = Long.getLong("fuzz.firstSeed", 0);
    private static final int THREADS = Integer.getInteger("fuzz.threads", 6);

    @Test
    void everyAnswerIsOneThatPostgresCouldGive() throws Exception {
        Tally tally = new Tally();
        try (Postgres postgres = new Postgres();
                TestCluster cluster = TestCluster.startShrunkenWithAllRewrites("1g")) {
            try (StreamingClient client = new StreamingClient(postgres.url())) {
                client.run(Resources.text("reference.sql"));
            }
            List<String> urls =
                    cluster.local().nodes().stream().map(cluster::url).toList();
            new Hunt(postgres.url(), urls, THREADS, tally).run(FIRST_SEED, COUNT);
        }
        System.out.println(tally);
        assertThat(tally.mismatches).isEmpty();
        if (COUNT >= USUAL_COUNT && Examiner.GATEWAY < 0) {
            assertThat(tally.of("compared")).isGreaterThan(COUNT * 97L / 100);
            assertThat(tally.of("compared: rows")).isGreaterThan(COUNT * 3L / 5);
            assertThat(List.of(
                            "a failed task",
                            "shuffle",
                            "broadcast",
                            "co_partitioned_join",
                            "seal",
                            "spill",
                            "ranges",
                            "key_ranges"))
                    .allSatisfy(path ->
                            assertThat(tally.of("runs with: " + path)).as(path).isGreaterThan(COUNT / 100));
            assertThat(tally.of("runs with: rounds")).isGreaterThan(COUNT / 400);
            assertThat(tally.of("repeated: with reuse")).isGreaterThan(COUNT / 200);
        }
    }
}
