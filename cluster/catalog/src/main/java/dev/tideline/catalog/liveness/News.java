package dev.tideline.catalog.liveness;

import dev.tideline.catalog.liveness.LivenessView.Status;
import java.util.HashMap;
import java.util.Map;

/** Numbers the changes to a node's view, so that a peer is sent only what it has not had from that node. */
final class News {
    /** How far one run of one node has got. */
    record Mark(long incarnation, long changes) {}

    private final long incarnation;
    private final Map<Integer, Long> changedAt = new HashMap<>();
    private final Map<Integer, Mark> heard = new HashMap<>();
    private long changes;

    News(long incarnation) {
        this.incarnation = incarnation;
    }

    Mark own() {
        return new Mark(incarnation, changes);
    }

    void changed(int node) {
        changedAt.put(node, ++changes);
    }

    /** How much of a peer's view is in this node's. Null if none. */
    Mark heardFrom(int peer) {
        return heard.get(peer);
    }

    void caughtUpWith(int peer, Mark mark) {
        heard.put(peer, mark);
    }

    LivenessView since(Mark mark, LivenessView view) {
        long known = mark != null && mark.incarnation() == incarnation ? mark.changes() : 0;
        Map<Integer, Status> later = new HashMap<>();
        changedAt.forEach((node, change) -> {
            if (change > known) {
                later.put(node, view.nodes().get(node));
            }
        });
        return new LivenessView(later, view.term(), view.leader());
    }
}
