package dev.tideline.columns;

import java.util.function.BooleanSupplier;

/**
 * Lets long loops notice that their result is no longer wanted. Whoever starts a piece of work says when it should stop,
 * and any code beneath it on that thread calls {@link #check}, without being handed anything. No clock is read and no
 * thread is interrupted here, so a simulation replays exactly.
 */
public final class Cancellation {
    /** Throws a {@link SqlException} if the work should stop. It is asked often, so it should only read a field or two. */
    public interface Signal {
        void throwIfCancelled();
    }

    private static final Signal NEVER = () -> {};
    private static final ScopedValue<Signal> CURRENT = ScopedValue.newInstance();

    private Cancellation() {}

    /** A signal for work whose query has ended by then, so that nobody reads the error. */
    public static Signal when(BooleanSupplier isOver) {
        return () -> {
            if (isOver.getAsBoolean()) {
                throw new SqlException(SqlState.CANCELLED, "The query has ended.");
            }
        };
    }

    /** Runs work that can be thrown away at any {@link #check}. */
    public static void run(Signal signal, Runnable work) {
        ScopedValue.where(CURRENT, signal).run(work);
    }

    public static <T, X extends Throwable> T call(Signal signal, ScopedValue.CallableOp<T, X> work) throws X {
        return ScopedValue.where(CURRENT, signal).call(work);
    }

    /**
     * Throws if this thread's work was cancelled, or has filled the heap. It takes a few nanoseconds: call it for each
     * batch, each step of a plan, or each value that may be large.
     */
    public static void check() {
        CURRENT.orElse(NEVER).throwIfCancelled();
        Heap.check();
    }
}
