package dev.tideline.columns.chunk;

import static dev.tideline.columns.chunk.Chunk.BLOCK_ROWS;

import dev.tideline.columns.wire.WireReader;
import dev.tideline.columns.wire.WireWriter;
import java.io.IOException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A chunk's NULLs, and none, one or two series of numbers with one for each row. These are a chunk's first parts.
 *
 * <pre>
 * description = whether any row is NULL, and for each series every block's least and greatest number
 * part        = for one block, its NULLs if the chunk has any, and its {@linkplain NumberPacking numbers} of each series
 * </pre>
 */
record NumberBlocks(NullMask nulls, List<PackedLongs> series) {
    static void write(PartsWriter out, boolean @Nullable [] nulls, int rows, long[]... series) {
        NullMask mask = NullMask.of(nulls, rows);
        int blocks = Math.ceilDiv(rows, BLOCK_ROWS);
        long[][] least = new long[series.length][blocks];
        long[][] greatest = new long[series.length][blocks];
        long[][] filled = new long[series.length][];
        for (int index = 0; index < series.length; index++) {
            filled[index] = mask.any() ? PackedLongs.fillNulls(series[index], nulls, rows) : series[index];
        }
        NumberPacking packing = new NumberPacking();
        for (int block = 0; block < blocks; block++) {
            int from = block * BLOCK_ROWS;
            int count = Math.min(BLOCK_ROWS, rows - from);
            WireWriter part = new WireWriter();
            mask.writeBlock(part, block, count);
            for (int index = 0; index < series.length; index++) {
                long[] numbers = filled[index];
                long low = numbers[from];
                long high = low;
                for (int row = from; row < from + count; row++) {
                    low = Math.min(low, numbers[row]);
                    high = Math.max(high, numbers[row]);
                }
                least[index][block] = low;
                greatest[index][block] = high;
                packing.write(part, numbers, from, count, low, high);
            }
            out.add(part.toBytes());
        }
        out.description().writeBoolean(mask.any());
        for (int index = 0; index < series.length; index++) {
            out.description().writeLongs(least[index], blocks);
            out.description().writeLongs(greatest[index], blocks);
        }
    }

    /** The rows of the blocks that are not wanted get arbitrary numbers, and take no room. */
    static NumberBlocks read(Parts parts, WireReader description, int rows, int count, BitSet wanted)
            throws IOException {
        int blocks = Math.ceilDiv(rows, BLOCK_ROWS);
        NullMask nulls = description.readBoolean() ? NullMask.blank(rows) : NullMask.NONE;
        List<PackedLongs> series = new ArrayList<>();
        for (int index = 0; index < count; index++) {
            long[] least = description.readLongs(blocks);
            long[] greatest = description.readLongs(blocks);
            for (int block = wanted.nextClearBit(0); block < blocks; block = wanted.nextClearBit(block + 1)) {
                greatest[block] = least[block];
            }
            series.add(new PackedLongs(rows, least, greatest));
        }
        if (count > 0 || nulls.any()) {
            parts.fetch(wanted);
            NumberPacking packing = new NumberPacking();
            for (int block = wanted.nextSetBit(0); block >= 0; block = wanted.nextSetBit(block + 1)) {
                WireReader part = parts.part(block);
                nulls.readBlock(part, block, Math.min(BLOCK_ROWS, rows - block * BLOCK_ROWS));
                for (PackedLongs numbers : series) {
                    numbers.readBlock(part, block, packing);
                }
            }
        }
        return new NumberBlocks(nulls, series);
    }

    PackedLongs first() {
        return series.getFirst();
    }
}
