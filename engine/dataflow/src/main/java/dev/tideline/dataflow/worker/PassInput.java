package dev.tideline.dataflow.worker;

import dev.tideline.columns.MemoryBudget;
import dev.tideline.columns.Sink;
import dev.tideline.columns.piles.KeyPiles;
import dev.tideline.columns.piles.PileDealer;
import dev.tideline.dataflow.protocol.Job;
import dev.tideline.plan.Plans;
import dev.tideline.plan.estimate.Partitioning;
import dev.tideline.plan.physical.Operation;
import dev.tideline.plan.physical.PlanFragment;
import java.util.List;
import java.util.stream.Stream;

/**
 * What a {@link PartitionPass} piles for one scan: its rows, or the partial states of the grouping above it.
 *
 * @param node the scan or the grouping, which takes its input from the piles
 * @param key the piled columns that hold the partition key
 */
record PassInput(PlanFragment node, List<Integer> key) {
    static List<PassInput> of(Job job) {
        // EXPLAIN ANALYZE counts each step's rows by the split that they belong to.
        return beneath(job.fragment(), !job.policy().measured()).toList();
    }

    /** What the pass runs on each morsel. */
    PlanFragment steps() {
        return node.inputs().isEmpty() ? node : node.input();
    }

    /** Takes the rows of those steps, and keeps none of their arrays. */
    Sink into(KeyPiles piles, MemoryBudget budget) {
        PileDealer dealer = new PileDealer(piles, key, budget);
        return node.operation() instanceof Operation.Aggregate aggregate
                ? new StatesDealer(aggregate.step(), dealer, budget)
                : dealer;
    }

    private static Stream<PassInput> beneath(PlanFragment node, boolean mayGroup) {
        boolean isPiled = node.operation() instanceof Operation.Scan
                || mayGroup && node.operation() instanceof Operation.Aggregate && isGroupedFirst(node.input());
        return isPiled
                ? Stream.of(new PassInput(node, partitioning(node).columns()))
                : node.inputs().stream().flatMap(input -> beneath(input, mayGroup));
    }

    private static boolean isGroupedFirst(PlanFragment node) {
        return switch (node.operation()) {
            case Operation.Scan read -> read.groupsFirst();
            case Operation.Filter _, Operation.Project _ -> isGroupedFirst(node.input());
            default -> false;
        };
    }

    /** The planner cuts a scan by key only for a step that has the key, so it is never lost on the way. */
    private static Partitioning partitioning(PlanFragment node) {
        return (node.operation() instanceof Operation.Scan read
                        ? Partitioning.of(Plans.select(read.scan(), read.kept()))
                        : partitioning(node.input()).through(((Operation.OfStep) node.operation()).step()))
                .orElseThrow();
    }
}
