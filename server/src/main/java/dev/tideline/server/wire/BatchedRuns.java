package dev.tideline.server.wire;

import dev.tideline.columns.SqlException;
import dev.tideline.server.session.Repeats;
import dev.tideline.sql.Planner.Parameter;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.NoSuchElementException;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The {@link Repeats} of one Execute, read from the messages that wait behind it: a Bind of the unnamed portal, perhaps a Describe,
 * and an Execute for each. One is offered only if another Bind follows it, since the last of a batch may have to commit.
 * Nothing is consumed until it is {@linkplain #answer answered}. For the session's thread.
 */
final class BatchedRuns implements Repeats {
    /** @param end how many of the waiting bytes it and those before it take */
    private record Run(List<Parameter> values, boolean isDescribed, int end) {}

    private final MessageReader in;
    private final Function<WireMessage, @Nullable List<Parameter>> decoder;

    /** No more had arrived when the statement began, and so before its snapshot. */
    private final int arrivedBytes;

    private final List<Run> found = new ArrayList<>();
    private boolean hasFoundAll;
    private int taken;

    /** @param decoder is given a Bind, after the name of its portal. It gives null if that is not simply another run. */
    BatchedRuns(MessageReader in, Function<WireMessage, @Nullable List<Parameter>> decoder) {
        this.in = in;
        this.decoder = decoder;
        this.arrivedBytes = in.waitingBytes();
    }

    @Override
    public Iterable<List<Parameter>> values() {
        return () -> new Iterator<>() {
            private int next;

            @Override
            public boolean hasNext() {
                return next < found.size() || findAnother();
            }

            @Override
            public List<Parameter> next() {
                if (!hasNext()) {
                    throw new NoSuchElementException();
                }
                return found.get(next++).values();
            }
        };
    }

    @Override
    public void take(int count) {
        taken = count;
    }

    @Override
    public int taken() {
        return taken;
    }

    /** How many were decoded in vain. */
    int declined() {
        return found.size() - taken;
    }

    /** Consumes those that were taken, and replies as if each had run. */
    void answer(MessageWriter out, Replies replies) {
        for (Run run : found.subList(0, taken)) {
            out.begin('2').end();
            if (run.isDescribed()) {
                replies.noData();
            }
            replies.complete("INSERT 0 1");
        }
        in.skipWaiting(taken == 0 ? 0 : found.get(taken - 1).end());
    }

    private boolean findAnother() {
        try {
            hasFoundAll = hasFoundAll
                    || !tryToFind(found.isEmpty() ? 0 : found.getLast().end());
        } catch (SqlException _) {
            // The usual way raises it again, in its turn.
            hasFoundAll = true;
        }
        return !hasFoundAll;
    }

    private boolean tryToFind(int start) {
        WireMessage bind = in.peek(start, arrivedBytes);
        if (bind == null || bind.type() != 'B' || bind.character() != 0) {
            return false;
        }
        int at = start + bind.wireBytes();
        WireMessage next = in.peek(at, arrivedBytes);
        boolean isDescribed = false;
        if (next != null && next.type() == 'D' && next.character() == 'P' && next.character() == 0) {
            isDescribed = true;
            at += next.wireBytes();
            next = in.peek(at, arrivedBytes);
        }
        if (next == null || next.type() != 'E' || next.character() != 0 || next.length() != 1 + Integer.BYTES) {
            return false;
        }
        at += next.wireBytes();
        List<Parameter> values = at < arrivedBytes && in.peekType(at) == 'B' ? decoder.apply(bind) : null;
        return values != null && found.add(new Run(values, isDescribed, at));
    }
}
