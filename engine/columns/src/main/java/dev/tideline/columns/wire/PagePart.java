package dev.tideline.columns.wire;

import dev.tideline.columns.Batch;
import dev.tideline.columns.Dictionary;
import dev.tideline.columns.DictionaryBuilder;
import dev.tideline.columns.DoubleVector;
import dev.tideline.columns.LongVector;
import dev.tideline.columns.TextVector;
import dev.tideline.columns.Vector;
import dev.tideline.columns.WideVector;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;

/** A stretch of every page. A column is a few of them, in the order in which {@link VectorFormat} reads it. */
sealed interface PagePart {
    /** Every page gets a copy of a dictionary that takes no more than this. */
    int MOST_REPEATED_BYTES = 2 << 10;

    /** A shorter string is hashed again sooner than its hash is sent. */
    int LEAST_HASHED_BYTES = 32;

    /** The same bytes in each page. */
    @SuppressWarnings("ArrayRecordComponent") // It is never compared.
    record Fixed(byte[] bytes) implements PagePart {}

    /** A bit for each row, set if it is NULL. */
    record NullBits(List<Vector> vectors) implements PagePart {}

    /**
     * A number for each row, as its distance from the least.
     *
     * @param values gives a vector's numbers, in an array that may last only until the next call
     */
    record Numbers(List<Vector> vectors, Function<Vector, long[]> values, long least, int width) implements PagePart {}

    /** Each row's string. */
    record Strings(List<Vector> vectors) implements PagePart {}

    /**
     * The parts of one column.
     *
     * @param isKey whether its readers will hash it
     * @param mostRows of the largest page
     */
    static List<PagePart> of(List<Vector> column, boolean isKey, int mostRows) {
        if (mostRows <= Batch.USUAL_ROWS
                && column.stream().allMatch(part -> part instanceof TextVector text && text.isSharedNulls())) {
            return List.of(bytes(0), bytes(VectorFormat.NULL_TEXTS));
        }
        boolean hasNulls = column.stream().anyMatch(part -> part.nulls() != null);
        List<PagePart> parts = new ArrayList<>(hasNulls ? List.of(bytes(1), new NullBits(column)) : List.of(bytes(0)));
        Fixed layout = bytes(VectorFormat.formOf(column.getFirst()));
        switch (column.getFirst()) {
            case LongVector _ -> {
                Function<Vector, long[]> values = part -> ((LongVector) part).values();
                long[] bounds = bounds(column, values);
                if (!hasNulls && bounds[0] == bounds[1] && LongVector.isShared(bounds[0], mostRows)) {
                    parts.add(bytes(bounds[0] == 0 ? VectorFormat.ZEROS : VectorFormat.ONES));
                } else {
                    parts.add(layout);
                    addNumbers(column, values, bounds, parts);
                }
            }
            case DoubleVector _ -> {
                parts.add(layout);
                parts.add(new Numbers(column, derived(PagePart::bitsOfDoubles), 0, Double.BYTES));
            }
            case WideVector _ -> {
                parts.add(layout);
                addNumbers(column, part -> ((WideVector) part).high(), parts);
                addNumbers(column, part -> ((WideVector) part).low(), parts);
            }
            case TextVector _ -> {
                if (!addCodes(column, layout, parts)) {
                    if (isKey && column.stream().anyMatch(PagePart::hasLongStrings)) {
                        parts.add(bytes(VectorFormat.HASHED_TEXTS));
                        addNumbers(column, derived(PagePart::hashes), parts);
                    } else {
                        parts.add(bytes(VectorFormat.TEXTS_IN_PLACE));
                    }
                    addNumbers(column, derived(PagePart::lengths), lengthBounds(column), parts);
                    parts.add(new Strings(column));
                }
            }
        }
        return parts;
    }

    /** Adds one dictionary and each row's code, unless the different strings are too many. */
    private static boolean addCodes(List<Vector> column, Fixed layout, List<PagePart> parts) {
        if (column.stream().anyMatch(part -> ((TextVector) part).dictionary().usedBytes() > MOST_REPEATED_BYTES)) {
            return false;
        }
        DictionaryBuilder merged = new DictionaryBuilder();
        List<Vector> recoded = new ArrayList<>();
        for (Vector part : column) {
            int[] codes = new int[part.size()];
            merged.addAll((TextVector) part, codes, 0);
            recoded.add(new TextVector(codes, merged.build(), null, codes.length));
            if (merged.build().usedBytes() > MOST_REPEATED_BYTES) {
                return false;
            }
        }
        parts.add(layout);
        parts.add(written(out -> {
            out.writeDictionary(merged.build());
            out.writeBoolean(false);
        }));
        addNumbers(recoded, derived(PagePart::codes), new long[] {0, merged.size()}, parts);
        return true;
    }

    private static void addNumbers(List<Vector> column, Function<Vector, long[]> values, List<PagePart> parts) {
        addNumbers(column, values, bounds(column, values), parts);
    }

    /** In the form that {@link WireWriter#writeLongs} has. */
    private static void addNumbers(
            List<Vector> column, Function<Vector, long[]> values, long[] bounds, List<PagePart> parts) {
        int width = WireWriter.width(bounds[1] - bounds[0]);
        parts.add(written(out -> {
            out.writeSigned(bounds[0]);
            out.writeByte(width);
        }));
        parts.add(new Numbers(column, values, bounds[0], width));
    }

    /** The least and the greatest. Once they are so far apart that all bytes are needed, it looks no further. */
    private static long[] bounds(List<Vector> column, Function<Vector, long[]> values) {
        long[] bounds = {Long.MAX_VALUE, Long.MIN_VALUE};
        for (Vector part : column) {
            widen(bounds, values.apply(part), part.size());
            if (bounds[0] <= bounds[1] && WireWriter.width(bounds[1] - bounds[0]) == Long.BYTES) {
                return new long[] {Long.MIN_VALUE, Long.MAX_VALUE};
            }
        }
        return bounds;
    }

    /** Those of the whole dictionaries will do, where they need only a byte. */
    private static long[] lengthBounds(List<Vector> column) {
        long[] bounds = {Long.MAX_VALUE, Long.MIN_VALUE};
        Function<Vector, long[]> lengths = derived(PagePart::lengths);
        for (Vector part : column) {
            if (((TextVector) part).dictionary().lengths(part.size()).orElse(null)
                            instanceof Dictionary.Lengths(int least, int greatest)
                    && WireWriter.width(greatest) == 1) {
                widen(bounds, new long[] {least, greatest}, 2);
            } else {
                widen(bounds, lengths.apply(part), part.size());
            }
        }
        return bounds;
    }

    private static void widen(long[] bounds, long[] values, int count) {
        long least = bounds[0];
        long greatest = bounds[1];
        for (int row = 0; row < count; row++) {
            least = Math.min(least, values[row]);
            greatest = Math.max(greatest, values[row]);
        }
        bounds[0] = least;
        bounds[1] = greatest;
    }

    /** Fills the same array for one vector after another. */
    private static Function<Vector, long[]> derived(BiConsumer<Vector, long[]> fill) {
        long[][] room = {new long[0]};
        return part -> {
            room[0] = room[0].length < part.size() ? new long[part.size()] : room[0];
            fill.accept(part, room[0]);
            return room[0];
        };
    }

    private static void bitsOfDoubles(Vector part, long[] out) {
        double[] values = ((DoubleVector) part).values();
        for (int row = 0, size = part.size(); row < size; row++) {
            out[row] = Double.doubleToRawLongBits(values[row]);
        }
    }

    private static void lengths(Vector part, long[] out) {
        int[] codes = ((TextVector) part).codes();
        int[] offsets = ((TextVector) part).dictionary().offsets();
        for (int row = 0, size = part.size(); row < size; row++) {
            out[row] = (long) offsets[codes[row] + 1] - offsets[codes[row]];
        }
    }

    private static boolean hasLongStrings(Vector part) {
        Dictionary strings = ((TextVector) part).dictionary();
        return strings.usedBytes() >= (long) LEAST_HASHED_BYTES * strings.size();
    }

    private static void hashes(Vector part, long[] out) {
        ((TextVector) part).dictionary().hash(((TextVector) part).codes(), part.size(), out);
    }

    private static void codes(Vector part, long[] out) {
        int[] codes = ((TextVector) part).codes();
        for (int row = 0, size = part.size(); row < size; row++) {
            out[row] = codes[row];
        }
    }

    private static Fixed bytes(int value) {
        return new Fixed(new byte[] {(byte) value});
    }

    private static Fixed written(Consumer<WireWriter> writing) {
        WireWriter out = new WireWriter();
        writing.accept(out);
        return new Fixed(out.toBytes());
    }
}
