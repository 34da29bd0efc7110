package dev.tideline.dataflow.gateway;

import dev.tideline.columns.Batch;
import dev.tideline.columns.Batches;
import dev.tideline.columns.MemoryBudget;
import dev.tideline.columns.RevocableMemory;
import dev.tideline.columns.SqlException;
import dev.tideline.columns.SqlState;
import dev.tideline.columns.spill.BlockStore;
import dev.tideline.columns.spill.SpillLostException;
import dev.tideline.columns.spill.StoredBlock;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;

/** The rows of a result that its client has yet to take: the older on disk, if need be, and the newer in memory. */
public final class UnreadRows {
    /** A query runs ahead until its rows take this part of what is left of the disk, so many together leave room too. */
    private static final int AHEAD_SHARE_OF_DISK = 8;

    /** Holding work back cannot stop a join from multiplying its input, and that must not fill the disk. */
    private static final int MOST_SHARE_OF_DISK = 4;

    /** However little room there is, so much may be under way when work is held back. */
    private static final int UNDER_WAY_TIMES_THE_POOL = 16;

    /** The heap holds about this much for each block on disk. A query runs ahead only until that is a part of the pool. */
    private static final int BYTES_PER_BLOCK = 128;

    private static final int AHEAD_SHARE_OF_POOL = 16;

    /** The rest of a begun batch is spilled in pieces, so that a small fetch reads little. Each may repeat shared texts. */
    private static final int MAX_PIECES = 16;

    private static final long MIN_PIECE_BYTES = 256 << 10;

    /** A batch of which the client has taken the rows before {@code position}. */
    private record Begun(Batch batch, int position, long bytes) {}

    private record Spilled(StoredBlock block, long bytes) {}

    private final MemoryBudget budget;
    private final RevocableMemory memory;
    private final Deque<Spilled> spilled = new ArrayDeque<>();
    private final Queue<Batch> held = new ConcurrentLinkedQueue<>();

    /** It comes before all the others. Null if there is none. */
    private volatile Begun begun;

    private BlockStore store;
    private long heldBytes;
    private volatile long bytes;

    /** The most that were made on purpose, for which the client is not to blame. */
    private long invitedBytes;

    public UnreadRows(MemoryBudget budget) {
        this.budget = budget.child();
        this.memory = this.budget.revocable();
    }

    public synchronized void add(Batch batch) {
        if (areTooMany()) {
            throw new SqlException(
                    SqlState.RESOURCE_LIMIT,
                    "The query has made %d MB of rows that its client has not read, and there is no room for more."
                            .formatted(bytes >> 20));
        }
        held.add(batch);
        heldBytes += Batches.heldBytes(batch);
        bytes += Batches.bytes(batch);
        if (!memory.tryResize(heldBytes)) {
            spillHeld();
        }
    }

    /** Null if there are none. The rest of a larger batch stays here, where it is charged for and can spill. */
    public synchronized Batch poll(long maxRows) {
        Begun first = begun;
        if (first == null) {
            Batch whole = pollWhole();
            if (whole == null || whole.size() <= maxRows) {
                return whole;
            }
            first = new Begun(whole, 0, Batches.heldBytes(whole));
            heldBytes += first.bytes();
        }
        int count = (int) Math.min(maxRows, first.batch().size() - first.position());
        if (first.position() + count < first.batch().size()) {
            begun = new Begun(first.batch(), first.position() + count, first.bytes());
        } else {
            begun = null;
            heldBytes -= first.bytes();
        }
        memory.resize(heldBytes);
        return Batches.slice(first.batch(), first.position(), count);
    }

    public boolean isEmpty() {
        return budget.isClosed() || bytes == 0 && begun == null;
    }

    boolean isInMidBatch() {
        return begun != null;
    }

    private Batch pollWhole() {
        if (spilled.poll() instanceof Spilled oldest) {
            bytes -= oldest.bytes();
            return read(oldest.block());
        }
        Batch batch = held.poll();
        if (batch != null) {
            heldBytes -= Batches.heldBytes(batch);
            bytes -= Batches.bytes(batch);
            memory.resize(heldBytes);
        }
        return batch;
    }

    synchronized void spill() {
        if (begun instanceof Begun(Batch batch, int position, long size)) {
            int left = batch.size() - position;
            int pieces = Math.clamp(size * left / batch.size() / MIN_PIECE_BYTES, 1, MAX_PIECES);
            int pieceRows = Math.ceilDiv(left, pieces);
            List<Spilled> lastFirst = new ArrayList<>();
            for (int end = batch.size(); end > position; end -= pieceRows) {
                int from = Math.max(position, end - pieceRows);
                lastFirst.add(write(Batches.slice(batch, from, end - from)));
            }
            // Only now, so that a write that fails leaves no row here twice.
            lastFirst.forEach(spilled::addFirst);
            bytes += lastFirst.stream().mapToLong(Spilled::bytes).sum();
            begun = null;
            heldBytes -= size;
        }
        spillHeld();
    }

    private Spilled write(Batch batch) {
        store = store == null ? new BlockStore(budget) : store;
        return new Spilled(store.write(batch), Batches.bytes(batch));
    }

    private void spillHeld() {
        for (Batch batch; (batch = held.peek()) != null; held.poll()) {
            spilled.add(write(batch));
            heldBytes -= Batches.heldBytes(batch);
        }
        memory.resize(heldBytes);
    }

    /** How many of so many bytes may be made ahead of the client, given the room on the disk. */
    synchronized long invite(long wantedBytes) {
        long granted = blocksTake(AHEAD_SHARE_OF_POOL) ? 0 : Math.min(wantedBytes, roomBytes() / AHEAD_SHARE_OF_DISK);
        invitedBytes = Math.max(invitedBytes, granted);
        return granted;
    }

    long bytes() {
        return bytes;
    }

    long bytesInMemory() {
        return memory.bytes();
    }

    /** Takes no lock, since another thread may be waiting for the disk with it. */
    public void close() {
        budget.close();
        held.clear();
        begun = null;
    }

    private boolean areTooMany() {
        double underWay = (double) UNDER_WAY_TIMES_THE_POOL * budget.limitBytes();
        return bytes - invitedBytes > Math.max(underWay, roomBytes() / MOST_SHARE_OF_DISK)
                || bytes > underWay && blocksTake(AHEAD_SHARE_OF_POOL / 4);
    }

    /** Whether what the heap holds of the blocks is more than this part of the pool. */
    private boolean blocksTake(int share) {
        return (long) BYTES_PER_BLOCK * spilled.size() > budget.limitBytes() / share;
    }

    private long roomBytes() {
        return store == null ? 0 : store.roomBytes();
    }

    private Batch read(StoredBlock block) {
        try {
            return block.read();
        } catch (SpillLostException lost) {
            throw new SqlException(
                    SqlState.UNREACHABLE,
                    "Rows that waited for the client on this node's disk were lost, since %s. Run the query again."
                            .formatted(lost.getMessage()));
        } finally {
            if (spilled.isEmpty()) {
                store.close();
                store = null;
            }
        }
    }
}
