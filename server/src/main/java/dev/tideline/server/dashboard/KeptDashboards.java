package dev.tideline.server.dashboard;

import dev.tideline.catalog.Catalog;
import dev.tideline.catalog.state.CatalogState;
import dev.tideline.catalog.state.Member;
import dev.tideline.catalog.state.Premise;
import dev.tideline.columns.Batch;
import dev.tideline.columns.Cancellation;
import dev.tideline.columns.DeepStack;
import dev.tideline.columns.MemoryBudget;
import dev.tideline.columns.RowHash;
import dev.tideline.columns.SqlException;
import dev.tideline.columns.Tentative;
import dev.tideline.columns.table.Cells;
import dev.tideline.dataflow.Engine;
import dev.tideline.plan.Plan;
import dev.tideline.plan.Plans;
import dev.tideline.server.queue.QueryCost;
import dev.tideline.server.queue.QueryQueue;
import dev.tideline.server.queue.QuerySize;
import dev.tideline.server.system.QueryLog;
import dev.tideline.storage.Storage;
import dev.tideline.transport.Calls;
import dev.tideline.transport.Channel;
import dev.tideline.transport.Lane;
import dev.tideline.transport.Transport;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A gateway's door to the keepers. While a large query is planned and waits for its seat, it asks one for the rows of the
 * query's grouping on the reader's own snapshot. With no answer, or a late one, the query runs as it is. Thread-safe.
 */
public final class KeptDashboards {
    private static final Logger LOG = LoggerFactory.getLogger(KeptDashboards.class);
    private static final Channel CHANNEL = new Channel(105, Lane.RESULTS);

    /**
     * A keeper spares a query its cost on every node. In one cell that is less than keeping up with commits costs: on eight
     * nodes keepers raised the day's p99 by half. Set the property, on all nodes, only for a small cluster whose costly
     * dashboards read tables that seldom change. See journal/decisions/streaming/one-keeper-for-each-dashboard.md.
     */
    private static final boolean IN_ONE_CELL = Boolean.getBoolean("tideline.keepersInOneCell");

    /** So that a gateway needs few connections for them. */
    private static final int MAX_KEEPERS = 16;

    private static final int MAX_PLAN_BYTES = 32 << 10;
    private static final Duration LONGEST_RUN = Duration.ofMinutes(1);
    private static final Duration PATIENCE = Duration.ofMillis(50);

    /** A keeper has this long, even if the query could start sooner. */
    private static final Duration LEAST_PATIENCE = Duration.ofMillis(10);

    private static final Duration LONGEST_WAIT = Duration.ofSeconds(1);
    private static final long PASSED_OVER_NANOS = Duration.ofSeconds(2).toNanos();

    /** What a job costs each node beside its tasks. */
    private static final long NANOS_PER_NODE = 1_500_000;

    public record Run(long elapsedNanos, long processorNanos) {}

    /** One that has been sent. For the query's own thread. */
    public final class Question {
        private final Plan plan;
        private final Plan.Aggregate groups;
        private final byte[] panel;
        private final KeeperRequest.Ask ask;
        private final int node;
        private final long askedNanos = System.nanoTime();
        private final CompletableFuture<KeeperReply> first;

        private Question(Plan plan, Plan.Aggregate groups, byte[] panel, KeeperRequest.Ask ask, int node) {
            this.plan = plan;
            this.groups = groups;
            this.panel = panel;
            this.ask = ask;
            this.node = node;
            this.first = call(node, ask);
        }

        /** Whether the keeper has said by now that it has the panel. */
        public boolean isKept() {
            return first.state() == Future.State.SUCCESS && !(first.resultNow() instanceof KeeperReply.NotKept);
        }

        /** Likewise, but waits for its word while the query could not start anyway, within limits. */
        public boolean isKeptBy(CompletableFuture<?> turn) {
            await(CompletableFuture.anyOf(first, turn), askedNanos + PATIENCE.toNanos());
            await(first, askedNanos + LEAST_PATIENCE.toNanos());
            if (first.state() != Future.State.SUCCESS) {
                lateAtNanos.put(node, System.nanoTime());
                var _ = first.thenRun(() -> lateAtNanos.remove(node));
            }
            return isKept();
        }

        /** Once it {@link #isKept}: the query's plan with the kept rows in it, unless those come too late. */
        public Optional<Plan> keptPlan() {
            KeeperReply reply = first.resultNow();
            if (reply instanceof KeeperReply.Behind(long queryNanos)) {
                CompletableFuture<KeeperReply> second =
                        call(node, new KeeperRequest.Ask(ask.panel(), ask.version(), ask.rows(), true));
                await(
                        second,
                        System.nanoTime() + 2 * PATIENCE.toNanos() + Math.min(queryNanos, LONGEST_WAIT.toNanos()));
                reply = second.state() == Future.State.SUCCESS ? second.resultNow() : KeeperReply.NOT_KEPT;
            }
            if (reply instanceof KeeperReply.Groups(List<Batch> batches)) {
                Plan.Rows kept = MergedGroups.asPlan(groups, batches);
                return Optional.of(DeepStack.call(() -> replaced(plan, groups, kept)));
            }
            return Optional.empty();
        }

        /** Call once the query has run to its end without the keeper. */
        public void ran(long user, Run run) {
            if (run.elapsedNanos() < LONGEST_RUN.toNanos()) {
                long cost = run.processorNanos() + catalog.local().members().size() * NANOS_PER_NODE;
                var _ = call(node, new KeeperRequest.Ran(panel, ask.rows(), user, run.elapsedNanos(), cost));
            }
        }
    }

    private final Catalog catalog;
    private final PanelKeeper keeper;
    private final Calls calls;
    private final Map<Integer, Long> lateAtNanos = new ConcurrentHashMap<>();

    public KeptDashboards(
            Catalog catalog,
            Transport transport,
            Storage storage,
            Engine engine,
            QueryQueue queue,
            QueryLog log,
            MemoryBudget memory) {
        this.catalog = catalog;
        this.keeper = new PanelKeeper(catalog, storage, new PanelRuns(catalog, engine, queue, log, memory));
        this.calls = new Calls(
                transport,
                CHANNEL,
                (_, bytes) -> serve(KeeperRequest.CODEC.decode(bytes)).thenApply(KeeperReply.CODEC::encode));
    }

    /**
     * For a read whose transaction has changed nothing. The snapshot is asked for only if the plan reads a stored table. It does
     * not wait for the keeper.
     */
    public Optional<Question> ask(Plan plan, Supplier<CatalogState> snapshot, Set<Long> withheld) {
        if (Cells.count(catalog.local().members().size()) == 1 && !IN_ONE_CELL) {
            return Optional.empty();
        }
        Plan.Aggregate groups = DeepStack.call(() -> Panel.groupingIn(plan)).orElse(null);
        if (groups == null) {
            return Optional.empty();
        }
        CatalogState state = snapshot.get();
        Panel panel = new Panel(groups, withheld.stream().sorted().toList());
        List<Premise.SameRows> rows = panel.rowsIn(state).orElse(null);
        if (rows == null || !DeepStack.call(() -> mayBeLarge(groups, state))) {
            return Optional.empty();
        }
        byte[] encoded = DeepStack.call(() -> Panel.CODEC.encode(panel));
        Panel.Name name = Panel.nameOf(encoded);
        int node = keeperOf(name, state.members());
        if (encoded.length > MAX_PLAN_BYTES || node < 0 || isPassedOver(node)) {
            return Optional.empty();
        }
        return Optional.of(
                new Question(plan, groups, encoded, new KeeperRequest.Ask(name, state.version(), rows, false), node));
    }

    private static boolean mayBeLarge(Plan groups, CatalogState state) {
        try {
            return QueryCost.atMost(groups, state.snapshot(), state.members().size())
                            .size()
                    == QuerySize.LARGE;
        } catch (SqlException error) {
            Tentative.requireCausedByValues(error);
            return false;
        }
    }

    private static Plan replaced(Plan plan, Plan groups, Plan rows) {
        return plan.equals(groups) ? rows : Plans.mapInputs(plan, input -> replaced(input, groups, rows));
    }

    /** Negative if none is well. */
    private int keeperOf(Panel.Name panel, List<Member> members) {
        int stride = Math.ceilDiv(members.size(), MAX_KEEPERS);
        return IntStream.iterate(members.size() - 1, node -> node >= 0, node -> node - stride)
                .filter(node -> members.get(node).takesWork()
                        && catalog.isWithinReach(node)
                        && catalog.health().canServeAll(node))
                .boxed()
                .min(Comparator.comparingLong(node -> RowHash.mix(panel.low() + node)))
                .orElse(-1);
    }

    private boolean isPassedOver(int node) {
        Long late = lateAtNanos.get(node);
        return late != null && System.nanoTime() - late < PASSED_OVER_NANOS;
    }

    /** Returns once it is done, in whichever way, or at the deadline. */
    private static void await(CompletableFuture<?> awaited, long deadlineNanos) {
        while (!awaited.isDone() && deadlineNanos - System.nanoTime() > 0) {
            Cancellation.checkBeforeWaiting();
            try {
                awaited.get(Math.min(deadlineNanos - System.nanoTime(), PATIENCE.toNanos()), TimeUnit.NANOSECONDS);
            } catch (TimeoutException | ExecutionException _) {
                LOG.trace("No word yet from a dashboard's keeper");
            } catch (InterruptedException _) {
                Thread.currentThread().interrupt();
                return;
            }
        }
    }

    private CompletableFuture<KeeperReply> call(int node, KeeperRequest request) {
        return node == catalog.self()
                ? serve(request)
                : calls.call(node, KeeperRequest.CODEC.encode(request), LONGEST_WAIT.multipliedBy(2))
                        .thenApply(KeeperReply.CODEC::decode);
    }

    private CompletableFuture<KeeperReply> serve(KeeperRequest request) {
        return switch (request) {
            case KeeperRequest.Ask ask -> keeper.answer(ask);
            case KeeperRequest.Ran ran -> {
                keeper.note(ran);
                yield CompletableFuture.completedFuture(KeeperReply.NOT_KEPT);
            }
        };
    }
}
