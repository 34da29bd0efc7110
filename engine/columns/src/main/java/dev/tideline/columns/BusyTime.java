package dev.tideline.columns;

/** Adds up the time during which at least one of some overlapping calls was under way. Thread-safe. */
public final class BusyTime {
    private int calls;
    private long busySince;
    private long earlierNanos;

    public synchronized void begin(long now) {
        if (calls++ == 0) {
            busySince = now;
        }
    }

    public synchronized void end(long now) {
        if (--calls == 0) {
            earlierNanos += now - busySince;
        }
    }

    /** Calls that have not ended count too, so a disk that hangs looks busy. */
    public synchronized long nanosUntil(long now) {
        return earlierNanos + (calls > 0 ? now - busySince : 0);
    }
}
