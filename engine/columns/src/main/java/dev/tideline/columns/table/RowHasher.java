package dev.tideline.columns.table;

import static dev.tideline.columns.RowHash.mix;

import dev.tideline.columns.Batch;
import dev.tideline.columns.Batches;
import dev.tideline.columns.Column;
import dev.tideline.columns.Dictionary;
import dev.tideline.columns.DoubleVector;
import dev.tideline.columns.LittleEndian;
import dev.tideline.columns.LongVector;
import dev.tideline.columns.TextVector;
import dev.tideline.columns.Type;
import dev.tideline.columns.Vector;
import dev.tideline.columns.WideVector;
import java.util.Arrays;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/**
 * The hashes behind a {@link RowChecksum}: two chains with different seeds, each of which takes in every value of a row.
 * A third hash adds up a term for each value, which is zero for what a row has in a column that was added after it.
 * The catalog keeps their sums, so they must never change. For one thread.
 */
final class RowHasher {
    private static final long FIRST_SEED = 0x243F6A8885A308D3L;
    private static final long SECOND_SEED = 0x13198A2E03707344L;

    // A number gives both chains the same word, so none can pass for a NULL.
    private static final long FIRST_NULL = 0xA4093822299F31D0L;
    private static final long SECOND_NULL = 0x082EFA98EC4E6C89L;

    private final Table table;
    private final BitSet visible = new BitSet();
    private final long types;
    private final long droppedTerms;
    private final long[] first;
    private final long[] second;
    private final long[] terms;
    /** Stand for the values of one column. */
    private final long[] words;

    // The hashes of recent texts, by the low bits of their codes, so that a repeated text is read once.
    private final int[] cachedCodes;
    private final long[] cachedFirst;
    private final long[] cachedSecond;

    RowHasher(Table table, int maxRows) {
        this.table = table;
        table.visibleOrdinals().forEach(visible::set);
        terms = new long[maxRows];
        words = new long[maxRows];
        types = hashOfTypes(table);
        droppedTerms = termsOfLatestDrop(table);
        first = new long[maxRows];
        second = new long[maxRows];
        cachedCodes = new int[Integer.highestOneBit(Math.max(1, maxRows))];
        cachedFirst = new long[cachedCodes.length];
        cachedSecond = new long[cachedCodes.length];
    }

    RowChecksum sum(Batch batch, int from, int count) {
        Arrays.fill(first, mix(FIRST_SEED + types));
        Arrays.fill(second, mix(SECOND_SEED + types));
        Arrays.fill(terms, FIRST_SEED);
        for (int column = 0; column < table.columns().size(); column++) {
            add(batch.column(column), from, count);
            if (visible.get(column)) {
                addTerms(column, batch.column(column), from, count);
            }
        }
        long ofValues = sumOfTerms(count, 0);
        return new RowChecksum(
                count,
                Arrays.stream(first, 0, count).sum(),
                Arrays.stream(second, 0, count).sum(),
                ofValues,
                droppedTerms == 0 ? 0 : sumOfTerms(count, droppedTerms) - ofValues);
    }

    long termOf(int column, Object value) {
        Vector one = Batches.constant(table.column(column).type(), value, 1);
        terms[0] = 0;
        add(one, 0, 1);
        addTerms(column, one, 0, 1);
        return terms[0];
    }

    private long sumOfTerms(int count, long addedToEach) {
        return Arrays.stream(terms, 0, count)
                .map(term -> mix(term + addedToEach))
                .sum();
    }

    /** Of the defaults that went with their columns in the last commit that took any. */
    private static long termsOfLatestDrop(Table table) {
        long terms = 0;
        long atMillis = 0;
        for (Alteration alteration : table.alterations()) {
            if (alteration instanceof Alteration.Dropped dropped && dropped.defaultTerm() != 0) {
                terms = dropped.defaultTerm() + (dropped.atMillis() == atMillis ? terms : 0);
                atMillis = dropped.atMillis();
            }
        }
        return terms;
    }

    /** A table may be made again with types under which the same bits are other values. */
    private static long hashOfTypes(Table table) {
        long hash = 0;
        for (Column column : table.columns()) {
            hash = mix(mix(hash + column.type().kind().name().hashCode())
                    + column.type().scale());
        }
        return hash;
    }

    private void add(Vector column, int from, int count) {
        switch (column) {
            case LongVector longs -> addWords(longs.values(), longs.nulls(), from, count);
            case WideVector wide -> {
                addWords(wide.high(), wide.nulls(), from, count);
                addWords(wide.low(), wide.nulls(), from, count);
            }
            case DoubleVector doubles -> {
                for (int row = 0; row < count; row++) {
                    long bits = Double.doubleToLongBits(doubles.values()[from + row]);
                    addValue(row, doubles.isNull(from + row), bits, bits);
                }
            }
            case TextVector text -> addTexts(text, from, count);
        }
    }

    /** Call just after {@link #add}, which leaves the words of texts. */
    private void addTerms(int column, Vector values, int from, int count) {
        int origin = column;
        while (table.originOf(origin) instanceof Alteration.Widened widened) {
            origin = widened.from();
        }
        Type type = table.column(column).type();
        long seed = mix(mix(SECOND_SEED + origin) + ValueWords.ofType(type));
        long ofNull = mix(mix(seed) + FIRST_NULL);
        long ofOlderRows = ofNull;
        if (table.originOf(origin) instanceof Alteration.Added added && added.value() != null) {
            Type first = table.column(origin).type();
            ofOlderRows = mix(seed + word(Batches.constant(first, added.value(), 1), 0, first.scale()));
        }
        if (!(values instanceof TextVector)) {
            int scale = type.scale();
            for (int row = 0; row < count; row++) {
                words[row] = word(values, from + row, scale);
            }
        }
        boolean[] nulls = values.nulls();
        for (int row = 0; row < count; row++) {
            terms[row] += (nulls != null && nulls[from + row] ? ofNull : mix(seed + words[row])) - ofOlderRows;
        }
    }

    private long word(Vector values, int row, int scale) {
        return switch (values) {
            case LongVector longs -> ValueWords.of(longs.values()[row], scale);
            case WideVector wide -> ValueWords.of(wide.high()[row], wide.low()[row], scale);
            case DoubleVector doubles -> ValueWords.of(doubles.values()[row]);
            case TextVector text -> {
                cache(text.dictionary(), text.codes()[row], 0);
                yield cachedFirst[0];
            }
        };
    }

    private void addWords(long[] words, boolean @Nullable [] nulls, int from, int count) {
        for (int row = 0; row < count; row++) {
            addValue(row, nulls != null && nulls[from + row], words[from + row], words[from + row]);
        }
    }

    private void addTexts(TextVector text, int from, int count) {
        Arrays.fill(cachedCodes, -1);
        for (int row = 0; row < count; row++) {
            int code = text.codes()[from + row];
            int slot = code & (cachedCodes.length - 1);
            if (cachedCodes[slot] != code) {
                cache(text.dictionary(), code, slot);
            }
            addValue(row, text.isNull(from + row), cachedFirst[slot], cachedSecond[slot]);
            words[row] = cachedFirst[slot];
        }
    }

    private void addValue(int row, boolean isNull, long forFirst, long forSecond) {
        first[row] = mix(first[row] + (isNull ? FIRST_NULL : forFirst));
        second[row] = mix(second[row] + (isNull ? SECOND_NULL : forSecond));
    }

    private void cache(Dictionary dictionary, int code, int slot) {
        byte[] bytes = dictionary.bytes();
        int at = dictionary.offsets()[code];
        int length = dictionary.length(code);
        int end = at + length;
        long one = FIRST_SEED;
        long other = SECOND_SEED;
        for (; end - at >= Long.BYTES; at += Long.BYTES) {
            long word = LittleEndian.getLong(bytes, at);
            one = mix(one + word);
            other = mix(other + word);
        }
        long tail = tail(bytes, at, end);
        cachedCodes[slot] = code;
        cachedFirst[slot] = mix(one + tail) + length;
        cachedSecond[slot] = mix(other + tail) + length;
    }

    /** Fewer than eight bytes, as a little-endian word. */
    private static long tail(byte[] bytes, int from, int to) {
        if (bytes.length - from >= Long.BYTES) {
            return LittleEndian.getLong(bytes, from) & ((1L << (Byte.SIZE * (to - from))) - 1);
        }
        return LittleEndian.getLong(Arrays.copyOf(Arrays.copyOfRange(bytes, from, to), Long.BYTES), 0);
    }
}
