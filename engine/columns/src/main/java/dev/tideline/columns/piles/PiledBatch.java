package dev.tideline.columns.piles;

import dev.tideline.columns.Batch;
import dev.tideline.columns.Batches;
import dev.tideline.columns.LongVector;
import dev.tideline.columns.Vector;
import dev.tideline.columns.spill.StoredBlock;
import java.util.ArrayList;
import java.util.List;

/** A batch whose rows still lie in several deals. They are copied out when it is read. */
final class PiledBatch implements StoredBlock {
    private static final long MOST_BYTES = 1 << 20;

    private record Part(DealtRows deal, int from, int count) {
        DealtColumn column(int column) {
            return deal.columns().get(column);
        }
    }

    private final List<Part> parts = new ArrayList<>();
    private int rows;
    private long bytes;

    /** The rows of these piles in all the deals. */
    static List<PiledBatch> of(List<DealtRows> deals, int fromPile, int toPile) {
        List<PiledBatch> batches = new ArrayList<>();
        for (DealtRows deal : deals) {
            for (int from = deal.starts()[fromPile], end = deal.starts()[toPile]; from < end; ) {
                if (batches.isEmpty() || batches.getLast().isFull()) {
                    batches.add(new PiledBatch());
                }
                from += batches.getLast().take(deal, from, end);
            }
        }
        return batches;
    }

    @Override
    public Batch read() {
        List<Vector> columns = new ArrayList<>();
        for (int column = 0; column < parts.getFirst().deal.columns().size(); column++) {
            boolean isLong = !(parts.getFirst().column(column) instanceof DealtColumn.Plain(Vector vector))
                    || vector instanceof LongVector;
            columns.add(isLong ? longs(column) : others(column));
        }
        return new Batch(rows, columns);
    }

    private boolean isFull() {
        return rows == Batch.USUAL_ROWS || bytes >= MOST_BYTES;
    }

    /** Returns how many of these rows it had room for. */
    private int take(DealtRows deal, int from, int end) {
        int count = Math.min(end - from, Batch.USUAL_ROWS - rows);
        parts.add(new Part(deal, from, count));
        rows += count;
        bytes += deal.bytes() * count / deal.rows();
        return count;
    }

    private Vector longs(int column) {
        long[] values = new long[rows];
        boolean[] nulls = null;
        int at = 0;
        for (Part part : parts) {
            boolean[] itsNulls = switch (part.column(column)) {
                case DealtColumn.Narrow narrow -> {
                    narrow.widen(part.from, values, at, part.count);
                    yield narrow.nulls();
                }
                case DealtColumn.Plain(Vector wide) -> {
                    System.arraycopy(((LongVector) wide).values(), part.from, values, at, part.count);
                    yield wide.nulls();
                }
            };
            if (itsNulls != null) {
                nulls = nulls == null ? new boolean[rows] : nulls;
                System.arraycopy(itsNulls, part.from, nulls, at, part.count);
            }
            at += part.count;
        }
        return new LongVector(values, nulls, rows);
    }

    private Vector others(int column) {
        List<Batch> slices = parts.stream()
                .map(part -> Batches.slice(((DealtColumn.Plain) part.column(column)).vector(), part.from, part.count))
                .map(slice -> new Batch(slice.size(), List.of(slice)))
                .toList();
        return Batches.concatenate(slices).column(0);
    }
}
