package dev.tideline.dataflow.layout;

import dev.tideline.columns.Batch;
import dev.tideline.columns.Sink;
import dev.tideline.columns.table.Snapshot;
import dev.tideline.dataflow.gateway.Query;
import dev.tideline.dataflow.gateway.Stage;
import dev.tideline.dataflow.gateway.Tactic;
import dev.tideline.dataflow.measure.Analysis;
import dev.tideline.dataflow.protocol.OutputSpec;
import dev.tideline.operators.Filter;
import dev.tideline.operators.Limiter;
import dev.tideline.operators.Projection;
import dev.tideline.operators.join.SetOperator;
import dev.tideline.operators.window.Windowing;
import dev.tideline.plan.Plan;
import dev.tideline.plan.Plans;
import dev.tideline.plan.certificate.Certificate;
import dev.tideline.plan.certificate.Release;
import dev.tideline.plan.estimate.Estimates;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * Decides where each step of a certified plan runs, and wires it up. Steps stay with the data for as
 * long as they can. Throughout, {@code early} says whether a step's rows could reach the client before
 * it ends; if not, it is laid out only to end soon.
 */
public final class Layout {

    final Query query;
    final Snapshot snapshot;
    final Analysis analysis;
    final Estimates estimates;
    final Exchanges exchanges;
    final Surprises surprises;
    final Recursions recursions = new Recursions(this);

    public Layout(Query query, Snapshot snapshot, Surprises surprises) {
        this.surprises = surprises;
        this.query = query;
        this.snapshot = snapshot;
        this.analysis = query.analysis();
        this.estimates = new Estimates(snapshot);
        this.exchanges = new Exchanges(query);
    }

    public void connect(Certificate root) {
        Feed answer =
                query.options().allBarriers() ? gather(root, false).behindBarrier(query.budget()) : gather(root, true);
        answer.into(query.client());
    }

    Feed gather(Certificate step, boolean early) {
        return exchanges.gather(place(step, early), OutputSpec.Form.Rows.ALL, early);
    }

    Placed place(Certificate step, boolean early) {
        if (recursions.isFixedInput(step.plan())) {
            return recursions.placeFixedInput(step, early);
        }
        if (early && step.release().isSealed()) {
            query.note(Tactic.SEAL);
        }
        boolean waitsByNature = step.plan() instanceof Plan.Grouped
                || step.plan() instanceof Plan.Sort
                || step.plan() instanceof Plan.Window;
        if (early && step.release() instanceof Release.AtEnd && !waitsByNature && !recursions.readsFound(step.plan())) {
            return Placed.onGateway(gather(step, false).behindBarrier(query.budget()));
        }
        Optional<Feed> lookedUp = recursions.placeLookup(step, early);
        Placed placed = lookedUp.map(Placed::onGateway).orElseGet(() -> byKind(step, early));
        return measured(step.plan(), placed);
    }

    /** Tells the analysis that these are the step's rows. */
    Placed measured(Plan step, Placed rows) {
        return rows.then(top -> analysis.giving(step, top), sink -> analysis.leaving(step, sink));
    }

    /** A fragment with one more step on top. */
    Plan atop(Plan fragment, Plan step) {
        return analysis.giving(step, Plans.withInputs(step, List.of(fragment)));
    }

    private Placed byKind(Certificate step, boolean early) {
        Optional<TableRead> read = TableRead.match(step.plan(), this);
        if (read.isPresent()) {
            return Placed.spread(read.get().byMorsel());
        }
        return switch (step.plan()) {
            case Plan.Rows rows -> Placed.onGateway(sink -> query.later(() -> emit(rows, sink)));
            case Plan.Filter _, Plan.Project _ -> rowByRow(step.plan(), place(input(step), early));
            case Plan.Union _ ->
                step.inputs().stream()
                        .map(input -> place(input, early))
                        .reduce(Placed::plus)
                        .orElseThrow();
            case Plan.Grouped _ -> new Groupings(this).place(step, early);
            case Plan.Join _ -> new Joins(this).place(step, early);
            case Plan.Sort _ -> Placed.onGateway(new Sorts(this).place(step, early));
            case Plan.Window _
            when step.release() instanceof Release.ByPartition -> new PartitionChain(this, step).place();
            case Plan.Window window
            when early && step.release() instanceof Release.ByRange range ->
                Placed.onGateway(new RangeWindows(this, window, range));
            case Plan.Window window ->
                Placed.onGateway(
                        gather(input(step), false).through(sink -> new Windowing(window, query.budget(), sink)));
            case Plan.Limit limit -> Placed.onGateway(limit(limit, input(step), early));
            case Plan.SetOperation tally -> Placed.onGateway(tally(tally, step, early));
            case Plan.Recursion _ -> Placed.onGateway(recursions.place(step, early));
            case Plan.WorkTable found -> Placed.onGateway(recursions.found(found));
            case Plan.Scan _, Plan.RemoteSource _ ->
                throw new IllegalArgumentException("Not a step to place: " + step.plan());
        };
    }

    static Certificate input(Certificate step) {
        return step.inputs().getFirst();
    }

    static Placed rowByRow(Plan step, Placed input) {
        return input.then(fragment -> Plans.withInputs(step, List.of(fragment)), sink -> rowByRow(step, sink));
    }

    static Sink rowByRow(Plan step, Sink sink) {
        return step instanceof Plan.Filter filter
                ? new Filter(filter.condition(), sink)
                : new Projection(((Plan.Project) step).expressions(), sink);
    }

    private static void emit(Plan.Rows rows, Sink sink) {
        if (!rows.rows().isEmpty()) {
            sink.accept(Batch.ofRows(rows.types(), rows.rows()));
        }
        sink.finish();
    }

    private Feed limit(Plan.Limit limit, Certificate source, boolean early) {
        Placed input = place(source, early);
        long needed = limit.count() > Long.MAX_VALUE - limit.offset() ? Long.MAX_VALUE : limit.offset() + limit.count();
        List<Stage> stages = new ArrayList<>();
        Runnable stopRecursion = recursions.stopper(source);
        Runnable whenMet = () -> {
            stopRecursion.run();
            query.decide(() -> stages.forEach(Stage::rollCall));
        };
        return exchanges
                .gather(input, new OutputSpec.Form.Rows(needed), true, stages::add)
                .through(sink -> new Limiter(limit, whenMet, sink));
    }

    private Feed tally(Plan.SetOperation tally, Certificate step, boolean early) {
        Feed left = gather(step.inputs().getFirst(), early);
        Feed right = gather(step.inputs().getLast(), early && step.release() instanceof Release.AtOnce);
        return sink -> {
            SetOperator setOperator = new SetOperator(tally, query.budget(), sink);
            left.into(setOperator.left());
            right.into(setOperator.right());
        };
    }
}
