package dev.tideline.columns.chunk;

import static dev.tideline.columns.chunk.RowMask.WORDS_PER_BLOCK;

import dev.tideline.columns.wire.WireReader;
import dev.tideline.columns.wire.WireWriter;

/** Which of a chunk's rows are NULL: a bit for each, or nothing at all if none is. */
final class NullMask {
    private static final NullMask NONE = new NullMask(null);

    private final long[] words;

    private NullMask(long[] words) {
        this.words = words;
    }

    static void write(WireWriter out, boolean[] nulls, int rows) {
        long[] words = new long[Math.ceilDiv(rows, Long.SIZE)];
        boolean any = false;
        for (int row = 0; nulls != null && row < rows; row++) {
            words[row >>> 6] |= (nulls[row] ? 1L : 0) << row;
            any |= nulls[row];
        }
        out.writeBoolean(any);
        for (int i = 0; any && i < words.length; i++) {
            out.writeFixed(words[i]);
        }
    }

    static NullMask read(WireReader in, int rows) {
        if (!in.readBoolean()) {
            return NONE;
        }
        long[] words = new long[Math.ceilDiv(rows, Chunk.BLOCK_ROWS) * WORDS_PER_BLOCK];
        for (int i = 0; i < Math.ceilDiv(rows, Long.SIZE); i++) {
            words[i] = in.readFixed();
        }
        return new NullMask(words);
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

    /** The slice's mask, or null if it has no NULL. The work is per NULL, not per row. */
    boolean[] gather(Slice slice) {
        boolean[] gathered = null;
        int at = 0;
        for (int block = slice.firstBlock; words != null && block < slice.endBlock; block++) {
            if (slice.selection.count(block) == 0) {
                continue;
            }
            for (int index = block * WORDS_PER_BLOCK; index < (block + 1) * WORDS_PER_BLOCK; index++) {
                long selected = slice.selection.words[index];
                for (long nulls = words[index] & selected; nulls != 0; nulls &= nulls - 1) {
                    gathered = gathered == null ? new boolean[slice.size()] : gathered;
                    gathered[at + Long.bitCount(selected & ~nulls & nulls - 1)] = true;
                }
                at += Long.bitCount(selected);
            }
        }
        return gathered;
    }
}
