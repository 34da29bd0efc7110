package dev.tideline.dataflow;

import static dev.tideline.dataflow.host.Durations.SECOND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import dev.tideline.dataflow.gateway.QueryOptions;
import dev.tideline.dataflow.gateway.Tactic;
import dev.tideline.dataflow.host.Memory;
import dev.tideline.dataflow.host.Sizes;
import dev.tideline.dataflow.simulation.Client;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** Steps that start on the gateway, or read rows that are there, move to the workers without changing an answer. */
class LeavingTheGatewayTest {
    private static final long FIRST_SEED = Long.getLong("firstSeed", 1);
    private static final long SEEDS = Long.getLong("seeds", 1200);
    private static final int ROWS = 20_000;

    private static final List<String> QUERIES = List.of(
            "SELECT g, day, row_number() OVER (PARTITION BY g ORDER BY day) FROM facts",
            "SELECT n, count(*), sum(v) FROM (SELECT v, row_number() OVER (PARTITION BY g ORDER BY v) AS n FROM facts) a GROUP BY n",
            "SELECT g, v, sum(v) OVER (PARTITION BY day, g), rank() OVER (PARTITION BY g ORDER BY v) FROM facts",
            "SELECT day, k, count(*) OVER (PARTITION BY day) FROM facts",
            "SELECT DISTINCT ON (g) g, v, k FROM facts ORDER BY g, v, k",
            "SELECT g, percentile_disc(0.5) WITHIN GROUP (ORDER BY v) FROM facts GROUP BY g",
            "SELECT g, count(*) FROM (SELECT g FROM facts EXCEPT ALL SELECT dst FROM edges EXCEPT ALL SELECT 1) a GROUP BY g",
            "SELECT g, day FROM facts INTERSECT ALL SELECT v, day FROM facts",
            "SELECT x, d.w FROM (SELECT g AS x FROM facts UNION ALL SELECT 3) a JOIN dimensions d ON d.g = x",
            "SELECT x + 1 FROM (SELECT g AS x FROM facts UNION ALL SELECT max(w) FROM dimensions) a WHERE x > 5",
            "SELECT n, f.v FROM (VALUES (1), (2), (99)) c(n) LEFT JOIN facts f ON f.day = n",
            "SELECT n, f.v FROM (VALUES (1), (2), (99)) c(n) FULL JOIN facts f ON f.day = n",
            "SELECT d.w, e.dst FROM dimensions d LEFT JOIN edges e ON e.dst BETWEEN d.g + 40 AND d.g + 41",
            "SELECT count(*), sum(d.w * e.dst) FROM dimensions d, edges e WHERE d.g + e.src = 50",
            "SELECT w FROM dimensions d WHERE NOT EXISTS (SELECT 1 FROM edges e WHERE e.dst + e.src = 3 * d.g)",
            "SELECT w FROM dimensions WHERE w NOT IN (SELECT v FROM facts WHERE v IS NOT NULL OR k > 1000)",
            "SELECT a.g, f.v FROM (SELECT DISTINCT g, day FROM facts) a JOIN facts f ON f.k = a.g AND f.day = a.day",
            "SELECT count(*) FROM (SELECT DISTINCT g, v FROM facts LIMIT 50) a");

    @Test
    void faultsNeverChangeAnAnswer() {
        LongStream.range(FIRST_SEED, FIRST_SEED + SEEDS)
                .parallel()
                .filter(seed -> seed % 50 != 0)
                .forEach(seed -> {
                    long gatewayBytes = new long[] {300, 3000, 1 << 20}[(int) (seed % 3)];
                    Memory memory = new Memory(1 << 20, 1 << 20, seed % 2 == 0 ? 3000 : 20_000, gatewayBytes);
                    assertThatCode(new Scenario(seed, memory, QUERIES)::play)
                            .as("seed %d", seed)
                            .doesNotThrowAnyException();
                });
    }

    @Test
    void aQueryThatStartsOverRepeatsNoRowThatHasLeft() {
        assertThat(afterStartingOver("SELECT DISTINCT x / 2 FROM t"))
                .containsExactlyInAnyOrderElementsOf(
                        LongStream.range(0, ROWS / 2).boxed().toList());
    }

    @Test
    void aLimitCountsTheRowsOfEarlierRuns() {
        assertThat(afterStartingOver("SELECT DISTINCT x / 2 FROM t LIMIT 9000 OFFSET 20"))
                .doesNotHaveDuplicates()
                .hasSize(9000);
        assertThat(afterStartingOver("SELECT DISTINCT x / 2 FROM t OFFSET 20"))
                .doesNotHaveDuplicates()
                .hasSize(ROWS / 2 - 20);
    }

    /** The keys are thought to be distinct, and are all the same. */
    @Test
    void aJoinOfAFewRowsThatGivesVeryManyMovesToWorkers() {
        Memory memory = new Memory(1 << 20, 1 << 20, 1 << 20, 400_000);
        Trial trial =
                new Trial().table("t", 1000, 10).on(new Sizes(20, 200, 1000, 100, 2000, 5000, 1000, 1 << 16, memory));
        Client client = trial.run("SELECT count(*), max(a.x + b.x) FROM t a JOIN t b ON a.x - a.x = b.x - b.x");
        assertThat(client.rows()).containsExactly(List.of(1_000_000L, 1998L));
        assertThat(client.tactics()).contains(Tactic.START_OVER);
    }

    /** A worker's task would give nothing until it had made all its rows, and a wider product never gets that far. */
    @Test
    void aJoinOfAFewRowsThatStreamsToTheClientStays() {
        Memory memory = new Memory(1 << 20, 1 << 20, 1 << 20, 400_000);
        Trial trial =
                new Trial().table("t", 40, 10).on(new Sizes(20, 200, 1000, 100, 2000, 5000, 1000, 1 << 16, memory));
        Client client = trial.run("SELECT a.x FROM t a, t b, t c WHERE a.x + b.x + c.x = 1");
        assertThat(client.rows()).hasSize(3);
        assertThat(client.tactics()).doesNotContain(Tactic.START_OVER, Tactic.BROADCAST);
    }

    /** Returns the only column, having seen that some rows left before the query started over. */
    private static List<Long> afterStartingOver(String sql) {
        Memory memory = new Memory(1 << 20, 1 << 20, 1 << 20, 40_000);
        Trial trial = new Trial().table("t", ROWS, 100).on(new Sizes(20, 200, 1000, 0, 0, 0, 1000, 1 << 16, memory));
        Client client = trial.start(sql, QueryOptions.DEFAULT);
        trial.cluster.runUntil(() -> client.tactics().contains(Tactic.START_OVER), 60 * SECOND);
        long startedOverAt = trial.cluster.now();
        trial.cluster.runUntil(() -> !client.rows().isEmpty(), 60 * SECOND);
        assertThat(client.tactics()).contains(Tactic.START_OVER);
        assertThat(trial.cluster.now() - startedOverAt)
                .as("rows were waiting for the client")
                .isLessThan(SECOND / 500);
        trial.cluster.runUntil(client::isOver, 60 * SECOND);
        assertThat(client.error()).isNull();
        assertThat(client.isFinal()).isTrue();
        return client.rows().stream().map(row -> (Long) row.getFirst()).toList();
    }
}
