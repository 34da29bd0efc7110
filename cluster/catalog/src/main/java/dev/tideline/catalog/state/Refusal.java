package dev.tideline.catalog.state;

import dev.tideline.columns.SqlException;
import dev.tideline.columns.SqlState;

/**
 * A rule's verdict on a command. It follows from the command and the catalog alone, so every node comes to it. No other
 * error does: a cancel or a full heap is one node's affair.
 */
public final class Refusal extends SqlException {
    /** Every node remembers thousands of outcomes, and a message may quote whatever names a client sent. */
    private static final int LONGEST_MESSAGE = 400;

    Refusal(SqlState state, String message) {
        super(state, message.length() > LONGEST_MESSAGE ? start(message) + "..." : message);
    }

    public Outcome outcome() {
        return new Outcome.Refused(state(), getMessage());
    }

    private static String start(String message) {
        return message.substring(0, message.offsetByCodePoints(LONGEST_MESSAGE, -1));
    }

    static void require(boolean condition, String otherwise) {
        if (!condition) {
            throw new Refusal(SqlState.INTERNAL, otherwise);
        }
    }
}
