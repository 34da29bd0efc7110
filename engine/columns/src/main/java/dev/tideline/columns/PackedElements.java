package dev.tideline.columns;

import org.jspecify.annotations.Nullable;
/** Turns a batch of the elements of {@link PackedArray}s into a vector, and back, with no object for each. */
public final class PackedElements {
    /** The start of an element that is not there, and so is NULL. */
    public static final int ABSENT = -1;

    private PackedElements() {}

    /** The elements that start at these places. */
    public static Vector read(byte[] bytes, int[] starts, int count, Type.Layout layout, Scratchpad scratchpad) {
        boolean[] nulls = nulls(bytes, starts, count);
        if (layout == Type.Layout.LONG) {
            return new LongVector(longs(bytes, starts, count, nulls, scratchpad.longs(count)), nulls, count);
        }
        if (layout == Type.Layout.TEXT) {
            return TextVector.oneForEachRow(texts(bytes, starts, count, nulls), nulls);
        }
        VectorBuilder values = new VectorBuilder(layout);
        for (int i = 0; i < count; i++) {
            values.add(starts[i] == ABSENT ? null : PackedArray.get(bytes, starts[i], layout));
        }
        return values.build();
    }

    /** For each value, the array of just that. Together they must not exceed the size of one value. */
    public static TextVector eachAsArray(Vector values) {
        int[] offsets = new int[values.size() + 1];
        ByteBuilder out = new ByteBuilder(Long.BYTES * (values.size() + 1));
        for (int row = 0; row < values.size(); row++) {
            if (values instanceof LongVector longs && !longs.isNull(row)) {
                PackedArray.addLong(out, longs.values()[row]);
            } else {
                PackedArray.add(out, values instanceof TextVector && !values.isNull(row) ? Utf8Span.of(values, row) : values.get(row));
            }
            offsets[row + 1] = out.size();
        }
        return TextVector.oneForEachRow(new Dictionary(out.span().bytes(), offsets, values.size()), null);
    }

    private static boolean @Nullable [] nulls(byte[] bytes, int[] starts, int count) {
        boolean[] nulls = null;
        for (int i = 0; i < count; i++) {
            if (starts[i] == ABSENT || PackedArray.isNull(bytes, starts[i])) {
                nulls = nulls == null ? new boolean[count] : nulls;
                nulls[i] = true;
            }
        }
        return nulls;
    }

    private static long[] longs(byte[] bytes, int[] starts, int count, boolean @Nullable [] nulls, long[] out) {
        for (int i = 0; i < count; i++) {
            out[i] = nulls != null && nulls[i] ? 0 : PackedArray.readLong(bytes, starts[i]);
        }
        return out;
    }

    private static Dictionary texts(byte[] bytes, int[] starts, int count, boolean @Nullable [] nulls) {
        TextWriter out = new TextWriter(count, Long.BYTES * count);
        for (int i = 0; i < count; i++) {
            if (nulls == null || !nulls[i]) {
                PackedArray.copyText(bytes, starts[i], out);
            }
            out.endRow();
        }
        return out.build();
    }
}
