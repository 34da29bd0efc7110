package dev.tideline.columns;

import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/**
 * Lets long loops notice that their result is no longer wanted. Whoever starts a piece of work says when it should stop,
 * and any code beneath it on that thread calls {@link #check}, without being handed anything. No thread is interrupted,
 * and only a real node's {@link Heap} reads a clock, so a simulation replays exactly.
 */
public final class Cancellation {
    /** Throws a {@link SqlException} if the work should stop. It is asked often, so it should only read a field or two. */
    public interface Signal {
        void throwIfCancelled();

        /** The same, for work that asks seldom, and so can afford a thorough look. */
        default void throwIfCancelledByNow() {
            throwIfCancelled();
        }

        /** Whether the work will be done again if it is thrown away. */
        default boolean canBeRedone() {
            return false;
        }
    }

    /** For what cannot be thrown away half done, such as the control thread's decisions. It is never stopped. */
    private static final Cancellation UNSTOPPABLE = new Cancellation(() -> {});

    private static final ScopedValue<Cancellation> CURRENT = ScopedValue.newInstance();

    private final Signal signal;
    private long allocatedBeforeBatch = Heap.allocatedByThisThread();
    private boolean filledHeap;

    private Cancellation(Signal signal) {
        this.signal = signal;
    }

    /** A signal for work whose query has ended by then, so that nobody reads the error. */
    public static Signal when(BooleanSupplier isOver) {
        return () -> {
            if (isOver.getAsBoolean()) {
                throw new SqlException(SqlState.CANCELLED, "The query has ended.");
            }
        };
    }

    /** The same signal, for work that will be done again if it is thrown away. */
    public static Signal redoable(Signal signal) {
        return new Signal() {
            @Override
            public void throwIfCancelled() {
                signal.throwIfCancelled();
            }

            @Override
            public boolean canBeRedone() {
                return true;
            }
        };
    }

    /** Runs work that can be thrown away at any {@link #check}. */
    public static void run(Signal signal, Runnable work) {
        call(signal, () -> {
            work.run();
            return null;
        });
    }

    public static <T, X extends Throwable> T call(Signal signal, ScopedValue.CallableOp<T, X> work) throws X {
        try {
            return ScopedValue.where(CURRENT, new Cancellation(signal)).call(work);
        } catch (MatchException wrapper) {
            throw unwrap(wrapper) instanceof SqlException reason ? reason : wrapper;
        }
    }

    /** Runs a part of some work that must come to its end once it has begun. */
    public static <T, X extends Throwable> T withoutStopping(ScopedValue.CallableOp<T, X> part) throws X {
        return ScopedValue.where(CURRENT, UNSTOPPABLE).call(part);
    }

    /** Work that another thread does while this one waits, and that stops when this one's would. */
    static <T> Supplier<T> handedOver(Supplier<T> work) {
        Cancellation own = CURRENT.orElse(UNSTOPPABLE);
        return own == UNSTOPPABLE ? work : () -> call(own.signal, work::get);
    }

    /** Some records {@link #check} in their accessors, and a record pattern wraps whatever an accessor throws. */
    public static Throwable unwrap(Throwable failure) {
        return failure instanceof MatchException && failure.getCause() != null ? failure.getCause() : failure;
    }

    /**
     * Throws if this thread's work was cancelled, or has filled the heap, and waits a moment if some other work has. It
     * takes a few nanoseconds: call it for each batch, each step of a plan, or each value that may be large.
     */
    public static void check() {
        Cancellation work = CURRENT.orElse(UNSTOPPABLE);
        if (work != UNSTOPPABLE) {
            work.throwIfStopped();
        }
    }

    /**
     * Like {@link #check}, but does nothing unless the heap is full. It is for the places where buffers grow, so that a
     * loop that has no check of its own still pauses before it has used up the heap's reserve.
     */
    public static void checkBeforeAllocating() {
        if (Heap.isShort()) {
            check();
        }
    }

    /** For a source of batches. What the last batch allocated is by now garbage or charged, and is not held against the work. */
    public static void checkBetweenBatches() {
        Cancellation work = CURRENT.orElse(UNSTOPPABLE);
        if (work != UNSTOPPABLE) {
            work.allocatedBeforeBatch = Heap.allocatedByThisThread();
            work.throwIfStopped();
        }
    }

    /** For a loop that sleeps. Throws if this thread's work was cancelled, or its time is up. */
    public static void checkBeforeWaiting() {
        CURRENT.orElse(UNSTOPPABLE).signal.throwIfCancelledByNow();
    }

    static boolean isStoppable() {
        return CURRENT.orElse(UNSTOPPABLE) != UNSTOPPABLE;
    }

    private void throwIfStopped() {
        signal.throwIfCancelled();
        // It is remembered, because some callers swallow errors and carry on.
        if (filledHeap
                || Heap.isShort()
                        && !Heap.awaitRoom(
                                Heap.allocatedByThisThread() - allocatedBeforeBatch, signal.canBeRedone(), signal)) {
            filledHeap = true;
            throw Heap.shortage();
        }
    }
}
