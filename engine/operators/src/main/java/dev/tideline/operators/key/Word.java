package dev.tideline.operators.key;

import dev.tideline.columns.LongVector;
import dev.tideline.operators.state.Room;

/** A growing column of longs: one 64-bit part of each group's key. */
final class Word {
    private static final long STANDS_FOR_NULL = 0x6A09E667F3BCC909L;

    private long[] values = Room.NO_LONGS;
    private boolean[] nulls;

    /** Makes room for this many groups, some of which may come from {@code source}. */
    void ensure(int groups, LongVector source) {
        values = Room.ensure(values, groups);
        if (nulls != null || source.nulls() != null) {
            nulls = Room.ensure(nulls == null ? Room.NO_BOOLEANS : nulls, values.length);
        }
    }

    /** Stores the listed rows as the groups from {@code at} on. */
    void append(int at, LongVector source, int[] rows, int count) {
        ensure(at + count, source);
        long[] stored = values;
        long[] given = source.values();
        for (int i = 0; i < count; i++) {
            stored[at + i] = given[rows[i]];
        }
        for (int i = 0; nulls != null && i < count; i++) {
            nulls[at + i] = source.isNull(rows[i]);
        }
    }

    boolean matches(int group, LongVector source, int row) {
        if (nulls != null && nulls[group]) {
            return source.isNull(row);
        }
        return values[group] == source.values()[row] && !source.isNull(row);
    }

    static boolean areEqual(LongVector source, int row, int other) {
        return source.isNull(row) == source.isNull(other)
                && (source.isNull(row) || source.values()[row] == source.values()[other]);
    }

    /** Replaces with {@code rejection} each candidate group whose word is not its row's. */
    void verify(LongVector source, int count, int[] groups, int rejection) {
        if (nulls == null && source.nulls() == null && allEqual(source.values(), count, groups)) {
            return;
        }
        for (int row = 0; row < count; row++) {
            int group = groups[row];
            if (group >= 0 && !matches(group, source, row)) {
                groups[row] = rejection;
            }
        }
    }

    /** Without branches, so that the cache misses overlap. */
    private boolean allEqual(long[] sought, int count, int[] groups) {
        long[] values = this.values;
        long differences = 0;
        for (int row = 0; row < count; row++) {
            int isCandidate = ~groups[row] >> 31;
            differences |= (values[groups[row] & isCandidate] ^ sought[row]) & isCandidate;
        }
        return differences == 0;
    }

    /** The first {@code size} groups' words, not copied. */
    LongVector view(int size) {
        return new LongVector(values, nulls, size);
    }

    long retainedBytes() {
        return 8L * values.length + (nulls == null ? 0 : nulls.length);
    }

    static void hash(LongVector source, int count, int[] tags) {
        long[] values = source.values();
        boolean[] nulls = source.nulls();
        if (nulls == null) {
            for (int row = 0; row < count; row++) {
                tags[row] = Tags.combine(tags[row], values[row]);
            }
            return;
        }
        for (int row = 0; row < count; row++) {
            tags[row] = Tags.combine(tags[row], nulls[row] ? STANDS_FOR_NULL : values[row]);
        }
    }
}
