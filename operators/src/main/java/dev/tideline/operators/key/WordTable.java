package dev.tideline.operators.key;

import dev.tideline.columns.LongVector;
import dev.tideline.operators.state.Room;
import java.util.Arrays;

/**
 * Numbers rows of longs. It watches the ranges of the keys that it has seen, and uses the cheapest of
 * three indexes that they allow:
 *
 * <ul>
 *   <li>few possible keys: the packed key is a position in an array;
 *   <li>keys that pack into 32 bits: the scrambled key is its own tag, so nothing more is compared;
 *   <li>any others: the tag is a hash, and candidates are compared with the stored keys.
 * </ul>
 */
final class WordTable {
    private static final int ABSENT = KeyTable.ABSENT;

    /** An array may have this many positions for each key in it. */
    private static final int DIRECT_SPARSENESS = 16;

    private static final int MAX_DIRECT = 1 << 28;

    private final Word[] words;
    private final Scratch scratch = new Scratch();
    private int size;

    /** Null if keys are hashed. */
    private Packing packing;

    /** Each packed key's group plus one. Once there are keys, either this or the index is in use. */
    private int[] direct;

    private TagIndex index;
    private int sizeWhenChosen;

    /** Working space for one thread. */
    static final class Scratch {
        private int[] tags = Room.NO_INTS;
        private int[] missedRows = Room.NO_INTS;
    }

    WordTable(int wordCount) {
        words = new Word[wordCount];
        for (int word = 0; word < wordCount; word++) {
            words[word] = new Word();
        }
    }

    int size() {
        return size;
    }

    LongVector word(int word) {
        return words[word].view(size);
    }

    void insert(LongVector[] keys, int count, int[] groups) {
        if (count == 0) {
            return;
        }
        int[] tags = scratch.tags = Room.ensure(scratch.tags, count);
        boolean mayHaveBecomeDense = index != null && packing != null && size > 2 * sizeWhenChosen;
        if (size == 0 || !tag(keys, count, tags)) {
            chooseIndex(keys, count, false);
            tag(keys, count, tags);
        } else if (mayHaveBecomeDense) {
            chooseIndex(keys, count, true);
            tag(keys, count, tags);
        }
        if (direct != null) {
            if (!lookUpDirect(tags, count, groups)) {
                insertDirect(keys, listMissed(groups, count, scratch), groups);
            }
        } else {
            int missed = probe(keys, count, groups, scratch);
            makeRoom(keys, missed);
            resolve(keys, missed, groups, scratch, true);
        }
    }

    void find(LongVector[] keys, int count, int[] groups, Scratch scratch) {
        if (size == 0) {
            Arrays.fill(groups, 0, count, ABSENT);
            return;
        }
        int[] tags = scratch.tags = Room.ensure(scratch.tags, count);
        boolean allFit = tag(keys, count, tags);
        if (direct != null) {
            lookUpDirect(tags, count, groups);
        } else {
            resolve(keys, probe(keys, count, groups, scratch), groups, scratch, false);
        }
        if (!allFit) {
            packing.rejectMisfits(keys, count, groups);
        }
    }

    long retainedBytes() {
        long bytes = (direct == null ? 0 : 4L * direct.length) + (index == null ? 0 : index.retainedBytes());
        for (Word word : words) {
            bytes += word.retainedBytes();
        }
        return bytes;
    }

    /** Returns whether every key fits the index in use. */
    private boolean tag(LongVector[] keys, int count, int[] tags) {
        if (packing == null) {
            Arrays.fill(tags, 0, count, 0);
            for (LongVector key : keys) {
                Word.hash(key, count, tags);
            }
            return true;
        }
        boolean allFit = packing.pack(keys, count, tags);
        if (direct == null) {
            Tags.scramble(tags, count);
        }
        return allFit;
    }

    /** Returns whether every key was there. */
    private boolean lookUpDirect(int[] codes, int count, int[] groups) {
        int[] direct = this.direct;
        int last = direct.length - 1;
        int signs = 0;
        for (int row = 0; row < count; row++) {
            // The code of a key that does not fit is arbitrary, and its answer is discarded.
            int group = direct[Math.min(codes[row] & Integer.MAX_VALUE, last)] - 1;
            groups[row] = group;
            signs |= group;
        }
        return signs >= 0;
    }

    private void insertDirect(LongVector[] keys, int missed, int[] groups) {
        makeRoom(keys, missed);
        for (int i = 0; i < missed; i++) {
            int row = scratch.missedRows[i];
            int code = scratch.tags[row];
            if (direct[code] == 0) {
                direct[code] = append(keys, row) + 1;
            }
            groups[row] = direct[code] - 1;
        }
    }

    /** Settles the rows whose key is in its first slot, and returns how many others it listed. */
    private int probe(LongVector[] keys, int count, int[] groups, Scratch scratch) {
        index.firstCandidates(scratch.tags, count, groups);
        if (packing == null) {
            for (int word = 0; word < words.length; word++) {
                words[word].verify(keys[word], count, groups);
            }
        }
        return listMissed(groups, count, scratch);
    }

    private static int listMissed(int[] groups, int count, Scratch scratch) {
        int[] rows = scratch.missedRows = Room.ensure(scratch.missedRows, count);
        int missed = 0;
        for (int row = 0; row < count; row++) {
            rows[missed] = row;
            missed += groups[row] >>> 31;
        }
        return missed;
    }

    private void resolve(LongVector[] keys, int missed, int[] groups, Scratch scratch, boolean inserting) {
        for (int i = 0; i < missed; i++) {
            int row = scratch.missedRows[i];
            int tag = scratch.tags[row];
            int slot = index.first(tag);
            int group = index.group(slot);
            while (packing == null && group != ABSENT && !matches(group, keys, row)) {
                slot = index.next(slot, tag);
                group = index.group(slot);
            }
            if (group == ABSENT && inserting) {
                group = append(keys, row);
                index.put(slot, tag, group);
            }
            groups[row] = group;
        }
    }

    private boolean matches(int group, LongVector[] keys, int row) {
        for (int word = 0; word < words.length; word++) {
            if (!words[word].matches(group, keys[word], row)) {
                return false;
            }
        }
        return true;
    }

    private void makeRoom(LongVector[] keys, int more) {
        for (int word = 0; word < words.length; word++) {
            words[word].ensure(size + more, keys[word]);
        }
    }

    private int append(LongVector[] keys, int row) {
        for (int word = 0; word < words.length; word++) {
            words[word].set(size, keys[word], row);
        }
        return size++;
    }

    /** Indexes the stored keys afresh, with enough slack around them and the new ones that this is rare. */
    private void chooseIndex(LongVector[] keys, int count, boolean onlyIfDirect) {
        LongVector[] stored = new LongVector[words.length];
        Packing.Range[] ranges = new Packing.Range[words.length];
        for (int word = 0; word < words.length; word++) {
            stored[word] = word(word);
            ranges[word] = Packing.Range.of(stored[word], keys[word], count);
        }
        sizeWhenChosen = size;
        Packing exact = new Packing(ranges);
        Packing tight = exact.withSlack(2);
        if (tight.codes() <= Math.min(MAX_DIRECT, DIRECT_SPARSENESS * ((long) size + count))) {
            packing = tight;
            direct = new int[(int) tight.codes()];
            index = null;
        } else if (onlyIfDirect) {
            return;
        } else {
            Packing loose = exact.withSlack(16);
            packing = loose.codes() <= Packing.MAX_CODES ? loose : tight.codes() <= Packing.MAX_CODES ? tight : null;
            direct = null;
            index = new TagIndex(size);
        }
        reindex(stored);
    }

    private void reindex(LongVector[] stored) {
        int[] tags = new int[size];
        tag(stored, size, tags);
        for (int group = 0; group < size; group++) {
            if (direct != null) {
                direct[tags[group]] = group + 1;
            } else {
                index.add(tags[group], group);
            }
        }
    }
}
