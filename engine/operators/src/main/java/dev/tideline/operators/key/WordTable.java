package dev.tideline.operators.key;

import dev.tideline.columns.LongVector;
import dev.tideline.operators.state.Crew;
import dev.tideline.operators.state.SizeHint;
import java.util.Arrays;

/**
 * Numbers rows of longs. It watches the ranges of the keys that it has seen, and uses the cheapest of
 * four indexes that they allow:
 *
 * <ul>
 *   <li>few possible keys: the packed key is a position in an array;
 *   <li>somewhat more, if no row needs to know its group: it is a position in a bitmap;
 *   <li>keys that pack into 32 bits: the scrambled key is its own tag, so nothing more is compared;
 *   <li>any others: the tag is a hash, and candidates are compared with the stored keys.
 * </ul>
 */
final class WordTable {
    private static final int ABSENT = GroupHashTable.ABSENT;

    /** Marks a row whose first candidate had the same tag but another key. */
    private static final int COLLIDED = -2;

    /** An array may have this many positions for each key in it. */
    private static final int DIRECT_SPARSENESS = 16;

    /** Up to so many rows pay for an array as keys do, even if their keys repeat. */
    private static final int MOST_PAYING_ROWS = 1 << 15;

    private static final int MAX_DIRECT = 1 << 28;
    private static final int SHORT_DIRECT = 1 << 19;

    /** An array up to this long stays in the processor's cache. */
    private static final int CACHED_DIRECT = 1 << 17;

    private static final int FEW_KEYS = 1 << 12;

    private final Word[] words;
    private final int freeDirect;
    private final boolean tellsGroups;
    private final Scratch scratch = new Scratch();
    private final SizeHint hint;
    private final int expectedSize;
    private int size;

    /** Null if keys are hashed. */
    private Packing packing;

    /** Each packed key's group plus one. Once there are keys, this, the bitmap or the index is in use. */
    private int[] direct;

    private KeyBitmap bitmap;
    private TagIndex index;
    private int sizeWhenChosen;
    private long insertedRows;
    private long rowsWhenChosen;

    /** Stands in for a long and sparse array while no key is added. Any thread that looks keys up may make it. */
    private volatile RankedBitmap ranked;

    /** Since the last insertion. Threads may lose one another's counts, which only puts the ranked bitmap off. */
    private long lookups;

    /** @param freeDirect how long an array may be, however few keys it holds */
    WordTable(int wordCount, int freeDirect, boolean tellsGroups, SizeHint hint) {
        this.hint = hint;
        this.expectedSize = hint.entries();
        this.tellsGroups = tellsGroups;
        this.freeDirect = freeDirect;
        words = new Word[wordCount];
        for (int word = 0; word < wordCount; word++) {
            words[word] = new Word();
        }
    }

    int size() {
        return size;
    }

    boolean isBitmap() {
        return bitmap != null;
    }

    boolean isShortArray() {
        return direct != null && direct.length <= SHORT_DIRECT;
    }

    boolean hashes() {
        return index != null;
    }

    LongVector word(int word) {
        return words[word].view(size);
    }

    void insert(LongVector[] keys, int count, int[] groups) {
        if (count == 0) {
            return;
        }
        if (lookups > 0) {
            ranked = null;
            lookups = 0;
        }
        scratch.ensure(count);
        insertedRows += count;
        if (isOneDenseWord(keys)
                && (size > FEW_KEYS ? insertDenseInTwoSteps(keys, count, groups) : insertDense(keys, count, groups))) {
            return;
        }
        boolean allFit = size > 0 && tag(keys, count, scratch.tags);
        boolean mayHaveBecomeDense = index != null
                && packing != null
                && (size > 2 * sizeWhenChosen
                        || rowsWhenChosen < MOST_PAYING_ROWS && insertedRows > 2 * rowsWhenChosen);
        if (!allFit || mayHaveBecomeDense) {
            chooseIndex(keys, count, allFit);
            tag(keys, count, scratch.tags);
        }
        if (direct != null) {
            insertDirect(keys, count, groups);
        } else if (bitmap != null) {
            appendListed(keys, bitmap.add(scratch.tags, count, scratch.rows));
        } else if (packing != null) {
            appendListed(keys, index.insertExact(count, groups, scratch));
        } else {
            probe(keys, count, groups, scratch);
            appendListed(keys, insertUnsettled(keys, scratch.listUnsettled(groups, count), groups));
        }
    }

    /** See {@link GroupHashTable#insertAll}. All the keys' ranges are known at once, so no index is made twice. */
    void insertAll(LongVector[] keys, int count, int[] groups, Crew crew) {
        chooseIndex(keys, count, false);
        scratch.ensure(count);
        tag(keys, count, scratch.tags);
        if (direct != null) {
            insertDirect(keys, count, groups);
        } else if (bitmap != null) {
            appendListed(keys, bitmap.add(scratch.tags, count, scratch.rows));
        } else {
            BulkNumbering numbering = BulkNumbering.of(
                    scratch.tags, count, (row, other) -> packing != null || areEqual(keys, row, other), groups, crew);
            index = numbering.index();
            scratch.rows = numbering.firstRows();
            appendListed(keys, numbering.groups());
        }
        scratch.clear();
    }

    private static boolean areEqual(LongVector[] keys, int row, int other) {
        for (LongVector word : keys) {
            if (!Word.areEqual(word, row, other)) {
                return false;
            }
        }
        return true;
    }

    void find(LongVector[] keys, int count, int[] groups, Scratch scratch) {
        if (size == 0) {
            Arrays.fill(groups, 0, count, ABSENT);
            return;
        }
        if (isOneDenseWord(keys)) {
            lookUpDense(keys[0].values(), count, groups);
            return;
        }
        scratch.ensure(count);
        boolean allFit = tag(keys, count, scratch.tags);
        if (direct != null) {
            lookUpDirect(scratch.tags, count, groups);
        } else {
            probe(keys, count, groups, scratch);
        }
        for (int row = 0; packing == null && row < count; row++) {
            if (groups[row] == COLLIDED) {
                groups[row] = index.group(search(keys, row, scratch.tags[row]));
            }
        }
        if (!allFit) {
            packing.rejectMisfits(keys, count, groups);
        }
    }

    long retainedBytes() {
        long bytes = (direct == null ? 0 : 4L * direct.length) + (index == null ? 0 : index.retainedBytes());
        bytes += bitmap == null ? 0 : bitmap.retainedBytes();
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
        if (index != null) {
            Tags.scramble(tags, count);
        }
        return allFit;
    }

    private void lookUpDirect(int[] codes, int count, int[] groups) {
        int[] direct = this.direct;
        int last = direct.length - 1;
        for (int row = 0; row < count; row++) {
            // The code of a key that does not fit is arbitrary, and its answer is discarded.
            groups[row] = direct[Math.min(codes[row] & Integer.MAX_VALUE, last)] - 1;
        }
    }

    /** The commonest key of all needs no pass to pack it. */
    private boolean isOneDenseWord(LongVector[] keys) {
        return direct != null && keys.length == 1 && keys[0].nulls() == null;
    }

    private void lookUpDense(long[] values, int count, int[] groups) {
        int[] direct = this.direct;
        long start = packing.ranges()[0].start();
        long last = packing.ranges()[0].span() - 1;
        if (ranked(count) instanceof RankedBitmap smaller) {
            smaller.find(values, count, start, last, groups);
            return;
        }
        for (int row = 0; row < count; row++) {
            long code = values[row] - start;
            int outside = (int) ((code | (last - code)) >> 63);
            groups[row] = (direct[(int) code & ~outside] - 1) | outside;
        }
    }

    /** Null unless it is far smaller than the array, and enough lookups have come to pay for making it. */
    private RankedBitmap ranked(int moreLookups) {
        if (ranked == null && direct.length > CACHED_DIRECT && size < direct.length / 4) {
            lookups += moreLookups;
            if (lookups > direct.length / 8) {
                ranked = RankedBitmap.of(direct, size);
            }
        }
        return ranked;
    }

    /** Returns false on meeting a key outside the array. */
    private boolean insertDense(LongVector[] keys, int count, int[] groups) {
        long[] values = keys[0].values();
        int[] direct = this.direct;
        long start = packing.ranges()[0].start();
        long span = packing.ranges()[0].span();
        int[] newRows = scratch.rows;
        int before = size;
        int next = before;
        int row = 0;
        for (; row < count; row++) {
            long code = values[row] - start;
            if (Long.compareUnsigned(code, span) >= 0) {
                break;
            }
            int entry = direct[(int) code];
            if (entry == 0) {
                newRows[next - before] = row;
                entry = direct[(int) code] = ++next;
            }
            groups[row] = entry - 1;
        }
        appendListed(keys, next - before);
        return row == count;
    }

    /** Among many keys some are still new, at random. A branch on that would keep the other rows' cache misses from overlapping. */
    private boolean insertDenseInTwoSteps(LongVector[] keys, int count, int[] groups) {
        long[] values = keys[0].values();
        int[] direct = this.direct;
        long start = packing.ranges()[0].start();
        int[] rows = scratch.rows;
        int unknown = listUnknownDense(values, count, groups);
        int added = 0;
        for (int i = 0; i < unknown; i++) {
            int row = rows[i];
            int code = (int) (values[row] - start);
            if (direct[code] == 0) {
                rows[added] = row;
                direct[code] = size + ++added;
            }
            groups[row] = direct[code] - 1;
        }
        appendListed(keys, added);
        return unknown >= 0;
    }

    /** Gives the other rows their groups. Returns how many it has listed, or -1 on meeting a key outside the array. */
    private int listUnknownDense(long[] values, int count, int[] groups) {
        int[] direct = this.direct;
        long start = packing.ranges()[0].start();
        long span = packing.ranges()[0].span();
        for (int row = 0; row < count; row++) {
            long code = values[row] - start;
            if (Long.compareUnsigned(code, span) >= 0) {
                return -1;
            }
            groups[row] = direct[(int) code] - 1;
        }
        return scratch.listUnsettled(groups, count);
    }

    private void insertDirect(LongVector[] keys, int count, int[] groups) {
        int[] codes = scratch.tags;
        int[] direct = this.direct;
        int[] newRows = scratch.rows;
        int before = size;
        int next = before;
        for (int row = 0; row < count; row++) {
            int entry = direct[codes[row]];
            if (entry == 0) {
                newRows[next - before] = row;
                entry = direct[codes[row]] = ++next;
            }
            groups[row] = entry - 1;
        }
        appendListed(keys, next - before);
    }

    private void appendListed(LongVector[] keys, int count) {
        for (int word = 0; count > 0 && word < words.length; word++) {
            words[word].ensure(expectedSize, keys[word]);
            words[word].append(size, keys[word], scratch.rows, count);
        }
        size += count;
        hint.note(size);
    }

    /** Gives each row its group, or ABSENT, or very rarely COLLIDED. */
    private void probe(LongVector[] keys, int count, int[] groups, Scratch scratch) {
        index.firstCandidates(count, groups, scratch);
        for (int word = 0; packing == null && size > 0 && word < words.length; word++) {
            words[word].verify(keys[word], count, groups, COLLIDED);
        }
    }

    /** Lists the first row of each new group in the scratch, so that their words can be stored a column at a time. */
    private int insertUnsettled(LongVector[] keys, int unsettled, int[] groups) {
        int[] rows = scratch.rows;
        int[] tags = scratch.tags;
        int added = 0;
        for (int i = 0; i < unsettled; i++) {
            int row = rows[i];
            int slot = search(keys, row, tags[row]);
            int group = index.group(slot);
            if (group == ABSENT) {
                group = size + added;
                index.put(slot, tags[row], group);
                rows[added++] = row;
            }
            groups[row] = group;
        }
        return added;
    }

    /** The slot that has the row's key, or else the empty one where it belongs. */
    private int search(LongVector[] keys, int row, int tag) {
        int slot = index.first(tag);
        for (int group; (group = index.group(slot)) != ABSENT && !matches(group, keys, row); ) {
            slot = index.next(slot, tag);
        }
        return slot;
    }

    /** A group that the batch being inserted has made is not stored yet, and is known by its first row. */
    private boolean matches(int group, LongVector[] keys, int row) {
        if (group >= size) {
            return areEqual(keys, scratch.rows[group - size], row);
        }
        for (int word = 0; word < words.length; word++) {
            if (!words[word].matches(group, keys[word], row)) {
                return false;
            }
        }
        return true;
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
        rowsWhenChosen = insertedRows;
        Packing exact = new Packing(ranges);
        Packing tight = exact.withSlack(2);
        long affordable = DIRECT_SPARSENESS * Math.max((long) size + count, Math.min(insertedRows, MOST_PAYING_ROWS));
        boolean fitsArray = tight.codes() <= Math.clamp(affordable, freeDirect, MAX_DIRECT);
        if (fitsArray || !tellsGroups && tight.codes() <= Math.min(Integer.SIZE * affordable, Integer.MAX_VALUE)) {
            packing = tight;
            direct = fitsArray ? new int[(int) tight.codes()] : null;
            bitmap = fitsArray ? null : new KeyBitmap((int) tight.codes());
            index = null;
        } else if (onlyIfDirect) {
            return;
        } else {
            Packing loose = exact.withSlack(16);
            packing = loose.codes() <= Packing.MAX_CODES ? loose : tight.codes() <= Packing.MAX_CODES ? tight : null;
            direct = null;
            bitmap = null;
            index = size < expectedSize ? TagIndex.toGrowTo(expectedSize) : new TagIndex(size);
        }
        reindex(stored);
    }

    private void reindex(LongVector[] stored) {
        int[] tags = new int[size];
        tag(stored, size, tags);
        if (bitmap != null) {
            bitmap.add(tags, size, new int[size]);
            return;
        }
        for (int group = 0; group < size; group++) {
            if (direct != null) {
                direct[tags[group]] = group + 1;
            } else {
                index.add(tags[group], group);
            }
        }
    }
}
