package dev.tideline.server.wire;

import dev.tideline.columns.SqlException;
import dev.tideline.columns.SqlState;
import dev.tideline.server.session.Interruption;
import java.io.IOException;
import java.io.InputStream;
import java.net.ProtocolException;

/** The data of a COPY FROM. Only CopyDone ends it: a lost client is an error, so half a load is never saved. */
final class CopyStream extends InputStream {
    private final MessageReader in;
    private final Interruption interruption;
    private byte[] data = {};
    private int position;
    private boolean done;

    CopyStream(MessageReader in, Interruption interruption) {
        this.in = in;
        this.interruption = interruption;
    }

    @Override
    public int read() throws IOException {
        return fill() ? data[position++] & 0xFF : -1;
    }

    @Override
    public int read(byte[] target, int offset, int length) throws IOException {
        if (length == 0) {
            return 0;
        }
        if (!fill()) {
            return -1;
        }
        int count = Math.min(length, data.length - position);
        System.arraycopy(data, position, target, offset, count);
        position += count;
        return count;
    }

    private boolean fill() throws IOException {
        while (position == data.length && !done) {
            interruption.check();
            if (in.awaitMessage(Interruption.CHECK_MILLIS)) {
                take(in.next());
            }
        }
        return !done;
    }

    private void take(WireMessage message) throws ProtocolException {
        switch (message.type()) {
            case 'd' -> {
                data = message.rest();
                position = 0;
            }
            case 'c' -> done = true;
            case 'f' -> throw new SqlException(SqlState.CANCELLED, "COPY from stdin failed: " + message.string());
            case 'H', 'S' -> {
                // Drivers send these after any Execute, before they know that it is a COPY.
            }
            default -> throw new ProtocolException("message type " + (int) message.type() + " during COPY");
        }
    }
}
