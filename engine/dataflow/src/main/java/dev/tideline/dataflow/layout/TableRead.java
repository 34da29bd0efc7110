package dev.tideline.dataflow.layout;

import dev.tideline.columns.table.Segment;
import dev.tideline.columns.table.SegmentList;
import dev.tideline.columns.table.SegmentList.Slice;
import dev.tideline.dataflow.gateway.Pipeline;
import dev.tideline.dataflow.protocol.Job;
import dev.tideline.dataflow.protocol.Split;
import dev.tideline.dataflow.protocol.SplitListing;
import dev.tideline.dataflow.roster.ScanSplits;
import dev.tideline.plan.Expression;
import dev.tideline.plan.Expressions;
import dev.tideline.plan.Plan;
import dev.tideline.plan.estimate.Pruning;
import java.util.List;
import java.util.Optional;
import java.util.TreeSet;
import java.util.stream.IntStream;

/**
 * A scan, with the filter and projection just above it, which the scanner does as it decodes.
 *
 * @param segments those that the snapshot's statistics do not prove empty; the rest count as they are
 */
record TableRead(Job.Source.Table source, Plan fragment, SegmentList segments, int order, int nodeCount) {
    static Optional<TableRead> match(Plan plan, Layout layout) {
        Plan filtered = plan instanceof Plan.Project project ? project.input() : plan;
        Expression condition = filtered instanceof Plan.Filter filter ? filter.condition() : Expression.TRUE;
        if (!((filtered instanceof Plan.Filter filter ? filter.input() : filtered) instanceof Plan.Scan scan)) {
            return Optional.empty();
        }
        List<Integer> columns = plan instanceof Plan.Project project
                ? columnsUsed(project)
                : IntStream.range(0, scan.ordinals().size()).boxed().toList();
        Plan fragment = new Plan.RemoteSource(
                Job.SOURCE, columns.stream().map(scan.columns()::get).toList());
        layout.analysis.giving(filtered, fragment);
        if (plan instanceof Plan.Project project) {
            List<Expression> expressions = project.expressions().stream()
                    .map(expression -> Expressions.remap(expression, columns::indexOf))
                    .toList();
            fragment = layout.analysis.giving(plan, new Plan.Project(fragment, expressions, project.columns()));
        }
        SegmentList segments =
                Pruning.segments(layout.snapshot.tables().get(scan.table().name()), scan, condition);
        return Optional.of(new TableRead(
                new Job.Source.Table(scan, condition, columns),
                fragment,
                segments,
                SplitListing.Cut.AS_ARRIVED,
                layout.query.nodeCount()));
    }

    /** Takes in any number of filters and projections over a scan. */
    static TableRead chain(Plan plan, Layout layout) {
        return match(plan, layout).orElseGet(() -> {
            TableRead below = chain(plan.inputs().getFirst(), layout);
            return new TableRead(
                    below.source, layout.atop(below.fragment, plan), below.segments, below.order, below.nodeCount);
        });
    }

    Pipeline byMorsel() {
        return pipeline(morsels());
    }

    /** For each of the splits of {@link #byMorsel}, its segment. */
    List<Segment> segmentOfEachMorsel() {
        return morsels().segmentOfEachSplit();
    }

    /** A split for each partition, given as slices that share their replicas. */
    Pipeline byPartition(List<List<Slice>> partitions) {
        return pipeline(ScanSplits.byPartition(partitions));
    }

    /** In the order of a column's least values, so that a range seal can let its first groups go early. */
    TableRead lowestFirst(int ordinal) {
        return new TableRead(source, fragment, segments, ordinal, nodeCount);
    }

    TableRead only(List<Slice> some) {
        return new TableRead(source, fragment, new SegmentList(some), order, nodeCount);
    }

    private Pipeline pipeline(List<Split> splits) {
        return new Pipeline(source, splits, fragment, List.of());
    }

    private ScanSplits morsels() {
        record Cutting(int order, int nodeCount) {}
        return segments.derived(
                new Cutting(order, nodeCount),
                ScanSplits.class,
                () -> ScanSplits.byMorsel(segments.slices(), order, nodeCount));
    }

    private static List<Integer> columnsUsed(Plan.Project project) {
        TreeSet<Integer> used = new TreeSet<>();
        project.expressions()
                .forEach(expression ->
                        Expressions.columnsUsed(expression).stream().forEach(used::add));
        return List.copyOf(used);
    }
}
