package dev.tideline.dataflow;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tideline.dataflow.host.Memory;
import dev.tideline.dataflow.host.Sizes;
import dev.tideline.plan.placement.HugeProducts;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.FieldSource;

/** A huge product starts one input late, or never. These inputs have seals or recursions, and only look large. */
class PacedProductsTest {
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
                assertThat(trial.plan(trial.certify(sql)).root().subtree().stream()
                                .anyMatch(HugeProducts::includes))
                        .as(sql)
                        .isTrue();
                List<List<Object>> pairs = trial.answer(RECURSIONS + right).stream()
                        .flatMap(second -> leftRows.stream()
                                .map(first -> Stream.concat(first.stream(), second.stream())
                                        .toList()))
                        .toList();
                assertThat(Scenario.bag(trial.answer(sql))).as(sql).isEqualTo(Scenario.bag(pairs));
            }
        }
    }
}
