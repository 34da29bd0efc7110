package dev.tideline.dataflow.simulation;

import java.util.BitSet;

/** What one node has sent and received. */
public final class Traffic {
    private final BitSet peers = new BitSet();
    private long messages;
    private long bytes;

    public long messages() {
        return messages;
    }

    public long bytes() {
        return bytes;
    }

    /** Each would need a connection. */
    public long peers() {
        return peers.cardinality();
    }

    void count(int peer, byte[] message) {
        peers.set(peer);
        messages++;
        bytes += message.length;
    }
}
