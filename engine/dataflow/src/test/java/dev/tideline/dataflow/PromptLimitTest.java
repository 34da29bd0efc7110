package dev.tideline.dataflow;

import static dev.tideline.dataflow.host.Durations.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tideline.dataflow.gateway.QueryOptions;
import dev.tideline.dataflow.gateway.Tactic;
import dev.tideline.dataflow.host.Memory;
import dev.tideline.dataflow.host.Sizes;
import dev.tideline.dataflow.simulation.Client;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A LIMIT ends an endless recursion soon, however many shuffles lie between them. Times are simulated. */
class PromptLimitTest {
    private static final String ENDLESS = """
            WITH RECURSIVE r(n, hops) AS (
              SELECT x, 0 FROM t UNION ALL SELECT n, hops + 1 FROM r WHERE hops < 2 OR n = 1)
            """;

    private static final String JOINED = """
            SELECT DISTINCT n, hops FROM r
            LEFT JOIN t a ON a.x / 2 = n LEFT JOIN t b ON b.x / 2 = hops LEFT JOIN t c ON c.x / 2 = n
            LIMIT 12""";

    @Test
    void theFirstRowsOfRoundsWaitOnceAndNotAtEachShuffle() {
        Trial trial = trial(4096);
        Client client = trial.start(ENDLESS + "SELECT count(*) FROM (" + JOINED + ") few", QueryOptions.DEFAULT);

        assertThat(trial.cluster.runUntil(client::isOver, 6 * SECOND)).isTrue();
        assertThat(client.tactics()).contains(Tactic.ROUNDS);
        assertThat(client.rows()).containsExactly(List.of(12L));
    }

    /** The groups outgrow the gateway just after the first of them have filled the LIMIT. */
    @Test
    void aRunThatStartsOverWithAFullLimitDoesNotWaitForARow() {
        Trial trial = trial(60_000);
        Client client = trial.start(
                ENDLESS + "SELECT DISTINCT n, hops FROM r LEFT JOIN t ON x / 2 = n LIMIT 12", QueryOptions.DEFAULT);

        assertThat(trial.cluster.runUntil(() -> client.rows().size() == 12, 6 * SECOND))
                .isTrue();
        assertThat(trial.cluster.runUntil(client::isOver, SECOND)).isTrue();
        assertThat(client.isFinal()).isTrue();
        assertThat(client.rows()).hasSize(12);
    }

    /** The quotient would fail for a padded row, which the join must not make up. */
    @ParameterizedTest
    @CsvSource({"t LEFT JOIN r, 4096", "r FULL JOIN t, 4096", "t LEFT JOIN r, 100000000", "r FULL JOIN t, 100000000"})
    void aFullLimitEndsARecursionOnThePaddedSideOfAJoin(String join, long mostGatewayBytes) {
        Trial trial = trial(mostGatewayBytes);
        Client client = trial.start(
                ENDLESS + "SELECT DISTINCT n, 9 / coalesce(hops + 1, 0) FROM " + join + " ON x = n % 50 LIMIT 12",
                QueryOptions.DEFAULT);
        assertThat(trial.cluster.runUntil(() -> client.rows().size() == 12, 6 * SECOND))
                .isTrue();
        assertThat(trial.cluster.runUntil(client::isOver, 3 * SECOND)).isTrue();
        assertThat(client.isFinal()).isTrue();
        assertThat(client.rows()).hasSize(12);
    }

    @Test
    void itIsStillNotFinalUntilEveryPartitionHasAnswered() {
        Trial trial = trial(100_000_000);
        trial.cluster.nodes().subList(1, 4).forEach(node -> node.pause(8 * SECOND));
        Client client =
                trial.start(ENDLESS + "SELECT n, hops FROM t LEFT JOIN r ON x = n LIMIT 12", QueryOptions.DEFAULT);
        assertThat(trial.cluster.runUntil(client::isOver, 7 * SECOND)).isFalse();
        assertThat(client.rows()).hasSize(12);
        assertThat(trial.cluster.runUntil(client::isOver, 9 * SECOND)).isTrue();
        assertThat(client.isFinal()).isTrue();
    }

    @Test
    void aFullLimitEndsADistinctRecursionThatAnotherRecursionFollows() {
        Trial trial = trial(4096);
        Client client = trial.start(ENDLESS + """
                , few(n) AS (SELECT 5 UNION ALL SELECT n + 1 FROM few WHERE n < 50)
                SELECT DISTINCT hops FROM r WHERE hops = 2 UNION ALL SELECT n FROM few WHERE n < 0 LIMIT 1""", QueryOptions.DEFAULT);
        assertThat(trial.cluster.runUntil(client::isOver, 9 * SECOND)).isTrue();
        assertThat(client.isFinal()).isTrue();
        assertThat(client.rows()).containsExactly(List.of(2L));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT DISTINCT hops FROM r WHERE hops = 2 UNION ALL SELECT 0 LIMIT 1",
                "SELECT DISTINCT hops FROM r WHERE hops = 2 LIMIT 1"
            })
    void aFullLimitEndsADistinctRecursionThatNoOtherFollows(String query) {
        Trial trial = trial(4096);
        Client client = trial.start(ENDLESS + query, QueryOptions.DEFAULT);

        assertThat(trial.cluster.runUntil(client::isOver, 9 * SECOND)).isTrue();
        assertThat(client.isFinal()).isTrue();
    }

    private static Trial trial(long mostGatewayBytes) {
        Memory memory = new Memory(1 << 20, 1 << 20, 1 << 20, mostGatewayBytes);
        return new Trial().table("t", 400, 5).on(new Sizes(200, 1000, 1000, 8, 0, 10, 200, 20_000, memory));
    }
}
