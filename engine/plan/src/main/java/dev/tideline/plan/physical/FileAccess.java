package dev.tideline.plan.physical;

import dev.tideline.columns.Batch;
import dev.tideline.columns.Column;
import dev.tideline.columns.MemoryBudget;
import dev.tideline.columns.segment.StripeReader;
import dev.tideline.columns.table.RowSet;
import dev.tideline.plan.Expression;
import dev.tideline.plan.Plan;
import dev.tideline.plan.source.FileSplit;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** How a worker reaches files outside the cluster. Any thread may call. */
public interface FileAccess {
    /** Returns at once, having begun to fetch what the scan needs and has not cached. No request waits longer than the deadline. */
    Reading open(Plan.Scan scan, Expression condition, FileSplit split, Duration deadline, MemoryBudget budget);

    Writing create(Folder folder, List<Column> columns, MemoryBudget budget);

    interface Reading {
        /** Completes, and never with a failure, when {@link #read} can begin without waiting. */
        CompletableFuture<?> ready();

        /** Call it once. Throws {@code SegmentUnavailableException} if another node might do better. */
        void read(Consumer<Part> out);
    }

    /** One stripe of rows. The id tells it from the table's others, on any node. */
    record Part(long id, StripeReader rows, RowSet deleted) {}

    record Folder(long location, String key) {}

    /** A file that nobody sees until the gateway publishes it. So of a split's attempts, only one is ever seen. */
    record Unpublished(String key, String token, long rows) {}

    /** It makes no file unless it is given rows, and fails as {@link Reading#read} does. */
    interface Writing extends AutoCloseable {
        void write(Batch rows);

        List<Unpublished> finish();

        /** Discards what has not been finished. */
        @Override
        void close();
    }
}
