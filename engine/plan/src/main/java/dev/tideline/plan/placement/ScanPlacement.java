package dev.tideline.plan.placement;

import dev.tideline.columns.table.SegmentList;
import dev.tideline.columns.table.Snapshot;
import dev.tideline.plan.Expression;
import dev.tideline.plan.Expressions;
import dev.tideline.plan.Plan;
import dev.tideline.plan.Plans;
import dev.tideline.plan.estimate.Pruning;
import dev.tideline.plan.physical.Operation;
import dev.tideline.plan.physical.PhysicalNode;
import dev.tideline.plan.source.ScanInput;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** Makes the scans of a plan, and remembers what each reads. */
final class ScanPlacement {
    private final Snapshot snapshot;
    private final NodeFactory nodes;
    private final Map<Integer, ScanInput> inputs = new HashMap<>();
    private Optional<SegmentList> only = Optional.empty();
    private boolean testsPartitions;

    ScanPlacement(Snapshot snapshot, NodeFactory nodes) {
        this.snapshot = snapshot;
        this.nodes = nodes;
    }

    /** A scan, with the filter and projection just above it: it tests packed data, and decodes only what they need. */
    Optional<PhysicalNode> match(Plan plan) {
        Plan filtered = plan instanceof Plan.Project project ? project.input() : plan;
        Expression condition = filtered instanceof Plan.Filter filter ? filter.condition() : Expression.TRUE;
        if (!((filtered instanceof Plan.Filter filter ? filter.input() : filtered) instanceof Plan.Scan scan)) {
            return Optional.empty();
        }
        List<Integer> kept = plan instanceof Plan.Project project
                ? columnsUsed(project)
                : Plans.positions(0, scan.ordinals().size());
        PhysicalNode read = nodes.of(
                filtered, new Operation.Scan(scan, narrowed(scan, condition), kept, new Operation.Scan.RowRanges()));
        inputs.put(
                read.id(),
                only.isPresent()
                        ? new ScanInput.Segments(
                                snapshot.tables().get(scan.table().name()), only.get())
                        : Pruning.input(snapshot, scan, condition));
        if (!(plan instanceof Plan.Project project)) {
            return Optional.of(read);
        }
        List<Expression> values = project.expressions().stream()
                .map(value -> Expressions.remap(value, kept::indexOf))
                .toList();
        Plan.Project overKept = new Plan.Project(new Plan.RemoteSource(0, read.columns()), values, project.columns());
        return Optional.of(nodes.of(project, new Operation.Project(overKept), read));
    }

    /** Any number of filters and projections over a scan. */
    PhysicalNode chain(Plan plan) {
        return match(plan)
                .orElseGet(() -> nodes.rowByRow(plan, chain(plan.inputs().getFirst())));
    }

    /**
     * Places some steps over one scan that has the partition key, as if its table had only these partitions.
     *
     * @param mayReadRowRanges whether the scan may stay uncut by key. It would then read all of each fresh segment, and so
     *     must test each row's partition.
     */
    PhysicalNode over(SegmentList some, boolean mayReadRowRanges, Supplier<PhysicalNode> placement) {
        Optional<SegmentList> before = only;
        boolean testedBefore = testsPartitions;
        only = Optional.of(some);
        testsPartitions = mayReadRowRanges && !some.freshSlices().isEmpty();
        PhysicalNode placed = placement.get();
        only = before;
        testsPartitions = testedBefore;
        return placed;
    }

    private Expression narrowed(Plan.Scan scan, Expression condition) {
        if (!testsPartitions) {
            return condition;
        }
        List<Expression> columns = Expressions.references(scan.columns());
        List<Expression> key = scan.table().partitionKey().stream()
                .map(ordinal -> columns.get(scan.ordinals().indexOf(ordinal)))
                .toList();
        Expression wanted = Expressions.inPartitions(
                key, scan.table().partitions(), only.orElseThrow().freshPartitions());
        return Expressions.and(Stream.concat(Stream.of(wanted), Expressions.conjuncts(condition).stream())
                .toList());
    }

    /** What the node's leftmost scan reads. */
    ScanInput inputOf(PhysicalNode node) {
        return inputs.get(source(node).id());
    }

    /** The segments among that. */
    SegmentList segmentsOf(PhysicalNode node) {
        return inputOf(node) instanceof ScanInput.Segments stored ? stored.segments() : new SegmentList(List.of());
    }

    Map<Integer, ScanInput> inputs() {
        return Map.copyOf(inputs);
    }

    static PhysicalNode source(PhysicalNode node) {
        return node.inputs().isEmpty() ? node : source(node.input());
    }

    /** The same node, with its leftmost scan cut in another way. */
    static PhysicalNode recut(PhysicalNode node, Operation.Scan.Cut cut) {
        if (node.operation() instanceof Operation.Scan read) {
            Operation.Scan other = new Operation.Scan(read.scan(), read.condition(), read.kept(), cut);
            return PhysicalNode.of(node.id(), other, List.of(), node.origin());
        }
        List<PhysicalNode> inputs = new ArrayList<>(node.inputs());
        inputs.set(0, recut(node.input(), cut));
        return node.withInputs(inputs);
    }

    /** The same node, with every scan of its stage cut in this way. */
    static PhysicalNode recutStage(PhysicalNode node, Function<PhysicalNode, Operation.Scan.ByKey> cut) {
        return switch (node.operation()) {
            case Operation.Scan _ -> recut(node, cut.apply(node));
            case Operation.Exchange _ -> node;
            default ->
                node.withInputs(node.inputs().stream()
                        .map(input -> recutStage(input, cut))
                        .toList());
        };
    }

    private static List<Integer> columnsUsed(Plan.Project project) {
        BitSet used = new BitSet();
        project.expressions().forEach(value -> Expressions.addColumnsUsed(value, used));
        return used.stream().boxed().toList();
    }
}
