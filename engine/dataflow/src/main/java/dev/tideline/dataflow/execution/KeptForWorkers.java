package dev.tideline.dataflow.execution;

import dev.tideline.plan.physical.Operation;
import dev.tideline.plan.physical.PhysicalNode;
import dev.tideline.plan.physical.PhysicalPlan;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** The exchanges whose rows the gateway keeps, to broadcast or scatter them. Those rows cannot spill. */
final class KeptForWorkers {
    private final SizeBounds bounds;
    private final List<PhysicalNode> exchanges;
    private final Set<Integer> finished = new HashSet<>();

    KeptForWorkers(PhysicalPlan plan) {
        this.bounds = new SizeBounds(plan);
        Set<Integer> seen = new HashSet<>();
        this.exchanges = plan.root().subtree().stream()
                .filter(node -> node.operation() instanceof Operation.Exchange
                        && node.input().isOnGateway())
                .filter(node -> seen.add(node.id()))
                .toList();
        // The rows of a recursion's bursts are scattered once, and so can spill.
        exchanges.stream()
                .filter(node -> node.input().operation() instanceof Operation.RunAhead)
                .forEach(this::finished);
    }

    boolean isEmpty() {
        return exchanges.isEmpty();
    }

    boolean isUnfinished() {
        return finished.size() < exchanges.size();
    }

    void finished(PhysicalNode exchange) {
        finished.add(exchange.id());
    }

    /** Of those that are unfinished, the largest, until all that the others could ever bring is within so many bytes. */
    List<PhysicalNode> thatMayOutgrow(long bytes) {
        List<PhysicalNode> risky = new ArrayList<>();
        double total = 0;
        for (PhysicalNode exchange : exchanges.stream()
                .filter(node -> !finished.contains(node.id()))
                .sorted(Comparator.comparingDouble(bounds::mostBytes))
                .toList()) {
            total += bounds.mostBytes(exchange);
            if (total > bytes) {
                risky.add(exchange);
            }
        }
        return risky;
    }
}
