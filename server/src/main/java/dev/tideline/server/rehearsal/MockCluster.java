package dev.tideline.server.rehearsal;

import dev.tideline.columns.Batch;
import dev.tideline.columns.DeepStack;
import dev.tideline.columns.MemoryBudget;
import dev.tideline.columns.SpillFile;
import dev.tideline.columns.SqlException;
import dev.tideline.columns.SqlState;
import dev.tideline.columns.table.Snapshot;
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
import dev.tideline.plan.rewrite.RewriteOptions;
import dev.tideline.server.queue.QueryCost;
import dev.tideline.server.session.RowEncoding;
import dev.tideline.server.wire.RowPages;
import dev.tideline.sql.Planner;
import dev.tideline.sql.Statement;
import dev.tideline.sql.Statements;
import dev.tideline.sql.bind.Repeatable;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.ThreadPoolExecutor;

/** A few engines that pass their messages in memory. They share only code with the node's own. For one thread. */
final class MockCluster implements AutoCloseable {
    private static final RowEncoding TEXT = new RowEncoding(List.of(), "UTC");
    private static final QueryOptions WITHOUT_REUSE =
            new QueryOptions(false, true, 0, Duration.ofSeconds(30), false, Optional.empty(), false, false);

    private final MockTables tables;
    private final Snapshot snapshot;
    private final Planner planner = new Planner(Evaluator::fold);
    private final List<ThreadedHost> hosts = new ArrayList<>();
    private final List<Engine> engines = new ArrayList<>();
    private final ScheduledExecutorService control = new ScheduledThreadPoolExecutor(
            1,
            Thread.ofPlatform()
                    .name("rehearsal")
                    .stackSize(DeepStack.BYTES)
                    .daemon()
                    .factory(),
            new ThreadPoolExecutor.DiscardPolicy());

    private long runs;

    /** @param cores what each engine takes itself to have. It has one thread all the same. */
    MockCluster(MockTables tables, int cores, Sizes sizes) {
        this.tables = tables;
        this.snapshot = tables.snapshot();
        for (int node = 0; node < MockTables.NODES; node++) {
            hosts.add(new ThreadedHost(new Member(node), control, cores, 1, sizes));
            engines.add(new Engine(
                    hosts.getLast(),
                    tables,
                    (_, _) -> CompletableFuture.failedFuture(new IllegalStateException("A rehearsal only reads")),
                    new MemoryBudget(tables.bytesPerEngine())));
        }
    }

    /** Takes a query from its text to its encoded rows, and returns how many those are. */
    long run(String text) {
        Plan plan = planner.plan(
                (Statement.Query) Statements.parse(text), new Planner.Context(tables::named, List.of(), Instant.EPOCH));
        QueryPlans plans = QueryPlans.of(
                plan, snapshot, RewriteOptions.of(Samples.NONE, MockTables.NODES), Repeatable::of, false, false);
        var _ = QueryCost.of(plans.certificate().plan(), snapshot, MockTables.NODES);
        RowPages pages = new RowPages(plan.columns(), TEXT, new Statement.Empty(), _ -> {});
        long rows = 0;
        try (RunningQuery running = engines.getFirst()
                .start(
                        0,
                        plans.certificate(),
                        snapshot,
                        runs++ % 3 == 0 ? QueryOptions.DEFAULT : WITHOUT_REUSE,
                        MemoryAdmission.AT_ONCE,
                        plans.fallback())) {
            for (Optional<Batch> batch = running.next(); batch.isPresent(); batch = running.next()) {
                pages.write(batch.get());
                rows += batch.get().size();
            }
        }
        return rows;
    }

    void emptyCache() {
        tables.emptyCache();
    }

    @Override
    public void close() {
        control.shutdownNow();
        hosts.forEach(ThreadedHost::close);
    }

    private final class Member implements ThreadedHost.Cluster {
        private final int self;

        Member(int self) {
            this.self = self;
        }

        @Override
        public int self() {
            return self;
        }

        @Override
        public int nodeCount() {
            return MockTables.NODES;
        }

        @Override
        public boolean takesNoWork(int node) {
            return false;
        }

        @Override
        public void send(int node, byte[] message) {
            control.execute(() -> engines.get(node).receive(self, message));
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
