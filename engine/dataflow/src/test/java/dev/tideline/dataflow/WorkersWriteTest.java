package dev.tideline.dataflow;

import static dev.tideline.dataflow.host.Durations.MILLISECOND;
import static dev.tideline.dataflow.host.Durations.SECOND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import dev.tideline.columns.Column;
import dev.tideline.columns.SqlState;
import dev.tideline.columns.Type;
import dev.tideline.columns.table.Segment;
import dev.tideline.columns.table.Table;
import dev.tideline.dataflow.gateway.QueryOptions;
import dev.tideline.dataflow.gateway.Tactic;
import dev.tideline.dataflow.host.Memory;
import dev.tideline.dataflow.host.Sizes;
import dev.tideline.dataflow.simulation.Client;
import dev.tideline.dataflow.simulation.SimulatedNode;
import java.time.Duration;
import java.util.List;
import java.util.function.LongPredicate;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Results that workers store. To replay a failure: {@code -DfirstSeed=N -Dseeds=10}. */
class WorkersWriteTest {

    private static final long FIRST_SEED = Long.getLong("firstSeed", 1);
    private static final long SEEDS = Long.getLong("seeds", 10_000) / 20;
    private static final int ROWS = 48_000;
    private static final int SEGMENT_ROWS = 2_000;
    private static final Sizes SIZES = new Sizes(20, 1000, SEGMENT_ROWS, 0, 4, 500_000, 500, 1 << 20, Memory.USUAL);
    private static final Column X = new Column("x", Type.BIGINT, true);
    private static final Column Y = new Column("y", Type.BIGINT, true);

    /** Its 96 segments each span a 24th of the numbers. */
    private final Trial trial = new Trial().table("t", ROWS, 4, ROWS / 24).on(SIZES);

    @Test
    void everyRowIsStoredOnceWhateverFails() {
        // Every 50th seed has 200 nodes. With little memory, those are in the long test.
        play(SEEDS, seed -> seed % 3 == 0 && seed % 50 != 0);
    }

    @Test
    @Tag("long")
    void alsoOn200NodesWithLittleMemory() {
        play(2 * SEEDS, seed -> seed % 3 == 0);
    }

    private static void play(long seeds, LongPredicate hasLittleMemory) {
        Memory little = new Memory(2_000, 500, 1_000, 4_000).spillingPast(2_000);
        LongStream.range(FIRST_SEED, FIRST_SEED + seeds)
                .parallel()
                .filter(seed -> seed % 200 != 0)
                .forEach(seed -> assertThatCode(
                                new Scenario(seed, hasLittleMemory.test(seed) ? little : Memory.USUAL, Workload.all())
                                        .storing()::play)
                        .as("seed %d", seed)
                        .doesNotThrowAnyException());
    }

    @Test
    void losingAttemptsLeaveFilesThatAreNotInTheResult() {
        Table target = table(List.of(1), 3);
        trial.cluster.storage().misbehave(0.3, 20 * MILLISECOND);
        Client client =
                store("SELECT x, -x FROM t", target, new QueryOptions(false, true, 0.3, Duration.ofSeconds(30)));
        assertHoldsAll(client, target);
        assertThat(trial.cluster.storage().fileCount())
                .isGreaterThan(client.written().size());
    }

    @Test
    void rowsThatLieByTheTargetsPartitionsAreNotShuffled() {
        Client client = store("SELECT x, -x FROM t", table(List.of(0), 4), QueryOptions.DEFAULT);
        assertThat(client.tactics()).containsExactly(Tactic.WRITE);
        assertThat(client.written()).hasSizeLessThan(96 / 2);
        Table coarser = table(List.of(0), 2);
        client = store("SELECT x, -x FROM t", coarser, QueryOptions.DEFAULT);
        assertHoldsAll(client, coarser);
        assertThat(client.tactics()).containsExactly(Tactic.WRITE);
        assertThat(client.written()).hasSizeLessThan(96 / 2);
        assertThat(store("SELECT x, -x FROM t", table(List.of(), 7), QueryOptions.DEFAULT)
                        .tactics())
                .containsExactly(Tactic.WRITE);
        assertThat(store("SELECT x, -x FROM t", table(List.of(0), 5), QueryOptions.DEFAULT)
                        .tactics())
                .contains(Tactic.SHUFFLE);
    }

    @Test
    void shuffledRowsMakeFewSegmentsInTheSourcesOrder() {
        Table target = table(List.of(1), 3);
        Client client = store("SELECT x, -x FROM t", target, QueryOptions.DEFAULT);
        assertHoldsAll(client, target);
        assertThat(client.written()).hasSizeLessThan(ROWS / SEGMENT_ROWS * 3 / 2);
        for (int partition : List.of(0, 1, 2)) {
            List<Segment> its = client.written().stream()
                    .filter(segment -> segment.partition() == partition)
                    .toList();
            assertThat(trial.cluster.storage().rowsOf(target, its).stream()
                            .map(row -> (Long) row.getFirst())
                            .toList())
                    .isSorted();
        }
    }

    @Test
    void aLargeOrderByOrdersTheSegmentsAndStaysOffTheGateway() {
        trial.on(new Sizes(20, 1000, SEGMENT_ROWS, 0, 4, 1000, 500, 1 << 20, Memory.USUAL));
        for (List<Integer> key : List.of(List.<Integer>of(), List.of(0))) {
            Table target = table(key, 3);
            Client client = store("SELECT x, min(-x) FROM t GROUP BY x ORDER BY 2", target, QueryOptions.DEFAULT);
            assertHoldsAll(client, target);
            for (Segment segment : client.written()) {
                assertThat(trial.cluster.storage().rowsOf(target, List.of(segment)).stream()
                                .map(row -> (Long) row.getLast())
                                .toList())
                        .isSorted();
            }
        }
    }

    @Test
    void fewRowsGoToTheGateway() {
        Client client = store("SELECT x, -x FROM t WHERE x = 7", table(List.of(1), 3), QueryOptions.DEFAULT);
        assertThat(client.rows()).containsExactly(List.of(7L, -7L));
        assertThat(trial.cluster.storage().fileCount()).isZero();
    }

    @Test
    void aResultThatWasThoughtSmallStartsOverOnTheWorkers() {

        Table target = table(List.of(1), 3);
        Client client = store("SELECT x, -x FROM t WHERE x - x = 0", target, QueryOptions.DEFAULT);
        assertThat(client.tactics()).contains(Tactic.START_OVER, Tactic.WRITE);
        assertHoldsAll(client, target);
    }

    @Test
    void aNullInAColumnThatForbidsItFailsTheStatement() {
        for (int key : List.of(0, 1)) {
            Table target = new Table(9, "u", List.of(X, new Column("y", Type.BIGINT, false)), List.of(key), 4);
            Client client = store("SELECT x, nullif(x, 40000) FROM t", target, QueryOptions.DEFAULT);
            assertThat(client.error().state()).isEqualTo(SqlState.NOT_NULL_VIOLATION);
            assertThat(client.written()).isEmpty();
        }
    }

    @Test
    void othersWriteForANodeThatReachesNoReplica() {
        trial.cluster.node(2).cutOffFromReplicas();
        Table target = table(List.of(0), 4);
        assertHoldsAll(
                store("SELECT x, -x FROM t", target, new QueryOptions(false, false, 0, Duration.ofSeconds(3))), target);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 15})
    void theStatementFailsAtItsDeadlineIfNoNodeCanStore(int secondsToFindOut) {
        trial.cluster.storage().takeAtLeast(secondsToFindOut * SECOND);
        trial.cluster.nodes().forEach(SimulatedNode::cutOffFromReplicas);
        for (int key : List.of(0, 1)) {
            Client client = store(
                    "SELECT x, -x FROM t",
                    table(List.of(key), 4),
                    new QueryOptions(false, true, 0, Duration.ofSeconds(2)));
            assertThat(client.error().state()).isEqualTo(SqlState.UNREACHABLE);
            assertThat(client.error()).hasMessageContaining("Nothing was saved");
        }
        Client lone = store(
                "SELECT x, -x FROM t WHERE x < 9",
                table(List.of(0), 4),
                new QueryOptions(false, false, 0, Duration.ofSeconds(2)));
        assertThat(lone.error().state()).isEqualTo(SqlState.UNREACHABLE);
    }

    @Test
    void writersThatWaitForReplicasHoldNoCoreAndAreNotGivenUp() {
        trial.cluster.storage().misbehave(0, 8 * SECOND);
        Table target = table(List.of(0), 4);
        Client writer = trial.start(
                "SELECT x, -x FROM t", Scenario.into(target, new QueryOptions(false, false, 0, Duration.ofSeconds(2))));
        trial.cluster.runUntil(() -> false, 500 * MILLISECOND);
        Client reader = trial.start("SELECT count(*) FROM t WHERE x % 2 = 0", QueryOptions.DEFAULT);
        assertThat(trial.cluster.runUntil(reader::isFinal, 200 * MILLISECOND)).isTrue();
        trial.cluster.runUntil(writer::isOver, 200 * SECOND);
        assertHoldsAll(writer, target);
        assertThat(writer.counts().retries()).isZero();
    }

    private static Table table(List<Integer> key, int partitions) {
        return new Table(9, "u", List.of(X, Y), key, partitions);
    }

    private Client store(String sql, Table target, QueryOptions options) {
        Client client = trial.start(sql, Scenario.into(target, options));
        assertThat(trial.cluster.runUntil(client::isOver, 60 * SECOND)).isTrue();
        return client;
    }

    private void assertHoldsAll(Client client, Table target) {
        assertThat(client.error()).isNull();
        assertThat(client.rows()).isEmpty();
        assertThat(Scenario.bag(trial.cluster.storage().rowsOf(target, client)))
                .isEqualTo(Scenario.bag(LongStream.range(0, ROWS)
                        .mapToObj(x -> List.<Object>of(x, -x))
                        .toList()));
    }
}
