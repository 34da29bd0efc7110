package dev.tideline.dataflow;

import static dev.tideline.dataflow.host.Durations.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tideline.columns.Batch;
import dev.tideline.columns.Column;
import dev.tideline.columns.RowHash;
import dev.tideline.columns.SqlState;
import dev.tideline.columns.Type;
import dev.tideline.columns.table.Table;
import dev.tideline.dataflow.gateway.QueryOptions;
import dev.tideline.dataflow.host.Memory;
import dev.tideline.dataflow.host.Sizes;
import dev.tideline.dataflow.simulation.Client;
import dev.tideline.dataflow.simulation.Dataset;
import dev.tideline.dataflow.simulation.SimulatedCluster;
import dev.tideline.dataflow.simulation.SimulatedNode;
import java.math.BigInteger;
import java.time.Duration;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** A task's input and output are bounded by disks, and a shuffle of any size goes to them and back at most twice. */
class ShuffleSizeTest {
    private static final int NODES = 6;
    private static final long BUDGET = 4 << 20;
    private static final int MORSEL_ROWS = 2000;
    private static final long ROWS = 300_000;
    private static final long HOT_ROWS = 1200;
    private static final Dataset DATA = load();

    /** One morsel's rows all match one another: 23 MB from one task. */
    private static final String PAIRS = "SELECT a.x, b.x FROM hot a JOIN hot b ON a.y = b.y";

    /** As many rows, of only three kinds, which no hash can divide further. */
    private static final String REPEATS = "SELECT a.x % 3, b.x / 5000 FROM hot a JOIN hot b ON a.y = b.y";

    private static final int EACH_REPEAT = (int) (HOT_ROWS * HOT_ROWS / 3);

    private SimulatedCluster cluster;

    /** With 32 MB for each reducer, the last of these would be a shuffle of 10 TB, in as many slices as it has pages for. */
    @Test
    void reducersReadOnlyTheirOwnBytes() {
        long input = 0;
        for (long reducerBytes : new long[] {1 << 20, 1 << 16, 1 << 12, 1 << 8, 22}) {
            Client client = start(
                    "SELECT count(*), sum(a.x - b.x) FROM t a JOIN t b ON a.x = b.y",
                    new Memory(1 << 17, 0, reducerBytes, 1 << 16),
                    64 * BUDGET,
                    0);
            assertThat(finish(client)).containsExactly(List.of(ROWS, BigInteger.ZERO));
            long written = total(node -> node.spills().writtenBytes());
            long read = total(node -> node.spills().readBytes());
            // The first size needs no second cut, so it writes the input once.
            input = input == 0 ? written : input;
            long messages = cluster.node(0).takeTraffic().messages();
            System.out.printf(
                    "reducers of %,9d bytes: %.2fx written, %.2fx read, %d tasks, %d messages at the gateway%n",
                    reducerBytes,
                    (double) written / input,
                    (double) read / input,
                    client.counts().tasks(),
                    messages);
            assertThat(written).isBetween(ROWS, input * 5 / 2);
            assertThat(read).isBetween(input, input * 5 / 2);
            assertThat(messages).isLessThan(10_000);
        }
    }

    @Test
    void oneReducersInputMayExceedItsNodesMemory() {
        // No hash can divide this key, and only a join's left rows can be shared out.
        assertThat(finish(start(
                        "SELECT count(*), count(b.x) FROM (SELECT x, y, y / 1000000 AS k FROM t) a FULL JOIN (SELECT x FROM t WHERE y < 200000) b ON a.k = b.x + 1 AND a.x + a.y > b.x",
                        0.01)))
                .containsExactly(List.of(ROWS + 200_000, 200_000L));
    }

    @Test
    void oneTasksOutputMayExceedItsNodesMemory() {
        assertThat(finish(start(
                        "SELECT count(*) FROM (SELECT a.x * 10000 + b.x AS pair FROM hot a JOIN hot b ON a.y = b.y) p JOIN t ON t.x = p.pair",
                        0.3)))
                .containsExactly(List.of(ROWS / 10_000 * HOT_ROWS));
    }

    /** Resuming within an instalment relies on that order. */
    @Test
    void eachInstalmentOfALargeResultArrivesInTheOrderInWhichItWasMade() {
        List<List<Object>> inMemory = finish(start(PAIRS, Memory.USUAL, 1L << 30, 0));
        assertThat(total(node -> node.spills().writtenBytes())).isZero();
        int[] placeOfPair = new int[inMemory.size()];
        long[] made = pairs(inMemory).toArray();
        IntStream.range(0, made.length).forEach(place -> placeOfPair[(int) made[place]] = place);

        List<List<Object>> spilled = finish(start(PAIRS, 0));

        assertAllPairs(spilled);
        // Rows whose hashes begin with the same ten bits are in one instalment, however many there are.
        long[] hashes = RowHash.of(
                Batch.ofRows(List.of(Type.BIGINT, Type.BIGINT), spilled).columns(), spilled.size());
        long[] arrived = pairs(spilled).toArray();
        int[] latestPlace = new int[1024];
        int stepsBack = 0;
        for (int row = 0; row < arrived.length; row++) {
            int kind = (int) (hashes[row] >>> Long.SIZE - 10);
            stepsBack += placeOfPair[(int) arrived[row]] < latestPlace[kind] ? 1 : 0;
            latestPlace[kind] = placeOfPair[(int) arrived[row]];
        }
        assertThat(stepsBack).isZero();
        assertThat(cluster.node(0).spills().writtenBytes()).isPositive();
    }

    @Test
    void aHolderThatDiesHalfwayThroughALargeResultCostsNoRow() {
        Client client = start(PAIRS, 0);
        cluster.runUntil(() -> cluster.node(0).spills().writtenBytes() > BUDGET / 4, 60 * SECOND);
        holder().crash();
        assertAllPairs(finish(client));
        assertThat(client.counts().retries() + client.counts().hedges()).isPositive();
    }

    @Test
    void aLargeResultResumesWhereTheGatewaysCopyWasDamaged() {
        Client client = start(PAIRS, 0);
        cluster.runUntil(() -> client.rows().size() > ROWS, 60 * SECOND);
        cluster.node(0).spills().damage();
        assertAllPairs(finish(client));
        assertThat(cluster.node(0).spills().damagedReads()).isPositive();
    }

    @Test
    void andAlsoIfBothCopiesAreLostAfterRowsHaveLeft() {
        Client client = start(PAIRS, 0);
        cluster.runUntil(() -> client.rows().size() > ROWS, 60 * SECOND);
        cluster.node(0).spills().damage();
        holder().crash();
        assertAllPairs(finish(client));
    }

    @Test
    void anInstalmentTooLargeToReadWholeResumesToo() {
        Client client = start(REPEATS, 0);
        cluster.runUntil(() -> client.rows().size() > ROWS, 60 * SECOND);
        cluster.node(0).spills().damage();
        assertThat(Scenario.bag(finish(client)).values()).hasSize(3).containsOnly(EACH_REPEAT);
        assertThat(cluster.node(0).spills().damagedReads()).isPositive();
    }

    @Test
    void ifBothCopiesAreLostHalfwayThroughItTheQueryFails() {
        Client client = start(REPEATS, 0);
        cluster.runUntil(() -> client.rows().size() > ROWS, 60 * SECOND);
        cluster.node(0).spills().damage();
        holder().crash();
        cluster.runUntil(client::isOver, 60 * SECOND);
        assertThat(client.error().state()).isEqualTo(SqlState.UNREACHABLE);
        assertThat(Scenario.bag(client.rows()).values()).allMatch(copies -> copies <= EACH_REPEAT);
    }

    private SimulatedNode holder() {
        return cluster.nodes().stream()
                .skip(1)
                .max(Comparator.comparingLong(node -> node.spills().writtenBytes()))
                .orElseThrow();
    }

    private static void assertAllPairs(List<List<Object>> rows) {
        assertThat(Arrays.equals(
                        pairs(rows).sorted().toArray(),
                        LongStream.range(0, HOT_ROWS * HOT_ROWS).toArray()))
                .isTrue();
    }

    private static LongStream pairs(List<List<Object>> rows) {
        return rows.stream().mapToLong(row -> (Long) row.getFirst() * HOT_ROWS + (Long) row.getLast());
    }

    private Client start(String sql, double failureRate) {
        return start(sql, Memory.of(BUDGET, 2), BUDGET, failureRate);
    }

    private Client start(String sql, Memory memory, long budget, double failureRate) {
        Sizes sizes = new Sizes(4000, 8000, MORSEL_ROWS, 100, 100, 2000, 1000, 32 << 10, memory);
        Trial trial = new Trial(DATA, 1)
                .on(
                        sizes,
                        NODES,
                        budget,
                        segment -> IntStream.range(0, 3)
                                .mapToObj(copy -> 1 + (segment.partition() + copy) % (NODES - 1))
                                .toList());
        cluster = trial.cluster;
        return trial.start(sql, new QueryOptions(false, true, failureRate, Duration.ofSeconds(30)));
    }

    private List<List<Object>> finish(Client client) {
        assertThat(cluster.runUntil(client::isOver, 120 * SECOND)).isTrue();
        assertThat(client.error()).isNull();
        cluster.runUntil(() -> false, SECOND);
        assertThat(cluster.nodes())
                .allMatch(node -> node.reservedBytes() == 0 && node.spills().isEmpty());
        return client.rows();
    }

    private long total(ToLongFunction<SimulatedNode> measure) {
        return cluster.nodes().stream().mapToLong(measure).sum();
    }

    private static Dataset load() {
        Dataset data = new Dataset();
        List<Column> columns = Stream.of("x", "y")
                .map(name -> new Column(name, Type.BIGINT, false))
                .toList();
        Table table = new Table(1, "t", columns, List.of(), 10);
        for (long from = 0; from < ROWS; from += MORSEL_ROWS) {
            data.addSegment(
                    table,
                    (int) (from / MORSEL_ROWS % 10),
                    LongStream.range(from, from + MORSEL_ROWS)
                            .mapToObj(row -> List.of(row * 104_729 % ROWS, row * 7919 % ROWS))
                            .toList());
        }
        data.addSegment(
                new Table(2, "hot", columns, List.of(), 1),
                0,
                LongStream.range(0, HOT_ROWS).mapToObj(x -> List.of(x, 7L)).toList());
        return data;
    }
}
