package dev.tideline.dataflow.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tideline.columns.Batch;
import dev.tideline.columns.Dictionary;
import dev.tideline.columns.LongVector;
import dev.tideline.columns.MemoryBudget;
import dev.tideline.columns.SpillFile;
import dev.tideline.columns.SqlException;
import dev.tideline.columns.TextVector;
import dev.tideline.dataflow.simulation.SimulatedDisk;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** The rows of a client that has paused are bounded by the disk, and those that were made on purpose are no fault of its own. */
class UnreadRowsTest {
    private static final long POOL_BYTES = 512 << 10;
    private static final long DISK_BYTES = 200 * POOL_BYTES;
    private static final int ROWS = 16_384;

    private final SimulatedDisk disk = new SimulatedDisk();
    private final RunningQuery query =
            new RunningQuery(new MemoryBudget(POOL_BYTES).spillingTo(this::newFile, POOL_BYTES / 2));
    private long batches;

    @Test
    void aQueryRunsAheadUntilItHasItsShareOfTheDiskAndThenWaits() {
        add();
        do {
            add();
            query.spillUnread();
            query.runAhead(Long.MAX_VALUE);
        } while (query.waitingBytes() < POOL_BYTES);
        assertThat(disk.writtenBytes()).isBetween(20 * POOL_BYTES, DISK_BYTES / 4);

        // Its client comes back while more rows are under way.
        assertNext(0);
        add();
        query.complete();
        for (long batch = 1; batch < batches; batch++) {
            assertNext(batch);
        }
        assertThat(query.next()).isEmpty();
    }

    @Test
    void textsAreChargedForTheWholeArrayThatTheyLieIn() {
        Dictionary texts = new Dictionary(new byte[100_000], new int[] {0, 60_000}, 1);

        query.add(new Batch(1, List.of(TextVector.oneForEachRow(texts, null))));
        assertThat(query.budget().usedBytes()).isGreaterThan(100_000);

        assertThat(query.next()).isPresent();
        assertThat(query.budget().usedBytes()).isZero();
    }

    @Test
    void rowsThatNothingHoldsBackLeaveMostOfTheDiskFree() {
        assertThatThrownBy(() -> {
                    while (disk.writtenBytes() < DISK_BYTES) {
                        add();
                    }
                })
                .isInstanceOf(SqlException.class)
                .hasMessageContaining("has not read");
        assertThat(disk.writtenBytes()).isBetween(DISK_BYTES / 8, DISK_BYTES / 4);
    }

    @Test
    void oneWhoseMemoryOthersNeedFailsInsteadOfWaiting() {
        query.onCancel(() -> {});
        while (!query.isOver() && disk.writtenBytes() < DISK_BYTES / 4) {
            add();
            query.spillUnread();
            query.runAheadOrFail();
        }
        assertThat(disk.writtenBytes()).isGreaterThan(20 * POOL_BYTES);
        assertThatThrownBy(query::next).hasMessageContaining("Close some cursors");
    }

    @Test
    void theRestOfABatchIsChargedForAndSpillsInItsPlace() {
        long[] all = new Random(1).longs(200_000).toArray();
        for (int from : List.of(0, 100_000)) {
            long[] half = Arrays.copyOfRange(all, from, from + 100_000);
            query.add(new Batch(half.length, List.of(new LongVector(half, null, half.length))));
        }
        query.complete();
        assertThat(query.next(1).orElseThrow().size()).isOne();
        assertThat(query.budget().usedBytes()).isGreaterThan(POOL_BYTES);

        LongStream.Builder read = LongStream.builder().add(all[0]);
        for (int fetch = 0; !query.isOver(); fetch++) {
            if (fetch % 3 == 0) {
                query.spillUnread();
                assertThat(query.budget().usedBytes()).isLessThan(POOL_BYTES / 8);
            }
            Batch page = query.next(7001).orElseThrow();
            assertThat(page.size()).isBetween(1, 7001);
            Arrays.stream(((LongVector) page.column(0)).values(), 0, page.size())
                    .forEach(read);
        }
        assertThat(read.build().toArray()).isEqualTo(all);
    }

    private void add() {
        query.add(new Batch(ROWS, List.of(new LongVector(values(batches++), null, ROWS))));
    }

    private void assertNext(long batch) {
        assertThat(((LongVector) query.next().orElseThrow().column(0)).values()).isEqualTo(values(batch));
    }

    private static long[] values(long batch) {
        return new Random(batch).longs(ROWS).toArray();
    }

    private SpillFile newFile() {
        SpillFile file = disk.newFile();
        return new SpillFile() {
            @Override
            public long append(byte[] bytes) throws IOException {
                return file.append(bytes);
            }

            @Override
            public byte[] read(long position, int length) throws IOException {
                return file.read(position, length);
            }

            @Override
            public long roomBytes() {
                return DISK_BYTES - disk.writtenBytes();
            }

            @Override
            public void delete() {
                file.delete();
            }
        };
    }
}
