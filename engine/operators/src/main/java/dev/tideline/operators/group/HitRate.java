package dev.tideline.operators.group;

import dev.tideline.columns.Batch;
import java.util.Arrays;

/**
 * Tells when looking rows up among a fixed set of groups has stopped paying: few find theirs, and no one key is so frequent
 * that its rows would swamp a reducer. It goes on sampling, since the rows may change.
 */
final class HitRate {
    private static final int SAMPLE_ROWS = Batch.USUAL_ROWS;
    private static final int SKIPPED_PER_SAMPLED = 15;

    /** A lookup, and the sorting out that follows it, costs about this part of what shuffling a row does. */
    private static final double GOOD_SHARE = 0.25;

    /** Groups share counters, so a few hits on one mean nothing. */
    private static final int HOT_HITS = 8;

    private final int[] hitsByGroup = new int[SAMPLE_ROWS];
    private long sampled;
    private long hits;
    private int mostHits;
    private long toSkip;

    /** Whether the next rows should pass without being looked up. */
    boolean skips(int rows) {
        boolean skips = toSkip > 0;
        toSkip -= skips ? rows : 0;
        return skips;
    }

    /** @param groups begins with those of the rows that found one */
    void note(int[] groups, int found, int rows) {
        for (int i = 0; i < found && mostHits < HOT_HITS; i++) {
            mostHits = Math.max(mostHits, ++hitsByGroup[groups[i] % SAMPLE_ROWS]);
        }
        hits += found;
        sampled += rows;
        if (sampled >= SAMPLE_ROWS) {
            toSkip = hits < GOOD_SHARE * sampled && mostHits < HOT_HITS ? SKIPPED_PER_SAMPLED * sampled : 0;
            Arrays.fill(hitsByGroup, 0);
            sampled = 0;
            hits = 0;
            mostHits = 0;
        }
    }
}
