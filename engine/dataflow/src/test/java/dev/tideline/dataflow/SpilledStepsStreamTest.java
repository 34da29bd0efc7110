package dev.tideline.dataflow;

import static dev.tideline.dataflow.host.Durations.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tideline.dataflow.gateway.QueryOptions;
import dev.tideline.dataflow.gateway.Tactic;
import dev.tideline.dataflow.host.Memory;
import dev.tideline.dataflow.host.Sizes;
import dev.tideline.dataflow.simulation.Client;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Steps that cannot leave the gateway, and spill there, give the same early rows as they do in memory. One table is late. */
class SpilledStepsStreamTest {
    private static final int LATE_NODE = 3;
    private static final String WITH = """
            WITH early AS (SELECT x FROM t LIMIT 1000000),
                 unended AS (SELECT x FROM t UNION ALL SELECT x + 2000 FROM late LIMIT 1000000),
                 likewise AS (SELECT x FROM t UNION ALL SELECT x + 2000 FROM late LIMIT 1000001)
            """;

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT DISTINCT x / 2 FROM unended",
                "SELECT x / 3 FROM unended GROUP BY 1 HAVING count(*) > 2",
                "SELECT a.x * 10000 + b.x FROM unended a JOIN early b ON a.x / 2 = b.x",
                "SELECT a.x * 10000 + b.x FROM unended a JOIN likewise b ON a.x / 2 = b.x",
                "SELECT a.x * 10000 + b.x FROM unended a LEFT JOIN early b ON a.x * 2 = b.x",
                "SELECT x FROM unended WHERE x * 2 IN (SELECT x FROM likewise)",
                "SELECT x FROM unended a WHERE NOT EXISTS (SELECT 1 FROM early b WHERE a.x * 2 = b.x)",
                "SELECT x FROM unended WHERE x * 2 NOT IN (SELECT x FROM early)",
                "SELECT x / 2 FROM unended INTERSECT ALL SELECT x / 3 FROM likewise",
                "SELECT x / 2 FROM unended EXCEPT ALL SELECT x FROM early",
                "SELECT coalesce(a.y, -1) * 10000 + coalesce(b.x, -1) FROM (SELECT x - 1000 AS y FROM early) a LEFT JOIN unended b ON a.y = b.x",
                "SELECT coalesce(a.y, -1) * 10000 + coalesce(b.x, -1) FROM (SELECT x * 2 AS y FROM early) a FULL JOIN unended b ON a.y = b.x",
                "SELECT x - 1000 FROM early EXCEPT ALL SELECT x FROM unended",
                "SELECT b.x / 10 * 100 + count(*) FROM early a JOIN unended b ON a.x = b.x GROUP BY b.x / 10",
                "SELECT DISTINCT a.x / 2 + b.x FROM unended a JOIN likewise b ON a.x / 2 = b.x"
            })
    void whileAPartitionIsAway(String step) {
        // Once a row has left, a query with such a LIMIT cannot start over on the workers.
        String sql = WITH + "SELECT -1::bigint UNION ALL (" + step + ")";
        List<Map<List<Object>, Integer>> inMemory = earlyAndAllRows(sql, false);

        assertThat(inMemory.getFirst().size()).isGreaterThan(100);
        List<Map<List<Object>, Integer>> spilling = earlyAndAllRows(sql, true);
        assertThat(spilling.getFirst().size())
                .as("early rows")
                .isEqualTo(inMemory.getFirst().size());
        assertThat(spilling.equals(inMemory)).isTrue();
    }

    private static List<Map<List<Object>, Integer>> earlyAndAllRows(String sql, boolean spills) {
        Trial trial = new Trial().table("t", 3000, 10).table("late", 2000, 1);
        trial.on(
                Sizes.USUAL.with(spills ? Memory.USUAL.spillingPast(4096) : Memory.USUAL),
                LATE_NODE + 1,
                segment -> segment.rows() == 2000 ? List.of(LATE_NODE) : List.of(1, 2));
        trial.cluster.node(LATE_NODE).pause(6 * SECOND);
        Client client = trial.start(sql, QueryOptions.DEFAULT);

        assertThat(trial.cluster.runUntil(client::isOver, 5 * SECOND)).isFalse();
        Map<List<Object>, Integer> early = Scenario.bag(client.rows());
        trial.cluster.runUntil(client::isOver, 30 * SECOND);
        assertThat(client.isFinal()).isTrue();
        assertThat(client.tactics().contains(Tactic.SPILL)).isEqualTo(spills);
        assertThat(client.tactics()).doesNotContain(Tactic.START_OVER);
        return List.of(early, Scenario.bag(client.rows()));
    }
}
