package dev.tideline.operators.key;

import dev.tideline.columns.Cancellation;
import dev.tideline.operators.state.Crew;
import java.util.Arrays;

/**
 * Numbers the keys of rows that are all at hand. They are dealt into piles by their tags, and each pile fills its own
 * stretch of one index. So its slots are in the processor's cache, and any core can take any pile.
 *
 * @param firstRows begins with the first row of each group
 */
@SuppressWarnings("ArrayRecordComponent") // It is never compared.
record BulkNumbering(TagIndex index, int groups, int[] firstRows) {
    /** For rows whose tags are equal. Any thread may ask. */
    interface SameKey {
        boolean test(int row, int other);
    }

    private static final int SLOTS_PER_PILE = 1 << 15;
    private static final int ROWS_PER_CHORE = 1 << 16;

    /** Marks a row that met the end of its pile's stretch, and must wait until the next is filled. */
    private static final int PUT_OFF = -2;

    /** Writes each row's group, in the order of first appearance. */
    static BulkNumbering of(int[] tags, int count, SameKey same, int[] groups, Crew crew) {
        TagIndex index = new TagIndex(count);
        int piles = Math.max(1, index.slotCount() / SLOTS_PER_PILE);
        long[] dealt = new long[count];
        int[][] ends = new int[Math.ceilDiv(count, ROWS_PER_CHORE)][];
        crew.runAll(ends.length, block -> ends[block] = deal(tags, block * ROWS_PER_CHORE, count, piles, dealt));

        // Until the groups are renumbered, each is known by its first row.
        Arrays.setAll(groups, row -> row);
        crew.runAll(piles, pile -> {
            Cancellation.check();
            int endSlot = (pile + 1) * (index.slotCount() / piles);
            index.warmUpEmpty(pile * (index.slotCount() / piles), endSlot);
            for (int block = 0; block < ends.length; block++) {
                int from = pile == 0 ? block * ROWS_PER_CHORE : ends[block][pile - 1];
                fill(index, dealt, from, ends[block][pile], endSlot, same, groups);
            }
        });
        int[] firstRows = new int[count];
        int size = 0;
        for (int row = 0; row < count; row++) {
            int first = groups[row] == PUT_OFF ? index.claim(tags[row], row, Integer.MAX_VALUE, same) : groups[row];
            firstRows[size] = row;
            groups[row] = first == row ? size++ : groups[first];
        }
        index.finishClaims(size, size == count ? null : groups);
        return new BulkNumbering(index, size, firstRows);
    }

    /** Sorts one block's rows by their piles, each as its tag above its number. Returns where each pile ends. */
    private static int[] deal(int[] tags, int from, int count, int piles, long[] dealt) {
        int to = Math.min(count, from + ROWS_PER_CHORE);
        int[] next = new int[piles + 1];
        next[0] = from;
        for (int row = from; row < to; row++) {
            next[pileOf(tags[row], piles) + 1]++;
        }
        for (int pile = 1; pile < piles; pile++) {
            next[pile] += next[pile - 1];
        }
        for (int row = from; row < to; row++) {
            dealt[next[pileOf(tags[row], piles)]++] = (long) tags[row] << Integer.SIZE | row;
        }
        return next;
    }

    private static int pileOf(int tag, int piles) {
        return (int) ((Integer.toUnsignedLong(tag) * piles) >>> Integer.SIZE);
    }

    private static void fill(TagIndex index, long[] dealt, int from, int to, int endSlot, SameKey same, int[] groups) {
        for (int at = from; at < to; at++) {
            int row = (int) dealt[at];
            int first = index.claim((int) (dealt[at] >>> Integer.SIZE), row, endSlot, same);
            if (first != row) {
                groups[row] = first == GroupHashTable.ABSENT ? PUT_OFF : first;
            }
        }
    }
}
