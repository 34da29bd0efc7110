package dev.tideline.operators.key;

import dev.tideline.columns.Scratchpad;
import dev.tideline.operators.state.Room;

/**
 * Open addressing from well-mixed 32-bit tags to groups. A slot is one long, the tag above the group
 * plus one, so a probe reads one cache line and growing needs no keys. Different keys may share a
 * tag: whoever probes decides whether a candidate is the right one.
 */
final class TagIndex {
    private static final int MAX_SLOTS = 1 << 30;

    /** Up to this size, an index is kept very sparse. */
    private static final int CACHED_SLOTS = 1 << 15;

    /** What one of a reducer's slices needs, and half of a core's cache. An index does not grow past it in one step. */
    private static final int PILE_SLOTS = 1 << 16;

    /** Up to this size, moving entries costs more than empty slots do, so an index grows fourfold. */
    private static final int CHEAP_SLOTS = 1 << 20;

    /** So few that what their first step loaded is still in the nearest cache for the next. */
    private static final int ROWS_TOGETHER = 256;

    private static final int SLOTS_PER_LINE = 8;

    private long[] slots;
    private int sizeLimit;
    private int shift;
    private TagSieve sieve;
    private int size;

    TagIndex(int expectedSize) {
        allocate(slotsFor(expectedSize));
    }

    /** An index that takes so many entries, one at a time, without growing. */
    static TagIndex toGrowTo(int size) {
        if (size == 0) {
            return new TagIndex(0);
        }
        TagIndex index = new TagIndex(slotsFor(size) < PILE_SLOTS ? 2 * size : size);
        index.sizeLimit = index.slots.length / 2;
        return index;
    }

    /**
     * For each of the scratch's tags, the first group that has it, or ABSENT. Some hundreds of rows take one step
     * at a time together, and no branch depends on what is loaded. So their cache misses overlap, and
     * the chance length of a probe is never mispredicted.
     */
    void firstCandidates(int count, int[] groups, Scratch scratch) {
        try (Scratchpad scratchpad = Scratchpad.open()) {
            long[] entries = scratchpad.longs(Math.min(count, ROWS_TOGETHER));
            for (int from = 0; from < count; from += ROWS_TOGETHER) {
                int active = firstStep(
                        scratch.tags, from, Math.min(count - from, ROWS_TOGETHER), groups, scratch.rows, entries);
                for (int distance = 1; active > 0; distance++) {
                    active = laterStep(scratch.tags, active, groups, scratch.rows, distance);
                }
            }
        }
    }

    /**
     * For tags that are whole keys: gives each row its group, numbering new tags from the index's size
     * on. Lists the first row of each new group in the scratch, and returns how many there are.
     */
    int insertExact(int count, int[] groups, Scratch scratch) {
        int[] tags = scratch.tags;
        int[] rows = scratch.rows;
        int unsettled;
        if (slots.length <= CACHED_SLOTS) {
            unsettled = settleAtHome(tags, count, groups, rows);
        } else {
            firstCandidates(count, groups, scratch);
            unsettled = scratch.listUnsettled(groups, count);
        }
        int added = 0;
        for (int i = 0; i < unsettled; i++) {
            int row = rows[i];
            int slot = first(tags[row]);
            int group = group(slot);
            if (group == GroupHashTable.ABSENT) {
                group = size;
                put(slot, tags[row], group);
                rows[added++] = row;
            }
            groups[row] = group;
        }
        return added;
    }

    /** In a small, sparse index nearly every key is in its first slot, so a branch costs least. Lists the rest. */
    private int settleAtHome(int[] tags, int count, int[] groups, int[] rows) {
        long[] slots = this.slots;
        int shift = this.shift;
        int unsettled = 0;
        for (int row = 0; row < count; row++) {
            int tag = tags[row];
            long entry = slots[tag >>> shift];
            groups[row] = (int) entry - 1;
            if ((int) (entry >>> 32) != tag || entry == 0) {
                rows[unsettled++] = row;
            }
        }
        return unsettled;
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
        if (++size > sizeLimit) {
            grow();
        }
    }

    /** Adds a group whose key is known to be new. */
    void add(int tag, int group) {
        put(emptySlot(tag), tag, group);
    }

    /** Made when first asked for, by any of the threads that look keys up. */
    synchronized TagSieve sieve() {
        if (sieve == null || sieve.tags() != size) {
            sieve = TagSieve.forTags(size);
            for (long entry : slots) {
                if (entry != 0) {
                    sieve.add((int) (entry >>> 32));
                }
            }
        }
        return sieve;
    }

    long retainedBytes() {
        return 8L * slots.length;
    }

    private int firstStep(int[] tags, int from, int count, int[] groups, int[] rows, long[] entries) {
        long[] slots = this.slots;
        int shift = this.shift;
        // The shorter the loop that loads, the more of its cache misses overlap.
        for (int i = 0; i < count; i++) {
            entries[i] = slots[tags[from + i] >>> shift];
        }
        int active = 0;
        for (int i = 0; i < count; i++) {
            int outcome = outcome(entries[i], tags[from + i]);
            groups[from + i] = outcome;
            rows[active] = from + i;
            active += (outcome + 1) >>> 31;
        }
        return active;
    }

    private int laterStep(int[] tags, int count, int[] groups, int[] rows, int distance) {
        long[] slots = this.slots;
        int shift = this.shift;
        int active = 0;
        for (int i = 0; i < count; i++) {
            int row = rows[i];
            int tag = tags[row];
            int outcome = outcome(slots[((tag >>> shift) + distance) & (slots.length - 1)], tag);
            groups[row] = outcome;
            rows[active] = row;
            active += (outcome + 1) >>> 31;
        }
        return active;
    }

    /** The group if the tag is the same, ABSENT if the slot is empty, and otherwise less than ABSENT. */
    private static int outcome(long entry, int tag) {
        int difference = (int) (entry >>> 32) ^ tag;
        int differs = (difference | -difference) >> 31;
        return (((int) entry ^ differs) - differs) - 1;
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

    /** Writing a stretch in order brings it into the cache far sooner than first touches here and there do. */
    void warmUpEmpty(int fromSlot, int toSlot) {
        for (int slot = fromSlot; slot < toSlot; slot += SLOTS_PER_LINE) {
            slots[slot] = 0;
        }
    }

    int slotCount() {
        return slots.length;
    }

    /**
     * For a {@link BulkNumbering}: the first row that had this row's key, which is put in the index if it is this one. ABSENT
     * if the search reaches the given slot. Threads may do this at once for stretches of their own.
     */
    int claim(int tag, int row, int endSlot, BulkNumbering.SameKey same) {
        for (int at = tag >>> shift; at < endSlot; at++) {
            int slot = at & slots.length - 1;
            long entry = slots[slot];
            if (entry == 0) {
                slots[slot] = (long) tag << 32 | (row + 1);
                return row;
            }
            if ((int) (entry >>> 32) == tag && same.test(row, (int) entry - 1)) {
                return (int) entry - 1;
            }
        }
        return GroupHashTable.ABSENT;
    }

    /** @param groupOfRow null if each row is its own group */
    void finishClaims(int groups, int[] groupOfRow) {
        size = groups;
        for (int slot = 0; groupOfRow != null && slot < slots.length; slot++) {
            if (slots[slot] != 0) {
                slots[slot] = slots[slot] >>> 32 << 32 | (groupOfRow[(int) slots[slot] - 1] + 1);
            }
        }
        if (slotsFor(size) < slots.length) {
            moveTo(slotsFor(size));
        }
    }

    private static long slotsFor(int size) {
        return Math.max(64, 4L * Integer.highestOneBit(size));
    }

    private void grow() {
        long roomy = slots.length * (slots.length < CHEAP_SLOTS ? 4L : 2L);
        moveTo(slots.length < PILE_SLOTS ? Math.min(roomy, PILE_SLOTS) : roomy);
    }

    /** Slots are in the order of their tags' top bits, so this reads and writes almost sequentially. */
    private void moveTo(long length) {
        long[] old = slots;
        allocate(length);
        // Whether a slot is empty cannot be predicted, so the entries are first put together without a branch.
        int entries = 0;
        for (long entry : old) {
            old[entries] = entry;
            entries += (int) ((entry | -entry) >>> 63);
        }
        for (int at = 0; at < entries; at++) {
            slots[emptySlot((int) (old[at] >>> 32))] = old[at];
        }
    }

    private void allocate(long length) {
        if (length > MAX_SLOTS) {
            throw Room.exhausted();
        }
        slots = new long[(int) length];
        sizeLimit = slots.length / (slots.length <= CACHED_SLOTS ? 8 : 2);
        shift = Integer.numberOfLeadingZeros(slots.length) + 1;
    }
}
