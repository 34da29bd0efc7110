package dev.tideline.transport;

import java.nio.ByteBuffer;

/** The bytes with which a node opens a connection, and then an empty message. */
public final class Greeting {
    private Greeting() {}

    public static byte[] of(Transport sender, int receiver) {
        byte[] hello = sender.link(receiver, Lane.BULK).hello().frame();
        return ByteBuffer.allocate(hello.length + FrameHeader.BYTES)
                .put(hello)
                .put(FrameHeader.frame(new byte[0]))
                .array();
    }
}
