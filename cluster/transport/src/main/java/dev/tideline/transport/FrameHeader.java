package dev.tideline.transport;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.zip.CRC32C;

/**
 * What goes before each message. TCP's own checksum is weak, and does not reach through proxies, cards and memory. The
 * header has a checksum of its own, since a damaged length would otherwise leave the reader waiting for bytes that are
 * not coming.
 */
record FrameHeader(int length, int channel, int messageChecksum) {
    static final int BYTES = 13;

    /** In place of a channel, for a {@link Hello} that is said again. */
    static final int GREETING = Channel.COUNT;

    private static final int CHECKED_BYTES = BYTES - Integer.BYTES;

    static FrameHeader of(int channel, byte[] message) {
        return new FrameHeader(message.length, channel, checksum(message, message.length));
    }

    /** The header and the message together, for a short one. */
    static byte[] frame(byte[] message) {
        return frame(0, message);
    }

    static byte[] frame(int channel, byte[] message) {
        return ByteBuffer.allocate(BYTES + message.length)
                .put(of(channel, message).encode())
                .put(message)
                .array();
    }

    byte[] encode() {
        ByteBuffer out =
                ByteBuffer.allocate(BYTES).putInt(length).put((byte) channel).putInt(messageChecksum);
        return out.putInt(checksum(out.array(), CHECKED_BYTES)).array();
    }

    static FrameHeader decode(byte[] bytes, int mostBytes) throws IOException {
        ByteBuffer in = ByteBuffer.wrap(bytes);
        var header = new FrameHeader(in.getInt(), Math.min(Byte.toUnsignedInt(in.get()), GREETING), in.getInt());
        if (in.getInt() != checksum(bytes, CHECKED_BYTES)) {
            throw new Hello.RefusedException("a message's header was damaged on its way");
        }
        if (header.length < 0 || header.length > mostBytes) {
            throw new Hello.RefusedException("it sent a frame of " + header.length + " bytes");
        }
        return header;
    }

    void verify(byte[] message) throws IOException {
        if (checksum(message, message.length) != messageChecksum) {
            throw new Hello.RefusedException("a message was damaged on its way");
        }
    }

    static int checksum(byte[] bytes, int length) {
        var crc = new CRC32C();
        crc.update(bytes, 0, length);
        return (int) crc.getValue();
    }
}
