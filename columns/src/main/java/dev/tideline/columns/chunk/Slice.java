package dev.tideline.columns.chunk;

import static dev.tideline.columns.chunk.Selection.WORDS_PER_BLOCK;

import dev.tideline.columns.Batch;
import java.util.Arrays;

/**
 * Walks a selection a batch at a time. Each step takes as many blocks as fit, so the few rows that
 * survive in a whole chunk make one batch.
 */
public final class Slice {
    public static final int MAX_ROWS = Batch.USUAL_ROWS;

    /** Inner loops write a few values at a time, needed or not. */
    private static final int SLACK = 8;

    final Selection selection;

    /** Room for stored numbers on their way to becoming values. */
    final long[] scratch = new long[MAX_ROWS + SLACK];

    int firstBlock;
    int endBlock;

    private final int[] rows = new int[MAX_ROWS + SLACK];
    private boolean listed;
    private int size;

    public Slice(Selection selection) {
        this.selection = selection;
    }

    public void rewind() {
        endBlock = 0;
    }

    /** Moves on, unless no selected row is left. */
    public boolean next() {
        firstBlock = endBlock;
        size = 0;
        listed = false;
        while (endBlock < selection.blocks() && size + selection.count(endBlock) <= MAX_ROWS) {
            size += selection.count(endBlock++);
        }
        return size > 0;
    }

    public int size() {
        return size;
    }

    /** Drops from the selection all of this slice's rows but those at the given ascending indexes. */
    public void keep(int[] indexes, int count) {
        if (count == size) {
            return;
        }
        int[] rows = rows();
        long[] verdicts = selection.verdicts;
        int next = 0;
        for (int block = firstBlock; block < endBlock; block++) {
            Arrays.fill(verdicts, 0);
            for (int end = (block + 1) * Chunk.BLOCK_ROWS; next < count && rows[indexes[next]] < end; next++) {
                int row = rows[indexes[next]];
                verdicts[row >>> 6 & WORDS_PER_BLOCK - 1] |= 1L << row;
            }
            selection.keepVerdicts(block);
        }
    }

    /** The length of an array that inner loops can fill with the slice's values. */
    int room() {
        return size + SLACK;
    }

    /** The slice's rows, numbered within the chunk. */
    int[] rows() {
        if (!listed) {
            int at = 0;
            for (int block = firstBlock; block < endBlock; block++) {
                if (selection.count(block) > 0) {
                    at = list(block, at);
                }
            }
            listed = true;
        }
        return rows;
    }

    /** Four rows at a time, whether or not a word has that many, so that the loop's end is easier to predict. */
    private int list(int block, int at) {
        for (int index = block * WORDS_PER_BLOCK; index < (block + 1) * WORDS_PER_BLOCK; index++) {
            long word = selection.words[index];
            int first = index * Long.SIZE;
            int next = at;
            at += Long.bitCount(word);
            do {
                rows[next] = first + Long.numberOfTrailingZeros(word);
                rows[next + 1] = first + Long.numberOfTrailingZeros(word &= word - 1);
                rows[next + 2] = first + Long.numberOfTrailingZeros(word &= word - 1);
                rows[next + 3] = first + Long.numberOfTrailingZeros(word &= word - 1);
                word &= word - 1;
                next += 4;
            } while (word != 0);
        }
        return at;
    }
}
