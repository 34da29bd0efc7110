package dev.tideline.storage.upkeep;

import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.LongConsumer;
import java.util.function.LongSupplier;

/** Makes one thread rest as a {@link Throttle} says, also in the middle of a large file. All other time counts as work. */
final class Pacer {
    /** A shorter rest is saved up, since waking would cost more than the work between. */
    private static final long LEAST_REST_NANOS = TimeUnit.MILLISECONDS.toNanos(1);

    private final Throttle throttle;
    private final SpareCapacity spare;
    private final LongSupplier clock;
    private final LongConsumer sleep;
    private long workingSince;
    private long bytesSinceRest;

    /** An interrupted thread no longer rests, and stays interrupted. */
    Pacer(Throttle throttle, SpareCapacity spare) {
        this(throttle, spare, System::nanoTime, LockSupport::parkNanos);
    }

    Pacer(Throttle throttle, SpareCapacity spare, LongSupplier clock, LongConsumer sleep) {
        this.throttle = throttle;
        this.spare = spare;
        this.clock = clock;
        this.sleep = sleep;
        this.workingSince = clock.getAsLong();
    }

    void handled(long bytes) {
        bytesSinceRest += bytes;
        long rest = throttle.restNanos(bytesSinceRest, clock.getAsLong() - workingSince, spare.fraction());
        if (rest >= LEAST_REST_NANOS) {
            sleep.accept(rest);
            workingSince = clock.getAsLong();
            bytesSinceRest = 0;
        }
    }
}
