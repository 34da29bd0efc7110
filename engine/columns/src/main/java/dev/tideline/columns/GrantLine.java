package dev.tideline.columns;

import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;

/**
 * The tasks that wait for a grant. Queries take turns, so one with hundreds of tasks does not keep the others behind
 * them. Each query also has one <em>pass</em>, on which a small task starts at once with no memory set aside, so a
 * lookup never waits for other queries. While the line stands still, a query may be allowed to use it for large tasks too.
 * Guarded by the pool.
 */
final class GrantLine {
    record Request(MemoryBudget grant, long bytes, boolean isSmall, Consumer<MemoryBudget> whenGranted) {}

    /** By query, the one whose turn is next first. */
    private final LinkedHashMap<Object, LinkedHashMap<MemoryBudget, Request>> waiting = new LinkedHashMap<>();

    private final Map<Object, MemoryBudget> passHolders = new HashMap<>();

    private final Set<Object> overtaking = new HashSet<>();
    private long moves;

    /** @param started gets the request at once, if it can use its query's pass */
    void add(Request request, List<Request> started) {
        if (mayUsePass(request) && passHolders.putIfAbsent(query(request.grant), request.grant) == null) {
            started.add(request);
        } else {
            waiting.computeIfAbsent(query(request.grant), _ -> new LinkedHashMap<>())
                    .put(request.grant, request);
        }
    }

    boolean isEmpty() {
        return waiting.isEmpty();
    }

    Request peek() {
        return waiting.firstEntry().getValue().firstEntry().getValue();
    }

    /** Removes the first request, and sends its query to the back. */
    void advance() {
        moves++;
        overtaking.clear();
        var first = waiting.pollFirstEntry();
        first.getValue().pollFirstEntry();
        if (!first.getValue().isEmpty()) {
            waiting.put(first.getKey(), first.getValue());
        }
    }

    /** How often the line has advanced, or been overtaken. */
    long moves() {
        return moves;
    }

    boolean hasWaiting(Object query) {
        return waiting.containsKey(query);
    }

    /** Until the line advances, the query's large tasks may use its pass too. */
    void overtake(Object query, List<Request> started) {
        if (overtaking.add(query)) {
            moves++;
            offerPass(query, started);
        }
    }

    /** Forgets a task that has ended or given up. If it had the pass, {@code started} gets the one that has it now. */
    void remove(MemoryBudget grant, List<Request> started) {
        stopWaiting(grant);
        if (passHolders.remove(query(grant), grant)) {
            offerPass(query(grant), started);
        }
    }

    private void offerPass(Object query, List<Request> started) {
        if (!passHolders.containsKey(query) && hasWaiting(query)) {
            waiting.get(query).values().stream()
                    .filter(this::mayUsePass)
                    .findFirst()
                    .ifPresent(next -> {
                        stopWaiting(next.grant);
                        add(next, started);
                    });
        }
    }

    private boolean mayUsePass(Request request) {
        return request.isSmall || overtaking.contains(query(request.grant));
    }

    private void stopWaiting(MemoryBudget grant) {
        waiting.computeIfPresent(query(grant), (_, its) -> {
            its.remove(grant);
            return its.isEmpty() ? null : its;
        });
    }

    private static Object query(MemoryBudget grant) {
        return grant.terms().query();
    }
}
