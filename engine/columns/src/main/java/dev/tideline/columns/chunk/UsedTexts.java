package dev.tideline.columns.chunk;

import dev.tideline.columns.Dictionary;
import dev.tideline.columns.DictionaryBuilder;
import dev.tideline.columns.TextVector;
import java.util.Arrays;
import java.util.Comparator;

/** The different strings of a chunk that is about to be written, which decide its form. */
final class UsedTexts {
    /** A sorted dictionary, and each row's code. */
    @SuppressWarnings("ArrayRecordComponent") // It is never compared.
    record Coded(Dictionary sorted, long[] codes) {}

    /** Strings are sorted by this many of their bytes at a time, which fit in a long beside a place in the chunk. */
    private static final int KEY_BYTES = 5;

    private static final int PLACE_BITS = Integer.numberOfTrailingZeros(Chunk.MAX_ROWS);
    /** Strings that agree so far are compared whole. */
    private static final int MOST_KEYED_BYTES = 8 * KEY_BYTES;

    private final TextVector text;
    private final Dictionary strings;
    /** The codes that some row has. */
    private final int[] used;

    UsedTexts(TextVector values) {
        text = DictionaryBuilder.withoutRepeats(values);
        strings = text.dictionary();
        boolean[] isUsed = new boolean[strings.size()];
        int[] found = new int[Math.min(text.size(), strings.size())];
        int count = 0;
        for (int row = 0; row < text.size() && count < found.length; row++) {
            int code = text.codes()[row];
            found[count] = code;
            count += isUsed[code] ? 0 : 1;
            isUsed[code] = true;
        }
        used = Arrays.copyOf(found, count);
    }

    /** Whether more than three rows in four bring a new string, so that codes would save nothing. */
    boolean hardlyRepeat() {
        if (used.length <= text.size() * 3L / 4) {
            return false;
        }
        // The few that repeat may be the long ones.
        return bytes(text.codes(), text.size()) <= 2 * (bytes(used, used.length) + (long) Integer.BYTES * used.length);
    }

    Coded coded() {
        sort(0, used.length, 0, new long[used.length]);
        int[] ranks = new int[strings.size()];
        for (int rank = 0; rank < used.length; rank++) {
            ranks[used[rank]] = rank;
        }
        long[] codes = new long[text.size()];
        for (int row = 0; row < codes.length; row++) {
            codes[row] = ranks[text.codes()[row]];
        }
        return new Coded(strings.gather(used, used.length), codes);
    }

    private long bytes(int[] codes, int count) {
        long bytes = 0;
        for (int index = 0; index < count; index++) {
            bytes += strings.length(codes[index]);
        }
        return bytes;
    }

    /** Sorts some of the used codes, whose strings agree in their first bytes if the shorter are padded with zeros. */
    private void sort(int from, int to, int agreed, long[] keys) {
        int[] codes = Arrays.copyOfRange(used, from, to);
        if (agreed >= MOST_KEYED_BYTES) {
            Comparator<Integer> order = (left, right) -> strings.compare(left, strings, right);
            int[] sorted = Arrays.stream(codes)
                    .boxed()
                    .sorted(order)
                    .mapToInt(code -> code)
                    .toArray();
            System.arraycopy(sorted, 0, used, from, sorted.length);
            return;
        }
        for (int place = 0; place < codes.length; place++) {
            keys[from + place] = (key(codes[place], agreed) << PLACE_BITS) | place;
        }
        Arrays.sort(keys, from, to);
        for (int index = from; index < to; index++) {
            used[index] = codes[(int) keys[index] & (Chunk.MAX_ROWS - 1)];
        }
        for (int first = from, end = from + 1; end <= to; end++) {
            if (end == to || keys[end] >>> PLACE_BITS != keys[first] >>> PLACE_BITS) {
                if (end - first > 1) {
                    sort(first, end, agreed + KEY_BYTES, keys);
                }
                first = end;
            }
        }
    }

    private long key(int code, int skipped) {
        byte[] bytes = strings.bytes();
        int start = strings.offsets()[code];
        int length = strings.length(code);
        long key = 0;
        for (int at = skipped; at < skipped + KEY_BYTES; at++) {
            key = (key << Byte.SIZE) | (at < length ? bytes[start + at] & 0xFF : 0);
        }
        return key;
    }
}
