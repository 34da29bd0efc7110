package dev.tideline.dataflow;

import static dev.tideline.dataflow.host.Durations.MILLISECOND;
import static dev.tideline.dataflow.host.Durations.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tideline.columns.Column;
import dev.tideline.columns.Type;
import dev.tideline.columns.table.Segment;
import dev.tideline.columns.table.Table;
import dev.tideline.dataflow.gateway.QueryOptions;
import dev.tideline.dataflow.host.Memory;
import dev.tideline.dataflow.host.Sizes;
import dev.tideline.dataflow.simulation.Client;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A table source that has no segments, in every place where a stored table gets special treatment. */
class SeriesTest {

    private static final String N = "generate_series(1, 300000) s(n)";
    private static final QueryOptions FAILING = new QueryOptions(false, true, 0.3, Duration.ofSeconds(30));
    private static final Sizes SHUFFLING = new Sizes(20, 1 << 16, 1 << 17, 0, 0, 0, 5000, 1 << 20, Memory.USUAL);

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
        SELECT count(*), sum(n), min(n), max(n) FROM @                                        | [[300000, 45000150000, 1, 300000]]
        SELECT count(*) FROM @                                                                | [[300000]]
        SELECT count(*), min(n) FROM generate_series(700000, -3, -7) s(n) WHERE n < 70000      | [[10000, 0]]
        SELECT count(*) FROM @ WHERE n > 300000                                               | [[0]]
        SELECT n FROM @ ORDER BY n DESC LIMIT 2                                               | [[300000], [299999]]
        SELECT count(*) FROM (SELECT n / 3 FROM @ GROUP BY 1) g                               | [[100001]]
        SELECT n % 2 FROM generate_series(-99999, 100001, 2) s(n) GROUP BY 1 HAVING sum(n) > 9 | [[1]]
        SELECT n / 300000 FROM @ GROUP BY 1 HAVING sum(n) > 400000 AND bool_or(n > 3)          | [[0]]
        SELECT count(*), sum(x) FROM @ JOIN t ON x = n                                        | [[999, 499500]]
        SELECT count(*) FROM @ LEFT JOIN t ON x = n WHERE x IS NULL                           | [[299001]]
        SELECT x FROM t WHERE x NOT IN (SELECT n FROM @)                                      | [[0]]
        SELECT count(*) FROM (SELECT x FROM t UNION ALL SELECT n FROM @) u GROUP BY x / 300000 ORDER BY 1 | [[1], [300999]]
        SELECT count(*) FROM @ JOIN generate_series(2, 900000, 2) e(m) ON m = n               | [[150000]]
        SELECT max(r) FROM (SELECT row_number() OVER (PARTITION BY n / 10 ORDER BY n) r FROM @) w | [[10]]
        SELECT count(DISTINCT r) > 299000 FROM (SELECT random() AS r FROM @) d                 | [[1]]
        WITH RECURSIVE r(a) AS (SELECT 1 UNION SELECT n * 2 FROM r JOIN @ ON n = a) SELECT count(*) FROM r | [[20]]
        SELECT count(*) FROM (SELECT n FROM generate_series(1, 1000000000000000000) s(n) LIMIT 5) l | [[5]]
        SELECT count(*), max(n) FROM generate_series(-9223372036854775807, 9223372036854775807, 1000000000000000) s(n) | [[18447, 9222627963145224193]]
        """)
    void answersAreExactWhileTasksFailAndANodeDies(String sql, String answer) {
        for (Sizes sizes : List.of(Sizes.USUAL, SHUFFLING)) {
            Trial trial = new Trial().table("t", 1000, 4, 100).on(sizes);
            trial.cluster.after(2 * MILLISECOND, trial.cluster.node(2)::crash);
            Client client = trial.start(sql.replace("@", N), FAILING);
            assertThat(trial.cluster.runUntil(client::isOver, 60 * SECOND)).isTrue();
            assertThat(client.error()).isNull();
            assertThat(client.rows()).hasToString(answer);
        }
    }

    @Test
    void splitsThatAFilterRulesOutAreNotRead() {
        Client client = new Trial()
                .on(Sizes.USUAL)
                .run("SELECT n FROM generate_series(1, 50000000) s(n) WHERE n BETWEEN 7 AND 8");
        assertThat(client.rows()).hasToString("[[7], [8]]");
        assertThat(client.counts().tasks()).isOne();
    }

    @Test
    void everyNodeMakesAndStoresAPart() {
        Trial trial = new Trial().on(SHUFFLING);
        Table target = new Table(9, "u", List.of(new Column("n", Type.INTEGER, true)), List.of(), 4);
        Client client = trial.start(
                "SELECT n FROM generate_series(1, 2000000) s(n)", Scenario.into(target, QueryOptions.DEFAULT));
        trial.cluster.runUntil(client::isOver, 60 * SECOND);
        assertThat(client.written().stream().mapToLong(Segment::rows).sum()).isEqualTo(2_000_000);
        assertThat(client.written().stream()
                        .map(segment -> segment.replicas().getFirst())
                        .distinct())
                .hasSize(6);
    }
}
