package dev.tideline.operators.key;

import dev.tideline.columns.DoubleVector;
import dev.tideline.columns.LongVector;
import dev.tideline.columns.TextVector;
import dev.tideline.columns.Type;
import dev.tideline.columns.Values;
import dev.tideline.columns.Vector;
import dev.tideline.columns.WideVector;
import dev.tideline.operators.state.Crew;
import dev.tideline.operators.state.Room;
import dev.tideline.operators.state.SizeHint;
import java.util.Arrays;
import java.util.List;

/**
 * Keys of any types, turned into rows of longs: a double becomes its canonical bits, a wide decimal
 * its two halves, and text its number in a table of its own.
 */
final class WordKeys implements GroupHashTable {
    private final Type.Layout[] layouts;
    private final int[] firstWords;
    private final TextKeys[] texts;
    private final int wordCount;
    private final WordTable table;
    private final Encoder inserter;
    private final KeyRuns runs = new KeyRuns();

    WordKeys(List<Type> types, int freeDirect, boolean tellsGroups, SizeHint hint) {
        layouts = new Type.Layout[types.size()];
        firstWords = new int[types.size()];
        texts = new TextKeys[types.size()];
        Finder[] textInserters = new Finder[types.size()];
        int words = 0;
        for (int column = 0; column < layouts.length; column++) {
            layouts[column] = types.get(column).layout();
            firstWords[column] = words;
            words += layouts[column] == Type.Layout.WIDE ? 2 : 1;
            if (layouts[column] == Type.Layout.TEXT) {
                texts[column] = new TextKeys(hint.part(column));
                textInserters[column] = texts[column]::insert;
            }
        }
        wordCount = words;
        table = new WordTable(words, freeDirect, tellsGroups, hint);
        inserter = new Encoder(textInserters);
    }

    @Override
    public int size() {
        return table.size();
    }

    @Override
    public void insertAll(List<Vector> keys, int count, int[] groups, Crew crew) {
        Finder[] textInserters = new Finder[texts.length];
        Arrays.setAll(
                textInserters,
                column -> texts[column] == null
                        ? null
                        : (text, rows, numbers) -> texts[column].insertAll(text, rows, numbers, crew));
        table.insertAll(new Encoder(textInserters).encode(keys, count, groups), count, groups, crew);
    }

    @Override
    public boolean hasFewPossibleKeys() {
        return table.isShortArray();
    }

    @Override
    public boolean isBitmap() {
        return table.isBitmap();
    }

    @Override
    public void insert(List<Vector> keys, int count, int[] groups) {
        LongVector[] words = inserter.encode(keys, count, groups);
        if (wordCount == 1 && runs.find(words[0], count) || table.hashes() && runs.findShort(words, count)) {
            LongVector[] firsts = runs.keys(words);
            table.insert(firsts, firsts[0].size(), groups);
            runs.spread(groups, count);
        } else {
            table.insert(words, count, groups);
        }
    }

    @Override
    public Finder finder() {
        Finder[] textFinders = new Finder[texts.length];
        for (int column = 0; column < texts.length; column++) {
            textFinders[column] = texts[column] == null ? null : texts[column].finder();
        }
        Encoder encoder = new Encoder(textFinders);
        Scratch scratch = new Scratch();
        KeyRuns runs = new KeyRuns();
        return (keys, count, groups) -> {
            LongVector[] words = encoder.encode(keys, count, groups);
            if (wordCount == 1 && runs.find(words[0], count)) {
                LongVector[] firsts = runs.keys(words);
                table.find(firsts, firsts[0].size(), groups, scratch);
                runs.spread(groups, count);
            } else {
                table.find(words, count, groups, scratch);
            }
        };
    }

    @Override
    public Vector key(int column, int[] groups, int count) {
        LongVector word = table.word(firstWords[column]).gather(groups, count);
        return switch (layouts[column]) {
            case LONG -> word;
            case DOUBLE -> {
                double[] doubles = new double[count];
                for (int i = 0; i < count; i++) {
                    doubles[i] = Double.longBitsToDouble(word.values()[i]);
                }
                yield new DoubleVector(doubles, word.nulls(), count);
            }
            case WIDE -> {
                LongVector low = table.word(firstWords[column] + 1).gather(groups, count);
                yield new WideVector(word.values(), low.values(), word.nulls(), count);
            }
            case TEXT -> {
                int[] numbers = new int[count];
                for (int i = 0; i < count; i++) {
                    numbers[i] = (int) word.values()[i];
                }
                yield texts[column].key(0, numbers, count);
            }
        };
    }

    @Override
    public int columns() {
        return layouts.length;
    }

    @Override
    public long retainedBytes() {
        long bytes = table.retainedBytes();
        for (TextKeys text : texts) {
            bytes += text == null ? 0 : text.retainedBytes();
        }
        return bytes;
    }

    /** Turns keys into words that last until the next call. */
    private final class Encoder {
        private final Finder[] textNumbers;
        private final long[][] buffers;

        Encoder(Finder[] textNumbers) {
            this.textNumbers = textNumbers;
            buffers = new long[textNumbers.length][];
            Arrays.fill(buffers, Room.NO_LONGS);
        }

        LongVector[] encode(List<Vector> keys, int count, int[] spare) {
            LongVector[] words = new LongVector[wordCount];
            for (int column = 0; column < layouts.length; column++) {
                int word = firstWords[column];
                switch (keys.get(column)) {
                    case LongVector longs -> words[word] = longs;
                    case DoubleVector doubles -> words[word] = bits(doubles, count, buffer(column, count));
                    case WideVector wide -> {
                        words[word] = new LongVector(wide.high(), wide.nulls(), count);
                        words[word + 1] = new LongVector(wide.low(), wide.nulls(), count);
                    }
                    case TextVector text -> {
                        // An unknown string becomes ABSENT, which is in no stored key.
                        textNumbers[column].find(List.of(text), count, spare);
                        words[word] = widen(spare, count, buffer(column, count));
                    }
                }
            }
            return words;
        }

        private long[] buffer(int column, int count) {
            return buffers[column] = Room.ensure(buffers[column], count);
        }

        private static LongVector bits(DoubleVector doubles, int count, long[] bits) {
            double[] values = doubles.values();
            for (int row = 0; row < count; row++) {
                bits[row] = Values.canonicalBits(values[row]);
            }
            return new LongVector(bits, doubles.nulls(), count);
        }

        private static LongVector widen(int[] numbers, int count, long[] longs) {
            for (int row = 0; row < count; row++) {
                longs[row] = numbers[row];
            }
            return new LongVector(longs, null, count);
        }
    }
}
