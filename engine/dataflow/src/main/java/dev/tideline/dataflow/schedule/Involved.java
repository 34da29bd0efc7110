package dev.tideline.dataflow.schedule;

import static dev.tideline.dataflow.host.Durations.MILLISECOND;

import dev.tideline.dataflow.health.NodeHealth;
import dev.tideline.dataflow.protocol.Job;
import dev.tideline.dataflow.protocol.Message;
import dev.tideline.dataflow.protocol.Outbox;
import dev.tideline.dataflow.protocol.QueryId;
import dev.tideline.dataflow.protocol.TaskOutput;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;

/**
 * The nodes to which this one has given work, by query. They must hear that it still runs, and when it is over. Unless they
 * hold memory for it, that news rides with other messages. Lives on the control thread.
 */
public final class Involved {
    /** Each level of the tree may add this, and the word must still come before a worker asks for it. */
    private static final long LONGEST_VOUCHING_RIDE = 160 * MILLISECOND;

    private static final class Nodes {
        final BitSet numbers = new BitSet();
        final long openedAt;
        long heldBytes;
        long definedBytes;

        Nodes(long openedAt) {
            this.openedAt = openedAt;
        }

        long bytesOnEach() {
            return definedBytes + heldBytes / Math.max(1, numbers.cardinality());
        }
    }

    private final Outbox post;
    private final NodeHealth health;
    private final Map<QueryId, Nodes> byQuery = new HashMap<>();

    Involved(Outbox post, NodeHealth health) {
        this.post = post;
        this.health = health;
    }

    public void open(QueryId query) {
        byQuery.computeIfAbsent(query, _ -> new Nodes(post.host().nanos()));
    }

    /** For how long the query has been open here. Zero if it is not. */
    public long ageNanos(QueryId query) {
        Nodes nodes = byQuery.get(query);
        return nodes == null ? 0 : post.host().nanos() - nodes.openedAt;
    }

    /** Work that is still under way has been withdrawn by its scheduler, so this only frees memory. */
    public void close(Message.Close news) {
        Nodes nodes = byQuery.remove(news.query());
        if (nodes != null) {
            boolean isLight = nodes.bytesOnEach() < post.host().sizes().memory().mostDraftBytes() / 16;
            tell(nodes, news, isLight ? health.tempo().closingRideNanos() : 0);
        }
    }

    public void passOn(Message.Running news) {
        Nodes nodes = byQuery.get(news.query());
        if (nodes != null) {
            tell(nodes, news, Math.min(LONGEST_VOUCHING_RIDE, health.tempo().rideNanos()));
        }
    }

    /** Returns whether the query is still open here. Otherwise the node must be sent no work. */
    boolean add(int node, QueryId query) {
        Nodes nodes = byQuery.get(query);
        if (nodes != null) {
            nodes.numbers.set(node);
        }
        return nodes != null;
    }

    void noteJob(QueryId query, Job job, byte[] definition) {
        Nodes nodes = byQuery.get(query);
        if (nodes != null && !job.broadcasts().isEmpty()) {
            nodes.definedBytes += definition.length;
        }
    }

    void noteHeld(QueryId query, TaskOutput piece) {
        Nodes nodes = byQuery.get(query);
        if (nodes != null && piece.content() instanceof TaskOutput.Held held) {
            nodes.heldBytes += held.bytes();
        }
    }

    private void tell(Nodes nodes, Message news, long withinNanos) {
        nodes.numbers.stream().forEach(node -> post.sendWithin(withinNanos, node, news));
    }
}
