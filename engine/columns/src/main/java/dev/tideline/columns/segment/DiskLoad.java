package dev.tideline.columns.segment;

import java.util.List;
import java.util.Optional;
import java.util.function.ToLongFunction;

/**
 * How a node's disks have served queries in the last second or two.
 *
 * @param waitNanos about the longest that its usual disk has kept a read waiting, or zero if that is next to nothing
 * @param bytesPerSecond of the slowest disk that has been read long enough to tell, or zero if none has
 * @param usualBeyondSlowest by how much {@link #usualBytesPerSecond} differs from that. Every report of progress has it, and zero takes no room.
 */
public record DiskLoad(long waitNanos, long bytesPerSecond, long usualBeyondSlowest) {
    public static final DiskLoad IDLE = new DiskLoad(0, 0);

    private static final int TIMES_SLOWER = 5;

    /** Beyond this, differences are more likely hits in the system's cache, and cost little anyway. */
    private static final long MOST_SLOW_BYTES_PER_SECOND = 500_000_000;

    /** Of one disk. */
    public DiskLoad(long waitNanos, long bytesPerSecond) {
        this(waitNanos, bytesPerSecond, 0);
    }

    static DiskLoad of(long waitNanos, long bytesPerSecond, long usualBytesPerSecond) {
        return new DiskLoad(waitNanos, bytesPerSecond, usualBytesPerSecond - bytesPerSecond);
    }

    /** Of the median disk, without hits in the system's cache. Others are judged by this, since most nodes may have a slow disk. */
    public long usualBytesPerSecond() {
        return bytesPerSecond + usualBeyondSlowest;
    }

    /** A node's, from those of its disks. */
    public static DiskLoad ofAll(List<DiskLoad> disks) {
        long[] waits = disks.stream().mapToLong(DiskLoad::waitNanos).sorted().toArray();
        long[] rates = known(disks, DiskLoad::bytesPerSecond);
        long[] usual = known(disks, DiskLoad::usualBytesPerSecond);
        return of(
                waits[(waits.length - 1) / 2],
                rates.length == 0 ? 0 : rates[0],
                usual.length == 0 ? 0 : usual[usual.length / 2]);
    }

    private static long[] known(List<DiskLoad> disks, ToLongFunction<DiskLoad> rate) {
        return disks.stream()
                .mapToLong(rate)
                .filter(value -> value > 0)
                .sorted()
                .toArray();
    }

    /** A node that reads nothing from its disks adds nothing to its messages. */
    public Optional<DiskLoad> unlessIdle() {
        return equals(IDLE) ? Optional.empty() : Optional.of(this);
    }

    /** Whether it is so much slower than the usual disk that others had better make its reads. */
    public boolean isSlowBeside(long peersBytesPerSecond) {
        return bytesPerSecond > 0
                && bytesPerSecond < Math.min(peersBytesPerSecond / TIMES_SLOWER, MOST_SLOW_BYTES_PER_SECOND);
    }
}
