package dev.tideline.dataflow.execution;

import dev.tideline.columns.MemoryBudget;
import dev.tideline.columns.Sink;
import dev.tideline.dataflow.gateway.Query;
import dev.tideline.plan.Plan;
import dev.tideline.plan.physical.Operation;
import dev.tideline.plan.physical.PhysicalNode;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * The rows that the nested LIMITs and windows with no order have taken, over all runs of a query. A run that starts over
 * gives each those rows first, in the same order, so that it chooses as before. They are kept only beside what cannot
 * spill, and so must be able to move: a recursion, or rows that the gateway keeps for workers.
 */
public final class ChosenRows {
    /** By the step, which is the same object in every run. */
    private final Map<Plan, SentRows> taken = new IdentityHashMap<>();

    /**
     * Call for a run that is free to choose afresh.
     *
     * @param keepsLimits whether to keep the LIMITs' rows though there is no recursion
     */
    void reset(List<PhysicalNode> nodes, boolean keepsLimits) {
        taken.clear();
        boolean keepsAll = nodes.stream().anyMatch(ChosenRows::mayMove);
        nodes.stream()
                .filter(node -> keepsAll || keepsLimits && node.operation() instanceof Operation.Limit)
                .filter(ChosenRows::chooses)
                .forEach(node -> taken.put(stepOf(node), new SentRows()));
        if (!fits(nodes)) {
            taken.clear();
        }
    }

    /** Whether each of those steps is still on the gateway, and only once. */
    boolean fits(List<PhysicalNode> nodes) {
        return nodes.stream().filter(this::covers).count() == taken.size();
    }

    boolean covers(PhysicalNode node) {
        return chooses(node) && taken.containsKey(stepOf(node));
    }

    Set<Plan> steps() {
        return taken.keySet();
    }

    boolean isEmpty() {
        return taken.isEmpty();
    }

    boolean areRemembered() {
        return taken.values().stream().allMatch(SentRows::areRemembered);
    }

    /**
     * The input of a step that this covers. Call while wiring, before the input is connected.
     *
     * @param whenTooMany may start the query over. If it returns, the rows are forgotten.
     */
    Sink feeding(PhysicalNode node, Sink input, Query query, Runnable whenTooMany) {
        SentRows rows = taken.get(stepOf(node));
        MemoryBudget remembered = query.budget().child();
        query.later(() -> rows.replay(input));
        Sink recording = Sink.of(
                batch -> {
                    if (rows.bytes() > query.sizes().memory().mostGatewayBytes() && rows.areRemembered()) {
                        whenTooMany.run();
                        rows.forget();
                        remembered.close();
                    }
                    if (rows.areRemembered() && wantsMore(node, rows.count())) {
                        rows.send(batch, ResumePoint.Kind.BENEATH_LIMIT, input);
                        remembered.reserve(rows.bytes() - remembered.usedBytes());
                    } else {
                        input.accept(batch);
                    }
                },
                input::finish);
        return rows.subtract(query.budget(), recording);
    }

    private static boolean mayMove(PhysicalNode node) {
        return node.operation() instanceof Operation.Recursion
                && !node.origin().thoughtSmall().isEmpty();
    }

    private static boolean chooses(PhysicalNode node) {
        boolean goesByArrival = switch (node.operation()) {
            case Operation.Limit _ -> !node.isSorted() && !node.columns().isEmpty();
            case Operation.Window window -> !window.step().isRepeatable();
            default -> false;
        };
        return goesByArrival && node.isOnGateway() && node.origin().step().isPresent();
    }

    private static boolean wantsMore(PhysicalNode node, long rows) {
        return !(node.operation() instanceof Operation.Limit(var limit)) || rows - limit.offset() < limit.count();
    }

    private static Plan stepOf(PhysicalNode node) {
        return node.origin().step().orElseThrow();
    }
}
