package dev.tideline.dataflow.execution;

import dev.tideline.columns.Batch;
import dev.tideline.columns.MemoryBudget;
import dev.tideline.columns.Sink;
import dev.tideline.columns.kept.Fingerprint;
import dev.tideline.columns.table.Snapshot;
import dev.tideline.dataflow.frontier.PlanFrontiers;
import dev.tideline.dataflow.gateway.Countdown;
import dev.tideline.dataflow.gateway.GatewayRows;
import dev.tideline.dataflow.gateway.Query;
import dev.tideline.dataflow.gateway.RollCall;
import dev.tideline.dataflow.gateway.Rounds;
import dev.tideline.dataflow.gateway.Stage;
import dev.tideline.dataflow.gateway.Tactic;
import dev.tideline.dataflow.host.Durations;
import dev.tideline.dataflow.outlook.PendingRows;
import dev.tideline.operators.Operator;
import dev.tideline.operators.OperatorFactory;
import dev.tideline.operators.Operators;
import dev.tideline.plan.Expressions;
import dev.tideline.plan.Plan;
import dev.tideline.plan.physical.Operation;
import dev.tideline.plan.physical.PhysicalNode;
import dev.tideline.plan.physical.PhysicalPlan;
import dev.tideline.plan.placement.HugeProducts;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;

/** Connects the part of a physical plan that runs on the gateway: its operators, and the stages and loops that feed them. */
public final class GatewayOperators {
    /**
     * Where a node's rows go.
     *
     * @param stoppers gathers, for a LIMIT just above, the ways to say that no more rows are needed
     */
    record Downstream(Sink sink, List<Runnable> stoppers) {
        static Downstream to(Sink sink) {
            return new Downstream(sink, new ArrayList<>());
        }

        Downstream through(Sink other) {
            return new Downstream(other, stoppers);
        }
    }

    /** A node that gives its rows to several others. */
    private record FanOut(GatewayFrontiers.Source source, List<Sink> readers) {}

    /** No input waits longer than this for another, whose partitions may be late. */
    private static final long HEAD_START = 2 * Durations.SECOND;

    private final Query query;
    private final TableSplits tables;
    private final Replanning replanning;
    private final WorkerStages workers;
    private final RecursionLoops recursions;
    private final Optional<PendingRows> pending;
    private final GatewayFrontiers frontiers;
    private final boolean hasSeals;
    private final boolean hasRecursion;
    private final Map<Integer, FanOut> fannedOut = new HashMap<>();
    private final Set<Integer> unionsInTurn = new HashSet<>();

    /** Takes what must happen when the part of the plan that is being connected starts. */
    private Consumer<Runnable> onStart = Runnable::run;

    private GatewayOperators(Query query, PhysicalPlan plan, Optional<PendingRows> pending, Replanning replanning) {
        this.pending = pending;
        this.tables = new TableSplits(plan, query.nodeCount(), query.cores(), query.sizes());
        this.query = query;
        this.replanning = replanning;
        PlanFrontiers transfers = new PlanFrontiers(plan);
        this.frontiers = new GatewayFrontiers(query, plan, transfers);
        this.hasSeals = plan.hasSeals();
        this.hasRecursion = plan.root().subtree().stream()
                .anyMatch(node -> node.operation() instanceof Operation.Recursion
                        || node.operation() instanceof Operation.Rounds);
        this.workers = new WorkerStages(query, tables, this, pending, replanning, transfers);
        this.recursions = new RecursionLoops(query, tables, this, replanning);
    }

    /** Call while the query is wiring. */
    public static void run(Query query, PhysicalPlan plan, Snapshot snapshot, Replanning replanning) {
        Tactic.of(plan).forEach(query::note);
        query.results().follow(plan);
        query.analysis().follow(plan);
        replanning.follow(plan);
        Optional<PendingRows> pending =
                query.options().watched() || plan.root().subtree().stream().anyMatch(GatewayOperators::awaitsWatermark)
                        ? PendingRows.of(plan.root(), snapshot)
                        : Optional.empty();
        new GatewayOperators(query, plan, pending, replanning).connect(plan.root(), Downstream.to(query.client()));
        pending.filter(_ -> query.options().watched()).ifPresent(query::showOutlookOf);
    }

    void connectToWorkers(PhysicalNode exchange, GatewayRows workersSide) {
        Sink inlet = replanning.watchRows(exchange, workersSide.inlet());
        // Whoever follows the rows that are pending must see every scan's splits counted.
        Optional<Fingerprint> origin =
                pending.isPresent() ? Optional.empty() : new BroadcastOrigins(query, tables).of(exchange);
        origin.ifPresent(workersSide::comeFrom);
        GatewayFrontiers.Source source = origin.flatMap(query::keptRowsFrom)
                .map(kept -> connectKept(exchange.input(), kept, inlet))
                .orElseGet(() -> connect(exchange.input(), Downstream.to(inlet)));
        if (hasSeals && ((Operation.Exchange) exchange.operation()).eager()) {
            source.tell(workersSide::expect);
        }
    }

    /** In place of the stage that would gather the same rows. */
    private GatewayFrontiers.Source connectKept(PhysicalNode gather, List<Batch> rows, Sink inlet) {
        GatewayFrontiers.Source source = frontiers.source(gather);
        Sink out = source.giving(inlet);
        onStart.accept(() -> query.later(() -> {
            rows.forEach(out::accept);
            out.finish();
        }));
        return source;
    }

    /** Tells the LIMITs above a recursion on the workers how to end it. */
    void runsAs(PhysicalNode recursion, Rounds rounds) {
        recursions.runsAs(recursion, rounds);
    }

    GatewayBursts bursts(PhysicalNode runAhead) {
        return new GatewayBursts(query, out -> recursions.connectStep(runAhead, out));
    }

    GatewayFrontiers.Source connect(PhysicalNode node, Downstream downstream) {
        if (!tables.plan().shared().contains(node.id())) {
            return connectOnce(node, downstream);
        }
        if (!fannedOut.containsKey(node.id())) {
            List<Sink> readers = new ArrayList<>();
            Sink all = Sink.of(
                    rows -> readers.forEach(reader -> reader.accept(rows)), () -> readers.forEach(Sink::finish));
            // One reader's LIMIT must not stop it for the others.
            fannedOut.put(node.id(), new FanOut(connectOnce(node, Downstream.to(all)), readers));
        }
        FanOut shared = fannedOut.get(node.id());
        shared.readers.add(downstream.sink());
        return shared.source;
    }

    private GatewayFrontiers.Source connectOnce(PhysicalNode node, Downstream downstream) {
        GatewayFrontiers.Source source = frontiers.source(node);
        if (recursions.connectIfFixedInput(node, downstream)) {
            return source;
        }
        Sink leaving = source.giving(query.analysis().leaving(node, replanning.resuming(node, downstream.sink())));
        Downstream out =
                downstream.through(pending.map(it -> it.leaving(node, leaving)).orElse(leaving));
        switch (node.operation()) {
            case Operation.Exchange _ -> {
                List<Stage> stages = workers.gather(node, out.sink());
                source.gathers(stages);
                out.stoppers().add(() -> query.decide(() -> stages.forEach(Stage::rollCall)));
            }
            case Operation.Values(var rows) -> onStart.accept(() -> query.later(() -> emit(rows, out.sink())));
            case Operation.Union _
            when unionsInTurn.contains(node.id()) ->
                new BranchesInTurn(query, tables, node, out.sink())
                        .connect(
                                (branch, sink) -> source.reads(connect(branch, Downstream.to(sink))),
                                this::wireForLater);
            case Operation.Union _ -> {
                Sink each =
                        Sink.of(out.sink()::accept, new Countdown(node.inputs().size(), out.sink()::finish));
                node.inputs().forEach(input -> source.reads(connect(input, out.through(each))));
            }
            case Operation.Write _ -> workers.write(node);
            case Operation.Barrier held -> {
                Sink barrier = operator(held, query.budget(), out.sink()).input(0);
                if (node.origin().thoughtSmall().isEmpty()) {
                    source.reads(connect(node.input(), out.through(barrier)));
                } else {
                    connect(node.input(), out.through(replanning.watchRowsToStore(node, barrier)));
                }
            }
            case Operation.Join product
            when HugeProducts.includes(node) -> connectPaced(node, product.step(), out.sink());
            case Operation.Sort sort -> {
                unionsInTurn.addAll(RankedUnions.beneath(node, sort.step()));
                connectStateful(node, sort, source, out);
            }
            case Operation.Limit(var limit) -> {
                LimitOutput output = new LimitOutput(query, tables, node, out.sink());
                List<Runnable> stoppers =
                        new ArrayList<>(List.of(() -> recursions.endBeneath(node, output::abandonInput)));
                Runnable stop = () -> stoppers.forEach(Runnable::run);
                Plan.Limit rest = replanning.rest(node, limit);
                if (rest.count() == 0 && limit.count() > 0) {
                    // Earlier runs have filled it, and its next row may be long in coming.
                    query.later(stop);
                }
                Sink limiter = Operators.create(
                                new Operation.Limit(rest), new GatewaySite(query, query.budget(), stop), output)
                        .input(0);
                source.reads(
                        connect(node.input(), new Downstream(replanning.choosingAsBefore(node, limiter), stoppers)));
            }
            case Operation.Computed step
            when Operators.of(step).state() == OperatorFactory.State.NONE ->
                source.reads(connect(
                        node.input(),
                        out.through(operator(step, query.budget(), out.sink()).input(0))));
            case Operation.Computed step -> connectStateful(node, step, source, out);
            case Operation.Recursion _ -> recursions.connect(node, out);
            case Operation.WorkTable _ -> recursions.connectWorkTable(out.sink());
            case Operation.Lookup _ -> recursions.connectLookup(node, out.sink());
            case Operation.RunAhead _ ->
                throw new IllegalArgumentException("Only its rounds start " + node.operation());
            case Operation.Scan _, Operation.Partners _, Operation.Rounds _, Operation.FoundRows _ ->
                throw new IllegalArgumentException("Only workers run " + node.operation());
        }
        return source;
    }

    /** Nothing that this wiring connects gives a row until the returned task has run. */
    private Runnable wireForLater(Runnable wiring) {
        Consumer<Runnable> outer = onStart;
        List<Runnable> starts = new ArrayList<>();
        onStart = starts::add;
        Runnable startStages = workers.wireOptional(wiring);
        onStart = outer;
        return () -> {
            startStages.run();
            starts.forEach(Runnable::run);
        };
    }

    private Operator operator(Operation.Computed step, MemoryBudget budget, Sink out) {
        return Operators.create(step, new GatewaySite(query, budget), out);
    }

    private void connectStateful(
            PhysicalNode node, Operation.Computed step, GatewayFrontiers.Source source, Downstream out) {
        MemoryBudget kept = stateMemory();
        Operator operator = operator(step, kept, replanning.untilFinished(node, out.sink()));
        pending.ifPresent(it -> it.follow(node, operator));
        if (awaitsWatermark(node)) {
            recursions.add(new Watermark(query, pending.orElseThrow(), node, operator));
        }
        source.runs(operator);
        int last = inputToStartLast(node);
        AtomicReference<Runnable> startLast = new AtomicReference<>(() -> {});
        for (int index = 0; index < node.inputs().size(); index++) {
            PhysicalNode from = node.inputs().get(index);
            Sink input = replanning.choosingAsBefore(
                    node, replanning.watchMemory(node, kept, source.taking(operator.input(index))));
            if (index == last) {
                startLast.set(query.wireForLater(() -> source.reads(connect(from, Downstream.to(input)))));
                onStart.accept(() -> query.decideAfter(HEAD_START, startLast.get()));
            } else if (last < 0) {
                source.reads(connect(from, Downstream.to(input)));
            } else {
                source.reads(connect(from, Downstream.to(Sink.of(input::accept, () -> {
                    input.finish();
                    startLast.get().run();
                }))));
            }
        }
    }

    /**
     * No pair can leave until both inputs have a row. So the one that would pile up meanwhile starts only at the other's first,
     * and if there is none, its partitions need only answer.
     */
    private void connectPaced(PhysicalNode node, Plan.Join product, Sink out) {
        Sink pairs =
                Expressions.isTrue(product.residual()) ? out : replanning.filterPairs(node, product.residual(), out);
        List<Sink> inputs = query.products().add(stateMemory(), pairs);
        List<Boolean> multiplies = node.inputs().stream()
                .map(input -> input.subtree().stream().anyMatch(HugeProducts::includes))
                .toList();
        int last = multiplies.getFirst().equals(multiplies.getLast()) ? largerInput(node) : multiplies.indexOf(true);
        PhysicalNode later = node.inputs().get(last);
        Runnable start = wireForLater(() -> connect(later, Downstream.to(inputs.get(last))));
        AtomicBoolean started = new AtomicBoolean();
        Sink first = inputs.get(1 - last);
        Sink starting = Sink.of(
                batch -> {
                    first.accept(batch);
                    if (batch.size() > 0 && !started.getAndSet(true)) {
                        start.run();
                    }
                },
                () -> {
                    first.finish();
                    if (!started.get()) {
                        RollCall.of(query, tables.storedBeneath(List.of(later)), inputs.get(last)::finish);
                    }
                });
        connect(node.inputs().get(1 - last), Downstream.to(starting));
    }

    /** A recursion ends when its step has no more rows to give, so nothing in the step may hold any back on disk. */
    private MemoryBudget stateMemory() {
        return recursions
                .stepMemory()
                .map(MemoryBudget::pinned)
                .orElseGet(() -> replanning.trustsDisk()
                        ? query.budget().child()
                        : query.budget().pinned());
    }

    private static int largerInput(PhysicalNode join) {
        return join.input().origin().rows() >= join.inputs().getLast().origin().rows() ? 0 : 1;
    }

    /**
     * A product keeps one input's rows only until the other has ended. So an input that is itself a product, and too large
     * to keep, starts after the other. Returns -1 if there is none.
     */
    private int inputToStartLast(PhysicalNode node) {
        if (!Replanning.isStreamingProduct(node) || hasSeals || hasRecursion) {
            return -1;
        }
        int larger = largerInput(node);
        PhysicalNode input = node.inputs().get(larger);
        return input.origin().rows() > query.sizes().mostGatewayJoinRows()
                        && input.subtree().stream().anyMatch(Replanning::isStreamingProduct)
                ? larger
                : -1;
    }

    private static boolean awaitsWatermark(PhysicalNode node) {
        return node.operation() instanceof Operation.Aggregate grouping
                && grouping.onSight() == Operation.Aggregate.OnSight.UNBEATEN;
    }

    private static void emit(Plan.Rows rows, Sink sink) {
        if (!rows.rows().isEmpty()) {
            sink.accept(Batch.ofRows(rows.types(), rows.rows()));
        }
        sink.finish();
    }
}
