package dev.tideline.server.wire;

import dev.tideline.columns.SqlException;
import dev.tideline.columns.SqlState;
import dev.tideline.server.session.Interruption;
import java.io.IOException;
import java.io.InputStream;
import java.net.ProtocolException;

/** The data of a COPY FROM. Only CopyDone ends it: a lost client is an error, so half a load is never saved. */
final class CopyStream extends InputStream {
    private static final int MOMENT_MILLIS = 5;

    private final MessageReader in;
    private final Interruption interruption;
    private boolean done;

    CopyStream(MessageReader in, Interruption interruption) {
        this.in = in;
        this.interruption = interruption;
    }

    @Override
    public int read() throws IOException {
        byte[] one = new byte[1];
        return read(one, 0, 1) < 0 ? -1 : one[0] & 0xFF;
    }

    @Override
    public int read(byte[] target, int offset, int length) throws IOException {
        if (length == 0) {
            return 0;
        }
        do {
            interruption.check();
        } while (!awaitData(Interruption.CHECK_MILLIS));
        return done ? -1 : in.readData(target, offset, length);
    }

    /** Zero if the client has fallen silent. It waits a moment, since a busy client also leaves gaps. */
    @Override
    public int available() throws IOException {
        return awaitData(MOMENT_MILLIS) && !done ? 1 : 0;
    }

    /** Whether data, or its end, came in time. */
    private boolean awaitData(int millis) throws IOException {
        while (!done) {
            if (!in.awaitMessage(millis)) {
                return false;
            }
            if (in.hasUnreadData()) {
                return true;
            }
            interruption.check();
            if (in.nextInCopy().orElse(null) instanceof WireMessage message) {
                take(message);
            }
        }
        return true;
    }

    private void take(WireMessage message) throws ProtocolException {
        switch (message.type()) {
            case 'c' -> done = true;
            case 'f' -> throw new SqlException(SqlState.CANCELLED, "COPY from stdin failed: " + message.string());
            case 'H', 'S' -> {
                // Drivers send these after any Execute, before they know that it is a COPY.
            }
            default -> throw new ProtocolException("message type " + (int) message.type() + " during COPY");
        }
    }
}
