package dev.tideline.dataflow;

import static dev.tideline.dataflow.host.Durations.MILLISECOND;
import static dev.tideline.dataflow.host.Durations.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tideline.columns.Column;
import dev.tideline.columns.Type;
import dev.tideline.columns.table.Cells;
import dev.tideline.columns.table.Table;
import dev.tideline.dataflow.gateway.QueryOptions;
import dev.tideline.dataflow.host.Memory;
import dev.tideline.dataflow.host.Sizes;
import dev.tideline.dataflow.protocol.Message;
import dev.tideline.dataflow.simulation.Client;
import dev.tideline.dataflow.simulation.Costs;
import dev.tideline.dataflow.simulation.Overheads;
import dev.tideline.dataflow.simulation.SimulatedCluster;
import dev.tideline.dataflow.simulation.SimulatedNode;
import dev.tideline.dataflow.simulation.Steps;
import dev.tideline.dataflow.simulation.Traffic;
import dev.tideline.plan.certificate.Certificate;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.function.IntFunction;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;

/** One-core machines that pay for coordination, each with the same share of a table {@code t}, which it scans in 12 ms. */
public final class ManyMachines {
    /** A query's place in a queue. */
    public record Ticket(BooleanSupplier isAdmitted, Runnable giveBack) {}

    public enum Shape {
        FILTER("SELECT k FROM t WHERE k < 1000 * v AND k % 1000000 < 10"),
        FEW_GROUPS("SELECT few, sum(v) FROM t GROUP BY few"),
        MANY_GROUPS("SELECT g, sum(v) AS s FROM t GROUP BY g ORDER BY s, g LIMIT 9"),
        JOIN("SELECT count(*) FROM t a JOIN t b ON a.k = b.k + b.v");

        final String sql;

        Shape(String sql) {
            this.sql = sql;
        }
    }

    /** What some queries took. Times are sorted, and the gateway is the first one's. */
    public record Outcome(
            List<Long> millis,
            double perHour,
            long tasks,
            long retries,
            long hedges,
            Map<String, Long> messages,
            List<Traffic> nodes,
            Traffic gateway) {
        long most(ToLongFunction<Traffic> measure) {
            return nodes.stream().mapToLong(measure).max().orElseThrow();
        }

        long mean(ToLongFunction<Traffic> measure) {
            return nodes.stream().mapToLong(measure).sum() / nodes.size();
        }

        @Override
        public String toString() {
            int count = millis.size();
            return """
                    %,.0f an hour, median %d ms, worst %d, %d retries, %d hedges; a query's messages: %s
                      mean node, busiest, gateway: packets %s, peers %d %d %d, bytes %s, steps %s, control us %s, scan us %s
                      longest decision %d; the gateway's steps: %s""".formatted(
                            perHour,
                            millis.get(count / 2),
                            millis.getLast(),
                            retries,
                            hedges,
                            messages.entrySet().stream()
                                    .map(kind -> kind.getKey() + " " + kind.getValue() / count)
                                    .toList(),
                            each(Traffic::packets),
                            mean(Traffic::peers),
                            most(Traffic::peers),
                            gateway.peers(),
                            each(Traffic::bytes),
                            each(Traffic::steps),
                            each(node -> node.controlNanos() / 1000),
                            each(node -> node.scanNanos() / 1000),
                            most(Traffic::longestDecision),
                            Steps.worstOf(gateway.profile(), 10));
        }

        private String each(ToLongFunction<Traffic> measure) {
            int count = millis.size();
            return "%d %d %d"
                    .formatted(mean(measure) / count, most(measure) / count, measure.applyAsLong(gateway) / count);
        }
    }

    /** Counts the assignments that have no splits, and only say where pieces are now. */
    static final String NEW_LIST = "NewList";

    public static final long SCAN_NANOS = 12 * MILLISECOND;
    private static final int PARTITIONS_PER_NODE = 4;
    private static final int SEGMENTS_PER_PARTITION = 4;
    private static final int SEGMENT_ROWS = 25;
    private static final int GROUPS = 1000;

    public final SimulatedCluster cluster;

    /** By gateway. */
    public IntFunction<Ticket> queue = _ -> new Ticket(() -> true, () -> {});

    QueryOptions options = QueryOptions.DEFAULT;
    private final Trial trial = new Trial();
    private final Map<Shape, Certificate> plans = new EnumMap<>(Shape.class);
    private final Map<Shape, Set<List<Object>>> answers = new EnumMap<>(Shape.class);

    public ManyMachines(int nodes) {
        this(nodes, Overheads.SMALL_MACHINES);
    }

    ManyMachines(int nodes, Overheads overheads) {
        this(nodes, overheads, 1);
    }

    /** @param times the usual share, which is still one portion */
    ManyMachines(int nodes, Overheads overheads, int times) {
        List<Column> columns = Stream.of("k", "few", "g", "v")
                .map(name -> new Column(name, Type.BIGINT, false))
                .toList();
        Table table = new Table(1, "t", columns, List.of(), nodes * PARTITIONS_PER_NODE);
        SplittableRandom random = new SplittableRandom(nodes);
        long key = 0;
        for (int segment = 0; segment < table.partitions() * SEGMENTS_PER_PARTITION * times; segment++) {
            List<List<Long>> rows = new ArrayList<>();
            while (rows.size() < SEGMENT_ROWS) {
                rows.add(List.of(key++, random.nextLong(8), random.nextLong(GROUPS), random.nextLong(1000)));
            }
            trial.dataset.addSegment(table, segment % table.partitions(), rows);
        }
        Sizes sizes = new Sizes(25, 300L * times, 300, 200, 20, 500, 200, 4 << 20, Memory.USUAL);
        trial.on(sizes, nodes, segment -> replicas(segment.partition(), nodes));
        cluster = trial.cluster;
        cluster.letEveryCatalogCatchUp();
        cluster.charge(new Costs(1, SCAN_NANOS / PARTITIONS_PER_NODE / SEGMENTS_PER_PARTITION, 20, 300), overheads);
    }

    /** From now on each node stands still for 10 to 40 ms about once in this time, as its collector would make it. */
    void collectEvery(long nanos) {
        SplittableRandom random = new SplittableRandom(1);
        cluster.nodes().forEach(node -> collectLater(node, nanos, random));
    }

    /** From now on a tenth of the machines run at a half or a third of the speed, and each draws its lot again about this often. */
    void varySpeedsEvery(long nanos) {
        SplittableRandom random = new SplittableRandom(2);
        cluster.nodes().forEach(node -> drawSpeed(node, nanos, random));
    }

    private void drawSpeed(SimulatedNode node, long nanos, SplittableRandom random) {
        node.slowDown(random.nextInt(10) == 0 ? random.nextInt(2, 4) : 1);
        cluster.after(random.nextLong(2 * nanos), () -> drawSpeed(node, nanos, random));
    }

    /** One query at a time, through the last node. */
    Outcome alone(Shape shape, int count) {
        return run(List.of(shape), count, 1, 1);
    }

    /** So many clients each ask again once they are answered. Every answer must be the same as the first to its query. */
    public Outcome run(List<Shape> mix, int count, int clients, int gateways) {
        int nodes = cluster.nodes().size();
        Map<String, Long> messages = new TreeMap<>();
        cluster.dropMessages((_, _, message) -> {
            boolean isList = message instanceof Message.Assign assign && assign.splits().length == 0;
            messages.merge(isList ? NEW_LIST : message.getClass().getSimpleName(), 1L, Long::sum);
            return false;
        });
        cluster.nodes().forEach(SimulatedNode::takeTraffic);
        cluster.nodes().getLast().profile(Steps.newProfile());
        record Asked(Shape shape, int gateway, long at, Ticket ticket) {}
        List<Asked> waiting = new ArrayList<>();
        Map<Client, Asked> running = new LinkedHashMap<>();
        List<Long> millis = new ArrayList<>();
        long began = cluster.now();
        long tasks = 0;
        long retries = 0;
        long hedges = 0;
        for (int started = 0; millis.size() < count; ) {
            for (; waiting.size() + running.size() < clients && started < count; started++) {
                Shape shape = mix.get((started + started / gateways % mix.size()) % mix.size());
                int gateway = nodes - 1 - started * 7 % gateways * nodes / gateways;
                waiting.add(new Asked(shape, gateway, cluster.now(), queue.apply(gateway)));
            }
            for (Iterator<Asked> each = waiting.iterator(); each.hasNext(); ) {
                Asked asked = each.next();
                if (asked.ticket().isAdmitted().getAsBoolean()) {
                    each.remove();
                    Certificate plan = plans.computeIfAbsent(asked.shape(), shape -> trial.certify(shape.sql));
                    running.put(new Client(cluster, asked.gateway(), plan, options, MILLISECOND), asked);
                }
            }
            cluster.runUntil(() -> false, MILLISECOND);
            assertThat(cluster.now() - began).isLessThan(120 * SECOND);
            for (Client client :
                    running.keySet().stream().filter(Client::isOver).toList()) {
                Asked asked = running.remove(client);
                asked.ticket().giveBack().run();
                assertThat(client.error()).isNull();
                Set<List<Object>> rows = new HashSet<>(client.rows());
                assertThat(rows).isNotEmpty().isEqualTo(answers.computeIfAbsent(asked.shape(), _ -> rows));
                millis.add((cluster.now() - asked.at()) / MILLISECOND);
                tasks += client.counts().tasks();
                retries += client.counts().retries();
                hedges += client.counts().hedges();
            }
        }
        double perHour = 3600.0 * count * SECOND / (cluster.now() - began);
        cluster.runUntil(() -> false, 20 * MILLISECOND);
        List<Traffic> traffic =
                cluster.nodes().stream().map(SimulatedNode::takeTraffic).toList();
        return new Outcome(
                millis.stream().sorted().toList(),
                perHour,
                tasks,
                retries,
                hedges,
                new TreeMap<>(messages),
                traffic,
                traffic.getLast());
    }

    private void collectLater(SimulatedNode node, long nanos, SplittableRandom random) {
        cluster.after(random.nextLong(2 * nanos), () -> {
            node.pause(random.nextLong(10 * MILLISECOND, 40 * MILLISECOND));
            collectLater(node, nanos, random);
        });
    }

    private static List<Integer> replicas(int partition, int nodes) {
        int first = partition / PARTITIONS_PER_NODE;
        int cell = Cells.of(first, nodes);
        int from = cell * Cells.NODES_PER_CELL;
        int size = cell == Cells.count(nodes) - 1 ? nodes - from : Cells.NODES_PER_CELL;
        int step = 1 + partition % 7;
        return Stream.of(0, step, 2 * step)
                .map(offset -> from + (first - from + offset) % size)
                .sorted()
                .toList();
    }
}
