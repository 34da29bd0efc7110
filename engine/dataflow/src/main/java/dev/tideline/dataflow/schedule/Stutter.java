package dev.tideline.dataflow.schedule;

import static dev.tideline.dataflow.host.Durations.MILLISECOND;

/**
 * Tells a node that is throttled from one that has paused for its collector. Both answer a ping late. But after a
 * collection the next ping is answered at once, while a node that gets only a slice of each period, as under a
 * processor quota, has stopped again by then.
 */
final class Stutter {
    private static final long LATE = 35 * MILLISECOND;

    /** A ping this soon after a late answer may catch the same slice, and so proves nothing. */
    private static final long SLICE = 10 * MILLISECOND;

    /** Pauses further apart than this have nothing to do with each other. */
    private static final long MEMORY = 200 * MILLISECOND;

    private int lateInARow;
    private long lastAnswerAt = Long.MIN_VALUE / 2;

    void answered(long sentAt, long now) {
        boolean late = now - sentAt > LATE;
        // Pings that waited through the same pause count once.
        if (sentAt < lastAnswerAt || !late && lateInARow > 0 && sentAt - lastAnswerAt < SLICE) {
            return;
        }
        lateInARow = !late ? 0 : sentAt - lastAnswerAt > MEMORY ? 1 : lateInARow + 1;
        lastAnswerAt = now;
    }

    boolean wasLate() {
        return lateInARow > 0;
    }

    /** @param silence for how long a ping has now gone unanswered */
    boolean isStuttering(long silence, long now) {
        return lateInARow + (silence > LATE ? 1 : 0) >= 2 && now - silence - lastAnswerAt < MEMORY;
    }
}
