package dev.tideline.dataflow.shuffle;

import static dev.tideline.dataflow.host.Durations.MILLISECOND;
import static dev.tideline.dataflow.host.Durations.SECOND;

import dev.tideline.dataflow.protocol.Message;
import dev.tideline.dataflow.protocol.Outbox;
import java.util.HashMap;
import java.util.Map;

/**
 * Tells a holder that this node cannot reach from one that is only busy. However long its line of fetches, a node answers
 * a ping at once. All of this node's fetches share what is learnt. Lives on the control thread.
 */
public final class LinkProbes {
    private static final long PING_INTERVAL = 250 * MILLISECOND;

    /** Silence is counted in pings, so that a pause of this node's own is not held against the holder. */
    private static final int MOST_UNANSWERED = 16;

    /** A link that nobody has asked about for so long may have been mended. */
    private static final long LAPSE = 2 * SECOND;

    private static final class Link {
        long pingedAt;
        int unanswered;
    }

    private final Outbox post;
    private final Map<Integer, Link> links = new HashMap<>();

    LinkProbes(Outbox post) {
        this.post = post;
    }

    /** The node has answered a ping or a fetch, so the link works both ways. */
    public void answered(int node) {
        if (links.get(node) instanceof Link link) {
            link.unanswered = 0;
        }
    }

    /** Call often while a fetch is late. Returns whether the holder has answered nothing for seconds. */
    boolean probe(int holder) {
        long now = post.host().nanos();
        Link link = links.get(holder);
        if (link == null || now - link.pingedAt > LAPSE) {
            link = new Link();
            links.put(holder, link);
        } else if (now - link.pingedAt < PING_INTERVAL) {
            return link.unanswered > MOST_UNANSWERED;
        }
        link.pingedAt = now;
        link.unanswered++;
        post.send(holder, new Message.Ping(now));
        return link.unanswered > MOST_UNANSWERED;
    }
}
