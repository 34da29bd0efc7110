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
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A gateway's door to the keepers. Before a large query runs, it asks one for the rows of the query's grouping on the reader's
 * own snapshot. With no answer, or a late one, the query runs as it is. Thread-safe.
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
    private static final Duration LONGEST_WAIT = Duration.ofSeconds(1);
    private static final long PASSED_OVER_NANOS = Duration.ofSeconds(2).toNanos();

    /** What a job costs each node beside its tasks. */
    private static final long NANOS_PER_NODE = 1_500_000;

    /** A query's plan after the question, and what to call once that has run to its end. */
    public record Lookup(Plan plan, Consumer<Run> whenFinal) {
        public static Lookup none(Plan plan) {
            return new Lookup(plan, _ -> {});
        }
    }

    public record Run(QueryCost expected, long elapsedNanos, long processorNanos) {}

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

    /** For a read whose transaction has changed nothing. The snapshot is asked for only if the plan reads a stored table. */
    public Lookup lookUp(Plan plan, Supplier<CatalogState> snapshot, Set<Long> withheld, long user) {
        if (Cells.count(catalog.local().members().size()) == 1 && !IN_ONE_CELL) {
            return Lookup.none(plan);
        }
        Plan.Aggregate groups = DeepStack.call(() -> Panel.groupingIn(plan)).orElse(null);
        if (groups == null) {
            return Lookup.none(plan);
        }
        CatalogState state = snapshot.get();
        int nodes = state.members().size();
        Panel panel = new Panel(groups, withheld.stream().sorted().toList());
        List<Premise.SameRows> rows = panel.rowsIn(state).orElse(null);
        if (rows == null || !DeepStack.call(() -> mayBeLarge(groups, state))) {
            return Lookup.none(plan);
        }
        byte[] encoded = DeepStack.call(() -> Panel.CODEC.encode(panel));
        Panel.Name name = Panel.nameOf(encoded);
        int node = keeperOf(name, state.members());
        if (encoded.length > MAX_PLAN_BYTES || node < 0 || isPassedOver(node)) {
            return Lookup.none(plan);
        }

        KeeperReply reply = ask(node, new KeeperRequest.Ask(name, state.version(), rows, false), PATIENCE);
        if (reply instanceof KeeperReply.Behind(long queryNanos)) {
            Duration patience = PATIENCE.multipliedBy(2).plusNanos(Math.min(queryNanos, LONGEST_WAIT.toNanos()));
            reply = ask(node, new KeeperRequest.Ask(name, state.version(), rows, true), patience);
        }
        if (reply instanceof KeeperReply.Groups(List<Batch> batches)) {
            Plan.Rows kept = MergedGroups.asPlan(groups, batches);
            return Lookup.none(DeepStack.call(() -> replaced(plan, groups, kept)));
        }
        return new Lookup(plan, run -> {
            if (run.expected().size() == QuerySize.LARGE && run.elapsedNanos() < LONGEST_RUN.toNanos()) {
                long cost = run.processorNanos() + nodes * NANOS_PER_NODE;
                var _ = call(node, new KeeperRequest.Ran(encoded, rows, user, run.elapsedNanos(), cost));
            }
        });
    }

    private static boolean mayBeLarge(Plan groups, CatalogState state) {
        try {
            return QueryCost.of(groups, state.snapshot(), state.members().size())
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

    private KeeperReply ask(int node, KeeperRequest.Ask ask, Duration patience) {
        CompletableFuture<KeeperReply> reply = call(node, ask);
        try {
            for (long waited = 0; waited < patience.toNanos(); waited += PATIENCE.toNanos()) {
                Cancellation.checkBeforeWaiting();
                try {
                    return reply.get(PATIENCE.toNanos(), TimeUnit.NANOSECONDS);
                } catch (TimeoutException _) {
                    LOG.trace("Still waiting for a dashboard's keeper");
                }
            }
        } catch (ExecutionException lost) {
            LOG.debug("Lost a dashboard's keeper: {}", lost.getMessage());
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
        }
        // One that is only busy with this panel still has the others.
        if (!ask.waits()) {
            lateAtNanos.put(node, System.nanoTime());
            var _ = reply.thenRun(() -> lateAtNanos.remove(node));
        }
        return KeeperReply.NOT_KEPT;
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
