package dev.tideline.operators.sort;

import dev.tideline.columns.Dictionary;
import dev.tideline.columns.DoubleVector;
import dev.tideline.columns.LongVector;
import dev.tideline.columns.TextVector;
import dev.tideline.columns.Values;
import dev.tideline.columns.Vector;
import dev.tideline.columns.WideVector;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/**
 * Spells values as sequences of longs that compare, one after another, as the values do. A number is
 * one word, a wide decimal two, and text as many as it takes.
 */
final class SortWords {
    /** The last byte of a text word says how many bytes it holds, or one more if the text goes on. */
    private static final int TEXT_BYTES = 7;

    private static final VarHandle BIG_ENDIAN =
            MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);

    private SortWords() {}

    /**
     * Writes word number {@code depth} of each of the given rows. A NULL's word is arbitrary.
     *
     * @return whether any of the values has more words
     */
    static boolean spell(Vector column, boolean descending, int depth, int[] rows, int from, int to, long[] words) {
        long flip = descending ? -1 : 0;
        switch (column) {
            case LongVector longs -> copy(longs.values(), flip, rows, from, to, words);
            case DoubleVector doubles -> spellDoubles(doubles.values(), flip, rows, from, to, words);
            case WideVector wide
            when depth == 0 -> {
                copy(wide.high(), flip, rows, from, to, words);
                return true;
            }
            case WideVector wide -> copy(wide.low(), flip ^ Long.MIN_VALUE, rows, from, to, words);
            case TextVector text -> {
                return spellTexts(text, flip, depth, rows, from, to, words);
            }
        }
        return false;
    }

    private static void copy(long[] values, long flip, int[] rows, int from, int to, long[] words) {
        for (int i = from; i < to; i++) {
            words[i] = values[rows[i]] ^ flip;
        }
    }

    private static void spellDoubles(double[] values, long flip, int[] rows, int from, int to, long[] words) {
        for (int i = from; i < to; i++) {
            long bits = Values.canonicalBits(values[rows[i]]);
            words[i] = bits ^ (bits >> 63 >>> 1) ^ flip;
        }
    }

    private static boolean spellTexts(
            TextVector text, long flip, int depth, int[] rows, int from, int to, long[] words) {
        boolean goesOn = false;
        for (int i = from; i < to; i++) {
            long word = textWord(text.dictionary(), text.codes()[rows[i]], depth);
            goesOn |= (word & 0xFF) > TEXT_BYTES && !text.isNull(rows[i]);
            words[i] = word ^ flip;
        }
        return goesOn;
    }

    private static long textWord(Dictionary dictionary, int code, int depth) {
        int remaining = Math.max(0, dictionary.length(code) - depth * TEXT_BYTES);
        int start = dictionary.offsets()[code + 1] - remaining;
        int count = Math.min(remaining, TEXT_BYTES);
        long word = 0;
        if (start <= dictionary.bytes().length - Long.BYTES) {
            word = (long) BIG_ENDIAN.get(dictionary.bytes(), start) & ~(-1L >>> Byte.SIZE * count);
        } else {
            for (int i = 0; i < count; i++) {
                word |= (dictionary.bytes()[start + i] & 0xFFL) << (56 - Byte.SIZE * i);
            }
        }
        return (word | Math.min(remaining, TEXT_BYTES + 1)) ^ Long.MIN_VALUE;
    }
}
