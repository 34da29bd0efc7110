package dev.tideline.transport;

import java.io.IOException;

/** A call got no answer. The peer may or may not have acted on it. */
public final class CallException extends IOException {
    CallException(int node, String reason) {
        super("node " + node + ": " + reason);
    }

    /** The trace would show only the network thread. */
    @Override
    public Throwable fillInStackTrace() {
        return this;
    }
}
