package dev.tideline.server.wire;

import dev.tideline.columns.Batch;
import dev.tideline.columns.BinarySink;
import dev.tideline.columns.Cancellation;
import dev.tideline.columns.Column;
import dev.tideline.columns.DoubleVector;
import dev.tideline.columns.LongVector;
import dev.tideline.columns.TextVector;
import dev.tideline.columns.Type;
import dev.tideline.columns.Vector;
import dev.tideline.columns.WideVector;
import dev.tideline.columns.Zone;
import dev.tideline.columns.text.ValueText;
import java.util.Arrays;
import java.util.List;

/**
 * The text or binary forms of some rows' values, made a column at a time, so that each loop knows its type. Texts stay in
 * their dictionaries. A column whose forms may be of any length is left to the caller, who holds only one of them at a time.
 */
final class EncodedColumns {
    /** Their forms and places stay in the processor's nearest caches. */
    private static final int VALUES_AT_ONCE = 1024;

    private static final long NULL = place(0, -1);
    private static final byte[] NO_BYTES = {};

    /** Takes the binary forms, each after its length. */
    private final class Forms implements BinarySink {
        @Override
        public BinarySink int8(int value) {
            makeRoom(1);
            bytes[size++] = (byte) value;
            return this;
        }

        @Override
        public BinarySink int16(int value) {
            return int8(value >> Byte.SIZE).int8(value);
        }

        @Override
        public BinarySink int32(int value) {
            makeRoom(Integer.BYTES);
            WireMessage.INT.set(bytes, size, value);
            size += Integer.BYTES;
            return this;
        }

        @Override
        public BinarySink int64(long value) {
            return int32((int) (value >>> Integer.SIZE)).int32((int) value);
        }

        @Override
        public void value(byte[] source, int from, int length) {
            int32(length);
            append(source, from, length);
        }
    }

    private final Type[] types;
    private final boolean[] binary;
    private final boolean[] isEncoded;
    private final Zone zone;
    private final UsualTexts usual;
    private final Forms forms = new Forms();
    private final byte[][] sources;

    /** Row after row, where each value starts in its column's source, above its length. That is -1 for a NULL. */
    private long[] places = {};

    private byte[] bytes = NO_BYTES;
    private int size;

    EncodedColumns(List<Column> columns, boolean[] binary, Zone zone) {
        this.types = columns.stream().map(Column::type).toArray(Type[]::new);
        this.binary = binary;
        this.zone = zone;
        this.usual = new UsualTexts(zone);
        this.sources = new byte[types.length][];
        this.isEncoded = new boolean[types.length];
        for (int column = 0; column < types.length; column++) {
            Type type = types[column];
            isEncoded[column] = type.layout() != Type.Layout.TEXT
                    || (binary[column] ? type.equals(Type.TEXT) : type.isHeldAsItsText());
        }
    }

    static int start(long place) {
        return (int) (place >>> Integer.SIZE);
    }

    static int length(long place) {
        return (int) place;
    }

    /** What writes the rows of a batch, in order. */
    interface RowWriter {
        /** The place is that of the row's first column. */
        void write(Batch batch, int row, int firstPlace);
    }

    void forEachRow(Batch batch, RowWriter writer) {
        int step = Math.max(1, VALUES_AT_ONCE / Math.max(1, types.length));
        try {
            for (int from = 0; from < batch.size(); from += step) {
                int count = Math.min(step, batch.size() - from);
                encode(batch, from, count);
                for (int row = 0; row < count; row++) {
                    writer.write(batch, from + row, row * types.length);
                }
            }
        } finally {
            // A dictionary may be large, and the next batch far off.
            Arrays.fill(sources, NO_BYTES);
        }
    }

    /** The first column from this one on that is left to the caller, or else the number of columns. */
    int endOfEncoded(int column) {
        int end = column;
        while (end < types.length && isEncoded[end]) {
            end++;
        }
        return end;
    }

    boolean isEncoded(int column) {
        return isEncoded[column];
    }

    byte[][] sources() {
        return sources;
    }

    long[] places() {
        return places;
    }

    private void encode(Batch batch, int from, int count) {
        Cancellation.check();
        places = places.length < count * types.length ? new long[count * types.length] : places;
        size = 0;
        for (int column = 0; column < types.length; column++) {
            if (isEncoded[column]) {
                encode(column, batch.column(column), from, count);
            }
        }
        // Short values are copied in whole words.
        makeRoom(UsualTexts.MOST_BYTES);
        for (int column = 0; column < types.length; column++) {
            sources[column] = isEncoded[column] && batch.column(column) instanceof TextVector text
                    ? text.dictionary().bytes()
                    : bytes;
        }
    }

    private void encode(int column, Vector vector, int from, int count) {
        Type type = types[column];
        if (vector instanceof TextVector text) {
            texts(column, text, from, count);
        } else if (binary[column]) {
            binaryForms(column, vector, from, count);
        } else if (vector instanceof LongVector longs && UsualTexts.isNumber(type) && type.scale() == 0) {
            integers(column, longs, from, count);
        } else if (vector instanceof DoubleVector doubles && type.kind() == Type.Kind.DOUBLE) {
            doubles(column, doubles, from, count);
        } else {
            others(column, vector, from, count);
        }
        boolean[] nulls = vector.nulls();
        for (int row = 0; nulls != null && row < count; row++) {
            int index = row * types.length + column;
            places[index] = nulls[from + row] ? NULL : places[index];
        }
    }

    private void texts(int column, TextVector text, int from, int count) {
        int[] codes = text.codes();
        int[] offsets = text.dictionary().offsets();
        for (int row = 0; row < count; row++) {
            int code = codes[from + row];
            places[row * types.length + column] = place(offsets[code], offsets[code + 1] - offsets[code]);
        }
    }

    private void binaryForms(int column, Vector vector, int from, int count) {
        Type type = types[column];
        boolean[] nulls = vector.nulls();
        for (int row = 0; row < count; row++) {
            if (nulls == null || !nulls[from + row]) {
                int start = size + Integer.BYTES;
                type.writeBinary(vector, from + row, forms);
                places[row * types.length + column] = place(start, size - start);
            }
        }
    }

    private void integers(int column, LongVector vector, int from, int count) {
        long[] values = vector.values();
        for (int row = 0; row < count; row++) {
            makeRoom(UsualTexts.MOST_BYTES);
            note(column, row, UsualTexts.integer(values[from + row], bytes, size), vector, from);
        }
    }

    private void doubles(int column, DoubleVector vector, int from, int count) {
        double[] values = vector.values();
        for (int row = 0; row < count; row++) {
            makeRoom(UsualTexts.MOST_BYTES);
            note(column, row, UsualTexts.ofDouble(values[from + row], bytes, size), vector, from);
        }
    }

    private void others(int column, Vector vector, int from, int count) {
        Type type = types[column];
        for (int row = 0; row < count; row++) {
            makeRoom(UsualTexts.MOST_BYTES);
            int end = UsualTexts.RARE;
            if (vector instanceof LongVector longs) {
                end = usual.ofLong(type, longs.values()[from + row], bytes, size);
            } else if (vector instanceof WideVector wide) {
                end = UsualTexts.ofWide(type, wide.high()[from + row], wide.low()[from + row], bytes, size);
            }
            note(column, row, end, vector, from);
        }
    }

    /** Whatever lies under a NULL may have been given a usual text, which nobody will read. */
    private void note(int column, int row, int end, Vector vector, int from) {
        int start = size;
        size = end == UsualTexts.RARE ? appendRare(column, vector, from + row) : end;
        places[row * types.length + column] = place(start, size - start);
    }

    private int appendRare(int column, Vector vector, int row) {
        if (!vector.isNull(row)) {
            byte[] text = ValueText.utf8(types[column], vector, row, zone);
            append(text, 0, text.length);
        }
        return size;
    }

    private void append(byte[] source, int from, int length) {
        makeRoom(length);
        System.arraycopy(source, from, bytes, size, length);
        size += length;
    }

    private void makeRoom(int more) {
        if (more > bytes.length - size) {
            bytes = Arrays.copyOf(bytes, 2 * (size + more));
        }
    }

    private static long place(int start, int length) {
        return ((long) start << Integer.SIZE) | Integer.toUnsignedLong(length);
    }
}
