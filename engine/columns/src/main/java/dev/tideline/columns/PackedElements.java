package dev.tideline.columns;

import org.jspecify.annotations.Nullable;

/** Collects elements of {@link PackedArray}s into a vector, with no object for each. Not to be used again after {@link #build}. */
public final class PackedElements {
    private final Type.Layout layout;
    private final int capacity;

    // Only the one for its layout is used.
    private final long[] longs;
    private final TextWriter texts;
    private final VectorBuilder others;

    private boolean @Nullable [] nulls;
    private int size;

    /** Storing it stops the compiler from dropping the loads. */
    @SuppressWarnings("UnusedVariable")
    private int touched;

    public PackedElements(Type.Layout layout, int capacity, Scratchpad scratchpad) {
        this.layout = layout;
        this.capacity = capacity;
        this.longs = scratchpad.longs(layout == Type.Layout.LONG ? capacity : 0);
        this.texts =
                layout == Type.Layout.TEXT ? new TextWriter(capacity, Long.BYTES * capacity) : new TextWriter(0, 0);
        this.others = new VectorBuilder(layout);
    }

    /** Adds the element that starts here, and gives where it ends. */
    public int add(byte[] bytes, int at) {
        if (PackedArray.isNull(bytes, at)) {
            addNull();
            return at + 1;
        }
        if (layout == Type.Layout.LONG) {
            longs[size++] = PackedArray.readLong(bytes, at);
            return PackedArray.afterLong(bytes, at);
        }
        size++;
        return layout == Type.Layout.TEXT
                ? PackedArray.copyText(bytes, at, texts)
                : PackedArray.read(bytes, at, layout, others);
    }

    public void addLong(long value) {
        longs[size++] = value;
    }

    /** Adds the elements between two places, until it is full, and notes where each starts. Gives where the last one ends. */
    public int addAll(byte[] bytes, int from, int to, int[] starts) {
        int at = from;
        while (at < to && size < capacity) {
            if (layout == Type.Layout.LONG && !PackedArray.isNull(bytes, at)) {
                at = addLongs(bytes, at, to, starts);
            } else if (layout == Type.Layout.TEXT && !PackedArray.isNull(bytes, at)) {
                at = addTexts(bytes, at, to, starts);
            } else {
                starts[size] = at;
                at = add(bytes, at);
            }
        }
        return at;
    }

    private int addLongs(byte[] bytes, int from, int to, int[] starts) {
        long[] values = longs;
        int count = size;
        int at = from;
        for (int most = capacity;
                at < to && count < most && !PackedArray.isNull(bytes, at);
                at = PackedArray.afterLong(bytes, at)) {
            starts[count] = at;
            values[count++] = PackedArray.readLong(bytes, at);
        }
        size = count;
        return at;
    }

    private int addTexts(byte[] bytes, int from, int to, int[] starts) {
        int count = size;
        int at = from;
        for (int most = capacity;
                at < to && count < most && !PackedArray.isNull(bytes, at);
                at = PackedArray.copyText(bytes, at, texts)) {
            starts[count++] = at;
        }
        size = count;
        return at;
    }

    public int size() {
        return size;
    }

    public void addNull() {
        nulls = nulls == null ? new boolean[capacity] : nulls;
        nulls[size] = true;
        switch (layout) {
            case LONG -> longs[size] = 0;
            case TEXT -> texts.endRow();
            case DOUBLE, WIDE -> others.addNull();
        }
        size++;
    }

    public int textBytes() {
        return texts.byteLength();
    }

    public Vector build() {
        return switch (layout) {
            case LONG -> new LongVector(longs, nulls, size);
            case TEXT -> TextVector.oneForEachRow(texts.build(), nulls);
            case DOUBLE, WIDE -> others.build();
        };
    }

    /** Fetches arrays that lie out of order into the cache together, since walking them would wait for each in turn. */
    public void prefetch(TextVector arrays) {
        if (!Dictionary.areConsecutive(arrays.codes(), arrays.size())) {
            touched = arrays.dictionary().touch(arrays.codes(), 0, arrays.size());
        }
    }

    /** For each row, the array of its values. Together they must not exceed the size of one value. */
    public static TextVector eachAsArray(Vector... columns) {
        int rows = columns[0].size();
        int[] offsets = new int[rows + 1];
        ByteBuilder out = new ByteBuilder(Integer.BYTES * (1 + columns.length) * (rows + 1));
        for (int row = 0; row < rows; row++) {
            for (Vector values : columns) {
                if (values instanceof LongVector longs && (longs.nulls() == null || !longs.nulls()[row])) {
                    PackedArray.addLong(out, longs.values()[row]);
                } else {
                    PackedArray.add(
                            out,
                            values instanceof TextVector && !values.isNull(row)
                                    ? Utf8Span.of(values, row)
                                    : values.get(row));
                }
            }
            offsets[row + 1] = out.size();
        }
        return TextVector.oneForEachRow(new Dictionary(out.span().bytes(), offsets, rows), null);
    }
}
