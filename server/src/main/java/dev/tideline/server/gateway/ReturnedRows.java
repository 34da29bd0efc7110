package dev.tideline.server.gateway;

import dev.tideline.columns.Batch;
import dev.tideline.columns.Batches;
import dev.tideline.columns.Column;
import dev.tideline.columns.MemoryBudget;
import dev.tideline.columns.spill.BlockStore;
import dev.tideline.columns.spill.StoredBlock;
import dev.tideline.server.session.Client;
import dev.tideline.server.session.Rows;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;

/** The rows of a RETURNING. They wait until the statement has ended, since it may yet fail or run again. */
final class ReturnedRows implements AutoCloseable {
    private static final long MOST_HELD_BYTES = 256 << 10;

    private final List<Column> columns;
    private final MemoryBudget budget;
    private final BlockStore disk;
    private final Queue<StoredBlock> blocks = new ArrayDeque<>();
    private long bytes;
    private boolean isHandedOver;

    /** Fails, before anything is written, if the client has been told of other columns. */
    ReturnedRows(List<Column> columns, MemoryBudget memory, Client client) {
        if (!columns.isEmpty()) {
            client.willReturn(columns);
        }
        this.columns = columns;
        this.budget = memory.forQuery(new Object());
        this.disk = new BlockStore(budget);
    }

    /** Keeps the last columns of some changes, and returns the others. */
    Batch takeFrom(Batch changes) {
        int width = changes.columns().size() - columns.size();
        if (!columns.isEmpty()) {
            Batch rows = Batches.trimmed(new Batch(
                    changes.size(),
                    changes.columns().subList(width, changes.columns().size())));
            bytes += Batches.bytes(rows);
            blocks.add(bytes <= MOST_HELD_BYTES ? () -> rows : disk.write(rows));
        }
        return new Batch(changes.size(), changes.columns().subList(0, width));
    }

    /** For a repeat, which changed nothing. */
    void clear() {
        blocks.clear();
    }

    /** Closing the result then closes this. */
    Rows handOver() {
        isHandedOver = true;
        return new Rows(columns, _ -> blocks.isEmpty() ? null : blocks.remove().read(), budget::close, null);
    }

    @Override
    public void close() {
        if (!isHandedOver) {
            budget.close();
        }
    }
}
