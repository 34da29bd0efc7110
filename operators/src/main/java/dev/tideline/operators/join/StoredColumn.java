package dev.tideline.operators.join;

import dev.tideline.columns.DoubleVector;
import dev.tideline.columns.LongVector;
import dev.tideline.columns.TextVector;
import dev.tideline.columns.Type;
import dev.tideline.columns.Vector;
import dev.tideline.columns.WideVector;
import dev.tideline.operators.key.TextKeys;
import dev.tideline.operators.state.Room;
import java.util.List;

/** One column of the rows that a join keeps. */
abstract sealed class StoredColumn {
    static StoredColumn of(Type type) {
        return type.layout() == Type.Layout.TEXT ? new Text() : new Numbers(type.layout());
    }

    /** Stores the vector's first {@code count} values from row {@code at} on. */
    abstract void append(Vector vector, int count, int at);

    abstract Vector gather(int[] rows, int count);

    abstract long retainedBytes();

    private static final class Numbers extends StoredColumn {
        private final Type.Layout layout;
        private long[] low = Room.NO_LONGS;
        private long[] high = Room.NO_LONGS;
        private double[] doubles = Room.NO_DOUBLES;
        private boolean[] nulls;

        Numbers(Type.Layout layout) {
            this.layout = layout;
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
        Vector gather(int[] rows, int count) {
            return switch (layout) {
                case DOUBLE -> new DoubleVector(doubles, nulls, doubles.length).gather(rows, count);
                case WIDE -> new WideVector(high, low, nulls, low.length).gather(rows, count);
                default -> new LongVector(low, nulls, low.length).gather(rows, count);
            };
        }

        @Override
        long retainedBytes() {
            return 8L * low.length + 8L * high.length + 8L * doubles.length + (nulls == null ? 0 : nulls.length);
        }
    }

    /** Each distinct string is kept once, so later steps see one small dictionary where they can. */
    private static final class Text extends StoredColumn {
        private static final int MAX_SHARED_STRINGS = 1 << 16;

        private final TextKeys strings = new TextKeys();
        private int[] codes = Room.NO_INTS;

        @Override
        void append(Vector vector, int count, int at) {
            int[] added = new int[count];
            strings.insert(List.of(vector), count, added);
            codes = Room.ensure(codes, (long) at + count);
            System.arraycopy(added, 0, codes, at, count);
        }

        @Override
        Vector gather(int[] rows, int count) {
            int[] gathered = new int[count];
            for (int i = 0; i < count; i++) {
                gathered[i] = codes[rows[i]];
            }
            // Whoever gets a dictionary may work through all of it, so a large one is not passed on.
            return strings.size() <= MAX_SHARED_STRINGS
                    ? strings.sharingDictionary(gathered, count)
                    : strings.key(0, gathered, count);
        }

        @Override
        long retainedBytes() {
            return strings.retainedBytes() + 4L * codes.length;
        }
    }
}
