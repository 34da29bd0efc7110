package dev.tideline.columns.chunk;

import static dev.tideline.columns.chunk.RowMask.WORDS_PER_BLOCK;

import dev.tideline.columns.wire.WireReader;
import dev.tideline.columns.wire.WireWriter;
import java.util.Arrays;
import java.util.BitSet;

/** Which of a chunk's rows are NULL: a bit for each, or nothing at all if none is. */
final class NullMask {
    static final NullMask NONE = new NullMask(null);

    private static final int MOST_LISTED = 64;

    private final long[] words;

    private NullMask(long[] words) {
        this.words = words;
    }

    static NullMask of(boolean[] nulls, int rows) {
        if (nulls == null) {
            return NONE;
        }
        NullMask mask = blank(rows);
        boolean any = false;
        for (int row = 0; row < rows; row++) {
            mask.words[row >>> 6] |= (nulls[row] ? 1L : 0) << row;
            any |= nulls[row];
        }
        return any ? mask : NONE;
    }

    /** Its blocks are yet to be {@linkplain #readBlock read}. */
    static NullMask blank(int rows) {
        return new NullMask(new long[Math.ceilDiv(rows, Chunk.BLOCK_ROWS) * WORDS_PER_BLOCK]);
    }

    static void write(WireWriter out, boolean[] nulls, int rows) {
        NullMask mask = of(nulls, rows);
        out.writeBoolean(mask.any());
        for (int i = 0; mask.any() && i < Math.ceilDiv(rows, Long.SIZE); i++) {
            out.writeFixed(mask.words[i]);
        }
    }

    /** How many of its rows are NULL. Unless all are, then the gaps between them if they are few, or else a bit for each row. */
    void writeBlock(WireWriter out, int block, int rows) {
        if (!any()) {
            return;
        }
        long[] own = Arrays.copyOfRange(words, block * WORDS_PER_BLOCK, (block + 1) * WORDS_PER_BLOCK);
        BitSet nulls = BitSet.valueOf(own);
        int count = nulls.cardinality();
        out.writeUnsigned(count);
        if (count < rows && count <= MOST_LISTED) {
            for (int last = 0, row = nulls.nextSetBit(0); row >= 0; last = row, row = nulls.nextSetBit(row + 1)) {
                out.writeUnsigned(row - last);
            }
        } else if (count < rows) {
            Arrays.stream(own, 0, Math.ceilDiv(rows, Long.SIZE)).forEach(out::writeFixed);
        }
    }

    void readBlock(WireReader in, int block, int rows) {
        if (!any()) {
            return;
        }
        int first = block * WORDS_PER_BLOCK;
        int count = in.readBelow(rows + 1);
        if (count < rows && count <= MOST_LISTED) {
            for (int row = 0; count > 0; count--) {
                row += in.readBelow(rows - row);
                words[first + (row >>> 6)] |= 1L << row;
            }
        } else {
            for (int i = 0; i < Math.ceilDiv(rows, Long.SIZE); i++) {
                words[first + i] = count == rows ? -1L : in.readFixed();
            }
        }
    }

    static NullMask read(WireReader in, int rows) {
        if (!in.readBoolean()) {
            return NONE;
        }
        NullMask mask = blank(rows);
        for (int i = 0; i < Math.ceilDiv(rows, Long.SIZE); i++) {
            mask.words[i] = in.readFixed();
        }
        return mask;
    }

    /** One if the row is NULL. */
    int bit(int row) {
        return words == null ? 0 : (int) (words[row >>> 6] >>> row) & 1;
    }

    boolean any() {
        return words != null;
    }

    long bytes() {
        return words == null ? 0 : (long) words.length * Long.BYTES;
    }

    /** Replaces the verdicts on a block's NULL rows, whose stored numbers mean nothing. */
    void overrule(int block, long[] verdicts, boolean nullPasses) {
        for (int i = 0; words != null && i < WORDS_PER_BLOCK; i++) {
            long nulls = words[block * WORDS_PER_BLOCK + i];
            verdicts[i] = nullPasses ? verdicts[i] | nulls : verdicts[i] & ~nulls;
        }
    }

    /** The slice's mask, or null if it has no NULL.  */
    boolean[] gather(Slice slice) {
        boolean[] gathered = null;
        int at = 0;
        for (int block = slice.firstBlock; words != null && block < slice.endBlock; block++) {
            if (slice.selection.count(block) == 0) {
                continue;
            }
            for (int index = block * WORDS_PER_BLOCK; index < (block + 1) * WORDS_PER_BLOCK; index++) {
                long selected = slice.selection.words[index];
                long nulls = words[index] & selected;
                if (nulls != 0) {
                    gathered = gathered == null ? new boolean[slice.size()] : gathered;
                    spread(Long.compress(nulls, selected), gathered, at);
                }
                at += Long.bitCount(selected);
            }
        }
        return gathered;
    }

    private static void spread(long bits, boolean[] flags, int at) {
        if (PackedLongs.SIMD && at + Long.SIZE <= flags.length) {
            SimdPacking.spread(bits, flags, at);
            return;
        }
        for (long left = bits; left != 0; left &= left - 1) {
            flags[at + Long.numberOfTrailingZeros(left)] = true;
        }
    }
}
