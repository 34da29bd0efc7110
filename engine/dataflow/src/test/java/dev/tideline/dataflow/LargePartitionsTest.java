package dev.tideline.dataflow;

import static dev.tideline.dataflow.host.Durations.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tideline.dataflow.gateway.QueryOptions;
import dev.tideline.dataflow.host.Memory;
import dev.tideline.dataflow.host.Sizes;
import dev.tideline.dataflow.simulation.Client;
import dev.tideline.dataflow.simulation.Dataset;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** At 60 TB no partition is small enough to be one split, and the gateway could not hold their groups. */
class LargePartitionsTest {
    private static final int ROWS = 400_000;
    private static final int PARTITIONS = 8;
    private static final int LATE = 3;
    private static final long BUDGET = 3 << 20;
    private static final Sizes SIZES =
            new Sizes(4000, 8000, 1000, 100, 100, 1000, 1000, 16 << 10, Memory.of(BUDGET, 2));

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT x, count(*) + max(x) - min(x) FROM t GROUP BY x",
                "SELECT x, sum(n) FROM (SELECT x, x % 3, count(*) AS n FROM t GROUP BY 1, 2) a GROUP BY x",
                "SELECT x, row_number() OVER (PARTITION BY x) FROM t"
            })
    void theOtherPartitionsLeaveWhileOneIsHeldBack(String sql) {
        Trial trial = new Trial().table("t", ROWS, PARTITIONS, 8000);
        trial.on(
                SIZES,
                7,
                BUDGET,
                segment -> segment.partition() == LATE
                        ? List.of(6)
                        : List.of(1 + segment.partition() % 5, 1 + (segment.partition() + 1) % 5));
        trial.cluster.node(6).pause(20 * SECOND);
        Client client = trial.start(sql, QueryOptions.DEFAULT);

        trial.cluster.runUntil(client::isOver, 19 * SECOND);
        assertThat(client.error()).isNull();
        long others = LongStream.range(0, ROWS)
                .filter(x -> Dataset.partitionOf(trial.dataset.table("t").orElseThrow(), List.of(x)) != LATE)
                .count();
        assertThat(client.rows().size()).isEqualTo(others);

        trial.cluster.runUntil(client::isOver, 60 * SECOND);
        assertThat(client.isFinal()).isTrue();
        assertThat(client.rows().stream()
                        .mapToLong(row -> (Long) row.getFirst())
                        .sorted()
                        .toArray())
                .isEqualTo(LongStream.range(0, ROWS).toArray());
        assertThat(client.rows()).allMatch(row -> row.getLast().toString().equals("1"));
    }
}
