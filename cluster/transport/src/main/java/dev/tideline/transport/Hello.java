package dev.tideline.transport;

import dev.tideline.columns.wire.Versions;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;

/**
 * The first frame each way on a connection. Builds of every version must read as far as the version, so it has no {@link
 * FrameHeader}: only a length and a zero go before it, and its checksum comes last.
 *
 * @param incarnation differs each time that the sender starts
 * @param catalog what the sender {@linkplain Transport#belongTo belongs to}, or 0 while it has no catalog
 */
record Hello(String cluster, int from, int to, long incarnation, Lane lane, long catalog) {
    /** Stands for a node that has no number yet. */
    static final int STRANGER = -1;

    static final int MAX_BYTES = 1024;
    static final int PREFIX_BYTES = 5;
    private static final int MAGIC = 0x54494445;
    private static final int FIXED_BYTES = 33;

    Hello naming(long catalog) {
        return new Hello(cluster, from, to, incarnation, lane, catalog);
    }

    byte[] encode() {
        byte[] name = cluster.getBytes(StandardCharsets.UTF_8);
        ByteBuffer out = ByteBuffer.allocate(FIXED_BYTES + name.length + Integer.BYTES)
                .putInt(MAGIC)
                .putInt(Versions.WIRE)
                .putInt(from)
                .putInt(to)
                .putLong(incarnation)
                .put((byte) lane.ordinal())
                .putLong(catalog)
                .put(name);
        return out.putInt(FrameHeader.checksum(out.array(), out.position())).array();
    }

    byte[] frame() {
        byte[] body = encode();
        return ByteBuffer.allocate(PREFIX_BYTES + body.length)
                .putInt(body.length)
                .put((byte) 0)
                .put(body)
                .array();
    }

    static int lengthIn(byte[] prefix) throws IOException {
        int length = ByteBuffer.wrap(prefix).getInt();
        if (length < 0 || length > MAX_BYTES) {
            throw new RefusedException("it sent a frame of " + length + " bytes");
        }
        return length;
    }

    static Hello decode(byte[] bytes) throws IOException {
        ByteBuffer in = ByteBuffer.wrap(bytes);
        if (bytes.length < 2 * Integer.BYTES || in.getInt() != MAGIC) {
            throw new RefusedException("it is not a Tideline node");
        }
        int version = in.getInt();
        if (version != Versions.WIRE) {
            throw new RefusedException("it speaks version " + version + ", and we speak " + Versions.WIRE);
        }
        int checked = bytes.length - Integer.BYTES;
        if (checked < FIXED_BYTES || in.getInt(checked) != FrameHeader.checksum(bytes, checked)) {
            throw new RefusedException("its greeting was damaged on its way");
        }
        String cluster = new String(bytes, FIXED_BYTES, checked - FIXED_BYTES, StandardCharsets.UTF_8);
        return new Hello(cluster, in.getInt(), in.getInt(), in.getLong(), lane(in.get()), in.getLong());
    }

    private static Lane lane(byte number) throws RefusedException {
        if (number < 0 || number >= Lane.values().length) {
            throw new RefusedException("it wants lane " + number);
        }
        return Lane.values()[number];
    }

    /** The other end is not who, or what, it should be. */
    static final class RefusedException extends IOException {
        RefusedException(String reason) {
            super(reason);
        }
    }
}
