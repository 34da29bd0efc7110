package dev.tideline.dataflow.simulation;

import java.util.BitSet;

/** What one node has sent and received, and under {@link Overheads} what it has spent. */
public final class Traffic {
    private final BitSet peers = new BitSet();
    private long messages;
    private long packets;
    private long bytes;
    private long steps;
    private long longestDecision;
    private long controlNanos;
    private long scanNanos;
    private long[] profile;

    public long messages() {
        return messages;
    }

    public long packets() {
        return packets;
    }

    public long bytes() {
        return bytes;
    }

    /** Each would need a connection. */
    public long peers() {
        return peers.cardinality();
    }

    /** Of all its decisions. */
    public long steps() {
        return steps;
    }

    /** In steps. */
    public long longestDecision() {
        return longestDecision;
    }

    public long controlNanos() {
        return controlNanos;
    }

    public long scanNanos() {
        return scanNanos;
    }

    /** Its decisions' steps by method, or null unless it was {@linkplain SimulatedNode#profile asked for}. */
    public long[] profile() {
        return profile;
    }

    void profileInto(long[] counts) {
        profile = counts;
    }

    void countDecision(long itsSteps) {
        steps += itsSteps;
        longestDecision = Math.max(longestDecision, itsSteps);
    }

    void countControl(long nanos) {
        controlNanos += nanos;
    }

    void countScan(long nanos) {
        scanNanos += nanos;
    }

    void count(int peer, byte[] message, boolean sharesAPacket) {
        packets += sharesAPacket ? 0 : 1;
        peers.set(peer);
        messages++;
        bytes += message.length;
    }
}
