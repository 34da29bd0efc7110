package dev.tideline.storage.ingest;

import dev.tideline.columns.Batch;
import dev.tideline.columns.table.Table;

/** Picks each row's partition. */
final class Partitioner {
    /** Without a key, partitions take turns at this many rows, so that a small write stays in one piece. */
    static final int KEYLESS_TURN_ROWS = 1 << 16;

    private final Table table;
    private long position;

    /** Takes the number of rows that the table has already, so that turns carry on from write to write. */
    Partitioner(Table table, long tableRows) {
        this.table = table;
        this.position = tableRows;
    }

    int[] partitionsOf(Batch batch) {
        if (!table.partitionKey().isEmpty()) {
            return table.partitionsOf(batch);
        }
        int[] partitions = new int[batch.size()];
        for (int row = 0; row < partitions.length; row++) {
            partitions[row] = (int) (position++ / KEYLESS_TURN_ROWS % table.partitions());
        }
        return partitions;
    }
}
