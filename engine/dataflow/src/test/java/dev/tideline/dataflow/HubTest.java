package dev.tideline.dataflow;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tideline.columns.Column;
import dev.tideline.columns.Type;
import dev.tideline.columns.table.Table;
import dev.tideline.dataflow.gateway.Tactic;
import dev.tideline.dataflow.host.Memory;
import dev.tideline.dataflow.host.Sizes;
import dev.tideline.dataflow.simulation.Client;
import dev.tideline.dataflow.simulation.Dataset;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** One batch of a recursion's rows derives more than the gateway can hold. */
class HubTest {
    private static final long SPOKES = 800;
    private static final long BUDGET = 8 << 20;

    @ParameterizedTest
    @CsvSource({"UNION", "UNION ALL"})
    void allPairsThroughAHubMoveToRounds(String union) {
        List<List<Long>> legs = new ArrayList<>();
        for (long spoke = 1; spoke <= SPOKES; spoke++) {
            legs.add(List.of(spoke, 0L));
            legs.add(List.of(0L, -spoke));
        }
        Dataset data = new Dataset();
        List<Column> columns = List.of(new Column("a", Type.BIGINT, true), new Column("b", Type.BIGINT, true));
        data.load(new Table(1, "legs", columns, List.of(0), 1), legs);
        Sizes sizes = new Sizes(4000, 1 << 22, 1 << 22, 100, 20_000, 100_000, 1000, 160 << 10, Memory.of(BUDGET, 2));

        Client client =
                new Trial(data, 1).on(sizes, 5, BUDGET, _ -> List.of(1, 2, 3)).run("""
                WITH RECURSIVE r(a, b) AS (SELECT a, b FROM legs %s SELECT r.a, l.b FROM r JOIN legs l ON l.a = r.b)
                SELECT count(*) FROM r""".formatted(union));

        assertThat(client.error()).isNull();
        assertThat(client.tactics()).contains(Tactic.ROUNDS).doesNotContain(Tactic.LOOKUP);
        assertThat(client.rows()).containsExactly(List.of(SPOKES * SPOKES + 2 * SPOKES));
    }
}
