package dev.tideline.acceptance.limits;

import dev.tideline.acceptance.KnownIssue;
import dev.tideline.columns.Batch;
import dev.tideline.columns.LongVector;
import dev.tideline.columns.MemoryBudget;
import dev.tideline.columns.SpillFile;
import dev.tideline.columns.spill.Spill;
import dev.tideline.dataflow.gateway.RunningQuery;
import java.io.IOException;
import java.lang.reflect.Method;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

/** Open bugs that no statement is known to show at will, on a disk of any size. So these take the parts by themselves. */
class OpenMemoryIssuesTest {
    private static final long POOL_BYTES = 512 << 10;
    private static final long DISK_BYTES = 200 * POOL_BYTES;

    @Test
    @KnownIssue(name = "paused-cursor-gets-53200", failsWith = "Close some cursors")
    void anIdleCursorThatIsInAnothersWayLastsWhileTheDiskHasRoom() throws Exception {
        CountingFile disk = new CountingFile();
        RunningQuery cursor = new RunningQuery(new MemoryBudget(POOL_BYTES).spillingTo(() -> disk, POOL_BYTES / 2));
        call(cursor, "onCancel", Runnable.class, () -> {});
        Batch rows = new Batch(
                16_384, List.of(new LongVector(new Random(1).longs(16_384).toArray(), null, 16_384)));
        while (!cursor.isOver() && disk.bytes < DISK_BYTES / 2) {
            call(cursor, "add", Batch.class, rows);
            cursor.spillUnread();
            cursor.runAheadOrFail();
        }
        if (cursor.isOver()) {
            cursor.next();
        }
    }

    /** Nine tenths of the disk, which any other query may have. */
    @Test
    @KnownIssue(name = "finite-recursion-gets-53200", failsWith = "three quarters")
    void aRecursionMayUseAllTheRoomThatTheDiskHas() throws IOException {
        CountingFile disk = new CountingFile();
        MemoryBudget query = new MemoryBudget(POOL_BYTES)
                .spillingTo(() -> disk, POOL_BYTES / 2)
                .forQuery("query");
        query.diskShare().recursionRuns("rounds");
        try (Spill spill = new Spill(query)) {
            for (long bytes = 0; bytes < DISK_BYTES / 10 * 9; bytes += POOL_BYTES) {
                spill.write(new byte[(int) POOL_BYTES]);
            }
        }
    }

    /** Plays the engine's part. */
    private static <T> void call(RunningQuery query, String name, Class<T> type, T argument) throws Exception {
        Method method = RunningQuery.class.getDeclaredMethod(name, type);
        method.setAccessible(true);
        method.invoke(query, argument);
    }

    /** Nothing is read back. */
    private static final class CountingFile implements SpillFile {
        long bytes;

        @Override
        public long append(byte[] block) {
            bytes += block.length;
            return bytes - block.length;
        }

        @Override
        public byte[] read(long position, int length) {
            throw new UnsupportedOperationException();
        }

        @Override
        public long roomBytes() {
            return DISK_BYTES - bytes;
        }

        @Override
        public void delete() {}
    }
}
