package dev.tideline.server.copy;

import dev.tideline.columns.Batch;
import java.io.IOException;
import java.util.function.Consumer;

/** Turns the data of a COPY into batches. Reading that data may call back, between two rows, to end a batch. */
sealed interface RowParser permits RecordBatches, BinaryRows {
    /** Runs {@code betweenBatches} while no rows are held here, so that it may wait. */
    void readAll(Consumer<Batch> out, Runnable betweenBatches) throws IOException;

    /** Hands over the whole rows so far, if there are any. */
    void endBatch(Consumer<Batch> out);

    /** What it holds of a row that has not all come, if that is much. */
    long longRowBytes();
}
