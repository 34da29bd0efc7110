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

    /** A query's gateway decides where it runs. Each node has other thresholds, so small tables take every path. */
    private static final List<String> SIZES = List.of(
            "",
            "20,1000,1000,0,0,1000000,20,65536,65536,65536,1000000,1000000",
            "20,1000,1000,0,0,0,20,65536,4096,4096,16384,1000000",
            "10,60,40,8,20,50,10,4096,2048,0,4096,2048,16384",
            "100,400,1000,8192,20000,100,100,65536,16384,16384,65536,1024,2048");

    @Test
    void everyAnswerIsOneThatPostgresCouldGive() throws Exception {
        Tally tally = new Tally();
        try (Postgres postgres = new Postgres();
                TestCluster cluster = TestCluster.create(SIZES.size(), "1g")) {
            cluster.local()
                    .withJavaOptions(node -> List.of("-Dtideline.sizes=" + SIZES.get(node)))
                    .start();
            try (StreamingClient client = new StreamingClient(postgres.url())) {
                client.run(Resources.text("reference.sql"));
            }
            List<String> urls =
                    cluster.local().nodes().stream().map(cluster::url).toList();
            new Hunt(postgres.url(), urls, THREADS, tally).run(FIRST_SEED, COUNT);
        }
        System.out.println(tally);
        assertThat(tally.mismatches).isEmpty();
        if (COUNT >= USUAL_COUNT) {
            assertThat(tally.of("compared")).isGreaterThan(COUNT * 97L / 100);
            assertThat(tally.of("compared: rows")).isGreaterThan(COUNT * 3L / 5);
            assertThat(List.of("a failed task", "shuffle", "broadcast", "co_partitioned_join", "seal", "spill"))
                    .allSatisfy(path ->
                            assertThat(tally.of("runs with: " + path)).as(path).isGreaterThan(COUNT / 100));
            assertThat(tally.of("runs with: rounds")).isGreaterThan(COUNT / 400);
        }
    }
}
