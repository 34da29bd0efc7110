package dev.tideline.dataflow.layout;

import dev.tideline.columns.Type;
import dev.tideline.dataflow.gateway.Pipeline;
import dev.tideline.dataflow.protocol.Job;
import dev.tideline.dataflow.protocol.Split;
import dev.tideline.dataflow.protocol.SplitData;
import dev.tideline.plan.JoinKind;
import dev.tideline.plan.Plan;
import dev.tideline.plan.Plans;
import dev.tideline.plan.estimate.Bounds;
import dev.tideline.plan.estimate.Partitioning;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/**
 * Keeps a join or a grouping off the network, where each partition has all the rows that it needs. The
 * pipeline's splits become whole partitions, so none may be too large for a split, or be stored in several places.
 */
record WholePartitions(Layout layout) {
    /** A table with more splits than this for each partition is too large, and they are not worth listing. */
    private static final int MOST_PARTS = 128;

    /** For each row of a hash table. */
    private static final int INDEX_BYTES = 24;

    /** Groups leave as their partitions end, so this is only for those that no client is waiting for. */
    Optional<Pipeline> group(Plan.Grouped grouped, Placed input) {
        return only(input, false)
                .filter(pipeline -> partitioning(pipeline)
                        .filter(rows -> rows.keepsTogether(grouped.keys()))
                        .isPresent())
                .filter(pipeline -> fits(mostBytes(pipeline)))
                .flatMap(pipeline -> byPartition(pipeline.scanSplits())
                        .map(splits -> new Pipeline(
                                pipeline.source(),
                                splits,
                                Plans.withInputs(grouped, List.of(pipeline.fragment())),
                                pipeline.inputs())));
    }

    /** @param early rows may have left before a partition proves too large, so that there is no starting over */
    Optional<Pipeline> join(Plan.Join join, Placed left, Placed right, boolean early) {
        if (join.kind() == JoinKind.FULL
                || join.kind() == JoinKind.NOT_IN
                || join.inputs().stream().allMatch(layout.surprises::isLarge)) {
            return Optional.empty();
        }
        Optional<Pipeline> local = only(left, true)
                .flatMap(probe -> only(right, false)
                        .filter(build -> linesUp(join, probe, build))
                        .flatMap(build -> join(join, probe, build)))
                .filter(pipeline -> !early || resultFits(join, pipeline.scanSplits()));
        local.ifPresent(_ -> layout.surprises.doubt(join.inputs()));
        return local;
    }

    /** Whether the largest partition's share of the joined rows can be one piece, by the estimates. */
    private boolean resultFits(Plan.Join join, List<Split> splits) {
        LongSummaryStatistics weights =
                splits.stream().mapToLong(split -> split.work().weight()).summaryStatistics();
        double rows = splits.isEmpty() ? 0 : layout.estimates.rows(join) * weights.getMax() / weights.getSum();
        return fits(rows * Long.BYTES * Plans.width(join));
    }

    /** The right pipeline becomes a neighbour of the left, and its own inputs get the next free numbers. */
    private Optional<Pipeline> join(Plan.Join join, Pipeline left, Pipeline right) {
        int id = left.lastId() + 1;
        Map<Integer, Job.Neighbour> neighbours = new TreeMap<>(table(left).neighbours());
        boolean larger = layout.estimates.rows(join.right()) > layout.estimates.rows(join.left());
        if (!fits(mostBytes(right) + (larger ? mostBytes(left) : 0))) {
            return Optional.empty();
        }
        neighbours.put(id, new Job.Neighbour(table(right).with(Map.of()), shifted(right.fragment(), id), larger));
        table(right)
                .neighbours()
                .forEach((number, far) -> neighbours.put(
                        id + number, new Job.Neighbour(far.table(), shifted(far.fragment(), id), far.larger())));

        List<Pipeline.Input> inputs = new ArrayList<>(left.inputs());
        right.inputs().forEach(input -> inputs.add(new Pipeline.Input(id + input.id(), input.side(), false)));

        List<Split> parts = new ArrayList<>(left.scanSplits());
        for (Split split : right.scanSplits()) {
            SplitData.Scan scan = (SplitData.Scan) split.work();
            Map<Integer, List<SplitData.Morsel>> morsels = new TreeMap<>(Map.of(id, scan.morsels()));
            scan.neighbours().forEach((number, far) -> morsels.put(id + number, far));
            parts.add(new Split(new SplitData.Scan(scan.partition(), List.of(), List.of(), morsels), split.replicas()));
        }
        Plan fragment = Plans.withInputs(
                join,
                List.of(left.fragment(), new Plan.RemoteSource(id, join.right().columns())));
        return byPartition(parts).map(splits -> new Pipeline(table(left).with(neighbours), splits, fragment, inputs));
    }

    /** A split cannot spill, and a shuffle can. */
    private boolean fits(double bytes) {
        return bytes <= layout.query.sizes().memory().mostDraftBytes();
    }

    /** What it would take to keep the rows of the largest partition, if no filter dropped any. */
    private double mostBytes(Pipeline pipeline) {
        Map<Integer, Long> rows = new HashMap<>();
        for (Split split : pipeline.scanSplits()) {
            SplitData.Scan scan = (SplitData.Scan) split.work();
            scan.morsels()
                    .forEach(morsel ->
                            rows.merge(scan.partition(), (long) morsel.toRow() - morsel.fromRow(), Long::sum));
        }
        List<Type> types = pipeline.fragment().types();
        double text = types.stream().anyMatch(type -> type.layout() == Type.Layout.TEXT)
                ? Bounds.table(layout.snapshot, table(pipeline).scan())
                        .map(stored -> stored.bytes() / (1.0 + stored.rows()))
                        .orElse(0.0)
                : 0;
        return rows.values().stream().reduce(0L, Math::max) * (INDEX_BYTES + Long.BYTES * types.size() + text);
    }

    /** One split for each partition, largest first. */
    private Optional<List<Split>> byPartition(List<Split> parts) {
        Map<Integer, Split> whole = new TreeMap<>();
        for (Split part : parts) {
            SplitData.Scan more = (SplitData.Scan) part.work();
            Split split = whole.computeIfAbsent(
                    more.partition(),
                    partition -> new Split(
                            new SplitData.Scan(partition, new ArrayList<>(), List.of(), new TreeMap<>()),
                            part.replicas()));
            if (split.replicas().size() != part.replicas().size()
                    || !split.replicas().containsAll(part.replicas())) {
                return Optional.empty();
            }
            SplitData.Scan scan = (SplitData.Scan) split.work();
            scan.morsels().addAll(more.morsels());
            more.neighbours()
                    .forEach((id, morsels) -> scan.neighbours()
                            .computeIfAbsent(id, _ -> new ArrayList<>())
                            .addAll(morsels));
        }
        List<Split> splits = whole.values().stream()
                .sorted(Comparator.comparingLong(split -> -split.work().weight()))
                .toList();
        return Optional.of(splits)
                .filter(_ -> splits.isEmpty()
                        || splits.getFirst().work().weight()
                                <= layout.query.sizes().mostSplitRows());
    }

    /** The one pipeline that makes all these rows, if it reads a table. */
    private static Optional<Pipeline> only(Placed placed, boolean mayTakePasses) {
        return placed.pipelines().stream()
                .findFirst()
                .filter(pipeline -> placed.isAllSpread()
                        && placed.pipelines().size() == 1
                        && pipeline.source() instanceof Job.Source.Table)
                .filter(pipeline -> pipeline.scanSplits().size()
                        <= (long) MOST_PARTS * table(pipeline).scan().table().partitions())
                .filter(pipeline -> mayTakePasses || pipeline.inputs().stream().noneMatch(Pipeline.Input::piecemeal));
    }

    private static boolean linesUp(Plan.Join join, Pipeline left, Pipeline right) {
        return partitioning(left)
                .flatMap(rows -> partitioning(right).filter(others -> rows.linesUp(others, join.keys())))
                .isPresent();
    }

    private static Optional<Partitioning> partitioning(Pipeline pipeline) {
        Plan source = Plans.select(table(pipeline).scan(), table(pipeline).columns());
        return Partitioning.of(Plans.transformUp(
                pipeline.fragment(),
                step -> step instanceof Plan.RemoteSource input && input.id() == Job.SOURCE ? source : step));
    }

    private Plan shifted(Plan fragment, int by) {
        Plan shifted = Plans.transformUp(
                fragment,
                step -> step instanceof Plan.RemoteSource input && input.id() != Job.SOURCE
                        ? new Plan.RemoteSource(input.id() + by, input.columns())
                        : step);
        return layout.analysis.copying(fragment, shifted);
    }

    private static Job.Source.Table table(Pipeline pipeline) {
        return (Job.Source.Table) pipeline.source();
    }
}
