package dev.tideline.columns.segment;

import dev.tideline.columns.Batch;
import dev.tideline.columns.Vector;
import dev.tideline.columns.chunk.Chunk;
import dev.tideline.columns.chunk.RowMask;
import dev.tideline.columns.chunk.Slice;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.NoSuchElementException;

/** Gives a segment's rows a block at a time. It holds one stripe, still packed, and leaves the cache alone. */
public final class BlockCursor implements Iterator<Batch> {
    private final SegmentReader segment;
    private final RowMask selection;
    private final Slice slice;
    private Chunk[] stripe = {};
    private int row;

    private BlockCursor(SegmentReader segment, RowMask selection, Slice slice) {
        this.segment = segment;
        this.selection = selection;
        this.slice = slice;
    }

    /** They share their room for decoding, so all are for one thread. */
    public static List<BlockCursor> sideBySide(List<SegmentReader> segments) {
        RowMask selection = new RowMask();
        Slice slice = new Slice(selection);
        return segments.stream()
                .map(segment -> new BlockCursor(segment, selection, slice))
                .toList();
    }

    @Override
    public boolean hasNext() {
        return row < segment.rows();
    }

    @Override
    public Batch next() {
        if (!hasNext()) {
            throw new NoSuchElementException();
        }
        int from = row % Chunk.MAX_ROWS;
        if (from == 0) {
            stripe = segment.loadPastCache(row / Chunk.MAX_ROWS, 0, segment.columns());
        }
        int count = Math.min(Chunk.BLOCK_ROWS, segment.rows() - row);
        row += count;
        selection.select(from, from + count);
        slice.rewind();
        slice.next();
        List<Vector> columns = new ArrayList<>(stripe.length);
        for (Chunk chunk : stripe) {
            columns.add(chunk.read(slice));
        }
        return new Batch(count, columns);
    }
}
