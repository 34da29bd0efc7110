package dev.tideline.transport;

/** Takes messages on the network thread, so it must not block. */
@FunctionalInterface
public interface Receiver {
    void receive(int from, byte[] message);
}
