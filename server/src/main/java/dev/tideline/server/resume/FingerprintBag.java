package dev.tideline.server.resume;

import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.io.IOException;
import java.lang.foreign.MemorySegment;

/** A multiset of 128-bit fingerprints, which is filled once and then only emptied. */
final class FingerprintBag {
    /** A slot is the two halves, and one more than their count. So zero is a slot that was never used. */
    private static final int WORDS = 3;

    private final long slots;
    private final MemorySegment table;

    FingerprintBag(long capacity, ScratchMemory memory) throws IOException {
        this.slots = capacity + capacity / 2 + 1;
        this.table = memory.allocate(slots * WORDS * Long.BYTES);
    }

    void add(long high, long low) {
        long at = find(high, low);
        table.setAtIndex(JAVA_LONG, at, high);
        table.setAtIndex(JAVA_LONG, at + 1, low);
        table.setAtIndex(JAVA_LONG, at + 2, Math.max(1, table.getAtIndex(JAVA_LONG, at + 2)) + 1);
    }

    /** Takes one copy out, and says whether there was one. */
    boolean remove(long high, long low) {
        long at = find(high, low);
        long countAndOne = table.getAtIndex(JAVA_LONG, at + 2);
        if (countAndOne > 1) {
            table.setAtIndex(JAVA_LONG, at + 2, countAndOne - 1);
        }
        return countAndOne > 1;
    }

    private long find(long high, long low) {
        for (long slot = Math.unsignedMultiplyHigh(high, slots); ; slot = slot + 1 == slots ? 0 : slot + 1) {
            long at = slot * WORDS;
            if (table.getAtIndex(JAVA_LONG, at + 2) == 0
                    || (table.getAtIndex(JAVA_LONG, at) == high && table.getAtIndex(JAVA_LONG, at + 1) == low)) {
                return at;
            }
        }
    }
}
