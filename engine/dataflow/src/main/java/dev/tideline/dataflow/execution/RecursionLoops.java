package dev.tideline.dataflow.execution;

import dev.tideline.columns.Sink;
import dev.tideline.dataflow.execution.GatewayOperators.Downstream;
import dev.tideline.dataflow.gateway.EdgeGathering;
import dev.tideline.dataflow.gateway.Lookup;
import dev.tideline.dataflow.gateway.Pipeline;
import dev.tideline.dataflow.gateway.Query;
import dev.tideline.operators.Operators;
import dev.tideline.operators.recursion.Fixpoint;
import dev.tideline.plan.Plan;
import dev.tideline.plan.physical.Operation;
import dev.tideline.plan.physical.PhysicalNode;
import dev.tideline.plan.physical.PlanFragment;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * Closes a plan's recursions on the gateway. One is over when nothing is left to expand, and the ledgers say that the
 * seed, every other input and every lookup are complete.
 */
final class RecursionLoops {
    /** Lookups are cheaper in bulk, so this many batches may come round before any is sent. */
    private static final int MOST_TURNS_BEFORE_LOOKUP = 256;

    private final class Loop {
        final int id;
        final Fixpoint fixpoint;
        final Sink out;
        final List<Lookup> lookups = new ArrayList<>();
        boolean stopped;
        int openInputs;
        boolean scheduled;
        boolean finished;

        Loop(Plan.Recursion recursion, Sink out) {
            this.id = recursion.id();
            this.fixpoint = new Fixpoint(recursion, query.budget(), out);
            this.out = out;
        }

        /** The same sink, each batch of which may give the loop more to do. */
        Sink watch(Sink input) {
            openInputs++;
            return Sink.of(
                    batch -> {
                        input.accept(batch);
                        schedule();
                    },
                    () -> {
                        input.finish();
                        openInputs--;
                        schedule();
                    });
        }

        void stop() {
            stopped = true;
            schedule();
        }

        private void schedule() {
            if (!scheduled) {
                scheduled = true;
                query.later(this::advance);
            }
        }

        private void advance() {
            scheduled = false;
            if (finished) {
                return;
            }
            boolean advanced = !stopped && fixpoint.advance();
            for (int turn = 1; advanced && !lookups.isEmpty() && turn < MOST_TURNS_BEFORE_LOOKUP; turn++) {
                advanced = !stopped && fixpoint.advance();
            }
            lookups.forEach(stopped ? Lookup::stop : Lookup::launchIfDue);
            if (advanced) {
                schedule();
            } else if (openInputs == 0 && lookups.stream().allMatch(Lookup::isSettled)) {
                finished = true;
                if (stopped) {
                    out.finish();
                } else {
                    fixpoint.finish();
                }
            }
        }
    }

    private final Query query;
    private final TableSplits tables;
    private final GatewayOperators gateway;

    /** The recursion whose step is being connected, if any. */
    private Loop current;

    RecursionLoops(Query query, TableSplits tables, GatewayOperators gateway) {
        this.query = query;
        this.tables = tables;
        this.gateway = gateway;
    }

    void connect(PhysicalNode node, Downstream out) {
        Loop loop = new Loop(((Operation.Recursion) node.operation()).step(), out.sink());
        out.stoppers().add(loop::stop);
        gateway.connect(node.input(), Downstream.to(loop.watch(loop.fixpoint.seed())));
        within(loop, node.inputs().getLast(), loop.fixpoint.derived());
    }

    void connectWorkTable(Sink sink) {
        current.fixpoint.feed(sink);
    }

    /** Connects a part of the step that does not depend on what the recursion finds, and says whether it was one. */
    boolean connectIfFixedInput(PhysicalNode node, Downstream out) {
        boolean fixed = current != null
                && node.subtree().stream()
                        .noneMatch(below -> below.operation() instanceof Operation.WorkTable(var found)
                                && found.id() == current.id);
        if (fixed) {
            within(null, node, current.watch(out.sink()));
        }
        return fixed;
    }

    /** The loop is told of each lookup, since it must drive them and wait for them. */
    void connectLookup(PhysicalNode node, Sink out) {
        List<List<Integer>> partitionKeys = ((Operation.Lookup) node.operation()).partitionKeys();
        List<Lookup> lookups = new ArrayList<>();
        for (int table = 0; table < partitionKeys.size(); table++) {
            lookup(node.inputs().get(1 + table), partitionKeys.get(table), Sink.of(out::accept, () -> {}))
                    .ifPresent(lookups::add);
        }
        current.lookups.addAll(lookups);
        lookups.forEach(Lookup::callRoll);
        Sink found = Sink.of(batch -> lookups.forEach(lookup -> lookup.accept(batch)), () -> {
            lookups.forEach(Lookup::finish);
            out.finish();
        });
        gateway.connect(node.input(), Downstream.to(found));
    }

    /** Empty if the table has no edges to look up. */
    private Optional<Lookup> lookup(PhysicalNode joined, List<Integer> partitionKey, Sink out) {
        Sink afterJoin = out;
        PhysicalNode join = joined;
        for (; !(join.operation() instanceof Operation.Join); join = join.input()) {
            afterJoin = Operators.of(
                            (Operation.Local) join.operation(),
                            query.budget(),
                            query.analysis().leaving(join, afterJoin))
                    .input(0);
        }
        PlanFragment read = WorkerStages.fragment(join.input());
        Pipeline edges = new Pipeline(read, tables.sites(read, query.sizes().mostSplitRows()), List.of());
        if (edges.scanSplits().isEmpty()) {
            return Optional.empty();
        }
        Lookup.Route route = new Lookup.Route(
                edges,
                WorkerStages.fragment(joined),
                Optional.of(partitionKey).filter(key -> !key.isEmpty()),
                read.table().orElseThrow().partitions());
        EdgeGathering gathering = new EdgeGathering(
                query,
                edges,
                ((Operation.Join) join.operation()).step(),
                query.analysis().leaving(join, afterJoin));
        return Optional.of(new Lookup(query, route, gathering, out, current::schedule));
    }

    private void within(Loop loop, PhysicalNode node, Sink sink) {
        Loop outer = current;
        current = loop;
        gateway.connect(node, Downstream.to(sink));
        current = outer;
    }
}
