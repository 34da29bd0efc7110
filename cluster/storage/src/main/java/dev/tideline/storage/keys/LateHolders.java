package dev.tideline.storage.keys;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** The nodes whose search for keys another holder has lately had to do. No other sign tells of a disk that reads slowly. Thread-safe. */
final class LateHolders {
    private static final long PASSED_OVER_NANOS = 5_000_000_000L;

    private final Map<Integer, Long> lateAtNanos = new ConcurrentHashMap<>();

    void add(int node, long nowNanos) {
        lateAtNanos.put(node, nowNanos);
    }

    boolean has(int node, long nowNanos) {
        Long at = lateAtNanos.get(node);
        return at != null && nowNanos - at < PASSED_OVER_NANOS;
    }
}
