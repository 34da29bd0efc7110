package dev.tideline.dataflow.schedule;

import static dev.tideline.dataflow.host.Durations.MILLISECOND;
import static dev.tideline.dataflow.host.Durations.SECOND;

import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;

/**
 * How long healthy nodes have lately stood still, as their collectors make them do. It takes two nodes to set it, so
 * that one bad node cannot excuse itself.
 */
final class UsualPause {
    private static final long LEAST = 20 * MILLISECOND;
    private static final long MOST = 500 * MILLISECOND;
    private static final long MEMORY = 30 * SECOND;

    private record Pause(long nanos, long endedAt) {}

    private final Map<Integer, Pause> longest = new HashMap<>();

    /** A node has answered a ping after so long. */
    void note(int node, long nanos, long now) {
        if (nanos > LEAST && nanos < MOST) {
            longest.merge(
                    node,
                    new Pause(nanos, now),
                    (old, latest) -> nanos >= old.nanos() || now - old.endedAt() > MEMORY / 2 ? latest : old);
        }
    }

    long nanos(long now) {
        longest.values().removeIf(pause -> now - pause.endedAt() > MEMORY);
        return longest.values().stream()
                .map(Pause::nanos)
                .sorted(Comparator.reverseOrder())
                .skip(1)
                .findFirst()
                .orElse(0L);
    }
}
