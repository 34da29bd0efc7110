package dev.tideline.dataflow;

import static dev.tideline.dataflow.host.Durations.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tideline.dataflow.gateway.QueryOptions;
import dev.tideline.dataflow.host.Memory;
import dev.tideline.dataflow.host.Sizes;
import dev.tideline.dataflow.simulation.Client;
import dev.tideline.dataflow.simulation.Dataset;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A table of 300 small loads, each into five partitions. */
class JoinedSegmentsTest {
    private static final int ROWS = 15_000;

    @Test
    void aPartitionsSmallSegmentsTakeOneTaskForEachPage() {
        Trial trial = new Trial().table("a", ROWS, 5, 50).on(Sizes.USUAL);
        Client client = trial.run("SELECT count(*) FROM a WHERE x % 3 = 0");
        assertThat(client.rows()).containsExactly(List.of(ROWS / 3L));
        assertThat(client.counts().tasks()).isEqualTo(5 * 3);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT x FROM a WHERE x BETWEEN 1234 AND 14321",
                "SELECT x, count(*) FROM a GROUP BY x",
                "SELECT x / 100, count(*) FROM a GROUP BY 1",
                "SELECT x % 7 FROM a GROUP BY 1 HAVING count(*) < 2143",
                "SELECT x FROM a ORDER BY x DESC LIMIT 30",
                "SELECT x FROM a EXCEPT SELECT x + 10 FROM a"
            })
    void failingTasksAndDeletedRowsChangeNoAnswer(String sql) {
        Sizes shortSplits = new Sizes(400, 1000, 10, 100, 100, 1000, 20, 1 << 16, Memory.USUAL);
        for (int seed = 1; seed <= 3; seed++) {
            Dataset rows = new Trial().table("a", ROWS, 5, 50).dataset.withDeletedRows(new Random(seed));
            Trial trial = new Trial(rows, seed).on(shortSplits);
            Client client = trial.start(sql, new QueryOptions(false, true, 0.1, Duration.ofSeconds(30)));
            assertThat(trial.cluster.runUntil(client::isOver, 60 * SECOND)).isTrue();
            assertThat(client.error()).isNull();
            assertThat(Scenario.bag(client.rows()))
                    .isEqualTo(Scenario.bag(
                            new Trial().table("a", ROWS, 5).on(Sizes.USUAL).answer(sql)));
        }
    }
}
