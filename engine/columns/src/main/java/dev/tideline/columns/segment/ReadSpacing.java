package dev.tideline.columns.segment;

import java.util.concurrent.TimeUnit;

/**
 * Spaces one disk's reads evenly, a little under its rate. A disk that is given all that it will take keeps a backlog, and
 * a throttled one spends its allowance in a burst and then stalls, so that every short read waits. The pace creeps up until
 * the disk falls behind, and then steps back. Only bytes that the system's cache lacked count. Guarded by its {@link DiskQueue}.
 */
final class ReadSpacing {
    /** A faster disk works off any backlog in a moment. In bytes for each nanosecond, as all rates here. */
    private static final double MOST_SPACED_RATE = 0.56;

    private static final double FIRST_SHARE = 0.92;
    private static final double STEP_BACK = 0.95;
    private static final double LEAST_RISE = 0.005;
    private static final double RISE_AFTER_STALLS = 0.02;
    private static final int RISE_GROWTH = 3;

    /** A disk may stall for other reasons than the pace, which therefore never goes under this part of the measured rate. */
    private static final double LEAST_SHARE = 0.8;

    /** A throttle's saved allowance goes in the lead-in, and the rest spans many of its bursts. */
    private static final long LEAD_IN_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

    private static final long FREE_SAMPLE_NANOS = TimeUnit.SECONDS.toNanos(1);
    private static final long SPACED_SAMPLE_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

    /** Unless reads have been waiting nearly all the time, a sample shows what was wanted, and not what the disk can do. */
    private static final long MOST_SLACK_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    /** Threads wake late, and may make up for so much. */
    private static final long CREDIT_NANOS = TimeUnit.MILLISECONDS.toNanos(15);

    private static final long MOST_DEBT_NANOS = TimeUnit.MILLISECONDS.toNanos(200);
    private static final long ONE_STALL_NANOS = TimeUnit.MILLISECONDS.toNanos(300);

    /** So many stalls without a calm sample between them, and the rate is measured anew. */
    private static final int MOST_STALLS_IN_A_ROW = 5;

    /** Zero until it has been measured. */
    private double diskRate;

    private double pace;
    private double rise = LEAST_RISE;
    private double paceAtStall;
    private long stalledAt;
    private int stallsInARow;
    private boolean isWanted;

    /** When the disk would be done with all that it has been given, at the pace. */
    private long freeAt;

    private long sampledNanos = -LEAD_IN_NANOS;
    private long sampledBytes;
    private long slackNanos;
    private long pausedNanos;
    private boolean hasSampledStall;

    ReadSpacing(long now) {
        freeAt = now;
        stalledAt = now - ONE_STALL_NANOS;
    }

    /** Spacing costs scans a few percent, so it is only for when short queries gain by it. */
    void setWanted(boolean wanted) {
        if (wanted != isWanted) {
            isWanted = wanted;
            beginSample();
        }
    }

    boolean isOn() {
        return isWanted && diskRate > 0 && diskRate < MOST_SPACED_RATE;
    }

    /** Whether the disk must be kept at work, since its rate is wanted and a sample is under way. */
    boolean isMeasuring() {
        return isWanted && diskRate == 0 && sampledNanos > -MOST_SLACK_NANOS;
    }

    /** Whether the disk itself, and not the system's cache, has ever been kept at work for a whole sample. */
    boolean hasBeenMeasured() {
        return paceAtStall > 0;
    }

    /** Only while it is on. */
    long bytesIn(long nanos) {
        return (long) (pace * nanos);
    }

    /** For how much longer the next piece should wait. */
    long waitNanos(long now) {
        return isOn() ? freeAt - now : 0;
    }

    void given(long bytes, long now) {
        if (isOn()) {
            freeAt = now + Math.min(Math.max(freeAt - now, -CREDIT_NANOS) + (long) (bytes / pace), MOST_DEBT_NANOS);
        }
    }

    /** @param diskBytes what the piece took from the disk itself */
    void ended(long givenBytes, long diskBytes, long now) {
        if (isOn()) {
            freeAt += Math.min((long) ((diskBytes - givenBytes) / pace), MOST_DEBT_NANOS);
        }
        sampledBytes += sampledNanos < 0 ? 0 : diskBytes;
        if (sampledNanos >= (isOn() ? SPACED_SAMPLE_NANOS : FREE_SAMPLE_NANOS)) {
            learn(now);
            beginSample();
        }
    }

    /**
     * @param hadBacklog whether a read was waiting for the disk or the pace meanwhile
     * @param pausedPart of that time, for the sake of short queries
     */
    void passed(long nanos, boolean hadBacklog, double pausedPart) {
        long paused = (long) (nanos * pausedPart);
        pausedNanos += sampledNanos < 0 ? 0 : paused;
        sampledNanos += nanos - paused;
        slackNanos += hadBacklog ? 0 : nanos;
        if (slackNanos > MOST_SLACK_NANOS) {
            beginSample();
        }
    }

    /** A piece is due, and the disk has yet to answer a whole window. */
    void fellBehind(long now) {
        hasSampledStall = true;
        if (isOn() && now - stalledAt >= ONE_STALL_NANOS) {
            stalledAt = now;
            paceAtStall = pace;
            pace = Math.max(STEP_BACK * pace, LEAST_SHARE * diskRate);
            rise = LEAST_RISE;
            if (++stallsInARow == MOST_STALLS_IN_A_ROW) {
                forget();
            }
        }
    }

    /** Its rate will be measured anew. */
    void forget() {
        diskRate = 0;
        beginSample();
    }

    private void learn(long now) {
        if (!isOn()) {
            // Pauses for short queries let a throttle save up, so a rate without them is too high.
            diskRate = (double) sampledBytes / (sampledNanos + pausedNanos);
            paceAtStall = diskRate;
            stalledAt = now;
            stallsInARow = 0;
            pace = FIRST_SHARE * diskRate;
            rise = LEAST_RISE;
        } else if (!hasSampledStall) {
            double rate = (double) sampledBytes / sampledNanos;
            stallsInARow = 0;
            diskRate = Math.max(diskRate, Math.min(rate, pace));
            if (pace * FIRST_SHARE > paceAtStall && pace > FIRST_SHARE * diskRate) {
                // Well past the last stall, the disk has become faster.
                rise = Math.min(RISE_GROWTH * rise, 1);
            } else {
                rise = pace < FIRST_SHARE * diskRate ? RISE_AFTER_STALLS : LEAST_RISE;
            }
            pace *= rate > FIRST_SHARE * pace ? 1 + rise : 1;
        }
    }

    private void beginSample() {
        sampledNanos = isOn() ? 0 : -LEAD_IN_NANOS;
        sampledBytes = 0;
        slackNanos = 0;
        pausedNanos = 0;
        hasSampledStall = false;
    }
}
