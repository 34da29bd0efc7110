package dev.tideline.operators.key;

import dev.tideline.operators.state.Room;

/**
 * Open addressing from well-mixed 32-bit tags to groups. A slot is one long, the tag above the group
 * plus one, so a probe reads one cache line and growing needs no keys. Different keys may share a
 * tag: whoever probes decides whether a candidate is the right one.
 */
final class TagIndex {
    private static final int MAX_SLOTS = 1 << 30;

    private long[] slots;
    private int shift;
    private int size;

    TagIndex(int expectedSize) {
        allocate(Math.max(16, 4L * Integer.highestOneBit(expectedSize)));
    }

    /**
     * For each tag, the group in its first slot if the tag there is the same, or else ABSENT. No
     * branch depends on what is loaded, so the cache misses of many rows overlap.
     */
    void firstCandidates(int[] tags, int count, int[] groups) {
        long[] slots = this.slots;
        int shift = this.shift;
        for (int i = 0; i < count; i++) {
            int tag = tags[i];
            long entry = slots[tag >>> shift];
            long difference = (entry >>> 32) ^ Integer.toUnsignedLong(tag);
            groups[i] = ((int) entry - 1) | (int) (-difference >> 63);
        }
    }

    /** The first slot for this tag that is empty or holds a candidate. */
    int first(int tag) {
        return seek(tag >>> shift, tag);
    }

    int next(int slot, int tag) {
        return seek((slot + 1) & (slots.length - 1), tag);
    }

    /** The candidate in a slot, or ABSENT if it is empty. */
    int group(int slot) {
        return (int) slots[slot] - 1;
    }

    /** Fills the empty slot at which a search for this tag ended. */
    void put(int slot, int tag, int group) {
        slots[slot] = (long) tag << 32 | (group + 1);
        if (++size > slots.length >> 1) {
            grow();
        }
    }

    /** Adds a group whose key is known to be new. */
    void add(int tag, int group) {
        put(emptySlot(tag), tag, group);
    }

    long retainedBytes() {
        return 8L * slots.length;
    }

    private int seek(int slot, int tag) {
        long entry;
        while ((entry = slots[slot]) != 0 && (int) (entry >>> 32) != tag) {
            slot = (slot + 1) & (slots.length - 1);
        }
        return slot;
    }

    private int emptySlot(int tag) {
        int slot = tag >>> shift;
        while (slots[slot] != 0) {
            slot = (slot + 1) & (slots.length - 1);
        }
        return slot;
    }

    /** Slots are in the order of their tags' top bits, so this reads and writes almost sequentially. */
    private void grow() {
        long[] old = slots;
        allocate(2L * old.length);
        for (long entry : old) {
            if (entry != 0) {
                slots[emptySlot((int) (entry >>> 32))] = entry;
            }
        }
    }

    private void allocate(long length) {
        if (length > MAX_SLOTS) {
            throw Room.exhausted();
        }
        slots = new long[(int) length];
        shift = Integer.numberOfLeadingZeros(slots.length) + 1;
    }
}
