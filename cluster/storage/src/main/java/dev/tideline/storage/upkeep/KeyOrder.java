package dev.tideline.storage.upkeep;

import dev.tideline.columns.Batch;
import dev.tideline.columns.Dictionary;
import dev.tideline.columns.DictionaryBuilder;
import dev.tideline.columns.DoubleVector;
import dev.tideline.columns.LongVector;
import dev.tideline.columns.TextVector;
import dev.tideline.columns.Values;
import dev.tideline.columns.Vector;
import dev.tideline.columns.WideVector;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntToLongFunction;
import java.util.stream.IntStream;

/** Orders rows as statistics order values, with NULLs last. It makes a stable pass for each word of the key, the last first. */
final class KeyOrder {
    private int[] order;

    private KeyOrder(int rows) {
        order = IntStream.range(0, rows).toArray();
    }

    /** Each row's place, once they are sorted by all these columns. */
    static int[] placesOf(Batch keys) {
        KeyOrder sort = new KeyOrder(keys.size());
        for (Vector column : keys.columns().reversed()) {
            boolean[] nulls = column.nulls();
            for (IntToLongFunction word : wordsOf(column).reversed()) {
                sort.by(row -> nulls != null && nulls[row] ? 0 : word.applyAsLong(row));
            }
            if (nulls != null) {
                sort.by(row -> nulls[row] ? 1 : 0);
            }
        }
        return inverse(sort.order);
    }

    private void by(IntToLongFunction word) {
        int[] before = order;
        long[] words = IntStream.of(before).mapToLong(word).toArray();
        long[] sorted = words.clone();
        Arrays.sort(sorted);
        // A search for equal words always ends at the same one, so its place ranks them.
        for (int place = 0; place < words.length; place++) {
            words[place] = ((long) Arrays.binarySearch(sorted, words[place]) << Integer.SIZE) | place;
        }
        Arrays.sort(words);
        order = Arrays.stream(words).mapToInt(pair -> before[(int) pair]).toArray();
    }

    private static List<IntToLongFunction> wordsOf(Vector column) {
        return switch (column) {
            case LongVector longs -> List.of(row -> longs.values()[row]);
            case DoubleVector doubles ->
                List.of(row -> {
                    long bits = Values.canonicalBits(doubles.values()[row]);
                    return bits < 0 ? bits ^ Long.MAX_VALUE : bits;
                });
            case WideVector wide -> List.of(row -> wide.high()[row], row -> wide.low()[row] ^ Long.MIN_VALUE);
            case TextVector repeating -> {
                TextVector text = DictionaryBuilder.withoutRepeats(repeating);
                Dictionary texts = text.dictionary();
                int[] ranks = inverse(IntStream.range(0, texts.size())
                        .boxed()
                        .sorted((one, other) -> texts.compare(one, texts, other))
                        .mapToInt(code -> code)
                        .toArray());
                yield List.of(row -> ranks[text.codes()[row]]);
            }
        };
    }

    private static int[] inverse(int[] order) {
        int[] places = new int[order.length];
        for (int place = 0; place < order.length; place++) {
            places[order[place]] = place;
        }
        return places;
    }
}
