package dev.tideline.server.session;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.SequenceInputStream;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The data of a COPY FROM, which is kept while it is small, so that the statement can begin again on another node. */
final class KeptCopy extends InputStream {
    private final InputStream fromClient;
    private final Runnable beforeReading;

    /** Null once there is too much, or a read has failed. */
    private @Nullable ByteArrayOutputStream kept = new ByteArrayOutputStream();

    private boolean isReading;
    private boolean hasEnded;

    KeptCopy(InputStream fromClient, Runnable beforeReading) {
        this.beforeReading = beforeReading;
        this.fromClient = fromClient;
    }

    /** Not in the middle of a read, which may have taken half of a message. */
    boolean canRewind() {
        return kept != null && !isReading;
    }

    /** All of the data, from its start. This stream must not be read again. */
    InputStream rewound() {
        var start = new ByteArrayInputStream(Objects.requireNonNull(kept).toByteArray());
        kept = null;
        return hasEnded ? start : new SequenceInputStream(start, fromClient);
    }

    @Override
    public int read() throws IOException {
        byte[] one = new byte[1];
        return readNBytes(one, 0, 1) == 0 ? -1 : Byte.toUnsignedInt(one[0]);
    }

    @Override
    public int read(byte[] into, int offset, int length) throws IOException {
        beforeReading.run();
        // It stays set if the read fails.
        isReading = true;
        int count = fromClient.read(into, offset, length);
        isReading = false;
        if (count < 0) {
            hasEnded = true;
        } else if (kept != null && kept.size() + count < StandIn.MAX_COPY_BYTES) {
            kept.write(into, offset, count);
        } else {
            kept = null;
        }
        return count;
    }

    @Override
    public int available() throws IOException {
        beforeReading.run();
        isReading = true;
        int count = fromClient.available();
        isReading = false;
        return count;
    }
}
