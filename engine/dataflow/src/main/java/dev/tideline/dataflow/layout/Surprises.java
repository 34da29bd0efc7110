package dev.tideline.dataflow.layout;

import dev.tideline.columns.MemoryBudget;
import dev.tideline.columns.Sink;
import dev.tideline.dataflow.gateway.Query;
import dev.tideline.plan.Plan;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;

/**
 * The steps that have proved too large for the gateway, whatever was estimated. Queries are laid out
 * hopefully, since a wrong hope costs only the work that it took to fill the gateway's share of memory.
 *
 * @param startOver runs the query again, knowing that the given steps are large
 */
public record Surprises(Query query, Set<Plan> large, Consumer<Set<Plan>> startOver) {
    /** Whether this step, or one whose rows it only filters and projects, has proved large. */
    boolean isLarge(Plan step) {
        return !large.isEmpty()
                && (large.contains(step)
                        || isRowByRow(step) && isLarge(step.inputs().getFirst()));
    }

    /** Whether these bytes are more than one step should keep on the gateway. */
    boolean isTooMuch(long bytes) {
        return bytes > query.sizes().memory().mostGatewayBytes();
    }

    void check(long bytes, List<Plan> steps) {
        if (isTooMuch(bytes)) {
            startOverOnce(steps);
        }
    }

    /** For steps whose bytes the gateway cannot watch in time: if some node has no room, they are taken to be large. */
    void doubt(List<Plan> steps) {
        query.ifOutOfRoom(() -> startOverOnce(steps));
    }

    /** If it is news that these steps are large, and the client has had no row, starts over and does not return. */
    private void startOverOnce(List<Plan> steps) {
        if (large.containsAll(steps)) {
            return;
        }
        Set<Plan> known = Collections.newSetFromMap(new IdentityHashMap<>());
        known.addAll(large);
        for (Plan step : steps) {
            for (known.add(step); isRowByRow(step); known.add(step)) {
                step = step.inputs().getFirst();
            }
        }
        query.startOverIfUnseen(() -> startOver.accept(known));
    }

    /** The same sink, with a {@link #check} of what it keeps after each batch. */
    Sink watch(Sink sink, MemoryBudget kept, List<Plan> steps) {
        return Sink.of(
                batch -> {
                    sink.accept(batch);
                    check(kept.usedBytes(), steps);
                },
                sink::finish);
    }

    private static boolean isRowByRow(Plan step) {
        return step instanceof Plan.Filter || step instanceof Plan.Project;
    }
}
