package dev.tideline.dataflow.execution;

import dev.tideline.plan.physical.Distribution;
import dev.tideline.plan.physical.Operation;
import dev.tideline.plan.physical.PhysicalNode;
import dev.tideline.plan.physical.PhysicalPlan;
import dev.tideline.plan.placement.HugeProducts;
import dev.tideline.plan.source.ScanInput;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Makes equal parts of a physical plan one. A node on the gateway then gives its rows to all its readers, and a shuffle
 * holds its rows for all of them. Equal parts give the same rows, so the plan means what the checker saw.
 *
 * <p>Only parts whose rows are wanted at their end are merged. Those that stream follow their own reader's pace.
 */
public final class SharedNodes {
    private static final int UNIQUE = -1;

    /** @param segments what a scan reads, which its operation does not say in full */
    private record Shape(Operation operation, List<Integer> inputs, List<Object> segments) {}

    private final PhysicalPlan plan;
    private final Map<Shape, Integer> byShape = new HashMap<>();
    private final IdentityHashMap<PhysicalNode, Integer> numbers = new IdentityHashMap<>();
    private final Map<Integer, PhysicalNode> first = new HashMap<>();
    private final Set<Integer> shared = new HashSet<>();

    private SharedNodes(PhysicalPlan plan) {
        this.plan = plan;
    }

    public static PhysicalPlan merged(PhysicalPlan plan) {
        Set<Operation> scans = new HashSet<>();
        boolean scansTwice = false;
        for (PhysicalNode node : plan.root().subtree()) {
            if (node.operation() instanceof Operation.Recursion || node.operation() instanceof Operation.Rounds) {
                return plan;
            }
            scansTwice |= node.operation() instanceof Operation.Scan && !scans.add(node.operation());
        }
        if (!scansTwice) {
            return plan;
        }
        SharedNodes nodes = new SharedNodes(plan);
        nodes.number(plan.root());
        PhysicalNode root = nodes.merge(plan.root());
        return nodes.shared.isEmpty()
                ? plan
                : new PhysicalPlan(root, plan.scans(), plan.overruling(), plan.followed(), Set.copyOf(nodes.shared));
    }

    private int number(PhysicalNode node) {
        List<Integer> inputs = new ArrayList<>();
        node.inputs().forEach(input -> inputs.add(number(input)));
        int number = inputs.contains(UNIQUE) || !isRepeatable(node)
                ? UNIQUE
                : byShape.computeIfAbsent(new Shape(node.operation(), inputs, segments(node)), _ -> byShape.size());
        numbers.put(node, number);
        return number;
    }

    /** Whether it gives the same rows whoever reads it, and also when the query starts over. */
    private boolean isRepeatable(PhysicalNode node) {
        return !plan.followed().contains(node.id())
                && !(node.operation() instanceof Operation.Sealable step
                        && step.seal().isPresent())
                && switch (node.operation()) {
                    case Operation.Exchange exchange -> !exchange.eager();
                    case Operation.Window window -> window.step().isRepeatable();
                    case Operation.Scan _,
                            Operation.Values _,
                            Operation.Filter _,
                            Operation.Project _,
                            Operation.Union _,
                            Operation.CoLocatedUnion _,
                            Operation.Aggregate _,
                            Operation.Sort _,
                            Operation.Join _,
                            Operation.SetOperation _,
                            Operation.Barrier _ -> true;
                    default -> false;
                };
    }

    /** A grouping by the partition key may read a table in several scans, each of some partitions. */
    private List<Object> segments(PhysicalNode node) {
        return plan.scans().get(node.id()) instanceof ScanInput.Segments stored
                ? List.of(
                        stored.segments().slices(),
                        stored.segments().freshPartitions().boxed().toList())
                : List.of();
    }

    private PhysicalNode merge(PhysicalNode node) {
        int number = numbers.getOrDefault(node, UNIQUE);
        boolean isShuffle =
                node.operation() instanceof Operation.Exchange && node.gives() instanceof Distribution.Hashed;
        if (number == UNIQUE || !(isShuffle || (node.isOnGateway() && hasScan(node)))) {
            return withMergedInputs(node);
        }
        PhysicalNode known = first.get(number);
        if (known == null) {
            PhysicalNode merged = withMergedInputs(node);
            first.put(number, merged);
            return merged;
        }
        // A fragment knows its inputs by their ids, so each reader of a shuffle keeps its own exchange.
        shared.add(isShuffle ? known.input().id() : known.id());
        return isShuffle ? node.withInputs(known.inputs()) : known;
    }

    @SuppressWarnings("ReferenceEquality") // A node with nothing to merge is the very same.
    private PhysicalNode withMergedInputs(PhysicalNode node) {
        if (startsInputsLater(node) || readsOneShuffleTwice(node)) {
            return node;
        }
        List<PhysicalNode> inputs = new ArrayList<>();
        boolean changed = false;
        for (PhysicalNode input : node.inputs()) {
            inputs.add(merge(input));
            changed |= inputs.getLast() != input;
        }
        return changed ? node.withInputs(inputs) : node;
    }

    /** What is beneath such a node may start late or never, and so can neither give rows to others nor take theirs. */
    private static boolean startsInputsLater(PhysicalNode node) {
        return Replanning.isStreamingProduct(node)
                || HugeProducts.includes(node)
                || (node.operation() instanceof Operation.Sort sort
                        && !RankedUnions.beneath(node, sort.step()).isEmpty());
    }

    private boolean readsOneShuffleTwice(PhysicalNode node) {
        return node.inputs().size() == 2
                && !(node.operation() instanceof Operation.Union)
                && node.input().operation() instanceof Operation.Exchange
                && node.input().gives() instanceof Distribution.Hashed
                && numbers.getOrDefault(node.input(), UNIQUE).intValue()
                        == numbers.getOrDefault(node.inputs().getLast(), UNIQUE).intValue()
                && numbers.getOrDefault(node.input(), UNIQUE) != UNIQUE;
    }

    private static boolean hasScan(PhysicalNode node) {
        return node.operation() instanceof Operation.Scan
                || node.inputs().stream().anyMatch(SharedNodes::hasScan);
    }
}
