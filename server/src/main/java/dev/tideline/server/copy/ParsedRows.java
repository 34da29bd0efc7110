package dev.tideline.server.copy;

import dev.tideline.columns.Batch;
import dev.tideline.columns.VectorBuilder;
import java.util.Arrays;
import java.util.function.Consumer;

/** Parsed rows that wait until they fill a batch. */
public final class ParsedRows {
    public static final int BATCH_ROWS = 4 * Batch.USUAL_ROWS;
    public static final int BATCH_BYTES = 4 << 20;
    private static final VectorBuilder[] NONE = {};

    private final ColumnMapping mapping;
    private VectorBuilder[] builders = NONE;
    private int rows;
    private int bytes;

    public ParsedRows(ColumnMapping mapping) {
        this.mapping = mapping;
    }

    /** Returns a builder for each given column. Add one value to each, and then call {@link #endRow}. */
    public VectorBuilder[] startRow() {
        if (rows == 0) {
            builders = mapping.given().stream()
                    .map(column -> new VectorBuilder(column.type()))
                    .toArray(VectorBuilder[]::new);
        }
        return builders;
    }

    /** Returns whether the batch is full. */
    public boolean endRow(int textBytes) {
        // Columns that are not given take room too, as NULLs.
        bytes += textBytes + mapping.table().size() * Long.BYTES;
        return ++rows == BATCH_ROWS || bytes >= BATCH_BYTES;
    }

    /** Hands over the rows so far, if there are any. */
    public void flush(Consumer<Batch> out) {
        if (rows > 0) {
            Batch batch = mapping.complete(
                    rows, Arrays.stream(builders).map(VectorBuilder::build).toList());
            builders = NONE;
            rows = 0;
            bytes = 0;
            out.accept(batch);
        }
    }
}
