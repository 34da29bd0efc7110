package dev.tideline.drill.soak;

import java.time.Duration;
import java.time.Instant;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;

/**
 * One run of the oversized join, which is read to its end. The soak's inserts make it larger, so each row beyond its
 * first size earns it as much time as one of those had.
 */
final class WholeJoin implements AutoCloseable {
    private final long firstRows;
    private final AtomicLong rows = new AtomicLong();
    private final CountDownLatch ended = new CountDownLatch(1);

    WholeJoin(long firstRows) {
        this.firstRows = firstRows;
    }

    /** For one thread. */
    void countRow() {
        rows.setRelease(rows.getPlain() + 1);
    }

    long rows() {
        return rows.get();
    }

    /** @param patience with a join of the first size */
    boolean endsInTime(Instant since, Duration patience) throws InterruptedException {
        while (true) {
            long allowedMillis = patience.toMillis() * Math.max(rows(), firstRows) / firstRows;
            long leftMillis =
                    allowedMillis - Duration.between(since, Instant.now()).toMillis();
            if (ended.await(leftMillis, TimeUnit.MILLISECONDS)) {
                return true;
            }
            if (leftMillis <= 0) {
                return false;
            }
        }
    }

    @Override
    public void close() {
        ended.countDown();
    }
}
