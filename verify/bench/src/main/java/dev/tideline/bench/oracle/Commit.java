package dev.tideline.bench.oracle;

/**
 * Some consecutive events that were sent as one commit. Times are nanoseconds on the driver's clock.
 *
 * @param sent no snapshot from before this holds it
 * @param visible every snapshot from after this does: it had been acknowledged, or seen in an answer
 */
public record Commit(long firstRow, int rows, long sent, long visible) {
    /** In place of a time: the commit's outcome is unknown. */
    public static final long NEVER = Long.MAX_VALUE;

    Commit seenAt(long time) {
        return new Commit(firstRow, rows, sent, Math.min(visible, time));
    }
}
