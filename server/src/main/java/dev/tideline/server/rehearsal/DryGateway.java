package dev.tideline.server.rehearsal;

import dev.tideline.columns.Batch;
import dev.tideline.columns.Column;
import dev.tideline.columns.DeepStack;
import dev.tideline.columns.LongVector;
import dev.tideline.columns.MemoryBudget;
import dev.tideline.columns.RowHash;
import dev.tideline.columns.SpillFile;
import dev.tideline.columns.SqlException;
import dev.tideline.columns.SqlState;
import dev.tideline.columns.Type;
import dev.tideline.columns.segment.EncodedSegment;
import dev.tideline.columns.segment.SegmentReader;
import dev.tideline.columns.segment.SegmentSource;
import dev.tideline.columns.segment.SegmentWriter;
import dev.tideline.columns.table.Cells;
import dev.tideline.columns.table.ColumnStatistics;
import dev.tideline.columns.table.Segment;
import dev.tideline.columns.table.Snapshot;
import dev.tideline.columns.table.Table;
import dev.tideline.columns.table.TableSnapshot;
import dev.tideline.dataflow.Engine;
import dev.tideline.dataflow.MemoryAdmission;
import dev.tideline.dataflow.QueryPlans;
import dev.tideline.dataflow.gateway.QueryOptions;
import dev.tideline.dataflow.gateway.RunningQuery;
import dev.tideline.dataflow.host.Sizes;
import dev.tideline.dataflow.host.ThreadedHost;
import dev.tideline.operators.expression.Evaluator;
import dev.tideline.plan.Plan;
import dev.tideline.plan.estimate.Samples;
import dev.tideline.plan.estimate.TableSample;
import dev.tideline.plan.rewrite.RewriteOptions;
import dev.tideline.server.queue.QueryCost;
import dev.tideline.sql.Planner;
import dev.tideline.sql.Statement;
import dev.tideline.sql.Statements;
import dev.tideline.sql.bind.Repeatable;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.Semaphore;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.LongFunction;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * Rehearses what only the gateway of a large cluster does, and so does too seldom to compile: it plans with samples, prunes
 * thousands of segments, and hands them to relays. Those segments have no files, and nobody gets its messages. For one thread.
 */
final class DryGateway implements AutoCloseable {
    private static final int CELLS = 4;
    private static final int NODES = CELLS * Cells.NODES_PER_CELL;
    private static final int PARTITIONS = 400;
    private static final int ROWS_PER_SEGMENT = 500_000;

    /** Some queries wait for the answers to their first messages, and so send few. */
    private static final long LONGEST_RUN_MILLIS = 200;

    private static final long QUIET_MILLIS = 3;

    private final Snapshot snapshot;
    private final Samples samples;
    private final Planner planner = new Planner(Evaluator::fold);
    private final ScheduledExecutorService control = MockCluster.controlThread();
    private final Semaphore sent = new Semaphore(0);
    private final long budgetBytes;
    private final ThreadedHost host;

    DryGateway(MockTables small) {
        Map<String, TableSnapshot> tables = new HashMap<>();
        Map<Long, TableSample> byId = new HashMap<>();
        small.snapshot().tables().forEach((name, content) -> {
            TableSnapshot grown = name.equals(MockTables.FACTS_NAME) ? enlarged(content) : spreadOut(content);
            Batch rows = small.someRows(name);
            tables.put(name, grown);
            byId.put(
                    grown.table().id(),
                    new TableSample(
                            grown.table(),
                            IntStream.range(0, rows.columns().size()).boxed().toList(),
                            rows,
                            grown.rows(),
                            (condition, batch, found) -> Evaluator.of(condition).select(batch, found)));
        });
        this.snapshot = new Snapshot(1, Map.copyOf(tables));
        this.samples = new Samples(byId);
        this.budgetBytes = small.bytesPerEngine();
        this.host = new ThreadedHost(new Silence(), control, 1, 1, Sizes.USUAL);
    }

    /** Takes a query from its text until its first work has left. Returns how many messages that took. */
    int run(String text) {
        Planner.Context context = new Planner.Context(
                name -> Optional.ofNullable(snapshot.tables().get(name)).map(TableSnapshot::table),
                List.of(),
                Instant.EPOCH);
        Plan plan = planner.plan((Statement.Query) Statements.parse(text), context);
        QueryPlans plans =
                QueryPlans.of(plan, snapshot, RewriteOptions.of(samples, NODES), Repeatable::of, false, false);
        var _ = QueryCost.of(plans.certificate().plan(), snapshot, NODES);
        // One that had run before would take all other nodes for dead.
        Engine engine = new Engine(
                host,
                (_, _) -> {
                    throw new SqlException(SqlState.UNREACHABLE, "A rehearsal has no files.");
                },
                (_, _) -> CompletableFuture.failedFuture(new IllegalStateException("A rehearsal only reads")),
                new MemoryBudget(budgetBytes));
        QueryOptions options = QueryOptions.DEFAULT.plannedBy(samples);
        sent.drainPermits();
        try (var _ = engine.start(0, plans.certificate(), snapshot, options, MemoryAdmission.AT_ONCE, plans.fallback())) {
            return awaitMessages();
        }
    }

    @Override
    public void close() {
        control.shutdownNow();
        host.close();
    }

    private int awaitMessages() {
        int count = 0;
        try {
            while (count < 4 * NODES
                    && sent.tryAcquire(count == 0 ? LONGEST_RUN_MILLIS : QUIET_MILLIS, TimeUnit.MILLISECONDS)) {
                count++;
            }
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
        }
        return count;
    }

    /** Each partition has two large segments, one after the other in time. Every third also has a few late rows. */
    private static TableSnapshot enlarged(TableSnapshot small) {
        Table table = small.table();
        List<Segment> models = small.segments();
        List<Segment> segments = new ArrayList<>();
        for (int load = 0; load < 3; load++) {
            for (int partition = 0; partition < PARTITIONS; partition += load < 2 ? 1 : 3) {
                int rows = load < 2 ? ROWS_PER_SEGMENT + partition : 1 + partition;
                List<ColumnStatistics> statistics = new ArrayList<>();
                for (ColumnStatistics model : models.get(partition % models.size()).statistics()) {
                    boolean isTime = table.column(statistics.size()).type().equals(Type.TIMESTAMP);
                    statistics.add(part(model, isTime || load == 2 ? 2 : 1, isTime ? Math.min(load, 1) : 0, rows));
                }
                segments.add(new Segment(
                        segments.size(), partition, partition, rows, 30L * rows, statistics, replicas(partition)));
            }
        }
        return new TableSnapshot(
                new Table(table.id(), table.name(), table.columns(), table.partitionKey(), PARTITIONS), segments);
    }

    /** For so many rows, in one of some equal parts of the model's range. */
    private static ColumnStatistics part(ColumnStatistics model, int parts, int index, int rows) {
        Object low = model.minimum();
        Object high = model.maximum();
        if (parts > 1 && low instanceof Long least && high instanceof Long greatest) {
            long step = greatest / parts - least / parts;
            low = least + index * step;
            high = least + (index + 1) * step;
        }
        return new ColumnStatistics(
                low, high, rows, model.nulls() * rows / model.rows(), Math.min(rows, model.distinctHint()));
    }

    private static TableSnapshot spreadOut(TableSnapshot small) {
        return small.withEach(segment -> new Segment(
                segment.id(),
                segment.checksum(),
                segment.partition(),
                segment.rows(),
                segment.bytes(),
                segment.statistics(),
                replicas(segment.partition())));
    }

    /** In one cell, and never on its first node, so none is on the gateway. */
    private static List<Integer> replicas(int partition) {
        int first = partition % CELLS * Cells.NODES_PER_CELL;
        return IntStream.range(0, 3)
                .mapToObj(copy -> first + 1 + (partition / CELLS + copy) % (Cells.NODES_PER_CELL - 1))
                .toList();
    }

    private final class Silence implements ThreadedHost.Cluster {
        @Override
        public int self() {
            return 0;
        }

        @Override
        public int nodeCount() {
            return NODES;
        }

        @Override
        public boolean takesNoWork(int node) {
            return node == self();
        }

        @Override
        public void send(int node, byte[] message) {
            sent.release();
        }

        @Override
        public Snapshot latestSnapshot() {
            return snapshot;
        }

        @Override
        public SpillFile newSpillFile(int copies) {
            throw new SqlException(SqlState.RESOURCE_LIMIT, "A rehearsal has no disk.");
        }
    }
}
