package dev.tideline.columns.chunk;

import static dev.tideline.columns.chunk.RowMask.WORDS_PER_BLOCK;

import dev.tideline.columns.Batch;

/**
 * Walks a selection a batch at a time. Each step takes as many blocks as fit, so the few rows that
 * survive in a whole chunk make one batch.
 */
public final class Slice {
    public static final int MAX_ROWS = Batch.USUAL_ROWS;

    /** The length of the array that {@link #keep} takes. */
    public static final int PASSED_WORDS = MAX_ROWS / Long.SIZE + 2;

    /** Inner loops write a few values at a time, needed or not. */
    private static final int SLACK = 8;

    final RowMask selection;

    /** Room for stored numbers on their way to becoming values. */
    final long[] scratch = new long[MAX_ROWS + SLACK];

    int firstBlock;
    int endBlock;

    private final int[] rows = new int[MAX_ROWS + SLACK];
    private final Spares<long[]> longs = new Spares<>(long[]::new, MAX_ROWS + SLACK);
    private final Spares<double[]> doubles = new Spares<>(double[]::new, MAX_ROWS);
    private final Spares<int[]> ints = new Spares<>(int[]::new, MAX_ROWS);
    private boolean listed;
    private int size;

    public Slice(RowMask selection) {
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

    /** Drops from the selection each of this slice's rows whose bit, counting within the slice, is clear. */
    public void keep(long[] passed) {
        int at = 0;
        for (int block = firstBlock; block < endBlock; block++) {
            if (selection.count(block) == 0) {
                continue;
            }
            for (int i = 0; i < WORDS_PER_BLOCK; i++) {
                long selected = selection.words[block * WORDS_PER_BLOCK + i];
                long nextBits = passed[at >>> 6] >>> at | passed[(at >>> 6) + 1] << 1 << ~at;
                selection.verdicts[i] = Long.expand(nextBits, selected);
                at += Long.bitCount(selected);
            }
            selection.keepVerdicts(block);
        }
    }

    /** Promises that no vector read so far will be looked at again, so later ones may overwrite their arrays. */
    public void recycle() {
        longs.takeBack();
        doubles.takeBack();
        ints.takeBack();
    }

    public long retainedBytes() {
        return (long) MAX_ROWS * (Long.BYTES * (1 + longs.size() + doubles.size()) + Integer.BYTES * (1 + ints.size()));
    }

    long[] newLongs() {
        return longs.lend(size + SLACK);
    }

    double[] newDoubles() {
        return doubles.lend(size);
    }

    int[] newInts() {
        return ints.lend(size);
    }

    /** The slice's rows, numbered within the chunk. */
    public int[] rows() {
        if (!listed) {
            int at = 0;
            for (int block = firstBlock; block < endBlock; block++) {
                if (selection.count(block) > 0) {
                    at = selection.list(block, rows, at);
                }
            }
            listed = true;
        }
        return rows;
    }
}
