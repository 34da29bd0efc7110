package dev.tideline.columns.chunk;

import static dev.tideline.columns.chunk.Chunk.BLOCK_ROWS;

import dev.tideline.columns.DoubleVector;
import dev.tideline.columns.wire.WireReader;
import dev.tideline.columns.wire.WireWriter;
import java.util.function.DoubleSupplier;

/** The few doubles of a chunk that are not short decimals as the rest are. Their rows' packed numbers mean nothing. */
final class OddDoubles {
    static final OddDoubles NONE = new OddDoubles(new int[0], new double[0]);

    /** Ascending. */
    private final int[] rows;

    private final double[] values;

    private OddDoubles(int[] rows, double[] values) {
        this.rows = rows;
        this.values = values;
    }

    static void write(WireWriter out, DoubleVector vector, int[] rows) {
        out.writeUnsigned(rows.length);
        int next = 0;
        for (int row : rows) {
            out.writeUnsigned(row - (long) next);
            out.writeFixed(Double.doubleToLongBits(vector.values()[row]));
            next = row + 1;
        }
    }

    static OddDoubles read(WireReader in, int chunkRows) {
        int[] rows = new int[in.readCount()];
        double[] values = new double[rows.length];
        int next = 0;
        for (int index = 0; index < rows.length; index++) {
            rows[index] = next + in.readBelow(chunkRows - next);
            values[index] = Double.longBitsToDouble(in.readFixed());
            next = rows[index] + 1;
        }
        return rows.length == 0 ? NONE : new OddDoubles(rows, values);
    }

    long bytes() {
        return (long) rows.length * (Integer.BYTES + Double.BYTES);
    }

    /** Runs a filter of the packed numbers, and overrules its verdicts on these rows. */
    double keep(RowMask selection, ValueSet set, DoubleSupplier packedFilter) {
        boolean[] passes = new boolean[rows.length];
        for (int index = 0; index < rows.length; index++) {
            passes[index] = selection.has(rows[index]) && set.holds(values[index]);
        }
        double cost = packedFilter.getAsDouble();
        for (int index = 0; index < rows.length; index++) {
            selection.set(rows[index], passes[index]);
        }
        return cost;
    }

    /** Puts these values in their places among the slice's. */
    void patch(Slice slice, double[] gathered) {
        RowMask selection = slice.selection;
        int block = slice.firstBlock;
        int at = 0;
        for (int index = 0; index < rows.length && rows[index] < slice.endBlock * BLOCK_ROWS; index++) {
            if (rows[index] >= slice.firstBlock * BLOCK_ROWS && selection.has(rows[index])) {
                while (block < rows[index] / BLOCK_ROWS) {
                    at += selection.count(block++);
                }
                gathered[at + selection.countInBlockBefore(rows[index])] = values[index];
            }
        }
    }
}
