package dev.tideline.operators.key;

import dev.tideline.operators.state.Room;

/** One thread's working space for a batch of lookups. */
final class Scratch {
    int[] tags = Room.NO_INTS;
    int[] rows = Room.NO_INTS;

    void ensure(int count) {
        if (tags.length < count) {
            tags = new int[Math.max(count, 2 * tags.length)];
            rows = new int[tags.length];
        }
    }

    void clear() {
        tags = Room.NO_INTS;
        rows = Room.NO_INTS;
    }

    /** Lists in {@link #rows} those that have no group yet, and returns how many they are. */
    int listUnsettled(int[] groups, int count) {
        int[] rows = this.rows;
        int listed = 0;
        for (int row = 0; row < count; row++) {
            rows[listed] = row;
            listed += groups[row] >>> 31;
        }
        return listed;
    }
}
