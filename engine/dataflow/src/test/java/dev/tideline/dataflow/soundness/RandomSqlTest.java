package dev.tideline.dataflow.soundness;

import static dev.tideline.dataflow.host.Durations.MILLISECOND;
import static dev.tideline.dataflow.host.Durations.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tideline.columns.table.Snapshot;
import dev.tideline.dataflow.gateway.QueryOptions;
import dev.tideline.dataflow.host.Memory;
import dev.tideline.dataflow.host.Sizes;
import dev.tideline.dataflow.simulation.Client;
import dev.tideline.dataflow.simulation.SimulatedCluster;
import dev.tideline.dataflow.simulation.SimulatedCluster.Network;
import dev.tideline.dataflow.simulation.SimulatedNode;
import dev.tideline.plan.certificate.Certificate;
import dev.tideline.plan.certify.Certifier;
import dev.tideline.plan.rewrite.Rewriter;
import java.time.Duration;
import java.util.List;
import java.util.Queue;
import java.util.Random;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/**
 * Random SQL on awkward values, while nodes wake in turn or crash, and with so little room that steps spill, or start
 * over after rows have left. The bounds that are shown must hold too. For other queries: {@code -DfirstSeed=N -Dseeds=N}.
 */
class RandomSqlTest {
    private static final long FIRST_SEED = Long.getLong("firstSeed", 0);
    private static final long SEEDS = Long.getLong("seeds", 600);
    private static final int NODES = 5;
    private static final long TURN = 2 * SECOND;

    @Test
    void earlyRowsAreAmongTheFinalOnes() {
        Queue<String> failures = new ConcurrentLinkedQueue<>();
        long leftEarly = LongStream.range(FIRST_SEED, FIRST_SEED + SEEDS)
                .parallel()
                .filter(seed -> {
                    Random random = new Random(seed * 0x9E3779B97F4A7C15L);
                    RandomSql.Query query = new RandomSql(random).query();
                    try {
                        return leavesEarly(query, new AwkwardTables(random), random);
                    } catch (AssertionError | RuntimeException failure) {
                        failures.add("Seed %d: %s%n%.900s".formatted(seed, query.sql(), failure));
                        return false;
                    }
                })
                .count();
        assertThat(failures.stream().limit(10)).isEmpty();
        assertThat(leftEarly).isGreaterThanOrEqualTo(SEEDS / 5);
    }

    private static boolean leavesEarly(RandomSql.Query query, AwkwardTables tables, Random random) {
        List<List<Object>> answer = answer(query, tables);
        boolean leftEarly = false;
        for (int deal = 0; deal < 3; deal++) {
            // Few segments are late, since nothing is certain while most are.
            int[] nodes = random.ints(1000, 0, oneOf(random, 5, 12))
                    .map(draw -> draw < NODES ? Math.max(1, draw) : 1)
                    .toArray();
            int by = random.nextInt(3);
            // Enough nodes for relays and combiners, now and then. They wake in as many turns as a few would.
            int copies = random.nextInt(12) == 0 ? 9 : 1;
            Snapshot snapshot = tables.dataset.place(segment ->
                    List.of(nodes[by == 0 ? segment.partition() : (int) segment.id() / (by == 1 ? 1 : 4)]
                            + NODES * (segment.partition() % copies)));
            Sizes sizes = sizes(random);
            var cluster = new SimulatedCluster(
                    random.nextLong(), NODES * copies, tables.dataset, snapshot, sizes, new Network(0, 0.2, 0));
            for (int node = 0; node < NODES * copies; node++) {
                cluster.node(node).pause(Math.max(0, node % NODES - 1) * TURN);
            }
            for (int crashes = random.nextInt(3); crashes > 0; crashes--) {
                // What it held for reducers is made again.
                SimulatedNode node = cluster.node(1 + random.nextInt(2));
                long at = random.nextLong(3 * TURN);
                cluster.after(at, node::crash);
                cluster.after(at + 300 * MILLISECOND, node::restart);
            }
            Certificate certificate = Certifier.certify(
                    Rewriter.rewrite(AwkwardTables.plan(query.sql(), tables.dataset), snapshot), snapshot, false);
            assertThat(certificate.reason()).doesNotContain("rejected");
            Client client = new Client(
                    cluster,
                    0,
                    certificate,
                    new QueryOptions(false, true, oneOf(random, 0.0, 0.2), Duration.ofSeconds(30)),
                    oneOf(random, 20, 700) * MILLISECOND);
            cluster.runUntil(client::isOver, (NODES - 2) * TURN - 1);
            leftEarly |= !client.isOver() && !client.rows().isEmpty();
            cluster.runUntil(client::isOver, 600 * SECOND);
            assertThat(client.error()).as("%s", sizes).isNull();
            assertThat(client.isFinal()).as("final, with %s", sizes).isTrue();
            assertThat(comparable(client.rows(), query))
                    .as("%s, %s", client.tactics(), sizes)
                    .isEqualTo(answer);
            if (deal == 0 && copies == 1) {
                WatchedRun.of(certificate, tables.dataset, snapshot, List.of(1, 2, 3, 4), sizes, random.nextLong())
                        .check(-1, () -> "bounds");
            }
        }
        return leftEarly;
    }

    /** Of the plan as it was written, behind barriers, on one node. */
    static List<List<Object>> answer(RandomSql.Query query, AwkwardTables tables) {
        Snapshot snapshot = tables.whole.place(_ -> List.of(0));
        var cluster = new SimulatedCluster(1, 1, tables.whole, snapshot, Sizes.USUAL, Network.RELIABLE);
        Certificate literal = Certifier.certify(AwkwardTables.plan(query.sql(), tables.whole), snapshot, true);
        Client client = new Client(cluster, 0, literal, QueryOptions.DEFAULT, MILLISECOND);
        assertThat(cluster.runUntil(client::isOver, 600 * SECOND)).isTrue();
        assertThat(client.error()).as("the reference").isNull();
        return comparable(client.rows(), query);
    }

    /** Either zero may stand for a group of both. */
    static List<List<Object>> comparable(List<List<Object>> rows, RandomSql.Query query) {
        return rows.stream()
                .map(row -> row.stream()
                        .map(value -> value instanceof Double number ? (Object) (number + 0.0) : value)
                        .toList())
                .sorted((first, second) ->
                        query.isOrdered() ? 0 : first.toString().compareTo(second.toString()))
                .toList();
    }

    static Sizes sizes(Random random) {
        Memory memory = new Memory(
                1 << 20,
                oneOf(random, 500, 1 << 20),
                oneOf(random, 20_000, 1 << 20),
                oneOf(random, 3000, 30_000, 1 << 26));
        return new Sizes(
                oneOf(random, 1, 20),
                1000,
                oneOf(random, 3, 1 << 20),
                oneOf(random, 0, 8192),
                oneOf(random, 0, 20_000),
                oneOf(random, 0, 500_000),
                oneOf(random, 5, 40_000),
                oneOf(random, 200, 1 << 20),
                random.nextInt(3) == 0 ? memory.spillingPast(oneOf(random, 2000, 20_000)) : memory);
    }

    @SafeVarargs
    private static <T> T oneOf(Random random, T... choices) {
        return choices[random.nextInt(choices.length)];
    }
}
