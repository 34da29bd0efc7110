package dev.tideline.columns;

import java.util.Arrays;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Supplier;

/**
 * Makes a step that allocates megabytes at once wait until the heap has room for it. The {@link Heap}'s reserve covers
 * only what threads allocate between two checks, and a few such steps together would use it up before any could pause.
 */
public final class Headroom {

    /** Work that has been stopped must still be able to send the short messages with which it cleans up. */
    private static final int LEAST_CHECKED_BYTES = 4 << 10;

    private static final long LOOK_NANOS = TimeUnit.MILLISECONDS.toNanos(2);
    private static final long RETRY_NANOS = TimeUnit.MILLISECONDS.toNanos(150);

    /** Until then others may finish and let go, whereas the alarm pauses them and ends a query. */
    private static final int COLLECTIONS_BEFORE_ALARM = 5;

    /** An alarm ends with room for any modest step, so one that still has none has only lost the race for it. */
    private static final int MOST_ALARMS = 20;

    /** Twice this may fit in neither generation beside a full pool, and a table that large is about to spill anyway. */
    private static final long MOST_DOUBLED_BYTES = Runtime.getRuntime().maxMemory() / 8;

    /** More than this is seldom free at once, and a guess that is too high should not refuse a step that would fit. */
    private static final long MOST_GUESSED_BYTES = Runtime.getRuntime().maxMemory() / 4;

    private static final int LONGEST_ARRAY = Integer.MAX_VALUE - 16;

    /** For steps under way, whose arrays the heap may not show yet. */
    private static final AtomicLong CLAIMED = new AtomicLong();

    /** The part of that which is for slow steps. Nobody waits for those to end. */
    private static final AtomicLong CLAIMED_FOR_SLOW_STEPS = new AtomicLong();

    /** One waiter at a time collects garbage. */
    private static final ReentrantLock TURN = new ReentrantLock();

    /** Written only by the holder of {@link #TURN}. */
    private static volatile boolean isCollecting;

    private Headroom() {}

    /** Runs a step that allocates about so many bytes, or throws 53200 if no room can be made. */
    public static <T, X extends Throwable> T call(long bytes, ScopedValue.CallableOp<T, X> step) throws X {
        if (bytes < PassingValues.unclaimedBytes() || !Heap.isGuarded()) {
            return step.call();
        }
        claim(bytes);
        try {
            return step.call();
        } finally {
            CLAIMED.addAndGet(-bytes);
        }
    }

    /**
     * As {@link #call}, for a step whose size is only a guess, and that may take minutes or ask for more room itself.
     * Others leave it its room, but if they need that too they are refused in the end, so none can wait for ever. Work
     * that cannot be stopped takes its chance.
     */
    public static <T, X extends Throwable> T callSlow(long guessedBytes, ScopedValue.CallableOp<T, X> step) throws X {
        if (!Cancellation.isStoppable()) {
            return step.call();
        }
        long bytes = Math.min(guessedBytes, MOST_GUESSED_BYTES);
        return call(bytes, () -> {
            CLAIMED_FOR_SLOW_STEPS.addAndGet(bytes);
            try {
                return step.call();
            } finally {
                CLAIMED_FOR_SLOW_STEPS.addAndGet(-bytes);
            }
        });
    }

    /** As {@link Arrays#copyOf}, for a buffer that a query can make large. */
    public static byte[] copyOf(byte[] bytes, int length) {
        return length < LEAST_CHECKED_BYTES
                ? Arrays.copyOf(bytes, length)
                : allocate(length, () -> Arrays.copyOf(bytes, length));
    }

    /**
     * Makes arrays of about so many bytes. Work that cannot be stopped, such as the control thread's, can neither wait nor
     * be refused, and takes its chance.
     */
    public static <T> T allocate(long bytes, Supplier<T> arrays) {
        if (bytes >= LEAST_CHECKED_BYTES) {
            Cancellation.checkBeforeAllocating();
        }
        return bytes >= PassingValues.unclaimedBytes() && Cancellation.isStoppable()
                ? call(bytes, arrays::get)
                : arrays.get();
    }

    /** A copy with room for at least so many bytes. It is twice as long, unless that would be much of the heap. */
    public static byte[] grow(byte[] bytes, int needed) {
        long length = bytes.length;
        long roomy = Math.max(length + length / 8, Math.min(2 * length, MOST_DOUBLED_BYTES));
        return copyOf(bytes, (int) Math.max(needed, Math.min(roomy, LONGEST_ARRAY)));
    }

    private static void claim(long bytes) {
        // The room that a collection makes is for the waiter who made it, who is refused if it keeps finding none.
        while (isCollecting || !tryClaim(bytes)) {
            if (TURN.tryLock()) {
                try {
                    makeRoomAndClaim(bytes);
                    return;
                } finally {
                    TURN.unlock();
                }
            }
            pause(LOOK_NANOS);
        }
    }

    private static void makeRoomAndClaim(long bytes) {
        int alarms = Cancellation.isStoppable() && bytes <= Heap.reserveBytes() ? MOST_ALARMS : 1;
        for (int collections = 1; ; collections++) {
            while (CLAIMED.get() > CLAIMED_FOR_SLOW_STEPS.get()) {
                pause(LOOK_NANOS);
                if (tryClaim(bytes)) {
                    return;
                }
            }
            if (collectAndClaim(bytes)) {
                return;
            }
            if (collections >= COLLECTIONS_BEFORE_ALARM + alarms) {
                throw Heap.shortage();
            }
            Heap.shrinkCache(bytes);
            if (collections >= COLLECTIONS_BEFORE_ALARM) {
                Heap.raiseAlarm();
            }
            pause(RETRY_NANOS);
        }
    }

    private static boolean collectAndClaim(long bytes) {
        isCollecting = true;
        try {
            System.gc();
            return tryClaim(bytes);
        } finally {
            isCollecting = false;
        }
    }

    private static boolean tryClaim(long bytes) {
        if (Heap.hasRoomBesideReserve(bytes, CLAIMED.getAndAdd(bytes))) {
            return true;
        }
        CLAIMED.addAndGet(-bytes);
        return false;
    }

    private static void pause(long nanos) {
        LockSupport.parkNanos(nanos);
        Cancellation.check();
    }
}
