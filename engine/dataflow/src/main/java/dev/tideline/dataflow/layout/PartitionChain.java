package dev.tideline.dataflow.layout;

import dev.tideline.columns.Batch;
import dev.tideline.columns.MemoryBudget;
import dev.tideline.columns.Sink;
import dev.tideline.columns.table.Table;
import dev.tideline.dataflow.gateway.Pipeline;
import dev.tideline.dataflow.gateway.Seal;
import dev.tideline.dataflow.gateway.Shuffle;
import dev.tideline.dataflow.protocol.Job;
import dev.tideline.dataflow.protocol.OutputSpec;
import dev.tideline.operators.group.Grouping;
import dev.tideline.operators.window.Windowing;
import dev.tideline.plan.Expression;
import dev.tideline.plan.Plan;
import dev.tideline.plan.certificate.Certificate;
import dev.tideline.plan.certificate.Release;
import dev.tideline.plan.certify.PartitionKeys;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;

/**
 * A chain of groupings and windows whose keys all hold the partition key. Most partitions are one split each,
 * and are finished where they lie. One that is too large for a split, or is stored in several places, is sealed on
 * the gateway, or by reducers if that would be too much for it.
 */
final class PartitionChain {
    /** A gateway that merges these groups lets them go at once, which is worth more of them than usual. */
    private static final int TIMES_USUAL_GROUPS = 16;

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

    boolean hasScattered() {
        return !read.scattered().segments().isEmpty();
    }

    Placed place() {
        Placed local = Placed.spread(withSteps(read.whole()));
        if (!hasScattered()) {
            return local;
        }
        TableRead scattered = read.scattered();
        OutputSpec.Form form =
                lowest instanceof Plan.Grouped grouped ? Groupings.partials(grouped) : OutputSpec.Form.Rows.ALL;
        return local.plus(
                suitsGateway(scattered)
                        ? Placed.onGateway(onGateway(scattered, form))
                        : Placed.spread(byReducers(scattered, form)));
    }

    private Pipeline withSteps(Pipeline pipeline) {
        for (Certificate step : steps.reversed()) {
            pipeline = pipeline.then(fragment -> layout.atop(fragment, step.plan()));
        }
        return pipeline;
    }

    /** Hashing spreads groups evenly over the partitions, however unevenly their rows lie. */
    private boolean suitsGateway(TableRead scattered) {
        Table table = scattered.source().scan().table();
        long partitions = scattered.segments().slices().stream()
                .mapToInt(slice -> slice.page().partition())
                .distinct()
                .count();
        double kept = lowest instanceof Plan.Grouped grouped
                ? layout.estimates.distinct(grouped.input(), grouped.keys()) * partitions / table.partitions()
                : layout.estimates.rows(lowest.input())
                        * scattered.segments().rows()
                        / layout.snapshot.tables().get(table.name()).rows();
        return !layout.surprises.isLarge(lowest)
                && kept <= TIMES_USUAL_GROUPS * layout.query.sizes().mostGatewayGroups();
    }

    private Pipeline byReducers(TableRead scattered, OutputSpec.Form form) {
        Table table = scattered.source().scan().table();
        List<Integer> key = PartitionKeys.of(lowest).orElseThrow();
        Seal seal = new ClosedPartitions(table, scattered.segmentOfEachMorsel());
        Shuffle shuffle = layout.exchanges.shuffle(List.of(scattered.byMorsel()), form, key, Optional.of(seal));
        Job.Source closing = new Job.Source.Closing(
                key, table.partitions(), lowest instanceof Plan.Grouped, Expression.FALSE, Expression.TRUE);
        return withSteps(Exchanges.reduce(shuffle, lowest.input(), closing, true));
    }

    private Feed onGateway(TableRead scattered, OutputSpec.Form form) {
        return sink -> {
            MemoryBudget kept = layout.query.budget().child();
            PartitionSeal seal = new PartitionSeal(
                    scattered.source().scan().table(),
                    PartitionKeys.of(lowest).orElseThrow(),
                    scattered.segmentOfEachMorsel(),
                    () -> operators(sink::accept, kept));
            Sink inlet = layout.surprises.watch(Sink.of(seal::add, sink::finish), kept, List.of(lowest));
            layout.exchanges.send(scattered.byMorsel(), form, true, inlet, seal::merged);
        };
    }

    /** The chain for one partition. If its lowest step is a grouping, it takes partial states. */
    private Sink operators(Consumer<Batch> out, MemoryBudget budget) {
        Sink sink = Sink.of(out, () -> {});
        for (Certificate step : steps) {
            // The layout counts the rows of the top step.
            sink = step == steps.getFirst() ? sink : layout.analysis.leaving(step.plan(), sink);
            sink = switch (step.plan()) {
                case Plan.Grouped grouped -> {
                    Grouping grouping = new Grouping(grouped, step.release() instanceof Release.AtOnce, budget, sink);
                    yield Sink.of(
                            step == steps.getLast() ? grouping::addPartials : grouping::addRows, grouping::finish);
                }
                case Plan.Window window -> new Windowing(window, budget, sink);
                default -> Layout.rowByRow(step.plan(), sink);
            };
        }
        return sink;
    }
}
