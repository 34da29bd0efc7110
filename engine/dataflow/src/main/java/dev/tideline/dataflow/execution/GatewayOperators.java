package dev.tideline.dataflow.execution;

import dev.tideline.columns.Batch;
import dev.tideline.columns.MemoryBudget;
import dev.tideline.columns.Sink;
import dev.tideline.columns.table.Snapshot;
import dev.tideline.dataflow.gateway.Countdown;
import dev.tideline.dataflow.gateway.Query;
import dev.tideline.dataflow.gateway.Stage;
import dev.tideline.dataflow.gateway.Tactic;
import dev.tideline.dataflow.outlook.PendingRows;
import dev.tideline.dataflow.seal.Seal;
import dev.tideline.operators.Limiter;
import dev.tideline.operators.Operator;
import dev.tideline.operators.Operators;
import dev.tideline.plan.Plan;
import dev.tideline.plan.physical.Operation;
import dev.tideline.plan.physical.PhysicalNode;
import dev.tideline.plan.physical.PhysicalPlan;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.BiFunction;
import java.util.function.Consumer;

/** Makes the operators of the part of a physical plan that runs on the gateway, and connects them. */
public final class GatewayOperators {
    /**
     * Where a node's rows go.
     *
     * @param whenMerged tells the seals above, lowest first, of scanned splits whose rows have all gone there
     * @param stoppers gathers, for a LIMIT just above, the ways to say that no more rows are needed
     */
    record Downstream(Sink sink, Optional<Consumer<int[]>> whenMerged, List<Runnable> stoppers) {
        static Downstream to(Sink sink) {
            return new Downstream(sink, Optional.empty(), new ArrayList<>());
        }

        Downstream through(Sink other) {
            return new Downstream(other, whenMerged, stoppers);
        }
    }

    private final Query query;
    private final Replanning replanning;
    private final WorkerStages workers;
    private final RecursionLoops recursions;
    private final Optional<PendingRows> pending;

    private GatewayOperators(Query query, PhysicalPlan plan, Optional<PendingRows> pending, Replanning replanning) {
        this.pending = pending;
        TableSplits tables = new TableSplits(plan, query.nodeCount());
        this.query = query;
        this.replanning = replanning;
        this.workers = new WorkerStages(query, tables, this, pending, replanning);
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

    void connectToWorkers(PhysicalNode exchange, Sink workersSide) {
        connect(exchange.input(), Downstream.to(replanning.watchRows(exchange, workersSide)));
    }

    GatewayBursts bursts(PhysicalNode runAhead) {
        return new GatewayBursts(query, out -> recursions.connectStep(runAhead, out));
    }

    void connect(PhysicalNode node, Downstream downstream) {
        if (recursions.connectIfFixedInput(node, downstream)) {
            return;
        }
        Sink leaving = query.analysis().leaving(node, replanning.resuming(node, downstream.sink()));
        Downstream out =
                downstream.through(pending.map(it -> it.leaving(node, leaving)).orElse(leaving));
        switch (node.operation()) {
            case Operation.Exchange _ -> {
                List<Stage> stages = workers.gather(node, out.sink(), out.whenMerged());
                out.stoppers().add(() -> query.decide(() -> stages.forEach(Stage::rollCall)));
            }
            case Operation.Values(var rows) -> query.later(() -> emit(rows, out.sink()));
            case Operation.Union _ -> {
                Sink each =
                        Sink.of(out.sink()::accept, new Countdown(node.inputs().size(), out.sink()::finish));
                node.inputs().forEach(input -> connect(input, out.through(each)));
            }
            case Operation.Write _ -> workers.write(node);
            case Operation.Barrier held
            when !node.origin().thoughtSmall().isEmpty() -> {
                Sink barrier = Operators.of(held, query.budget(), out.sink()).input(0);
                connect(node.input(), out.through(replanning.watchRowsToStore(node, barrier)));
            }
            case Operation.Filter _, Operation.Project _, Operation.Barrier _ -> {
                Operator operator = Operators.of((Operation.Local) node.operation(), query.budget(), out.sink());
                connect(node.input(), out.through(operator.input(0)));
            }
            case Operation.Local local ->
                connectStateful(node, out, (budget, sink) -> Operators.of(local, budget, sink));
            case Operation.Sort sort ->
                connectStateful(node, out, (budget, sink) -> new GatewaySort(query, sort, budget, sink));
            case Operation.Limit(var limit) -> {
                List<Runnable> stoppers = new ArrayList<>();
                Sink limiter =
                        new Limiter(replanning.rest(node, limit), () -> stoppers.forEach(Runnable::run), out.sink());
                connect(node.input(), new Downstream(limiter, Optional.empty(), stoppers));
            }
            case Operation.Recursion _ -> recursions.connect(node, out);
            case Operation.WorkTable _ -> recursions.connectWorkTable(out.sink());
            case Operation.Lookup _ -> recursions.connectLookup(node, out.sink());
            case Operation.RunAhead _ ->
                throw new IllegalArgumentException("Only its rounds start " + node.operation());
            case Operation.Scan _,
                    Operation.KeysSoFar _,
                    Operation.Partners _,
                    Operation.OfRanges _,
                    Operation.Narrow _,
                    Operation.Rounds _,
                    Operation.FoundRows _ -> throw new IllegalArgumentException("Only workers run " + node.operation());
        }
    }

    private void connectStateful(PhysicalNode node, Downstream out, BiFunction<MemoryBudget, Sink, Operator> make) {
        // A recursion ends when its step has no more rows to give, so nothing in the step may hold any back on disk.
        MemoryBudget kept = recursions
                .stepMemory()
                .map(MemoryBudget::pinned)
                .orElseGet(() -> replanning.trustsDisk()
                        ? query.budget().child()
                        : query.budget().pinned());
        Operator operator = make.apply(kept, replanning.untilFinished(node, out.sink()));
        pending.ifPresent(it -> it.follow(node, operator));
        if (awaitsWatermark(node)) {
            recursions.add(new Watermark(query, pending.orElseThrow(), node, operator));
        }
        Optional<Consumer<int[]>> whenMerged = Optional.empty();
        if (node.operation() instanceof Operation.Sealable step && step.seal().isPresent()) {
            Seal seal = workers.seal(node);
            Consumer<int[]> own = splits -> seal.after(splits).ifPresent(operator::seal);
            whenMerged = Optional.of(out.whenMerged().map(own::andThen).orElse(own));
        }
        for (int index = 0; index < node.inputs().size(); index++) {
            Sink input = replanning.watchMemory(node, kept, operator.input(index));
            connect(node.inputs().get(index), new Downstream(input, whenMerged, new ArrayList<>()));
        }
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
