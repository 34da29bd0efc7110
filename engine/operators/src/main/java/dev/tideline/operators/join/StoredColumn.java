package dev.tideline.operators.join;

import dev.tideline.columns.Dictionary;
import dev.tideline.columns.DictionaryBuilder;
import dev.tideline.columns.DoubleVector;
import dev.tideline.columns.LongVector;
import dev.tideline.columns.Scratchpad;
import dev.tideline.columns.TextVector;
import dev.tideline.columns.Type;
import dev.tideline.columns.Vector;
import dev.tideline.columns.WideVector;
import dev.tideline.operators.key.TextKeys;
import dev.tideline.operators.state.Room;
import java.util.Arrays;
import java.util.List;

/** One column of the rows that a join keeps. */
abstract sealed class StoredColumn {
    static StoredColumn of(Type type) {
        return of(type, 0);
    }

    static StoredColumn of(Type type, int expectedRows) {
        return type.layout() == Type.Layout.TEXT ? new Text(expectedRows) : new Numbers(type.layout(), expectedRows);
    }

    /** Stores the vector's first {@code count} values from row {@code at} on. */
    abstract void append(Vector vector, int count, int at);

    abstract Vector gather(int[] rows, int count, Scratchpad scratchpad);

    /** Keeps just the listed rows, in that order. None may be appended afterwards. */
    abstract void reorder(int[] rows);

    abstract long retainedBytes();

    private static final class Numbers extends StoredColumn {
        private final Type.Layout layout;
        private long[] low = Room.NO_LONGS;
        private long[] high = Room.NO_LONGS;
        private double[] doubles = Room.NO_DOUBLES;
        private boolean[] nulls;

        Numbers(Type.Layout layout, int expectedRows) {
            this.layout = layout;
            if (layout == Type.Layout.DOUBLE) {
                doubles = new double[expectedRows];
            } else {
                low = new long[expectedRows];
                high = new long[layout == Type.Layout.WIDE ? expectedRows : 0];
            }
        }

        @Override
        void append(Vector vector, int count, int at) {
            long size = (long) at + count;
            switch (vector) {
                case LongVector longs -> System.arraycopy(longs.values(), 0, low = Room.ensure(low, size), at, count);
                case DoubleVector reals ->
                    System.arraycopy(reals.values(), 0, doubles = Room.ensure(doubles, size), at, count);
                case WideVector wide -> {
                    System.arraycopy(wide.high(), 0, high = Room.ensure(high, size), at, count);
                    System.arraycopy(wide.low(), 0, low = Room.ensure(low, size), at, count);
                }
                case TextVector _ -> throw new IllegalArgumentException("Text in a column of " + layout);
            }
            if (nulls != null || vector.nulls() != null) {
                nulls = Room.ensure(nulls == null ? Room.NO_BOOLEANS : nulls, size);
            }
            if (vector.nulls() != null) {
                System.arraycopy(vector.nulls(), 0, nulls, at, count);
            }
        }

        @Override
        Vector gather(int[] rows, int count, Scratchpad scratchpad) {
            return switch (layout) {
                case DOUBLE -> new DoubleVector(doubles, nulls, doubles.length).gather(rows, count);
                case WIDE -> new WideVector(high, low, nulls, low.length).gather(rows, count);
                default -> scratchpad.gather(new LongVector(low, nulls, low.length), rows, count);
            };
        }

        @Override
        void reorder(int[] rows) {
            Vector listed = gather(rows, rows.length, Scratchpad.NONE);
            low = Room.NO_LONGS;
            high = Room.NO_LONGS;
            doubles = Room.NO_DOUBLES;
            nulls = null;
            append(listed, rows.length, 0);
        }

        @Override
        long retainedBytes() {
            return 8L * low.length + 8L * high.length + 8L * doubles.length + (nulls == null ? 0 : nulls.length);
        }
    }

    /** Each distinct string is kept once, so later steps see one small dictionary, unless they prove to be many. */
    private static final class Text extends StoredColumn {
        private static final int MAX_SHARED_STRINGS = 1 << 16;

        /** Once this many strings have come without a repeat, few more are to be expected. */
        private static final int SAMPLE_ROWS = 1 << 12;

        private static final long MOST_BYTES_WITH_REPEATS = 2 << 20;

        /** Exactly one of these holds the strings. */
        private TextKeys distinct = new TextKeys();

        private DictionaryBuilder copies;
        private boolean[] nulls;
        private int[] codes;

        /** In place of the codes, once they are known to be few. */
        private byte[] shortCodes;

        Text(int expectedRows) {
            codes = new int[expectedRows];
        }

        @Override
        void reorder(int[] rows) {
            if (distinct != null && distinct.size() <= 1 << Byte.SIZE) {
                shortCodes = new byte[rows.length];
                for (int i = 0; i < rows.length; i++) {
                    shortCodes[i] = (byte) codes[rows[i]];
                }
                codes = Room.NO_INTS;
            } else {
                TextVector listed = new TextVector(codes, null, nulls, codes.length).gather(rows, rows.length);
                codes = listed.codes();
                nulls = listed.nulls();
            }
        }

        private static int[] gather(byte[] codes, int[] rows, int count, int[] gathered) {
            for (int i = 0; i < count; i++) {
                gathered[i] = Byte.toUnsignedInt(codes[rows[i]]);
            }
            return gathered;
        }

        @Override
        void append(Vector vector, int count, int at) {
            codes = Room.ensure(codes, (long) at + count);
            if (distinct != null
                    && (distinct.size() > MAX_SHARED_STRINGS || at >= SAMPLE_ROWS && distinct.size() > at - at / 64)) {
                copies = DictionaryBuilder.allowingRepeats();
                copy(distinct.sharingDictionary(Arrays.copyOf(codes, at), at), 0);
                distinct = null;
            }
            if (distinct == null) {
                copy((TextVector) vector, at);
                return;
            }
            int[] added = new int[count];
            distinct.insert(List.of(vector), count, added);
            System.arraycopy(added, 0, codes, at, count);
        }

        private void copy(TextVector text, int at) {
            copies.addAll(text, codes, at);
            if (nulls != null || text.nulls() != null) {
                nulls = Room.ensure(nulls == null ? Room.NO_BOOLEANS : nulls, codes.length);
            }
            if (text.nulls() != null) {
                System.arraycopy(text.nulls(), 0, nulls, at, text.size());
            }
        }

        @Override
        Vector gather(int[] rows, int count, Scratchpad scratchpad) {
            if (shortCodes != null) {
                return distinct.sharingDictionary(gather(shortCodes, rows, count, scratchpad.ints(count)), count);
            }
            TextVector coded = new TextVector(codes, null, nulls, codes.length).gather(rows, count);
            // Whoever gets a dictionary may work through all of it, so a large one is not passed on.
            return distinct != null ? distinct.sharingDictionary(coded.codes(), count) : copyOf(coded, copies.build());
        }

        /** A long text that very many rows match is copied only once. */
        private static TextVector copyOf(TextVector coded, Dictionary all) {
            int[] codes = coded.codes();
            long bytes = 0;
            for (int code : codes) {
                bytes += all.length(code);
            }
            if (bytes <= MOST_BYTES_WITH_REPEATS) {
                return TextVector.oneForEachRow(all.gather(codes, codes.length), coded.nulls());
            }
            int[] used = Arrays.stream(codes).sorted().distinct().toArray();
            Arrays.setAll(codes, row -> Arrays.binarySearch(used, codes[row]));
            return new TextVector(codes, all.gather(used, used.length), coded.nulls(), codes.length);
        }

        @Override
        long retainedBytes() {
            return (distinct != null
                            ? distinct.retainedBytes()
                            : 2 * copies.build().usedBytes())
                    + 5L * codes.length
                    + (shortCodes == null ? 0 : shortCodes.length);
        }
    }
}
