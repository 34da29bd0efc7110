package dev.tideline.lake;

import static java.util.Objects.requireNonNull;

import dev.tideline.columns.chunk.Chunk;
import dev.tideline.columns.chunk.RowMask;
import dev.tideline.columns.segment.StripeReader;
import dev.tideline.columns.segment.TileIndex;
import dev.tideline.columns.table.ColumnStatistics;
import dev.tideline.columns.table.Table;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** One stripe whose chunks are all at hand, by their ordinals. */
record DecodedStripe(int rows, Map<Integer, Chunk> decoded) implements StripeReader {
    @Override
    public TileIndex tiles() {
        return new TileIndex(rows);
    }

    @Override
    public void fetch(int stripe, int[] columns, Table table, RowMask wanted, Chunk[] chunks) {
        for (int column : columns) {
            chunks[column] = requireNonNull(decoded.get(column));
        }
    }

    @Override
    public boolean isReadWhole(int stripe, RowMask wanted) {
        return true;
    }

    @Override
    public @Nullable ColumnStatistics statistics(int stripe, int column) {
        return null;
    }

    @Override
    public Optional<Matches> search(int column, int row, long[] hashes) {
        return Optional.empty();
    }
}
