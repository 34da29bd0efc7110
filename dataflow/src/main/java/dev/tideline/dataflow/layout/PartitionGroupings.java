package dev.tideline.dataflow.layout;

import dev.tideline.columns.Batch;
import dev.tideline.columns.Sink;
import dev.tideline.dataflow.gateway.Pipeline;
import dev.tideline.operators.group.Grouping;
import dev.tideline.plan.Plan;
import dev.tideline.plan.Plans;
import dev.tideline.plan.certificate.Certificate;
import dev.tideline.plan.certificate.Release;
import dev.tideline.plan.certify.PartitionKeys;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;

/**
 * A chain of groupings that all hold the partition key. Most partitions are one unit of work each, and
 * their groups are finalized where they lie. One that is too large for a unit, or is stored in several
 * places, is merged on the gateway and sealed there.
 */
final class PartitionGroupings {

    private final Layout layout;

    /** From the top of the chain down to its lowest grouping. */
    private final List<Certificate> steps = new ArrayList<>();

    PartitionGroupings(Layout layout, Certificate top) {
        this.layout = layout;
        for (Certificate step = top; !step.inputs().isEmpty(); step = Layout.input(step)) {
            steps.add(step);
        }
        while (!(steps.getLast().plan() instanceof Plan.Grouped)) {
            steps.removeLast();
        }
    }

    /** Empty if reducers would do better: some partitions are large, and no row is wanted early. */
    Optional<Placed> place(boolean early) {
        Plan.Grouped lowest = (Plan.Grouped) steps.getLast().plan();
        PartitionRead read = PartitionRead.of(lowest.input(), layout);
        boolean allWhole = read.scattered().segments().isEmpty();
        if (!allWhole && !early) {
            return Optional.empty();
        }
        Pipeline pipeline = read.whole();
        for (Certificate step : steps.reversed()) {
            pipeline = pipeline.then(fragment -> Plans.withInputs(step.plan(), List.of(fragment)));
        }
        Placed local = Placed.spread(pipeline);
        return Optional.of(allWhole ? local : local.plus(Placed.onGateway(sealed(lowest, read.scattered()))));
    }

    private Feed sealed(Plan.Grouped lowest, TableRead read) {
        return sink -> {
            PartitionSeal seal = new PartitionSeal(
                    read.source().scan().table(),
                    PartitionKeys.of(lowest).orElseThrow(),
                    read.segmentOfEachMorsel(),
                    () -> operators(sink::accept));
            layout.exchanges.send(
                    read.byMorsel(), Groupings.partials(lowest), true, Sink.of(seal::add, sink::finish), seal::merged);
        };
    }

    /** The chain for one partition, taking the lowest grouping's partial states. */
    private Sink operators(Consumer<Batch> out) {
        Sink sink = Sink.of(out, () -> {});
        for (Certificate step : steps) {
            if (step.plan() instanceof Plan.Grouped grouped) {
                Grouping grouping =
                        new Grouping(grouped, step.release() instanceof Release.AtOnce, layout.query.budget(), sink);
                sink = Sink.of(step == steps.getLast() ? grouping::addPartials : grouping::addRows, grouping::finish);
            } else {
                sink = Layout.rowByRow(step.plan(), sink);
            }
        }
        return sink;
    }
}
