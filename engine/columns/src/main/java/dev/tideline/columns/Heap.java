package dev.tideline.columns;

import java.lang.management.ManagementFactory;
import java.lang.ref.SoftReference;
import java.util.concurrent.TimeUnit;

/**
 * The last defence against memory that no {@link MemoryBudget} knows of. Part of the heap is set aside behind a soft
 * reference, which the collector clears only when it would otherwise fail. That both raises the alarm and leaves the
 * node's other threads room, while queries notice and give up. It does nothing until {@link #guard} is called.
 */
public final class Heap {
    private static final int MEGABYTE = 1 << 20;
    private static final int MOST_RESERVE_MEGABYTES = 64;
    /** With this much left, an allocation failed for its size, and small ones on other threads did not. */
    private static final long ROOM_FOR_OTHERS = 4 * MEGABYTE;

    private static final long TIME_TO_LET_GO = TimeUnit.MILLISECONDS.toNanos(10);
    private static final int OUT_OF_MEMORY_EXIT = 3;
    private static final Runtime RUNTIME = Runtime.getRuntime();

    private static volatile SoftReference<byte[]> reserve;

    /** The runtime counts a survivor space as free, though nothing can be allocated there. */
    private static volatile long survivorBytes;

    private static boolean isShort;
    private static long collectAt;

    private Heap() {}

    /** For a node's process, once. */
    public static void guard() {
        survivorBytes = ManagementFactory.getMemoryPoolMXBeans().stream()
                .filter(pool -> pool.getName().contains("Survivor"))
                .mapToLong(pool -> pool.getUsage().getCommitted())
                .sum();
        setReserveAside();
        Thread.setDefaultUncaughtExceptionHandler((thread, failure) -> {
            haltIfOutOfMemory(failure);
            System.err.print("Exception in thread " + thread.getName() + " ");
            failure.printStackTrace();
        });
    }

    /** Fails with 53200 while the heap is nearly full. Cheap enough for each batch of rows or step of a plan. */
    public static void check() {
        SoftReference<byte[]> current = reserve;
        if (current != null && current.refersTo(null) && !recover()) {
            throw shortage();
        }
    }

    /** For work that can be thrown away whole: the error for its client, unless other threads may have been hit too. */
    public static SqlException survive(OutOfMemoryError failure) {
        // Nothing may be allocated before this look, or a collection would hide how full the heap was.
        if (freeBytes() - survivorBytes < ROOM_FOR_OTHERS) {
            haltIfOutOfMemory(failure);
        }
        return shortage();
    }

    /** For work that may have been left half done. The cluster copes better with a dead node than a confused one. */
    public static void haltIfOutOfMemory(Throwable failure) {
        if (reserve != null && failure instanceof OutOfMemoryError) {
            try {
                failure.printStackTrace();
            } finally {
                RUNTIME.halt(OUT_OF_MEMORY_EXIT);
            }
        }
    }

    /** The cache went with the reserve, which may have made room enough. */
    private static synchronized boolean recover() {
        if (!reserve.refersTo(null)) {
            return true;
        }
        if (!isShort) {
            isShort = true;
            collectAt = System.nanoTime() + TIME_TO_LET_GO;
        } else if (!hasRoom() && System.nanoTime() - collectAt > 0) {
            // What the failed queries held still counts as used, until something collects it. This takes at most half
            // the time.
            long startedAt = System.nanoTime();
            System.gc();
            collectAt = 2 * System.nanoTime() - startedAt;
        }
        if (hasRoom()) {
            setReserveAside();
            isShort = false;
        }
        return !isShort;
    }

    private static boolean hasRoom() {
        return freeBytes() > 3L * reserveBytes();
    }

    private static void setReserveAside() {
        reserve = new SoftReference<>(new byte[reserveBytes()]);
    }

    private static int reserveBytes() {
        return (int) Math.min(RUNTIME.maxMemory() / 12, MOST_RESERVE_MEGABYTES * MEGABYTE);
    }

    private static long freeBytes() {
        return RUNTIME.maxMemory() - RUNTIME.totalMemory() + RUNTIME.freeMemory();
    }

    private static SqlException shortage() {
        return new SqlException(
                SqlState.RESOURCE_LIMIT,
                "A node is short of memory for the queries that it is running. "
                        + "Simplify this one, run fewer at once, or give the nodes more memory.");
    }
}
