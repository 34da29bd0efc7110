package dev.tideline.dataflow.layout;

import dev.tideline.columns.Batch;
import dev.tideline.columns.Sink;
import dev.tideline.columns.table.Segment;
import dev.tideline.dataflow.gateway.Pipeline;
import dev.tideline.operators.group.Grouping;
import dev.tideline.plan.Plan;
import dev.tideline.plan.Plans;
import dev.tideline.plan.certify.Certificate;
import dev.tideline.plan.certify.PartitionKeys;
import dev.tideline.plan.certify.Release;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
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
        TableRead read = TableRead.chain(lowest.input(), layout.snapshot);
        Map<Integer, List<Segment>> partitions = new TreeMap<>();
        read.segments()
                .forEach(segment -> partitions
                        .computeIfAbsent(segment.partition(), _ -> new ArrayList<>())
                        .add(segment));
        List<List<Segment>> whole = new ArrayList<>();
        List<Segment> scattered = new ArrayList<>();
        for (List<Segment> partition : partitions.values()) {
            if (fitsOneUnit(partition)) {
                whole.add(partition);
            } else {
                scattered.addAll(partition);
            }
        }
        if (!scattered.isEmpty() && !early) {
            return Optional.empty();
        }
        whole.sort(Comparator.comparingLong(partition -> -rows(partition)));
        Pipeline pipeline = read.byPartition(whole);
        for (Certificate step : steps.reversed()) {
            pipeline = pipeline.then(fragment -> Plans.withInputs(step.plan(), List.of(fragment)));
        }
        Placed local = Placed.spread(pipeline);
        return Optional.of(
                scattered.isEmpty() ? local : local.plus(Placed.onGateway(sealed(lowest, read.only(scattered)))));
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

    private boolean fitsOneUnit(List<Segment> partition) {
        return rows(partition) <= layout.query.sizes().mostUnitRows()
                && partition.stream()
                        .skip(1)
                        .allMatch(segment -> Set.copyOf(segment.replicas())
                                .equals(Set.copyOf(partition.getFirst().replicas())));
    }

    private static long rows(List<Segment> partition) {
        long rows = 0;
        for (Segment segment : partition) {
            rows += segment.rows();
        }
        return rows;
    }
}
