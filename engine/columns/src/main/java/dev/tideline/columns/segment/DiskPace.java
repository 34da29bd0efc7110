package dev.tideline.columns.segment;

import dev.tideline.columns.BusyTime;
import java.util.concurrent.TimeUnit;

/** How fast one disk has lately answered queries. Guarded by its {@link DiskQueue}, but for its {@link #load}. */
final class DiskPace {
    /** The window is what the disk reads in this time. Sized by latency instead, it would shrink for ever on a distant disk. */
    static final long WINDOW_NANOS = TimeUnit.MILLISECONDS.toNanos(30);

    private static final long LEAST_WINDOW_BYTES = 192 << 10;
    private static final long FIRST_WINDOW_BYTES = 3 << 20;
    private static final long MOST_WINDOW_BYTES = 16 << 20;

    /** The rate is measured over so much time at work, which spans the bursts of a throttled disk, or so many windows. */
    private static final long SAMPLE_NANOS = TimeUnit.MILLISECONDS.toNanos(300);

    private static final int MOST_WINDOWS_PER_SAMPLE = 16;

    /** Smaller pieces show a disk's latency, and not its rate, unless they are so many that others wait. */
    private static final long LEAST_MEAN_PIECE_BYTES = 32 << 10;

    /** An older sample may have been taken under another load. */
    private static final long FRESH_NANOS = TimeUnit.SECONDS.toNanos(1);

    /** A long wait is forgotten over this time, and a shorter one than that is not worth telling. */
    private static final long WAIT_MEMORY_NANOS = TimeUnit.SECONDS.toNanos(2);

    private static final long LEAST_WAIT_NANOS = TimeUnit.MILLISECONDS.toNanos(2);

    private record Wait(long nanos, long at) {}

    /** A single slow sample may have been a pause of the process, so the better of two counts. */
    private record Rate(long latest, long before, long ofDiskItself, long at) {}

    private final BusyTime busy = new BusyTime();
    private volatile Rate rate = new Rate(0, 0, 0, 0);
    private volatile Wait longestWait = new Wait(0, 0);
    private long windowBytes = FIRST_WINDOW_BYTES;
    private long sampledBytes;
    private long sampledDiskBytes;
    private long sampledPieces;

    /** Some systems do not say what came from the disk itself. */
    private boolean countsDiskBytes;

    private long sampledBesideBacklog;
    private long busyNanosBeforeSample;

    /** So many bytes under way keep it at work. */
    long windowBytes() {
        return windowBytes;
    }

    long windowAtMost(long bytes) {
        return Math.clamp(bytes, LEAST_WINDOW_BYTES, windowBytes);
    }

    /** At the latest rate, or zero if none is known. */
    long nanosFor(long bytes) {
        long bytesPerSecond = Math.max(rate.latest(), rate.before());
        return bytesPerSecond == 0 ? 0 : TimeUnit.SECONDS.toNanos(bytes) / bytesPerSecond;
    }

    /** Whether even the largest window is over in a moment. */
    boolean isFast() {
        return windowBytes == MOST_WINDOW_BYTES;
    }

    DiskLoad load(long now) {
        Rate last = rate;
        boolean isKnown = last.before() > 0 && now - last.at() < FRESH_NANOS;
        return isKnown
                ? DiskLoad.of(waitNanos(now), Math.max(last.latest(), last.before()), last.ofDiskItself())
                : new DiskLoad(waitNanos(now), 0);
    }

    private long waitNanos(long now) {
        Wait wait = longestWait;
        long nanos = (long) (wait.nanos() * Math.clamp(1 - (double) (now - wait.at()) / WAIT_MEMORY_NANOS, 0, 1));
        return nanos < LEAST_WAIT_NANOS ? 0 : nanos;
    }

    void begin(long now) {
        busy.begin(now);
    }

    /** A read begins to be held back from the disk, or none is any longer. */
    void hold(boolean isHeld, long now) {
        if (isHeld) {
            busy.begin(now);
        } else {
            busy.end(now);
        }
    }

    /** The piece that ends next took so much from the disk itself, and not from the system's cache. */
    void noteFromDisk(long bytes) {
        sampledDiskBytes += bytes;
        countsDiskBytes |= bytes > 0;
    }

    /** @param bytes zero if the piece failed, or was given up */
    void end(long bytes, long beganAt, boolean hasBacklog, long now) {
        if (now - beganAt > waitNanos(now)) {
            longestWait = new Wait(now - beganAt, now);
        }
        busy.end(now);
        sampledBytes += bytes;
        sampledPieces += bytes > 0 ? 1 : 0;
        sampledBesideBacklog += bytes > 0 && hasBacklog ? 1 : 0;
        long nanos = busy.nanosUntil(now) - busyNanosBeforeSample;
        if (nanos >= SAMPLE_NANOS || sampledBytes >= MOST_WINDOWS_PER_SAMPLE * windowBytes) {
            double bytesPerNano = (double) sampledBytes / Math.max(1, nanos);
            // Hits in the system's cache make a disk look fast, so the window grows warily.
            windowBytes = Math.clamp(
                    (long) (bytesPerNano * WINDOW_NANOS),
                    LEAST_WINDOW_BYTES,
                    Math.min(2 * windowBytes, MOST_WINDOW_BYTES));
            if (sampledBytes > sampledPieces * LEAST_MEAN_PIECE_BYTES || 2 * sampledBesideBacklog > sampledPieces) {
                long before = now - nanos - rate.at() < FRESH_NANOS ? rate.latest() : 0;
                long latest = (long) (bytesPerNano * TimeUnit.SECONDS.toNanos(1));
                double diskPart =
                        countsDiskBytes ? Math.min(1, (double) sampledDiskBytes / Math.max(1, sampledBytes)) : 1;
                rate = new Rate(latest, before, (long) (latest * diskPart), now);
            }
            busyNanosBeforeSample += nanos;
            sampledBytes = 0;
            sampledDiskBytes = 0;
            sampledPieces = 0;
            sampledBesideBacklog = 0;
        }
    }
}
