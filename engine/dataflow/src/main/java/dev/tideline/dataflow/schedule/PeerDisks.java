package dev.tideline.dataflow.schedule;

import static dev.tideline.dataflow.host.Durations.SECOND;

import dev.tideline.columns.segment.DiskLoad;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.function.ToLongFunction;

/**
 * The disks of the nodes that this one has lately heard from. While all are busy, a node that misses its cache is not slow:
 * another replica would wait as long, and for more, since it caches other rows. Lives on the control thread.
 */
final class PeerDisks {
    private static final int MAX_PEERS = 16;
    private static final int LEAST_PEERS = 3;
    private static final long MEMORY = 2 * SECOND;

    /** A short query's reads depend on one another, so it waits more than once. */
    private static final int WAITS_EXCUSED = 2;

    private record Heard(DiskLoad load, long at) {}

    /** The latest is last. */
    private final LinkedHashMap<Integer, Heard> peers = new LinkedHashMap<>();

    void note(int node, DiskLoad load, long now) {
        peers.putLast(node, new Heard(load, now));
        if (peers.size() > MAX_PEERS) {
            peers.pollFirstEntry();
        }
    }

    /** For how long a node may be late with a scan before others take its splits. */
    long excusedNanos(long now) {
        return WAITS_EXCUSED * median(DiskLoad::waitNanos, 0, now);
    }

    /** Zero unless several are being read. */
    long usualBytesPerSecond(long now) {
        return median(DiskLoad::usualBytesPerSecond, 1, now);
    }

    private long median(ToLongFunction<DiskLoad> measure, long leastCounted, long now) {
        long[] values = new long[peers.size()];
        int count = 0;
        for (Heard heard : peers.values()) {
            long value = measure.applyAsLong(heard.load());
            if (now - heard.at() < MEMORY && value >= leastCounted) {
                values[count++] = value;
            }
        }
        Arrays.sort(values, 0, count);
        return count < LEAST_PEERS ? 0 : values[(count - 1) / 2];
    }
}
