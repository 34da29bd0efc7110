package dev.tideline.dataflow.health;

import static dev.tideline.dataflow.host.Durations.MILLISECOND;

/**
 * Tells a node that is throttled from one that has paused for its collector. Both fall silent. But after a collection
 * the next ping is answered at once, while a node that gets only a slice of each period, as under a processor quota,
 * has stopped again by then. So it takes two pauses, with no prompt answer between them.
 */
final class Stutter {
    private static final long PAUSE = 35 * MILLISECOND;

    /** A ping this soon after a pause may catch the same slice, and so a prompt answer proves nothing. */
    static final long SLICE = 10 * MILLISECOND;

    /** Pauses further apart than this have nothing to do with each other. */
    private static final long MEMORY = 200 * MILLISECOND;

    /** An answer that is no later than this shows that neither the node nor the way to it is overloaded. */
    private static final long PROMPT = 20 * MILLISECOND;

    /** One collection in the last dozen answers stays below this share. */
    private static final double MOST_LATE_WHEN_CALM = 0.2;

    private int pauses;

    /** The node itself says that one of these pauses was no collection, and no delay in the network. */
    private boolean admitted;

    private long latency;
    private long answeredAt = Long.MIN_VALUE;

    /** A moving average, in which pings that waited through the same pause count once. Calm has to be shown first. */
    private double lateShare = 2 * MOST_LATE_WHEN_CALM;

    private long pauseEndedAt = Long.MIN_VALUE / 2;
    private long heardAt;

    Stutter(long now) {
        heardAt = now;
    }

    /**
     * Any message ends a pause, since a throttled node may need many slices to get to a ping.
     *
     * @param unanswered for how long a ping has been waiting, or zero
     */
    void heard(long unanswered, long now) {
        long silence = silence(unanswered, now);
        if (silence > PAUSE) {
            admitted &= followsPause(silence, now);
            pauses = followsPause(silence, now) ? pauses + 1 : 1;
            pauseEndedAt = now;
        }
        heardAt = now;
    }

    /** The node says that it was stopped until just now. */
    void admit(long now) {
        admitted = true;
        pauses = Math.max(1, pauses);
        pauseEndedAt = now;
    }

    boolean hasAdmitted() {
        return admitted;
    }

    /** Returns whether this shows that the pause which has just ended was a lone one, as for a collection. */
    boolean answered(long sentAt, long now) {
        latency = now - sentAt;
        if (sentAt >= answeredAt) {
            lateShare += ((latency > PROMPT ? 1 : 0) - lateShare) / 8;
            answeredAt = now;
        }
        if (now - sentAt > PAUSE || sentAt - pauseEndedAt <= SLICE) {
            return false;
        }
        boolean wasLone = pauses == 1 && sentAt - pauseEndedAt < PAUSE + SLICE;
        pauses = 0;
        admitted = false;
        return wasLone;
    }

    boolean isCalm(long unanswered) {
        return latency <= PROMPT && unanswered <= PAUSE && lateShare < MOST_LATE_WHEN_CALM;
    }

    boolean hasPausedLately(long now) {
        return now - pauseEndedAt < MEMORY;
    }

    boolean hasPaused() {
        return pauses > 0;
    }

    /** Whether a silence that goes on, or begins now, would follow its last pause. */
    boolean maySoonStutter(long unanswered, long now) {
        return followsPause(silence(unanswered, now), now);
    }

    boolean isStuttering(long unanswered, long now) {
        long silence = silence(unanswered, now);
        return followsPause(silence, now) && (pauses > 1 || silence > (admitted ? PROMPT : PAUSE));
    }

    long silence(long unanswered, long now) {
        return Math.min(unanswered, now - heardAt);
    }

    private boolean followsPause(long silence, long now) {
        return pauses > 0 && now - silence - pauseEndedAt < MEMORY;
    }
}
