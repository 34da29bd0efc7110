package dev.tideline.storage.shipping;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * How long a small commit waits for a node before it sends its one file to another too. A fresh segment has no home, so a
 * stand-in costs only that file. A node that was late is passed over for a while, but only by such commits. Thread-safe.
 */
final class CommitPace {
    /** A larger file takes long enough to send that one more copy would count. */
    private static final long MOST_BYTES = 1 << 20;

    private static final long LEAST_PATIENCE_NANOS = Duration.ofMillis(25).toNanos();
    private static final long PASSED_OVER_NANOS = Duration.ofSeconds(2).toNanos();

    private final TransferPace pace = new TransferPace();
    private final Map<Integer, Long> lateAtNanos = new ConcurrentHashMap<>();

    static boolean appliesTo(List<ReplicationFile> cargo) {
        return cargo.stream()
                        .allMatch(file -> file.segment().isFresh()
                                && file.segment().replicas().isEmpty())
                && cargo.stream().mapToLong(file -> file.segment().bytes()).sum() <= MOST_BYTES;
    }

    void took(long nanos) {
        pace.took(nanos);
    }

    long patienceNanos() {
        return pace.patienceNanos(LEAST_PATIENCE_NANOS);
    }

    void wasLate(int node) {
        lateAtNanos.put(node, System.nanoTime());
    }

    boolean passesOver(int node) {
        Long late = lateAtNanos.get(node);
        return late != null && System.nanoTime() - late < PASSED_OVER_NANOS;
    }
}
