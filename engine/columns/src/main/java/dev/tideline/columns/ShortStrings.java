package dev.tideline.columns;

import static dev.tideline.columns.LittleEndian.getLong;
import static dev.tideline.columns.LittleEndian.putLong;

import java.util.Arrays;

/** Most keys are a few words long, and for those a call of the library's general routines costs more than the work. */
public final class ShortStrings {
    private static final int WORD = Long.BYTES;
    private static final int MOST_BYTES = 4 * WORD;

    private ShortStrings() {}

    /** Copies to the end of what the target holds. It may spoil the bytes that follow. */
    public static void append(byte[] source, int from, byte[] target, int at, int length) {
        append(source, from, target, at, length, target.length);
    }

    /** The same, but it spoils nothing from {@code limit} on. */
    static void append(byte[] source, int from, byte[] target, int at, int length, int limit) {
        if (length > MOST_BYTES || from > source.length - MOST_BYTES || at > limit - MOST_BYTES) {
            System.arraycopy(source, from, target, at, length);
            return;
        }
        putLong(target, at, getLong(source, from));
        putLong(target, at + WORD, getLong(source, from + WORD));
        if (length > 2 * WORD) {
            putLong(target, at + 2 * WORD, getLong(source, from + 2 * WORD));
            putLong(target, at + 3 * WORD, getLong(source, from + 3 * WORD));
        }
    }

    public static boolean equal(byte[] one, int from, byte[] other, int otherFrom, int length) {
        if (length < WORD || length > MOST_BYTES) {
            return Arrays.equals(one, from, from + length, other, otherFrom, otherFrom + length);
        }
        // The last word overlaps the one before it.
        int last = length - WORD;
        long differences = getLong(one, from) ^ getLong(other, otherFrom)
                | getLong(one, from + last) ^ getLong(other, otherFrom + last);
        if (length > 2 * WORD) {
            differences |= getLong(one, from + WORD) ^ getLong(other, otherFrom + WORD)
                    | getLong(one, from + last - WORD) ^ getLong(other, otherFrom + last - WORD);
        }
        return differences == 0;
    }

    /** As {@link Arrays#compareUnsigned}. Most texts differ within their first few words. */
    public static int compare(byte[] one, int from, int to, byte[] other, int otherFrom, int otherTo) {
        int shared = Math.min(Math.min(to - from, otherTo - otherFrom), MOST_BYTES);
        int at = 0;
        for (; at <= shared - WORD; at += WORD) {
            long mine = getLong(one, from + at);
            long theirs = getLong(other, otherFrom + at);
            if (mine != theirs) {
                return Long.compareUnsigned(Long.reverseBytes(mine), Long.reverseBytes(theirs));
            }
        }
        if (at == MOST_BYTES) {
            return Arrays.compareUnsigned(one, from + at, to, other, otherFrom + at, otherTo);
        }
        // Under a word is shared. The byte that is left over says which text is the longer.
        int longer = Integer.signum(to - from - (otherTo - otherFrom));
        return Long.compareUnsigned(
                leading(one, from + at, shared - at) + 1 + longer, leading(other, otherFrom + at, shared - at) + 1);
    }

    /** A text's first seven bytes and its length up to eight. Unsigned, they sort as texts do, and tie only if those are equal or both longer. */
    public static long head(byte[] bytes, int from, int to) {
        return leading(bytes, from, Math.min(to - from, WORD - 1)) | Math.min(to - from, WORD);
    }

    /** Whether equal heads are those of equal texts. */
    public static boolean isWhole(long head) {
        return (head & WORD) == 0;
    }

    /** Fewer than eight bytes, at the top of a word. */
    private static long leading(byte[] bytes, int from, int length) {
        if (from <= bytes.length - WORD) {
            return Long.reverseBytes(getLong(bytes, from) & ((1L << (Byte.SIZE * length)) - 1));
        }
        long word = 0;
        for (int i = 0; i < length; i++) {
            word |= (bytes[from + i] & 0xFFL) << (56 - Byte.SIZE * i);
        }
        return word;
    }
}
