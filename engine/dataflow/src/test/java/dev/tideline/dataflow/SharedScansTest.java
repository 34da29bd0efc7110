package dev.tideline.dataflow;

import static dev.tideline.dataflow.host.Durations.SECOND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import dev.tideline.columns.Column;
import dev.tideline.columns.Type;
import dev.tideline.columns.table.Table;
import dev.tideline.dataflow.gateway.QueryOptions;
import dev.tideline.dataflow.host.Memory;
import dev.tideline.dataflow.host.Sizes;
import dev.tideline.dataflow.simulation.Client;
import dev.tideline.dataflow.simulation.SegmentFiles;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Simulated nodes that read real files, of which their caches hold little or nothing. */
class SharedScansTest {
    private static final long FIRST_SEED = Long.getLong("firstSeed", 1);
    private static final long SEEDS = Long.getLong("seeds", 600);
    private static final int DAYS = 100;
    private static final int PARTITIONS = 20;
    private static final Sizes SMALL_PORTIONS = new Sizes(20, 1000, 1000, DAYS + 1, 0, 0, 20, 1 << 20, Memory.USUAL);

    @TempDir
    private Path folder;

    @Test
    void faultsNeverChangeAnAnswerOrLeaveMemoryHeld() {
        LongStream.range(FIRST_SEED, FIRST_SEED + SEEDS)
                .parallel()
                .filter(seed -> seed % 50 != 0)
                .forEach(seed -> {
                    // One text for all three queries makes them want the same chunks.
                    List<String> all = Workload.all();
                    List<String> queries = seed % 2 == 0 ? all : List.of(all.get((int) (seed / 2 % all.size())));
                    Scenario scenario = new Scenario(seed, Memory.USUAL, queries);
                    SegmentFiles files = new SegmentFiles(folder, seed % 5 * 5000, 1 + (int) (seed % 3));
                    // Up to all of a split's replicas may shun it.
                    IntStream.range(0, (int) (seed % 7))
                            .forEach(node -> files.queue(node, 0).shun());
                    scenario.cluster().readFrom(files);
                    assertThatCode(scenario::play).as("seed %d", seed).doesNotThrowAnyException();
                });
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aSlowDisksSplitsGoToOtherReplicasAndItsNodeKeepsTheRest(boolean hasEveryNodeOne) {
        Trial trial = new Trial();
        Table table = new Table(1, "t", List.of(new Column("x", Type.BIGINT, true)), List.of(), PARTITIONS);
        int segments = 10 * PARTITIONS;
        IntStream.range(0, segments)
                .forEach(segment -> trial.dataset.addSegment(
                        table,
                        segment / 10,
                        new SplittableRandom(segment)
                                .longs(9000, 0, 1L << 62)
                                .mapToObj(List::of)
                                .toList()));
        SegmentFiles files = new SegmentFiles(folder, 0, 2);
        trial.on(new Sizes(20, 60_000, 1000, 0, 0, 0, 20, 1 << 20, Memory.USUAL))
                .cluster
                .readFrom(files);
        LongSupplier retries = () -> {
            Client client = trial.start("SELECT count(*) FROM t WHERE x % 2 < 2", QueryOptions.DEFAULT);
            trial.cluster.runUntil(client::isOver, 60 * SECOND);
            assertThat(client.rows()).containsExactly(List.of(9000L * segments));
            return client.counts().retries();
        };
        assertThat(retries.getAsLong()).isZero();

        int nodes = trial.cluster.nodes().size();
        IntStream.range(0, nodes).filter(node -> hasEveryNodeOne || node == 1).forEach(node -> files.slowDown(node, 0));
        assertThat(retries.getAsLong()).isPositive();
        long share = hasEveryNodeOne ? 2L * segments : segments / (nodes - 1);
        assertThat(retries.getAsLong()).isBetween(share / 4, share);
    }

    @Test
    void aCopyOnASlowDiskIsNeverOutOfReach() {
        Trial trial = new Trial();
        Table table = new Table(1, "t", List.of(new Column("x", Type.BIGINT, true)), List.of(), 1);
        trial.dataset.addSegment(
                table,
                0,
                new SplittableRandom(1)
                        .longs(9000, 0, 1L << 62)
                        .mapToObj(List::of)
                        .toList());
        SegmentFiles files = new SegmentFiles(folder, 0, 1);
        trial.on(SMALL_PORTIONS).cluster.readFrom(files);
        IntStream.range(0, trial.cluster.nodes().size())
                .forEach(node -> files.queue(node, 0).shun());

        Client client = trial.start("SELECT count(*) FROM t WHERE x % 2 < 2", QueryOptions.DEFAULT);
        trial.cluster.runUntil(client::isOver, 60 * SECOND);

        assertThat(client.rows()).containsExactly(List.of(9000L));
        assertThat(client.counts().retries()).isEqualTo(3);
        assertThat(trial.cluster.now()).as("nobody waits to be asked again").isLessThan(SECOND / 4);
    }

    @Test
    void aScanThatSealsDaysKeepsItsOrderBesideOneThatGoesTheOtherWay() {
        Trial trial = new Trial();
        Table table = new Table(1, "t", List.of(new Column("day", Type.BIGINT, true)), List.of(), PARTITIONS);
        IntStream.range(0, DAYS * PARTITIONS)
                .forEach(segment -> trial.dataset.addSegment(
                        table,
                        segment / DAYS,
                        Collections.nCopies(100 + segment / DAYS, List.of(DAYS - 1L - segment % DAYS))));
        trial.on(SMALL_PORTIONS).cluster.readFrom(new SegmentFiles(folder, 0, 2));
        Client other = trial.start("SELECT sum(day) FROM t", QueryOptions.DEFAULT);
        Client sealing = trial.start("SELECT day, count(*) FROM t GROUP BY day", QueryOptions.DEFAULT);

        trial.cluster.runUntil(() -> sealing.rows().size() >= DAYS / 4, 60 * SECOND);
        long quarterAt = trial.cluster.now();
        trial.cluster.runUntil(sealing::isOver, 60 * SECOND);
        assertThat(quarterAt).isLessThan(trial.cluster.now() * 2 / 3);

        trial.cluster.runUntil(other::isOver, 60 * SECOND);
        assertThat(sealing.rows()).hasSize(DAYS).allMatch(row -> row.getLast().equals(2190L));
        assertThat(other.rows()).singleElement().asString().isEqualTo("[" + 2190L * DAYS * (DAYS - 1) / 2 + "]");
    }
}
