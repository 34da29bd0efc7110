package dev.tideline.columns.segment;

import dev.tideline.columns.chunk.Chunk;
import dev.tideline.columns.chunk.RowMask;
import dev.tideline.columns.table.ColumnStatistics;
import dev.tideline.columns.table.Table;
import java.util.BitSet;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Rows in stripes of {@link Chunk#MAX_ROWS}, as a scan reads them: a segment, or a part of a foreign file. */
public interface StripeReader {
    /**
     * The blocks that may have a value with one of some hashes.
     *
     * @param blocks counted from the one that begins at {@code fromRow}; it tells nothing of rows from {@code toRow} on
     */
    record Matches(int fromRow, int toRow, BitSet blocks) {}

    int rows();

    TileIndex tiles();

    /**
     * Puts some columns of a stripe in {@code chunks}, by their ordinals, unless they are there. It may read only what the
     * wanted rows need, and a chunk then gives no others rightly.
     */
    void fetch(int stripe, int[] columns, Table table, RowMask wanted, Chunk[] chunks);

    /** Whether these rows are in so many of a stripe's blocks that its chunks are best read whole. */
    boolean isReadWhole(int stripe, RowMask wanted);

    /** Of one column of a stripe, deleted rows included. Null if the file has none, or lacks the column. */
    @Nullable
    ColumnStatistics statistics(int stripe, int column);

    /** Searches the index of a column that covers this row, if there is one. Takes {@code RowHash}'s hashes. */
    Optional<Matches> search(int column, int row, long[] hashes);

    /** As {@link #fetch}, but only for whole chunks that take no reading. */
    default void peek(int stripe, int[] columns, Chunk[] chunks) {}
}
