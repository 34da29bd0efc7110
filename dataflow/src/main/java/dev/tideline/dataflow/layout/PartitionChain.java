package dev.tideline.dataflow.layout;

import dev.tideline.columns.Batch;
import dev.tideline.columns.Sink;
import dev.tideline.dataflow.gateway.Pipeline;
import dev.tideline.dataflow.protocol.Output;
import dev.tideline.operators.group.Grouping;
import dev.tideline.operators.window.Windowing;
import dev.tideline.plan.Plan;
import dev.tideline.plan.certificate.Certificate;
import dev.tideline.plan.certificate.Release;
import dev.tideline.plan.certify.PartitionKeys;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * A chain of groupings and windows whose keys all hold the partition key. Most partitions are one unit of work each,
 * and are finished where they lie. One that is too large for a unit, or is stored in several places, is sealed on
 * the gateway.
 */
final class PartitionChain {
    private final Layout layout;

    /** From the top of the chain down to its lowest grouping or window. */
    private final List<Certificate> steps = new ArrayList<>();

    private final Plan.Unary lowest;
    private final PartitionRead read;

    PartitionChain(Layout layout, Certificate top) {
        this.layout = layout;
        for (Certificate step = top; !step.inputs().isEmpty(); step = Layout.input(step)) {
            steps.add(step);
        }
        while (steps.getLast().plan() instanceof Plan.Filter || steps.getLast().plan() instanceof Plan.Project) {
            steps.removeLast();
        }
        this.lowest = (Plan.Unary) steps.getLast().plan();
        this.read = PartitionRead.of(lowest.input(), layout);
    }

    boolean needsGateway() {
        return !read.scattered().segments().isEmpty();
    }

    Placed place() {
        Pipeline pipeline = read.whole();
        for (Certificate step : steps.reversed()) {
            pipeline = pipeline.then(fragment -> layout.atop(fragment, step.plan()));
        }
        Placed local = Placed.spread(pipeline);
        return needsGateway() ? local.plus(Placed.onGateway(sealed(read.scattered()))) : local;
    }

    private Feed sealed(TableRead scattered) {
        Output.Form form = lowest instanceof Plan.Grouped grouped ? Groupings.partials(grouped) : Output.Form.Rows.ALL;
        return sink -> {
            PartitionSeal seal = new PartitionSeal(
                    scattered.source().scan().table(),
                    PartitionKeys.of(lowest).orElseThrow(),
                    scattered.segmentOfEachMorsel(),
                    () -> operators(sink::accept));
            layout.exchanges.send(scattered.byMorsel(), form, true, Sink.of(seal::add, sink::finish), seal::merged);
        };
    }

    /** The chain for one partition. If its lowest step is a grouping, it takes partial states. */
    private Sink operators(Consumer<Batch> out) {
        Sink sink = Sink.of(out, () -> {});
        for (Certificate step : steps) {
            // The layout counts the rows of the top step.
            sink = step == steps.getFirst() ? sink : layout.analysis.leaving(step.plan(), sink);
            sink = switch (step.plan()) {
                case Plan.Grouped grouped -> {
                    Grouping grouping = new Grouping(
                            grouped, step.release() instanceof Release.AtOnce, layout.query.budget(), sink);
                    yield Sink.of(
                            step == steps.getLast() ? grouping::addPartials : grouping::addRows, grouping::finish);
                }
                case Plan.Window window -> new Windowing(window, layout.query.budget(), sink);
                default -> Layout.rowByRow(step.plan(), sink);
            };
        }
        return sink;
    }
}
