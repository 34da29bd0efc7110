package dev.tideline.dataflow.simulation;

/**
 * What coordination costs a node, beside the {@link Costs} of its rows. It is all paid by the control thread, which goes
 * ahead of a task on the same core.
 *
 * @param nanosPerMessage at each end
 * @param nanosPerStep for each of a decision's {@link Steps}, and each byte of a message
 * @param nanosPerHandshake at each end, for the first message between two nodes
 * @param connectNanos the longest that this message, and those behind it, wait besides
 */
public record Overheads(
        long nanosPerMessage, long nanosPerDecision, long nanosPerStep, long nanosPerHandshake, long connectNanos) {
    /** About what one-core virtual machines pay, with TLS and tunnels. The price of a message was measured on 200. */
    public static final Overheads SMALL_MACHINES = new Overheads(250_000, 10_000, 20, 3_000_000, 5_000_000);

    public Overheads connectingWithin(long nanos) {
        return new Overheads(nanosPerMessage, nanosPerDecision, nanosPerStep, nanosPerHandshake, nanos);
    }
}
