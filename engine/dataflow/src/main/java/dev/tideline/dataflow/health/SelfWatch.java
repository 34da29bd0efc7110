package dev.tideline.dataflow.health;

import static dev.tideline.dataflow.host.Durations.MILLISECOND;

import dev.tideline.dataflow.host.Host;

/**
 * Lets a node notice that it was stopped, as by a processor quota: a timer is late, though the process has hardly run
 * meanwhile. From outside that looks like a collection, a long queue or a full network, but the first two use the
 * processor, and the last delays no timer. It watches only while others keep asking. Lives on the control thread.
 */
public final class SelfWatch {
    private static final long INTERVAL = 20 * MILLISECOND;
    private static final long LEAST_STOP = 35 * MILLISECOND;
    private static final long INTEREST = 200 * MILLISECOND;

    /** A stop is news for about as long as a throttled node's slice, in which all the waiting questions are answered. */
    private static final long NEWS = 10 * MILLISECOND;

    private final Host host;
    private boolean watching;
    private long askedAt;
    private long lookedAt;
    private long processorNanos;
    private long resumedAt = Long.MIN_VALUE / 2;

    public SelfWatch(Host host) {
        this.host = host;
    }

    public boolean hasJustResumed() {
        askedAt = host.nanos();
        if (watching) {
            // Questions that have waited out a stop come together, and one look does for them all.
            if (askedAt - lookedAt >= MILLISECOND) {
                look();
            }
        } else {
            watching = true;
            lookedAt = askedAt;
            processorNanos = host.processorNanos();
            host.controlAfter(INTERVAL, this::tick);
        }
        return askedAt - resumedAt < NEWS;
    }

    private void tick() {
        look();
        watching = lookedAt - askedAt < INTEREST;
        if (watching) {
            host.controlAfter(INTERVAL, this::tick);
        }
    }

    private void look() {
        long now = host.nanos();
        long used = host.processorNanos();
        if (now - lookedAt > INTERVAL + LEAST_STOP && used - processorNanos < (now - lookedAt) / 3) {
            resumedAt = now;
        }
        lookedAt = now;
        processorNanos = used;
    }
}
