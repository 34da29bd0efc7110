package dev.tideline.columns;

import java.math.BigInteger;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.function.Supplier;

/** Collects values into one vector. Not to be used again after {@link #build}. */
public final class VectorBuilder {
    private static final int MOST_UNCHECKED_ROWS = 1 << 17;

    private final Type.Layout layout;
    private int size;
    private int capacity = 16;
    private boolean[] nulls;
    private long[] longs;
    private long[] highs;
    private double[] doubles;
    private int[] offsets;
    private byte[] bytes;

    public VectorBuilder(Type type) {
        this(type.layout());
    }

    public VectorBuilder(Type.Layout layout) {
        this.layout = layout;
        switch (layout) {
            case LONG -> longs = new long[capacity];
            case DOUBLE -> doubles = new double[capacity];
            case WIDE -> {
                longs = new long[capacity];
                highs = new long[capacity];
            }
            case TEXT -> {
                offsets = new int[capacity + 1];
                bytes = new byte[64];
            }
        }
    }

    public int size() {
        return size;
    }

    /** Adds a value boxed as {@link Type.Layout} describes, or the bytes of a text. */
    public void add(Object value) {
        switch (value) {
            case null -> addNull();
            case Long number -> addLong(number);
            case Double number -> addDouble(number);
            case BigInteger number -> addWide(number.shiftRight(64).longValueExact(), number.longValue());
            case String text -> {
                byte[] encoded = text.getBytes(StandardCharsets.UTF_8);
                addText(encoded, 0, encoded.length);
            }
            case Utf8Span text -> addText(text.bytes(), text.from(), text.length());
            default -> throw new IllegalArgumentException("Not a SQL value: " + value.getClass());
        }
    }

    public void add(Vector source, int row) {
        if (source.isNull(row)) {
            addNull();
            return;
        }
        switch (source) {
            case LongVector vector -> addLong(vector.values()[row]);
            case DoubleVector vector -> addDouble(vector.values()[row]);
            case WideVector vector -> addWide(vector.high()[row], vector.low()[row]);
            case TextVector vector -> {
                Dictionary dictionary = vector.dictionary();
                int code = vector.codes()[row];
                addText(dictionary.bytes(), dictionary.offsets()[code], dictionary.length(code));
            }
        }
    }

    public void addNull() {
        makeRoom();
        if (nulls == null) {
            nulls = new boolean[capacity];
        }
        if (offsets != null) {
            offsets[size + 1] = offsets[size];
        }
        nulls[size++] = true;
    }

    public void addLong(long value) {
        makeRoom();
        longs[size++] = value;
    }

    public void addDouble(double value) {
        makeRoom();
        doubles[size++] = value;
    }

    public void addWide(long high, long low) {
        makeRoom();
        highs[size] = high;
        longs[size++] = low;
    }

    public void addText(byte[] source, int from, int length) {
        makeRoom();
        int end = Math.addExact(offsets[size], length);
        if (end > bytes.length) {
            bytes = Headroom.copyOf(bytes, Math.max(end, bytes.length * 2));
        }
        System.arraycopy(source, from, bytes, offsets[size], length);
        offsets[++size] = end;
    }

    public Vector build() {
        return switch (layout) {
            case LONG -> new LongVector(longs, nulls, size);
            case DOUBLE -> new DoubleVector(doubles, nulls, size);
            case WIDE -> new WideVector(highs, longs, nulls, size);
            case TEXT -> {
                int[] codes = new int[size];
                Arrays.setAll(codes, row -> row);
                yield new TextVector(codes, new Dictionary(bytes, offsets, size), nulls, size);
            }
        };
    }

    private void makeRoom() {
        if (size == capacity) {
            grow();
        }
    }

    private void grow() {
        capacity *= 2;
        nulls = nulls == null ? null : grown(1, () -> Arrays.copyOf(nulls, capacity));
        longs = longs == null ? null : grown(Long.BYTES, () -> Arrays.copyOf(longs, capacity));
        highs = highs == null ? null : grown(Long.BYTES, () -> Arrays.copyOf(highs, capacity));
        doubles = doubles == null ? null : grown(Double.BYTES, () -> Arrays.copyOf(doubles, capacity));
        offsets = offsets == null ? null : grown(Integer.BYTES, () -> Arrays.copyOf(offsets, capacity + 1));
    }

    /** The elements of one array can be millions of rows. */
    private <T> T grown(long bytesPerRow, Supplier<T> copy) {
        return capacity <= MOST_UNCHECKED_ROWS ? copy.get() : Headroom.allocate(bytesPerRow * capacity, copy);
    }
}
