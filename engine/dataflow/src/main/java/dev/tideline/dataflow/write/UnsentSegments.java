package dev.tideline.dataflow.write;

import dev.tideline.columns.MemoryBudget;
import dev.tideline.columns.RevocableMemory;
import dev.tideline.columns.segment.EncodedSegment;
import dev.tideline.columns.segment.SegmentSink.NewSegment;
import dev.tideline.columns.spill.Spill;
import dev.tideline.columns.table.RowChanges;
import dev.tideline.columns.table.RowChecksum;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;

/**
 * One attempt's encoded segments, until other nodes have them. A task never waits for a replica, so those for which
 * there is no memory wait on the local disk. One thread at a time.
 */
public final class UnsentSegments implements AutoCloseable {

    /** Files are sent about this many bytes at a time, which batches messages and syncs. */
    private static final long PARCEL_BYTES = 16 << 20;

    /** If it has a block, that holds its file's bytes. */
    private record Unsent(NewSegment segment, Spill.Block block) {}

    private final ArrayDeque<Unsent> unsent = new ArrayDeque<>();
    private final MemoryBudget budget;
    private final RevocableMemory memory;
    private final Spill spill;
    private final long mostBytes;
    private final RowChanges changes = new RowChanges();
    private RowChecksum checksum = RowChecksum.EMPTY;

    /** @param mostBytes what may wait in memory */
    public UnsentSegments(MemoryBudget job, long mostBytes) {
        this.budget = job.child();
        this.memory = budget.revocable();
        this.spill = new Spill(budget);
        this.mostBytes = mostBytes;
    }

    void add(NewSegment segment) {
        byte[] bytes = segment.file().bytes();
        if (memory.bytes() < mostBytes && memory.tryResize(memory.bytes() + bytes.length)) {
            unsent.add(new Unsent(segment, null));
            return;
        }
        try {
            unsent.add(new Unsent(withBytes(segment, null), spill.write(bytes)));
        } catch (IOException _) {
            budget.reserve(bytes.length);
            unsent.add(new Unsent(segment, null));
        }
    }

    void count(RowChecksum rows) {
        checksum = checksum.plus(rows);
    }

    /** Of all the attempt's rows, sent or not. */
    RowChecksum checksum() {
        return checksum;
    }

    /** The stored rows that the attempt's replace. */
    RowChanges changes() {
        return changes;
    }

    boolean isEmpty() {
        return unsent.isEmpty();
    }

    /** The next few. It may wait for the disk. */
    List<NewSegment> takeParcel() throws IOException {
        List<NewSegment> parcel = new ArrayList<>();
        for (long bytes = 0; bytes < Math.min(PARCEL_BYTES, mostBytes) && !unsent.isEmpty(); ) {
            Unsent next = unsent.remove();
            parcel.add(
                    next.block() == null
                            ? next.segment()
                            : withBytes(
                                    next.segment(),
                                    spill.readAll(List.of(next.block())).getFirst()));
            bytes += parcel.getLast().file().bytes().length;
        }
        return parcel;
    }

    @Override
    public void close() {
        budget.close();
    }

    private static NewSegment withBytes(NewSegment segment, byte[] bytes) {
        EncodedSegment file = segment.file();
        return new NewSegment(
                segment.partition(),
                segment.stretch(),
                new EncodedSegment(bytes, file.checksum(), file.rows(), file.statistics()));
    }
}
