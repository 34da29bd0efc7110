package dev.tideline.cli.client;

import dev.tideline.server.wire.WireMessage;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** What a client has sent for one ReadyForQuery, kept until that comes. It is looked into only if its node fails. */
final class OpenRequest {
    private static final int MOST_BYTES = 1 << 20;

    /** The most that it may have done, in rising order. */
    enum Effect {
        /** Nothing that outlasts its node. */
        READS,
        WRITES,
        /** It may have begun a block or set a load id, on which later statements would rely. So may whatever is not known. */
        TIES
    }

    /**
     * @param mayWrite whether it may have changed anything beyond its session. What cannot move need not have.
     * @param resumesMidway whether another node can add to rows that have come
     */
    record Content(Effect effect, boolean mayWrite, boolean resumesMidway) {
        static final Content UNKNOWN = new Content(Effect.TIES, true, false);
    }

    final long startedNanos = System.nanoTime();
    private final List<WireMessage> messages = new ArrayList<>();
    private long bytes;
    private boolean complete;
    private boolean abandoned;

    void add(WireMessage message) {
        bytes += message.body().length + Long.BYTES;
        if (bytes <= MOST_BYTES) {
            messages.add(message);
        }
        complete = message.type() == 'Q' || message.type() == 'S';
    }

    boolean isComplete() {
        return complete;
    }

    /** It has been cancelled, or is otherwise not to be sent again. */
    void abandon() {
        abandoned = true;
    }

    boolean isAbandoned() {
        return abandoned;
    }

    List<WireMessage> messages() {
        return messages;
    }

    /** @param prepared all that each of the session's statements may be, by name. It adds its own, though a Parse may fail. */
    Content content(Map<String, Set<String>> prepared) {
        RequestReading reading = read(prepared);
        return bytes > MOST_BYTES ? Content.UNKNOWN : reading.content();
    }

    /** Likewise. */
    RequestReading read(Map<String, Set<String>> prepared) {
        RequestReading reading = new RequestReading(prepared);
        messages.forEach(reading::read);
        return reading;
    }
}
