package dev.tideline.dataflow;

import static dev.tideline.dataflow.host.Durations.MILLISECOND;
import static dev.tideline.dataflow.host.Durations.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tideline.dataflow.gateway.QueryOptions;
import dev.tideline.dataflow.host.Sizes;
import dev.tideline.dataflow.simulation.Client;
import dev.tideline.dataflow.simulation.SimulatedNode;
import java.math.BigInteger;
import java.time.Duration;
import java.util.List;
import java.util.LongSummaryStatistics;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A query needs memory for what it must keep, and not for what passes through it or what a fault makes it repeat. */
class MemoryTest {
    @Test
    void pairsThatAreOnlyAddedUpAreNotKept() {
        // One morsel's 144 million sums would not fit in a node's gigabyte.
        Trial trial = new Trial().table("t", 12_000, 1).on(Trial.BROADCAST);
        assertThat(trial.answer("SELECT count(*), sum(a.x + b.x) FROM t a, t b"))
                .containsExactly(List.of(144_000_000L, BigInteger.valueOf(144_000_000L * 11_999)));
    }

    /** Each table has three nodes of its own. The product of any three tables would take 24 MB. */
    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2, 3})
    void noProductIsKeptForTheTableThatEndsLast(int late) {
        Trial trial = new Trial();
        for (int table = 0; table < 4; table++) {
            trial.table("t" + table, 100 + table, 1);
        }
        trial.on(Sizes.USUAL, 13, 16 << 20, segment -> holders((int) segment.rows() - 100));
        holders(late).forEach(node -> trial.cluster.node(node).pause(500 * MILLISECOND));

        assertThat(trial.answer("SELECT count(*), max(t0.x + t1.x + t2.x + t3.x) FROM t0, t1, t2, t3"))
                .containsExactly(List.of(100L * 101 * 102 * 103, 99L + 100 + 101 + 102));
        assertThat(trial.cluster.nodes()).allMatch(node -> node.spills().writtenBytes() == 0);
    }

    private static List<Integer> holders(int table) {
        return List.of(1 + 3 * table, 2 + 3 * table, 3 + 3 * table);
    }

    @Test
    void remakingALostNodesPiecesDoesNotMultiplyTheJoinTables() {
        assertThat(peakBytes(true)).isLessThan(3 * peakBytes(false));
    }

    private static long peakBytes(boolean crash) {
        Trial trial =
                new Trial().table("big", 40_000, 2000).table("small", 30_000, 1).on(Trial.BROADCAST);
        // Failures after delivery leave every node with many small pieces, as a long scan would.
        Client client = trial.start("""
                SELECT count(*), max(n) FROM (
                    SELECT a.x / 2, count(b.x) AS n FROM big a LEFT JOIN small b ON b.x = a.x GROUP BY 1) pairs""", new QueryOptions(false, false, 0.3, Duration.ofSeconds(30)));
        if (crash) {
            trial.cluster.after(200 * MILLISECOND, trial.cluster.node(2)::crash);
        }
        LongSummaryStatistics reserved = new LongSummaryStatistics();
        trial.cluster.runUntil(
                () -> {
                    trial.cluster.nodes().stream()
                            .mapToLong(SimulatedNode::reservedBytes)
                            .forEach(reserved);
                    return client.isOver();
                },
                60 * SECOND);
        assertThat(client.rows()).containsExactly(List.of(20_000L, 2L));
        return reserved.getMax();
    }
}
