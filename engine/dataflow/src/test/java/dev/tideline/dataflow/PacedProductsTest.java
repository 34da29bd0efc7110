package dev.tideline.dataflow;

import static dev.tideline.dataflow.host.Durations.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tideline.dataflow.gateway.QueryOptions;
import dev.tideline.dataflow.gateway.RunningQuery;
import dev.tideline.dataflow.gateway.Tactic;
import dev.tideline.dataflow.host.Memory;
import dev.tideline.dataflow.host.Sizes;
import dev.tideline.dataflow.simulation.Client;
import dev.tideline.plan.placement.HugeProducts;
import java.util.List;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.FieldSource;

/** A huge product starts one input late, or never. These inputs have seals or recursions, and only look large. */
class PacedProductsTest {
    private static final Sizes SIZES = new Sizes(2000, 10_000, 1 << 20, 0, 0, 1 << 20, 2000, 1 << 16, Memory.USUAL);
    private static final String FEW = "length(x::text) < 2";
    private static final String RECURSIONS = """
            WITH RECURSIVE
            counted(x) AS (SELECT x FROM t WHERE length(x::text) < 2 UNION SELECT x + 1 FROM counted WHERE x < 20),
            joined(x) AS (SELECT x FROM t WHERE length(x::text) < 2
                UNION SELECT t.x FROM joined j JOIN t ON t.x = j.x + 3 WHERE j.x < 20)
            """;

    static final List<String> INPUTS = List.of(
            "SELECT x FROM t WHERE length(x::text) < 1",
            "SELECT x + count(*) AS x FROM t WHERE " + FEW + " GROUP BY x",
            "SELECT max(x) AS x FROM t WHERE " + FEW + " GROUP BY x / 2",
            "SELECT x + rank() OVER (ORDER BY x) AS x FROM t WHERE " + FEW,
            "SELECT x FROM t WHERE " + FEW + " EXCEPT SELECT x * 2 FROM t WHERE " + FEW,
            "SELECT x FROM counted",
            "SELECT x FROM joined",
            "SELECT x FROM t WHERE length(x::text) < 3 AND x NOT IN (SELECT x FROM joined)");

    @ParameterizedTest
    @FieldSource("INPUTS")
    void everyPairComesOnce(String left) {
        Trial trial = new Trial().table("t", 60_000, 4, 20_000);
        for (Sizes sizes : List.of(
                new Sizes(20_000, 100_000, 1 << 20, 0, 0, 0, 20_000, 1 << 20, Memory.USUAL),
                new Sizes(20_000, 100_000, 1 << 20, 1 << 20, 1 << 20, 1 << 20, 20_000, 1 << 20, Memory.USUAL))) {
            trial.on(sizes);
            List<List<Object>> leftRows = trial.answer(RECURSIONS + left);
            for (String right : INPUTS) {
                String sql = RECURSIONS + "SELECT a.x, b.x FROM (%s) a, (%s) b".formatted(left, right);
                assertThat(isPaced(trial, sql)).as(sql).isTrue();
                List<List<Object>> pairs = trial.answer(RECURSIONS + right).stream()
                        .flatMap(second -> leftRows.stream()
                                .map(first -> Stream.concat(first.stream(), second.stream())
                                        .toList()))
                        .toList();
                assertThat(Scenario.bag(trial.answer(sql))).as(sql).isEqualTo(Scenario.bag(pairs));
            }
        }
    }

    /** Each row of the late table has 12 MB of pairs, and a node has 8 MB for queries. */
    @Test
    void aRowWithManyPairsWaitsForTheClient() {
        Trial trial = new Trial().table("early", 60_000, 1).table("late", 70_000, 2);
        trial.on(SIZES, 3, 8 << 20, segment -> List.of(1));
        String sql = """
                SELECT repeat('.', 200) || (a.x + b.x) FROM early a,
                (SELECT x FROM late UNION ALL SELECT x FROM late ORDER BY x LIMIT 69000) b""";
        RunningQuery query =
                trial.cluster.node(0).engine().start(trial.certify(sql), trial.snapshot(), QueryOptions.DEFAULT);

        assertThat(trial.cluster.runUntil(query::isReady, 60 * SECOND)).isTrue();
        trial.cluster.runUntil(() -> false, SECOND);

        long unreadRows = 0;
        while (query.isReady()) {
            unreadRows += query.next().orElseThrow().size();
        }
        assertThat(unreadRows).isBetween(1L, 30_000L);
    }

    @Test
    void rowsThatHaveSpilledMeetEveryPartner() {
        Trial trial = new Trial().table("t", 60_000, 4, 20_000);
        trial.on(SIZES, 3, 2 << 20, segment -> List.of(1 + segment.partition() % 2));
        trial.cluster.node(2).pause(SECOND);
        String sql = "SELECT a.x * 10 + b.x FROM (SELECT x FROM t WHERE length(x::text) > 0) a,"
                + " (SELECT x FROM t WHERE %s) b".formatted(FEW);

        Client client = trial.run(sql);

        assertThat(isPaced(trial, sql)).isTrue();
        assertThat(client.tactics()).contains(Tactic.SPILL);
        assertThat(client.rows().stream()
                        .mapToLong(row -> (Long) row.getFirst())
                        .sorted()
                        .toArray())
                .isEqualTo(LongStream.range(0, 600_000).toArray());
    }

    @Test
    void aConditionThatProvesToDropNearlyAllPairsGoesToTheWorkers() {
        Trial trial = new Trial().table("t", 8000, 4).on(SIZES);
        String sql = "SELECT a.x, b.x FROM t a, t b WHERE a.x / 8000 <> b.x / 7999";

        Client client = trial.run(sql);

        assertThat(isPaced(trial, sql)).isTrue();
        assertThat(client.tactics()).contains(Tactic.START_OVER);
        assertThat(Scenario.bag(client.rows()))
                .isEqualTo(Scenario.bag(LongStream.range(0, 8000)
                        .mapToObj(x -> List.<Object>of(x, 7999L))
                        .toList()));
    }

    private static boolean isPaced(Trial trial, String sql) {
        return trial.plan(trial.certify(sql)).root().subtree().stream().anyMatch(HugeProducts::includes);
    }
}
