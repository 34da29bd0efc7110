package dev.tideline.dataflow.layout;

import dev.tideline.columns.table.Segment;
import dev.tideline.columns.table.Snapshot;
import dev.tideline.dataflow.gateway.Pipeline;
import dev.tideline.dataflow.protocol.Job;
import dev.tideline.dataflow.protocol.Unit;
import dev.tideline.dataflow.protocol.Work;
import dev.tideline.plan.Expression;
import dev.tideline.plan.Expressions;
import dev.tideline.plan.Plan;
import dev.tideline.plan.Plans;
import dev.tideline.plan.estimate.Pruning;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.TreeSet;
import java.util.stream.IntStream;

/**
 * A scan, with the filter and projection just above it, which the scanner does as it decodes.
 *
 * @param segments those that the snapshot's statistics do not prove empty; the rest count as they are
 */
record TableRead(Job.Source.Table source, Plan fragment, List<Segment> segments) {
    /** Small enough for its rows to stay in the processor's cache, and for a core to be shared fairly. */
    private static final int MORSEL_ROWS = 1 << 16;

    static Optional<TableRead> match(Plan plan, Snapshot snapshot) {
        Plan filtered = plan instanceof Plan.Project project ? project.input() : plan;
        Expression condition = filtered instanceof Plan.Filter filter ? filter.condition() : Expression.TRUE;
        if (!((filtered instanceof Plan.Filter filter ? filter.input() : filtered) instanceof Plan.Scan scan)) {
            return Optional.empty();
        }
        List<Integer> columns = plan instanceof Plan.Project project
                ? columnsUsed(project)
                : IntStream.range(0, scan.ordinals().size()).boxed().toList();
        Plan fragment = new Plan.Received(
                Job.SOURCE, columns.stream().map(scan.columns()::get).toList());
        if (plan instanceof Plan.Project project) {
            List<Expression> expressions = project.expressions().stream()
                    .map(expression -> Expressions.remap(expression, columns::indexOf))
                    .toList();
            fragment = new Plan.Project(fragment, expressions, project.columns());
        }
        List<Segment> segments =
                Pruning.segments(snapshot.tables().get(scan.table().name()), scan, condition);
        return Optional.of(new TableRead(new Job.Source.Table(scan, condition, columns), fragment, segments));
    }

    /** Takes in any number of filters and projections over a scan. */
    static TableRead chain(Plan plan, Snapshot snapshot) {
        return match(plan, snapshot).orElseGet(() -> {
            TableRead below = chain(plan.inputs().getFirst(), snapshot);
            return new TableRead(below.source, Plans.withInputs(plan, List.of(below.fragment)), below.segments);
        });
    }

    /** A unit for each morsel, in the order in which the rows arrived. */
    Pipeline byMorsel() {
        List<Unit> units = new ArrayList<>();
        for (Segment segment : segments) {
            for (Work.Morsel morsel : morsels(segment)) {
                units.add(new Unit(new Work.Scan(segment.partition(), List.of(morsel)), segment.replicas()));
            }
        }
        return pipeline(units);
    }

    /** For each of the units of {@link #byMorsel}, its segment. */
    List<Segment> segmentOfEachMorsel() {
        return segments.stream()
                .flatMap(segment -> morsels(segment).stream().map(_ -> segment))
                .toList();
    }

    /** A unit for each partition, given as segments that share their replicas. */
    Pipeline byPartition(List<List<Segment>> partitions) {
        List<Unit> units = new ArrayList<>();
        for (List<Segment> partition : partitions) {
            List<Work.Morsel> morsels = new ArrayList<>();
            partition.forEach(segment -> morsels.addAll(morsels(segment)));
            units.add(new Unit(
                    new Work.Scan(partition.getFirst().partition(), morsels),
                    partition.getFirst().replicas()));
        }
        return pipeline(units);
    }

    /** In the order of a long column's least values, so that a range seal can let its first groups go early. */
    TableRead lowestFirst(int ordinal) {
        Comparator<Segment> order = Comparator.comparingLong(
                segment -> segment.statistics().get(ordinal).minimum() instanceof Long least ? least : Long.MIN_VALUE);
        return only(segments.stream().sorted(order).toList());
    }

    TableRead only(List<Segment> some) {
        return new TableRead(source, fragment, some);
    }

    private Pipeline pipeline(List<Unit> units) {
        return new Pipeline(source, units, fragment, List.of());
    }

    private static List<Work.Morsel> morsels(Segment segment) {
        List<Work.Morsel> morsels = new ArrayList<>(1 + segment.rows() / MORSEL_ROWS);
        for (int from = 0; from < segment.rows(); from += MORSEL_ROWS) {
            morsels.add(new Work.Morsel(
                    segment.id(), segment.checksum(), from, Math.min(from + MORSEL_ROWS, segment.rows())));
        }
        return morsels;
    }

    private static List<Integer> columnsUsed(Plan.Project project) {
        TreeSet<Integer> used = new TreeSet<>();
        project.expressions()
                .forEach(expression ->
                        Expressions.columnsUsed(expression).stream().forEach(used::add));
        return List.copyOf(used);
    }
}
