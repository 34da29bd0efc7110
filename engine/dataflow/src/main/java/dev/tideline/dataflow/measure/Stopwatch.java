package dev.tideline.dataflow.measure;

import dev.tideline.columns.Sink;
import java.util.function.LongSupplier;

/** Operators call one another, so one thread's time is charged to one account at a time: that of the innermost. */
final class Stopwatch {
    static final int NOBODY = -1;

    private final LongSupplier clock;
    private final long[] nanos;
    private int current = NOBODY;
    private long since;

    Stopwatch(LongSupplier clock, int accounts) {
        this.clock = clock;
        this.nanos = new long[accounts];
    }

    void charge(int account, Runnable work) {
        int outer = switchTo(account);
        try {
            work.run();
        } finally {
            switchTo(outer);
        }
    }

    Sink charging(int account, Sink sink) {
        return Sink.of(batch -> charge(account, () -> sink.accept(batch)), () -> charge(account, sink::finish));
    }

    void add(int account, long more) {
        nanos[account] += more;
    }

    long nanos(int account) {
        return nanos[account];
    }

    /** Returns the account that was running. */
    int switchTo(int account) {
        long now = clock.getAsLong();
        int before = current;
        if (before != NOBODY) {
            nanos[before] += now - since;
        }
        current = account;
        since = now;
        return before;
    }
}
