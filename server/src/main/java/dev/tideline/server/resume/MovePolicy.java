package dev.tideline.server.resume;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

/**
 * When a read that is under way should start over on another node. That throws its work away, so the longer it has run,
 * the longer it bears with a node that may recover.
 */
public final class MovePolicy {
    /** A cluster stands two crashes. A third node that dies under one query may have died of it. */
    public static final int MOST_LOSSES = 2;

    /** If a third node falters under one read, they may all do so in turn, and it would start over for ever. */
    public static final int MOST_MOVES_BY_CHOICE = 2;

    private static final int SHARE_OF_AGE = 8;
    private static final long SHORTEST_SILENCE_NANOS = MILLISECONDS.toNanos(500);
    private static final long LONGEST_SILENCE_NANOS = MILLISECONDS.toNanos(5000);

    /** About how long a node takes to find itself slow. */
    private static final long UNNOTICED_NANOS = MILLISECONDS.toNanos(300);

    private MovePolicy() {}

    public static boolean leavesSlowNode(long slowForNanos, long ageNanos) {
        return slowForNanos > 0 && slowForNanos + UNNOTICED_NANOS >= ageNanos / SHARE_OF_AGE;
    }

    /** Then even a read that has used up its moves leaves. */
    public static boolean isAsGoodAsLost(long silentForNanos) {
        return silentForNanos >= LONGEST_SILENCE_NANOS;
    }

    public static boolean leavesSilentNode(long silentForNanos, long ageNanos) {
        return silentForNanos >= Math.clamp(ageNanos / SHARE_OF_AGE, SHORTEST_SILENCE_NANOS, LONGEST_SILENCE_NANOS);
    }
}
