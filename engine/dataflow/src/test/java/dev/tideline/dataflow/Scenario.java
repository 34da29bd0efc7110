package dev.tideline.dataflow;

import static dev.tideline.dataflow.host.Durations.MILLISECOND;
import static dev.tideline.dataflow.host.Durations.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tideline.columns.Column;
import dev.tideline.columns.SqlState;
import dev.tideline.columns.table.Snapshot;
import dev.tideline.columns.table.Table;
import dev.tideline.dataflow.gateway.QueryOptions;
import dev.tideline.dataflow.host.Memory;
import dev.tideline.dataflow.host.Sizes;
import dev.tideline.dataflow.protocol.Counts;
import dev.tideline.dataflow.protocol.Message;
import dev.tideline.dataflow.protocol.Outbox;
import dev.tideline.dataflow.simulation.Client;
import dev.tideline.dataflow.simulation.SimulatedCluster;
import dev.tideline.dataflow.simulation.SimulatedCluster.Network;
import dev.tideline.dataflow.simulation.SimulatedDisk;
import dev.tideline.dataflow.simulation.SimulatedNode;
import dev.tideline.plan.certificate.Certificate;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.ToIntFunction;
import java.util.stream.IntStream;

/**
 * One seed's cluster, faults and three concurrent queries. At most two nodes are lost for good, so every
 * query must end with the exact answer, unless it is cancelled.
 */
final class Scenario {
    private static final List<Workload> SMALL = List.of(new Workload(1, 7), new Workload(2, 24), new Workload(3, 60));
    private static final Workload WIDE = new Workload(4, 800);

    private record Run(String sql, QueryOptions options, boolean cancelled, Client client) {}

    private final long seed;
    private final List<String> queries;
    private final SplittableRandom random;
    private final int nodeCount;
    private final Subject workload;
    private static final long WIDE_REDUCER_ROWS = 200;

    private final Snapshot snapshot;
    private final SimulatedCluster cluster;
    private final int gateway;
    private boolean storing;
    private final List<Run> runs = new ArrayList<>();

    Scenario(long seed) {
        this(seed, Memory.USUAL, Workload.all());
    }

    Scenario(long seed, Memory memory, List<String> queries) {
        this(seed, memory, queries, Sizes.USUAL.mostSplitsAtOnce());
    }

    /** Its scans make their splits as they deal them, if they have more than so many. */
    static Scenario drawing(long seed, int mostSplitsAtOnce) {
        return new Scenario(seed, Memory.USUAL, Workload.all(), mostSplitsAtOnce);
    }

    /** On 200 nodes, where so few rows are worth a reducer that relays hold no grouping's states, and combiners must. */
    static Scenario combining(long seed, List<String> queries) {
        return new Scenario(
                seed, Memory.USUAL, queries, _ -> 200, (_, _) -> WIDE, 0, Sizes.USUAL.mostSplitsAtOnce(), 2);
    }

    private Scenario(long seed, Memory memory, List<String> queries, int mostSplitsAtOnce) {
        this(
                seed,
                memory,
                queries,
                random -> seed % 200 == 0
                        ? 1000
                        : seed % 50 == 0 ? 200 : List.of(5, 5, 8, 16, 33, 70).get(random.nextInt(6)),
                (nodeCount, random) -> nodeCount >= 200 ? WIDE : SMALL.get(random.nextInt(SMALL.size())),
                0,
                mostSplitsAtOnce,
                WIDE_REDUCER_ROWS);
    }

    Scenario(long seed, Memory memory, List<String> queries, int nodeCount, Subject subject) {
        this(seed, memory, queries, nodeCount, subject, 0);
    }

    /** The last so many nodes hold no data, and none of them is the gateway. */
    Scenario(long seed, Memory memory, List<String> queries, int nodeCount, Subject subject, int newcomers) {
        this(
                seed,
                memory,
                queries,
                _ -> nodeCount,
                (_, _) -> subject,
                newcomers,
                Sizes.USUAL.mostSplitsAtOnce(),
                WIDE_REDUCER_ROWS);
    }

    private Scenario(
            long seed,
            Memory memory,
            List<String> queries,
            ToIntFunction<SplittableRandom> nodes,
            BiFunction<Integer, SplittableRandom, Subject> subject,
            int newcomers,
            int mostSplitsAtOnce,
            long wideReducerRows) {
        this.queries = queries;
        this.seed = seed;
        this.random = new SplittableRandom(seed);
        this.nodeCount = nodes.applyAsInt(random);
        this.workload = subject.apply(nodeCount, random);
        this.snapshot = workload.place(seed, nodeCount - newcomers, random.nextBoolean());
        Sizes sizes = new Sizes(
                oneOf(1, 20, 1000),
                1000,
                oneOf(10, 1 << 20),
                oneOf(0, 8192),
                oneOf(0, 0, 20_000),
                oneOf(0, 500_000),
                nodeCount >= 200 ? wideReducerRows : oneOf(5, 50, 40_000),
                oneOf(200, 1 << 20),
                Memory.USUAL);
        Network network = random.nextInt(3) == 0
                ? Network.RELIABLE
                : new Network(oneOf(0.0, 0.01, 0.05), oneOf(0.0, 0.1), oneOf(0.0, 0.05));
        this.cluster = new SimulatedCluster(
                seed, nodeCount, workload.dataset(), snapshot, sizes.with(memory, mostSplitsAtOnce), network);
        this.gateway = random.nextInt(nodeCount - newcomers);
    }

    /** Has each query store its rows in a table of some shape, while storing too is slow and fails. */
    Scenario storing() {
        storing = true;
        cluster.storage().misbehave(oneOf(0.0, 0.2), oneOf(2, 200, 3000) * MILLISECOND);
        return this;
    }

    /** Is shown every message that is sent. */
    Scenario watching(Consumer<Message> watcher) {
        cluster.rewriteMessages(encoded -> {
            watcher.accept(Outbox.MESSAGES.decode(encoded));
            return encoded;
        });
        return this;
    }

    /** Plays it out and checks the promises. Returns a digest of all that happened. */
    long play() {
        planFaults();
        for (int query = 0; query < 3; query++) {
            cluster.after(random.nextLong(query * 40 * MILLISECOND + 1), this::startQuery);
        }
        cluster.runUntil(
                () -> runs.size() == 3
                        && runs.stream().allMatch(run -> run.client().isOver()),
                300 * SECOND);
        runs.forEach(this::check);
        cluster.runUntil(() -> false, 20 * SECOND);
        assertThat(cluster.nodes()).as("memory still held, seed %d", seed).allMatch(node -> node.reservedBytes() == 0);
        assertThat(cluster.nodes())
                .as("spill files left, seed %d", seed)
                .allMatch(node -> node.spills().isEmpty());
        return cluster.trace();
    }

    /** Up to three disks fill, or are damaged, within the given time. The caller's generator decides, and not this scenario's. */
    void planDiskFaults(SplittableRandom dice, long withinNanos) {
        for (int faults = dice.nextInt(4); faults > 0; faults--) {
            SimulatedDisk disk = cluster.node(dice.nextInt(nodeCount)).spills();
            cluster.after(dice.nextLong(withinNanos), dice.nextInt(4) == 0 ? disk::fill : disk::damage);
        }
    }

    /** Cuts one or two workers off for good from some or all of the others, but never from the gateway. */
    void planCutLinks(SplittableRandom dice, long withinNanos) {
        for (int victims = 1 + dice.nextInt(2); victims > 0; victims--) {
            SimulatedNode victim = cluster.node((gateway + 1 + dice.nextInt(nodeCount - 1)) % nodeCount);
            boolean fromAll = dice.nextBoolean();
            int[] others = IntStream.range(0, nodeCount)
                    .filter(node -> node != gateway && (fromAll || dice.nextInt(3) == 0))
                    .toArray();
            cluster.after(dice.nextLong(withinNanos), () -> IntStream.of(others).forEach(victim::cutLinkTo));
        }
    }

    /** The nodes from this number on have just joined, and each of the others hears of it in its own time. Two are drained. */
    void planGrowth(SplittableRandom dice, int before) {
        for (SimulatedNode node : cluster.nodes().subList(0, before)) {
            node.knowOfNodes(before);
            cluster.after(moment(dice), () -> node.knowOfNodes(nodeCount));
        }
        dice.ints(2, 0, before).forEach(node -> cluster.after(moment(dice), cluster.node(node)::drain));
    }

    /** Some relays drop their query soon after they are given a job, as they do when its gateway has long been silent. */
    void planAbandonment(SplittableRandom dice) {
        AtomicInteger left = new AtomicInteger(6);
        cluster.dropMessages((from, to, message) -> {
            if (message instanceof Message.Delegate delegate && dice.nextInt(3) == 0 && left.getAndDecrement() > 0) {
                byte[] close =
                        Outbox.MESSAGES.encode(new Message.Close(delegate.job().query(), 0));
                cluster.after(moment(dice), () -> cluster.node(to).hear(from, close));
            }
            return false;
        });
    }

    private static long moment(SplittableRandom dice) {
        return dice.nextLong((10L << dice.nextInt(7)) * MILLISECOND);
    }

    SimulatedCluster cluster() {
        return cluster;
    }

    Counts counts() {
        return runs.stream().map(run -> run.client().counts()).reduce(Counts.NONE, Counts::plus);
    }

    static Map<List<Object>, Integer> bag(List<List<Object>> rows) {
        Map<List<Object>, Integer> bag = new HashMap<>();
        rows.forEach(row -> bag.merge(row, 1, Integer::sum));
        return bag;
    }

    private void startQuery() {
        String sql = queries.get(random.nextInt(queries.size()));
        QueryOptions options = new QueryOptions(
                random.nextInt(8) == 0, random.nextInt(4) > 0, oneOf(0.0, 0.01, 0.3), Duration.ofSeconds(30));
        Certificate certificate = workload.certify(sql, snapshot, options.allBarriers());
        options = storing ? into(anyTableFor(certificate.plan().columns()), options) : options;
        Client client =
                new Client(cluster, gateway, certificate, options, oneOf(MILLISECOND, MILLISECOND, 100 * MILLISECOND));
        boolean cancelled = random.nextInt(20) == 0;
        if (cancelled) {
            cluster.after(random.nextLong(50 * MILLISECOND), client::cancel);
        }
        runs.add(new Run(sql, options, cancelled, client));
    }

    static QueryOptions into(Table table, QueryOptions options) {
        return new QueryOptions(
                options.allBarriers(),
                options.hedging(),
                options.taskFailureRate(),
                options.partitionDeadline(),
                false,
                Optional.of(new QueryOptions.Target(table, 1)),
                false,
                options.reuse());
    }

    private Table anyTableFor(List<Column> columns) {
        List<Integer> key = oneOf(List.of(), List.of(0), List.of(0), List.of(columns.size() - 1));
        int likeTheSource = snapshot.tables().get("facts").table().partitions();
        return new Table(
                99,
                "stored",
                columns.stream().map(Column::orNull).toList(),
                key,
                oneOf(1, 5, likeTheSource, likeTheSource));
    }

    /** What the gateway would commit. */
    private List<List<Object>> rowsOf(Run run) {
        List<List<Object>> rows = new ArrayList<>(run.client().rows());
        run.options().target().ifPresent(target -> rows.addAll(cluster.storage().rowsOf(target.table(), run.client())));
        return rows;
    }

    private void planFaults() {
        for (int lost = random.nextInt(3); lost > 0; lost--) {
            SimulatedNode node = otherThanGateway();
            cluster.after(moment(), random.nextBoolean() ? node::crash : node::loseDisk);
        }
        for (int faults = random.nextInt(4 + nodeCount / 10); faults > 0; faults--) {
            SimulatedNode node = cluster.node(random.nextInt(nodeCount));
            SimulatedNode other = otherThanGateway();
            long duration = oneOf(20, 95, 700, 3000) * MILLISECOND;
            cluster.after(
                    moment(),
                    switch (random.nextInt(5)) {
                        case 0 -> () -> node.pause(duration);
                        case 1 -> () -> node.slowDown(20);
                        case 2 -> () -> node.cutIncoming(duration);
                        case 3 -> () -> node.cutOutgoing(duration);
                        default ->
                            () -> {
                                other.crash();
                                cluster.after(duration, other::restart);
                            };
                    });
        }
    }

    private void check(Run run) {
        Client client = run.client();
        String what = "seed %d, %d nodes, %s: %s".formatted(seed, nodeCount, run.options(), run.sql());
        Map<List<Object>, Integer> answer = bag(workload.answer(run.sql()));
        if (run.cancelled() && client.error() != null) {
            assertThat(client.error().state())
                    .as("%s: %s", what, client.error())
                    .isEqualTo(SqlState.CANCELLED);
            bag(client.rows())
                    .forEach((row, copies) ->
                            assertThat(copies).as(what).isLessThanOrEqualTo(answer.getOrDefault(row, 0)));
        } else {
            assertThat(client.error()).as(what).isNull();
            assertThat(client.isFinal()).as("never ended: " + what).isTrue();
            assertThat(bag(rowsOf(run))).as("wrong rows: " + what).isEqualTo(answer);
            if (workload.isOrdered(run.sql())) {
                assertThat(client.rows()).as("wrong order: " + what).isEqualTo(workload.answer(run.sql()));
            }
        }
    }

    private long moment() {
        return random.nextLong(oneOf(10, 40, 300) * MILLISECOND);
    }

    private SimulatedNode otherThanGateway() {
        return cluster.node((gateway + 1 + random.nextInt(nodeCount - 1)) % nodeCount);
    }

    @SafeVarargs
    private <T> T oneOf(T... choices) {
        return choices[random.nextInt(choices.length)];
    }
}
