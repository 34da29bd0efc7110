package dev.tideline.operators.join;

import dev.tideline.columns.Batch;
import dev.tideline.columns.Batches;
import dev.tideline.columns.LongVector;
import dev.tideline.columns.Scratchpad;
import dev.tideline.columns.Vector;
import java.util.ArrayList;
import java.util.List;

/** A {@link JoinIndex}'s rows. Those of a row's values that fit in ints lie together, and so share a cache line. */
final class PackedRows {
    private final int[] twins;

    /** The columns that are among the ints, in the order in which they lie there. */
    private final List<Integer> narrow = new ArrayList<>();

    private final int[] ints;

    /** Null for a column that is among the ints, or is read from its twin. */
    private final StoredColumn[] others;

    /** @param places for each batch, the number that each of its rows is to have */
    PackedRows(JoinShape.Input input, List<Batch> batches, List<int[]> places) {
        twins = input.twins();
        others = new StoredColumn[twins.length];
        int size = places.stream().mapToInt(its -> its.length).sum();
        for (int column = 0; column < twins.length; column++) {
            if (twins[column] < 0 && size > 0 && fitsInts(batches, column)) {
                narrow.add(column);
            } else if (twins[column] < 0 && size > 0) {
                others[column] = StoredColumn.of(input.types().get(column));
                others[column].append(inOrder(batches, column, places, size), size, 0);
            }
        }
        int width = narrow.size();
        ints = new int[Math.multiplyExact(size, width)];
        for (int batch = 0; batch < batches.size(); batch++) {
            int[] its = places.get(batch);
            for (int offset = 0; offset < width; offset++) {
                long[] values = ((LongVector) batches.get(batch).column(narrow.get(offset))).values();
                for (int row = 0; row < its.length; row++) {
                    ints[its[row] * width + offset] = (int) values[row];
                }
            }
        }
    }

    /** The given rows, whose partners in the other input are {@code partners}. */
    List<Vector> gather(int[] rows, int count, List<Vector> partners) {
        List<Vector> columns = new ArrayList<>(twins.length);
        for (int column = 0; column < twins.length; column++) {
            if (twins[column] >= 0) {
                columns.add(partners.get(twins[column]));
            } else {
                columns.add(
                        others[column] == null
                                ? widened(narrow.indexOf(column), rows, count)
                                : others[column].gather(rows, count, Scratchpad.NONE));
            }
        }
        return columns;
    }

    long retainedBytes() {
        long bytes = (long) Integer.BYTES * ints.length;
        for (StoredColumn column : others) {
            bytes += column == null ? 0 : column.retainedBytes();
        }
        return bytes;
    }

    private Vector widened(int offset, int[] rows, int count) {
        long[] values = new long[count];
        int width = narrow.size();
        for (int row = 0; row < count; row++) {
            values[row] = ints[rows[row] * width + offset];
        }
        return new LongVector(values, null, count);
    }

    private static boolean fitsInts(List<Batch> batches, int column) {
        return batches.stream()
                .allMatch(batch ->
                        batch.column(column) instanceof LongVector longs && longs.nulls() == null && longs.fitsInts());
    }

    private static Vector inOrder(List<Batch> batches, int column, List<int[]> places, int size) {
        int[] order = new int[size];
        int row = 0;
        for (int[] its : places) {
            for (int place : its) {
                order[place] = row++;
            }
        }
        List<Batch> parts = batches.stream()
                .map(batch -> new Batch(batch.size(), List.of(batch.column(column))))
                .toList();
        return Batches.concatenate(parts).column(0).gather(order, size);
    }
}
