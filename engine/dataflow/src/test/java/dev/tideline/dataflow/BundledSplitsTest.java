package dev.tideline.dataflow;

import static dev.tideline.dataflow.host.Durations.MILLISECOND;
import static dev.tideline.dataflow.host.Durations.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tideline.dataflow.gateway.QueryOptions;
import dev.tideline.dataflow.host.Memory;
import dev.tideline.dataflow.host.Sizes;
import dev.tideline.dataflow.simulation.Client;
import dev.tideline.dataflow.simulation.Dataset;
import dev.tideline.dataflow.simulation.SimulatedCluster;
import java.time.Duration;
import java.util.List;
import java.util.function.BiConsumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Scans of so many small splits that workers run them in bundles. */
class BundledSplitsTest {
    private static final int ROWS = 20_000;
    private static final int PARTITIONS = 1000;
    private static final Sizes SIZES = new Sizes(400, 10_000, 1000, 10, 0, 1 << 20, 20, 1 << 12, Memory.USUAL);
    private static final Dataset DATA = new Trial().table("t", ROWS, PARTITIONS).table("d", 50, 1).dataset;

    private static final List<BiConsumer<SimulatedCluster, Integer>> FAULTS = List.of(
            (cluster, node) -> cluster.node(node).crash(),
            (cluster, node) -> cluster.node(node).slowDown(20),
            (cluster, node) -> cluster.node(node).slowDown(2),
            (cluster, node) -> cluster.node(node).pause(200 * MILLISECOND),
            (cluster, node) -> cluster.node(node).loseSegments(id -> id % 7 == 0));

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT count(*), sum(x) FROM t",
                "SELECT x FROM t WHERE x % 3 = 0",
                "SELECT x % 500, sum(x) FROM t GROUP BY 1",
                "SELECT d.x % 4, count(*) FROM t JOIN d ON d.x = t.x % 60 GROUP BY 1",
                "SELECT x FROM t ORDER BY x % 1000, x LIMIT 5"
            })
    void eachSplitCountsOnceUnderFaults(String sql) {
        // These sizes make every split too large for a bundle.
        List<String> alone = sorted(new Trial(DATA, 0).on(Trial.BROADCAST).answer(sql));
        for (int seed = 0; seed < 3 * FAULTS.size(); seed++) {
            Trial trial = new Trial(DATA, seed).on(SIZES);
            trial.cluster = new SimulatedCluster(
                    seed, 6, DATA, trial.snapshot(), SIZES, new SimulatedCluster.Network(0.01, 0.2, 0.05), 1L << 30);
            var fault = FAULTS.get(seed % FAULTS.size());
            int victim = 1 + seed / FAULTS.size();
            trial.cluster.after(seed * MILLISECOND, () -> fault.accept(trial.cluster, victim));
            Client client = trial.start(sql, new QueryOptions(false, true, seed % 2 * 0.1, Duration.ofSeconds(30)));
            assertThat(trial.cluster.runUntil(client::isOver, 60 * SECOND)).isTrue();
            assertThat(client.error()).isNull();
            assertThat(sorted(client.rows())).as("seed %d", seed).isEqualTo(alone);
        }
    }

    @Test
    void aMissingCopyCostsOnlyItsOwnSplit() {
        Trial trial = new Trial(DATA, 1).on(SIZES);
        // Each segment keeps just one copy, so no replica could do a whole bundle.
        for (int node = 1; node <= 5; node++) {
            int holder = node;
            trial.cluster.node(node).loseSegments(id -> 1 + (id + id % 3) % 5 != holder);
        }
        assertThat(trial.answer("SELECT count(*) FROM t WHERE x % 2 = 0")).containsExactly(List.of(ROWS / 2L));
    }

    private static List<String> sorted(List<List<Object>> rows) {
        return rows.stream().map(List::toString).sorted().toList();
    }
}
