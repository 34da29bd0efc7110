package dev.tideline.transport;

import dev.tideline.columns.wire.Versions;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;

/**
 * The first frame each way on a connection.
 *
 * @param incarnation differs each time that the sender starts
 */
record Hello(String cluster, int from, int to, long incarnation, boolean bulk) {
    /** Stands for a node that has no number yet. */
    static final int STRANGER = -1;

    static final int MAX_BYTES = 1024;
    private static final int MAGIC = 0x54494445;
    private static final int FIXED_BYTES = 25;

    byte[] encode() {
        byte[] name = cluster.getBytes(StandardCharsets.UTF_8);
        return ByteBuffer.allocate(FIXED_BYTES + name.length)
                .putInt(MAGIC)
                .putInt(Versions.WIRE)
                .putInt(from)
                .putInt(to)
                .putLong(incarnation)
                .put((byte) (bulk ? 1 : 0))
                .put(name)
                .array();
    }

    static Hello decode(byte[] bytes) throws IOException {
        ByteBuffer in = ByteBuffer.wrap(bytes);
        if (bytes.length < FIXED_BYTES || in.getInt() != MAGIC) {
            throw new RefusedException("it is not a Tideline node");
        }
        int version = in.getInt();
        if (version != Versions.WIRE) {
            throw new RefusedException("it speaks version " + version + ", and we speak " + Versions.WIRE);
        }
        String cluster = new String(bytes, FIXED_BYTES, bytes.length - FIXED_BYTES, StandardCharsets.UTF_8);
        return new Hello(cluster, in.getInt(), in.getInt(), in.getLong(), in.get() != 0);
    }

    /** The other end is not who, or what, it should be. */
    static final class RefusedException extends IOException {
        RefusedException(String reason) {
            super(reason);
        }
    }
}
