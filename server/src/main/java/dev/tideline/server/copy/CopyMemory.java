package dev.tideline.server.copy;

import dev.tideline.columns.SpillFile;
import dev.tideline.columns.SpillSpace;
import dev.tideline.columns.SqlException;
import dev.tideline.columns.SqlState;
import dev.tideline.server.access.FairShares;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;

/**
 * The memory in which a node's COPYs turn bytes into batches. A COPY waits for its turn, with its data left on the
 * socket. A user gets only a share, so one whose clients stall in the middle of a row holds up nobody else.
 */
public final class CopyMemory {
    /** A batch, and the builders that grew to make it. */
    static final long BATCH_BYTES = 12 << 20;

    private static final double SHARE = 0.5;
    private static final long LOOK_MILLIS = 50;

    private final SpillSpace disk;
    private final long mostBytes;
    private final FairShares shares;

    /** For the long rows in which COPYs have paused. It is apart, so that they can never keep one another from a turn. */
    private final FairShares pausedRows;

    /** Rows that are far larger than a turn allows for: one at a time for each user, and two in all. */
    private final FairShares hugeRows = new FairShares(2, SHARE);

    private final List<Grant> waiting = new ArrayList<>();

    /** @param disk the node's own, for the batches of paused loads */
    public CopyMemory(long capacityBytes, SpillSpace disk) {
        this.disk = disk;
        this.mostBytes = (long) (capacityBytes * SHARE);
        this.shares = new FairShares(capacityBytes, SHARE);
        this.pausedRows = new FairShares(capacityBytes / 2, SHARE);
    }

    /** @param check throws to end a wait */
    public Grant grantFor(long user, Runnable check) {
        return new Grant(user, check);
    }

    /** What one COPY holds. With a turn it waits only to read a huge row, and with that for nothing, so COPYs cannot deadlock. */
    public final class Grant implements AutoCloseable {
        private final long user;
        private final Runnable check;
        private long heldBytes;
        private long pausedBytes;
        private boolean hasHugeRow;

        private Grant(long user, Runnable check) {
            this.user = user;
            this.check = check;
        }

        /** Does nothing if it holds some already. */
        void await(long bytes) {
            if (bytes > mostBytes) {
                throw new SqlException(
                        SqlState.RESOURCE_LIMIT,
                        "A batch of a COPY may take at most %d MB on this node.".formatted(mostBytes >> 20));
            }
            if (heldBytes == 0) {
                take(this, bytes);
                heldBytes = bytes;
                endPause();
            }
        }

        /** Call during a turn. It lasts as long as that. */
        void awaitHugeRow() {
            if (!hasHugeRow) {
                waitUntil(this, () -> hugeRows.tryTake(user, 1));
                hasHugeRow = true;
            }
        }

        /** Gives up its turn, unless there is no room for the bytes that it must keep meanwhile. Returns whether it did. */
        boolean pause(long keptBytes) {
            if (heldBytes > 0 && !hasHugeRow && (keptBytes == 0 || pausedRows.tryTake(user, keptBytes))) {
                close();
                pausedBytes = keptBytes;
            }
            return heldBytes == 0;
        }

        SpillFile newSpillFile() throws IOException {
            return disk.newFile();
        }

        /** It may wait for more afterwards. */
        @Override
        public void close() {
            hugeRows.giveBack(user, hasHugeRow ? 1 : 0);
            hasHugeRow = false;
            giveBack(user, heldBytes);
            heldBytes = 0;
            endPause();
        }

        private void endPause() {
            pausedRows.giveBack(user, pausedBytes);
            pausedBytes = 0;
        }
    }

    private synchronized void take(Grant grant, long bytes) {
        waiting.add(grant);
        try {
            waitUntil(grant, () -> isFirstOfItsUser(grant) && shares.tryTake(grant.user, bytes));
        } finally {
            waiting.remove(grant);
            notifyAll();
        }
    }

    private synchronized void waitUntil(Grant grant, BooleanSupplier isGranted) {
        try {
            while (!isGranted.getAsBoolean()) {
                grant.check.run();
                wait(LOOK_MILLIS);
            }
        } catch (InterruptedException interrupted) {
            Thread.currentThread().interrupt();
            throw new SqlException(SqlState.CANCELLED, "The COPY was cancelled. Nothing was saved.");
        }
    }

    private boolean isFirstOfItsUser(Grant grant) {
        return waiting.stream()
                        .filter(other -> other.user == grant.user)
                        .findFirst()
                        .orElseThrow()
                == grant;
    }

    private synchronized void giveBack(long user, long bytes) {
        shares.giveBack(user, bytes);
        notifyAll();
    }
}
