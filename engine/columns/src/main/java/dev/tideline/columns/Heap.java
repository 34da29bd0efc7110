package dev.tideline.columns;

import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;
import java.lang.ref.SoftReference;
import java.lang.ref.WeakReference;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.function.LongConsumer;

/**
 * The last defence against memory that no {@link MemoryBudget} knows of. Part of the heap is set aside behind a soft
 * reference, which the collector clears when it would otherwise fail. That both raises the alarm and leaves the node's
 * other threads room, while the {@link Suspects} pause and the greediest gives up. It does nothing until {@link #guard}
 * is called.
 */
public final class Heap {
    private static final int MEGABYTE = 1 << 20;
    private static final int MOST_RESERVE_MEGABYTES = 64;
    /** With this much left, an allocation failed for its size, and small ones on other threads did not. */
    private static final long ROOM_FOR_OTHERS = 4 * MEGABYTE;

    private static final long LAST_WORDS_NANOS = 100_000_000;
    private static final int OUT_OF_MEMORY_EXIT = 3;
    private static final String NO_THREAD = "unable to create native thread";
    private static final Runtime RUNTIME = Runtime.getRuntime();

    private static final int GREEDY_FRACTION = 6;
    private static final Suspects SUSPECTS = new Suspects(RUNTIME.maxMemory() / GREEDY_FRACTION, Heap::tryToRecover);

    /** Fuller than this, the old generation has no room for what young collections promote. */
    private static final double FULLEST_OLD = 0.92;

    private static final int LEAST_REFUSED_BYTES = 256 << 10;
    private static final long RECOVERY_GAP_NANOS = 1_000_000_000;

    private static volatile long recoverAt = System.nanoTime();
    private static volatile ThreadMXBean threads;
    private static volatile LongConsumer cache = _ -> {};
    private static volatile SoftReference<byte[]> reserve;

    private static volatile FullCollections fullCollections;
    private static volatile long fullCollectionsSeen;

    /** Any collection clears it, which is the cheapest way to learn that there has been one. */
    private static volatile WeakReference<Object> sinceLastLook = new WeakReference<>(null);

    /** The runtime counts a survivor space as free, though nothing can be allocated there. */
    private static volatile long survivorBytes;

    private static volatile long edenBytes;

    private Heap() {}

    /** For a node's process, once. */
    public static void guard() {
        survivorBytes = poolBytes("Survivor");
        edenBytes = poolBytes("Eden");
        threads = ManagementFactory.getPlatformMXBean(ThreadMXBean.class);
        fullCollections = new FullCollections();
        // Classes that are first needed on a full heap may fail to load, and would then stay broken for good.
        Droppable.dropAll();
        System.gc();
        fullCollections.afterLast().ifPresent(Heap::shrinkCacheIfCrowded);
        fullCollections.watch(() -> fullCollections.afterLast().ifPresent(Heap::shrinkCacheIfCrowded));
        setReserveAside();
        StuckHeapWatch.start(fullCollections);
        Thread.setDefaultUncaughtExceptionHandler((thread, failure) -> {
            // Nobody would do the dead thread's work, whichever memory it lacked.
            if (failure instanceof OutOfMemoryError) {
                halt(failure);
            }
            System.err.print("Exception in thread " + thread.getName() + " ");
            failure.printStackTrace();
        });
    }

    /** Names what can be dropped at any time. It is told how many bytes the heap could do without. */
    public static void whenCrowded(LongConsumer shrinkCache) {
        cache = shrinkCache;
    }

    /** For work that can be thrown away whole: the error for its client, unless other threads may have been hit too. */
    public static SqlException survive(OutOfMemoryError failure) {
        return survive(failure, null);
    }

    /** @param lastWords if the node must halt, is first given the error and a moment to send it; may be null */
    public static SqlException survive(OutOfMemoryError failure, Consumer<SqlException> lastWords) {
        // Nothing may be allocated before this look, or a collection would hide how full the heap was.
        boolean isFull = freeBytes() - survivorBytes < ROOM_FOR_OTHERS;
        if (isForWantOfThread(failure)) {
            return new SqlException(
                    SqlState.RESOURCE_LIMIT,
                    "A node could not start a thread. Try again, or raise its limit on tasks.");
        }
        if (isFull || wasFullUntilLastCollection(failure)) {
            try {
                if (lastWords != null && isGuarded()) {
                    lastWords.accept(shortage());
                    LockSupport.parkNanos(LAST_WORDS_NANOS);
                }
            } finally {
                haltIfOutOfMemory(failure);
            }
        }
        return shortage();
    }

    /**
     * For work that may have been left half done. The cluster copes better with a dead node than a confused one. A thread
     * that cannot be started is no reason: that strikes only where one is asked for, as any exception might.
     */
    public static void haltIfOutOfMemory(Throwable failure) {
        if (isGuarded() && failure instanceof OutOfMemoryError error && !isForWantOfThread(error)) {
            halt(failure);
        }
    }

    /**
     * For a thread that can neither pause nor be stopped, as the network's: whether it may keep a message of this size. While
     * the alarm is on, all other work has paused to spare the reserve, and a few large messages would use that up.
     */
    public static boolean mayKeep(long bytes) {
        if (bytes < LEAST_REFUSED_BYTES || !isShort()) {
            return true;
        }
        // On an idle node nobody else would end the alarm.
        if (System.nanoTime() - recoverAt < 0) {
            return false;
        }
        boolean recovered = tryToRecover();
        recoverAt = System.nanoTime() + RECOVERY_GAP_NANOS;
        return recovered;
    }

    private static void halt(Throwable failure) {
        try {
            failure.printStackTrace();
        } finally {
            halt();
        }
    }

    static void halt() {
        RUNTIME.halt(OUT_OF_MEMORY_EXIT);
    }

    public static boolean isForWantOfThread(OutOfMemoryError failure) {
        return failure.getMessage() != null && failure.getMessage().startsWith(NO_THREAD);
    }

    static boolean isGuarded() {
        return reserve != null;
    }

    /** Garbage counts as used. A reserve that has been dropped is not room: it is for the node's other threads. */
    static boolean hasRoomBesideReserve(long bytes, long promisedBytes) {
        // An array cannot span generations.
        long unusableBytes = survivorBytes + (bytes > edenBytes ? edenBytes : 0) + (isShort() ? reserveBytes() : 0);
        return freeBytes() - unusableBytes - promisedBytes >= bytes;
    }

    static void shrinkCache(long bytes) {
        Droppable.dropAll();
        cache.accept(bytes);
    }

    /** Pauses all work at its next check, until there is room or the greediest has given up. */
    static void raiseAlarm() {
        reserve.clear();
    }

    static boolean isShort() {
        SoftReference<byte[]> current = reserve;
        if (current == null) {
            return false;
        }
        if (sinceLastLook.refersTo(null)) {
            dropReserveIfNearlyFull(current);
        }
        return current.refersTo(null);
    }

    /** Returns false if the caller is to blame for the shortage, having allocated so much for the batch in hand. */
    static boolean awaitRoom(long allocatedBytes, boolean canBeRedone, Cancellation.Signal signal) {
        return SUSPECTS.awaitVerdict(allocatedBytes, canBeRedone, Heap::isShort, signal);
    }

    static long allocatedByThisThread() {
        return threads == null ? 0 : threads.getCurrentThreadAllocatedBytes();
    }

    /**
     * Another thread may have had the failed work's garbage collected already. That collection then began with a full
     * heap, whereas the one before a failure for size follows another at once, and so begins with whatever room there is.
     */
    private static boolean wasFullUntilLastCollection(OutOfMemoryError failure) {
        // Other errors, such as a lack of direct memory, come with no collection, and the last one may be hours old.
        return fullCollections != null
                && String.valueOf(failure.getMessage()).startsWith("Java heap space")
                && fullCollections
                        .beforeLast()
                        .filter(heap -> heap.freeBytes() < ROOM_FOR_OTHERS)
                        .isPresent();
    }

    private static void shrinkCacheIfCrowded(FullCollections.Occupancy heap) {
        long excess = heap.usedBytes() - (long) (FULLEST_OLD * heap.oldBytes());
        if (excess > 0) {
            shrinkCache(excess);
        }
    }

    /**
     * The collector clears soft references only when it cannot free another byte. Just short of that, it would run
     * without a break for minutes, and so this steps in while there is still room to work in. The work itself looks,
     * since whatever thread fills the heap is sure to get a processor between collections, and no other is.
     */
    private static void dropReserveIfNearlyFull(SoftReference<byte[]> current) {
        sinceLastLook = new WeakReference<>(new Object());
        long count = fullCollections.count();
        if (count != fullCollectionsSeen) {
            fullCollectionsSeen = count;
            // The news may be stale, but then the suspects find room at once.
            fullCollections
                    .afterLast()
                    .filter(heap -> heap.freeBytes() < reserveBytes())
                    .ifPresent(_ -> current.clear());
        }
    }

    private static boolean tryToRecover() {
        if (!hasRoom()) {
            Droppable.dropAll();
            // What failed queries held still counts as used, until something collects it.
            System.gc();
        }
        if (hasRoom()) {
            setReserveAside();
        }
        return !isShort();
    }

    private static boolean hasRoom() {
        return freeBytes() > 3L * reserveBytes();
    }

    private static void setReserveAside() {
        reserve = new SoftReference<>(new byte[reserveBytes()]);
    }

    private static long poolBytes(String name) {
        return ManagementFactory.getMemoryPoolMXBeans().stream()
                .filter(pool -> pool.getName().contains(name))
                .mapToLong(pool -> pool.getUsage().getCommitted())
                .sum();
    }

    static int reserveBytes() {
        return (int) Math.min(RUNTIME.maxMemory() / 12, MOST_RESERVE_MEGABYTES * MEGABYTE);
    }

    private static long freeBytes() {
        return RUNTIME.maxMemory() - RUNTIME.totalMemory() + RUNTIME.freeMemory();
    }

    static SqlException shortage() {
        return new FullHeapException();
    }
}
