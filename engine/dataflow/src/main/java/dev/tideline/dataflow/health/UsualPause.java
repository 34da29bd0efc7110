package dev.tideline.dataflow.health;

import static dev.tideline.dataflow.host.Durations.MILLISECOND;
import static dev.tideline.dataflow.host.Durations.SECOND;

import java.util.LinkedHashMap;

/**
 * How long healthy nodes have lately stood still, as their collectors make them do. It takes two nodes to set it, so
 * that one bad node cannot excuse itself.
 */
final class UsualPause {
    private static final long LEAST = 20 * MILLISECOND;
    private static final long MOST = 500 * MILLISECOND;
    private static final long MEMORY = 30 * SECOND;
    private static final int MAX_NODES = 32;

    private record Pause(long nanos, long endedAt) {}

    /** By node, the latest last. */
    private final LinkedHashMap<Integer, Pause> longest = new LinkedHashMap<>();

    /** A node has answered a ping after so long. */
    void note(int node, long nanos, long now) {
        Pause old = longest.get(node);
        if (nanos > LEAST
                && nanos < MOST
                && (old == null || nanos >= old.nanos() || now - old.endedAt() > MEMORY / 2)) {
            longest.putLast(node, new Pause(nanos, now));
            if (longest.size() > MAX_NODES) {
                longest.pollFirstEntry();
            }
        }
    }

    long nanos(long now) {
        long first = 0;
        long second = 0;
        for (Pause pause : longest.values()) {
            if (now - pause.endedAt() <= MEMORY) {
                second = Math.max(second, Math.min(first, pause.nanos()));
                first = Math.max(first, pause.nanos());
            }
        }
        return second;
    }
}
