package dev.tideline.operators.sort;

import dev.tideline.columns.Dictionary;
import dev.tideline.columns.DoubleVector;
import dev.tideline.columns.LongVector;
import dev.tideline.columns.TextVector;
import dev.tideline.columns.Values;
import dev.tideline.columns.Vector;
import dev.tideline.columns.WideVector;

/**
 * Spells values as sequences of longs that compare, one after another, as the values do. A number is
 * one word, a wide decimal two, and text as many as it takes.
 */
final class SortWords {
    /** The last byte of a text word says how many bytes it holds, or one more if the text goes on. */
    private static final int TEXT_BYTES = 7;

    private SortWords() {}

    /** Writes word number {@code depth} of each of the given rows. A NULL's word is arbitrary. */
    static void spell(Vector column, boolean descending, int depth, int[] rows, int from, int to, long[] words) {
        long flip = descending ? -1 : 0;
        switch (column) {
            case LongVector longs -> copy(longs.values(), flip, rows, from, to, words);
            case WideVector wide when depth == 0 -> copy(wide.high(), flip, rows, from, to, words);
            case WideVector wide -> copy(wide.low(), flip ^ Long.MIN_VALUE, rows, from, to, words);
            case DoubleVector doubles -> {
                for (int i = from; i < to; i++) {
                    long bits = Values.canonicalBits(doubles.values()[rows[i]]);
                    words[i] = bits ^ (bits >> 63 >>> 1) ^ flip;
                }
            }
            case TextVector text -> {
                for (int i = from; i < to; i++) {
                    words[i] = textWord(text.dictionary(), text.codes()[rows[i]], depth) ^ flip;
                }
            }
        }
    }

    /** Whether the values that share this word have more words. */
    static boolean continues(Vector column, boolean descending, int depth, long word) {
        return switch (column) {
            case LongVector _, DoubleVector _ -> false;
            case WideVector _ -> depth == 0;
            case TextVector _ -> ((descending ? ~word : word) & 0xFF) > TEXT_BYTES;
        };
    }

    private static void copy(long[] values, long flip, int[] rows, int from, int to, long[] words) {
        for (int i = from; i < to; i++) {
            words[i] = values[rows[i]] ^ flip;
        }
    }

    private static long textWord(Dictionary dictionary, int code, int depth) {
        int start = dictionary.offsets()[code] + depth * TEXT_BYTES;
        int remaining = dictionary.offsets()[code + 1] - start;
        long word = Math.min(remaining, TEXT_BYTES + 1);
        for (int i = 0; i < Math.min(remaining, TEXT_BYTES); i++) {
            word |= (dictionary.bytes()[start + i] & 0xFFL) << (56 - 8 * i);
        }
        return word ^ Long.MIN_VALUE;
    }
}
