package dev.tideline.operators.spill;

import dev.tideline.columns.Batch;
import dev.tideline.columns.Batches;
import dev.tideline.columns.spill.BlockStore;
import dev.tideline.columns.spill.StoredBlock;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;

/** One of the {@link HashPartitions}. It can be read any number of times, and gives its rows in the same order. */
public final class SpilledPartition implements Iterable<Batch> {
    private final long batchBytes;
    private final List<StoredBlock> blocks = new ArrayList<>();
    private long bytes;

    /** @param batchBytes smaller blocks are joined as they are read */
    SpilledPartition(long batchBytes) {
        this.batchBytes = batchBytes;
    }

    void add(Batch rows, BlockStore store) {
        bytes += Math.max(rows.size(), Batches.rowBytes(rows));
        store.writeAll(List.of(rows), blocks::add);
    }

    public boolean isEmpty() {
        return blocks.isEmpty();
    }

    /** What the rows would take in memory. */
    public long bytes() {
        return bytes;
    }

    @Override
    public Iterator<Batch> iterator() {
        Iterator<StoredBlock> unread = blocks.iterator();
        return new Iterator<>() {
            @Override
            public boolean hasNext() {
                return unread.hasNext();
            }

            @Override
            public Batch next() {
                List<Batch> parts = new ArrayList<>();
                long rows = 0;
                long read = 0;
                do {
                    parts.add(unread.next().read());
                    rows += parts.getLast().size();
                    read += Batches.rowBytes(parts.getLast());
                } while (unread.hasNext() && rows < Batch.USUAL_ROWS / 2 && read < batchBytes);
                return Batches.concatenate(parts);
            }
        };
    }
}
