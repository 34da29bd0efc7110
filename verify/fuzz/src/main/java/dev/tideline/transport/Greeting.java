package dev.tideline.transport;

import java.nio.ByteBuffer;

/** The bytes with which a node opens a connection, and then an empty message. */
public final class Greeting {
    private Greeting() {}

    public static byte[] of(Transport sender, int receiver) {
        byte[] hello = sender.link(receiver, true).hello().encode();
        return ByteBuffer.allocate(2 * Connection.HEADER_BYTES + hello.length)
                .putInt(hello.length)
                .put((byte) 0)
                .put(hello)
                .array();
    }
}
