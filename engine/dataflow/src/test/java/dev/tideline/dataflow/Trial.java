package dev.tideline.dataflow;

import static dev.tideline.dataflow.host.Durations.MILLISECOND;
import static dev.tideline.dataflow.host.Durations.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tideline.columns.Column;
import dev.tideline.columns.Type;
import dev.tideline.columns.table.Segment;
import dev.tideline.columns.table.Snapshot;
import dev.tideline.columns.table.Table;
import dev.tideline.dataflow.execution.Fallback;
import dev.tideline.dataflow.gateway.QueryOptions;
import dev.tideline.dataflow.host.Memory;
import dev.tideline.dataflow.host.Sizes;
import dev.tideline.dataflow.simulation.Client;
import dev.tideline.dataflow.simulation.Dataset;
import dev.tideline.dataflow.simulation.SimulatedCluster;
import dev.tideline.dataflow.simulation.SimulatedCluster.Network;
import dev.tideline.operators.expression.Evaluator;
import dev.tideline.plan.Plan;
import dev.tideline.plan.certificate.Certificate;
import dev.tideline.plan.certify.Certifier;
import dev.tideline.plan.physical.PhysicalPlan;
import dev.tideline.plan.rewrite.RewriteOptions;
import dev.tideline.plan.rewrite.Rewriter;
import dev.tideline.sql.Planner;
import dev.tideline.sql.Statement;
import dev.tideline.sql.Statements;
import dev.tideline.sql.bind.Repeatable;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/** Tables of the numbers from zero up, on six simulated nodes. Partition p is on nodes p, p + 1 and p + 2, but never the gateway. */
final class Trial {
    static final Sizes BROADCAST = new Sizes(20, 1000, 1000, 0, 0, 1 << 20, 20, 1 << 16, Memory.USUAL);
    private static final int WORKERS = 5;

    final Dataset dataset;
    private final long seed;
    private Snapshot snapshot;
    SimulatedCluster cluster;

    Trial() {
        this(new Dataset(), 1);
    }

    Trial(Dataset dataset, long seed) {
        this.dataset = dataset;
        this.seed = seed;
    }

    Trial table(String name, int rows, int partitions) {
        return table(name, rows, partitions, rows);
    }

    Trial table(String name, int rows, int partitions, int rowsPerLoad) {
        Table table =
                new Table(name.hashCode(), name, List.of(new Column("x", Type.BIGINT, true)), List.of(0), partitions);
        dataset.load(table, List.of());
        for (int from = 0; from < rows; from += rowsPerLoad) {
            dataset.load(
                    table,
                    LongStream.range(from, Math.min(rows, from + rowsPerLoad))
                            .mapToObj(List::of)
                            .toList());
        }
        return this;
    }

    Trial on(Sizes sizes) {
        return on(
                sizes,
                1 + WORKERS,
                segment -> List.of(
                        1 + segment.partition() % WORKERS,
                        1 + (segment.partition() + 1) % WORKERS,
                        1 + (segment.partition() + 2) % WORKERS));
    }

    Trial on(Sizes sizes, int nodes, Function<Segment, List<Integer>> replicas) {
        return on(sizes, nodes, 1L << 30, replicas);
    }

    Trial on(Sizes sizes, int nodes, long memoryBytes, Function<Segment, List<Integer>> replicas) {
        snapshot = dataset.place(replicas);
        cluster = new SimulatedCluster(seed, nodes, dataset, snapshot, sizes, Network.RELIABLE, memoryBytes);
        return this;
    }

    /** Each partition is on three nodes in a row, the gateway among them. */
    Trial onRing(Sizes sizes, int nodes, long memoryBytes) {
        return on(
                sizes,
                nodes,
                memoryBytes,
                segment -> IntStream.range(0, 3)
                        .mapToObj(copy -> (segment.partition() + copy) % nodes)
                        .toList());
    }

    Client start(String sql, QueryOptions options) {
        return new Client(cluster, 0, certify(sql), options, MILLISECOND);
    }

    /** As on a real gateway, each plan waits a moment for its room, and is then run afresh. */
    Client startThroughAQueue(String sql, QueryOptions options) {
        AtomicInteger requests = new AtomicInteger();
        MemoryAdmission queue = _ -> {
            CompletableFuture<Void> room = new CompletableFuture<>();
            if (requests.incrementAndGet() % 2 == 0) {
                room.complete(null);
            } else {
                cluster.after(MILLISECOND, () -> room.complete(null));
            }
            return room;
        };
        return new Client(cluster, 0, new QueryPlans(certify(sql), Fallback.NONE), options, queue, MILLISECOND);
    }

    Certificate certify(String sql) {
        return Certifier.certify(Rewriter.rewrite(bind(sql), snapshot), snapshot, false);
    }

    /** As a gateway makes them, with a careful plan to fall back on. */
    QueryPlans plans(String sql) {
        return QueryPlans.of(bind(sql), snapshot, RewriteOptions.DEFAULT, Repeatable::of, false, false);
    }

    Plan bind(String sql) {
        return new Planner(Evaluator::fold)
                .plan(
                        (Statement.Query) Statements.parse(sql),
                        new Planner.Context(dataset::table, List.of(), Instant.EPOCH));
    }

    Snapshot snapshot() {
        return snapshot;
    }

    PhysicalPlan plan(Certificate certificate) {
        return cluster.node(0).engine().plan(certificate, snapshot, QueryOptions.DEFAULT);
    }

    Client run(String sql) {
        Client client = start(sql, QueryOptions.DEFAULT);
        assertThat(cluster.runUntil(client::isOver, 60 * SECOND)).as(sql).isTrue();
        return client;
    }

    List<List<Object>> answer(String sql) {
        Client client = run(sql);
        assertThat(client.error()).as(sql).isNull();
        return client.rows();
    }
}
