package dev.tideline.storage.disk;

import java.io.IOException;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.random.RandomGenerator;

/**
 * Picks the disk for a new file. Disks take turns, in proportion to their room, so that the segments of any stretch of
 * time lie on all of them, and they fill together. Giving all to the emptiest would put the hottest data on one. The
 * order differs from round to round, or a load that goes through 20 partitions in turn would put each on one of four disks. Thread-safe.
 */
final class DiskChoice {
    private static final long SHUNNED_NANOS = TimeUnit.SECONDS.toNanos(10);

    /** Reading a file costs about as much as reading this much more of it. */
    private static final long BYTES_PER_FILE = 32 << 10;

    private final List<Disk> disks;
    private final RandomGenerator random;

    /** By disk: the shares of its room that it has been given. The least has the next turn. */
    private final double[] given;

    /** By disk: a random part of each turn's bytes is charged only at its next turn, which shuffles the order. */
    private final double[] partPutOff;

    private final double[] putOff;
    private final long[] shunnedUntilNanos;
    private double lastTurn;

    DiskChoice(List<Disk> disks, RandomGenerator random) {
        this.random = random;
        this.disks = disks;
        this.given = new double[disks.size()];
        this.partPutOff = new double[disks.size()];
        this.putOff = new double[disks.size()];
        this.shunnedUntilNanos =
                disks.stream().mapToLong(_ -> System.nanoTime()).toArray();
    }

    /** One that looks bad is the last resort, unless it has failed. */
    synchronized Disk next() throws IOException {
        long now = System.nanoTime();
        Disk next = disks.stream()
                .filter(disk -> !disk.hasFailed())
                .min(Comparator.<Disk, Boolean>comparing(disk -> disk.roomBytes() <= 0)
                        .thenComparing(disk -> disk.isDoubted() || shunnedUntilNanos[disk.number()] - now > 0)
                        .thenComparing(Disk::isBehind)
                        .thenComparingDouble(disk -> given[disk.number()]))
                .orElseThrow(() -> new IOException("This node has no disk that works"));
        // One that was left out has no turns to make up for.
        lastTurn = Math.max(lastTurn, given[next.number()]);
        given[next.number()] = lastTurn + putOff[next.number()];
        putOff[next.number()] = 0;
        partPutOff[next.number()] = random.nextDouble();
        charge(next, BYTES_PER_FILE);
        return next;
    }

    synchronized void charge(Disk disk, long bytes) {
        if (disk.roomBytes() > 0) {
            double share = (double) bytes / Math.max(disk.roomBytes(), disk.totalBytes() / 100);
            putOff[disk.number()] += share * partPutOff[disk.number()];
            given[disk.number()] += share * (1 - partPutOff[disk.number()]);
        }
    }

    synchronized void shun(Disk disk) {
        shunnedUntilNanos[disk.number()] = System.nanoTime() + SHUNNED_NANOS;
    }
}
