package dev.tideline.catalog.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.apache.ratis.server.raftlog.RaftLog;
import org.junit.jupiter.api.Test;

class CatalogMachineTest {
    /** Ratis closes a voter whose snapshot throws, and asks again after each entry for one that was not taken. */
    @Test
    void aSnapshotForWhichThereIsNoMemoryIsPutOff() throws IOException {
        AtomicInteger tries = new AtomicInteger();
        List<Throwable> failures = new ArrayList<>();
        CatalogMachine machine = new CatalogMachine(null, null, () -> {}, _ -> {}, failures::add) {
            @Override
            synchronized long saveSnapshot() throws IOException {
                tries.incrementAndGet();
                throw new OutOfMemoryError("Java heap space");
            }
        };
        assertThat(take(machine)).isEqualTo(RaftLog.INVALID_LOG_INDEX);
        assertThat(take(machine)).isEqualTo(RaftLog.INVALID_LOG_INDEX);
        assertThat(tries).hasValue(1);
        assertThat(failures).isEmpty();
    }

    /** JUnit would end the whole run on that error. */
    private static long take(CatalogMachine machine) throws IOException {
        try {
            return machine.takeSnapshot();
        } catch (OutOfMemoryError escaped) {
            throw new AssertionError("The voter would have been closed");
        }
    }
}
