package dev.tideline.transport;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.io.File;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.nio.file.Files;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.WeakHashMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadFactory;

/**
 * Asks Linux for short turns on the processor. A thread that has them gets no more time, but gets it as soon as
 * it wakes, rather than after a scan on the same core has used up its own turn. Before Linux 6.12 this does nothing.
 */
public final class ShortTurns {
    private static final long TURN_NANOS = 100_000;
    private static final long USUAL_TURN = 0;
    private static final int ATTRIBUTE_BYTES = 48;
    private static final int FLAGS_OFFSET = 8;
    private static final int RUNTIME_OFFSET = 24;

    /** The numbers of the system calls sched_setattr and, one higher, sched_getattr. */
    private static final Long SET_ATTRIBUTES = System.getProperty("os.name").equals("Linux")
            ? Map.of("amd64", 314L, "aarch64", 274L).get(System.getProperty("os.arch"))
            : null;

    private static final MethodHandle SYSTEM_CALL = SET_ATTRIBUTES == null
            ? null
            : Linker.nativeLinker()
                    .downcallHandle(
                            Linker.nativeLinker().defaultLookup().findOrThrow("syscall"),
                            FunctionDescriptor.of(JAVA_LONG, JAVA_LONG, JAVA_LONG, ADDRESS, JAVA_LONG, JAVA_LONG),
                            Linker.Option.firstVariadicArg(1));

    private static final long PROCESS_ID = ProcessHandle.current().pid();
    private static final int POLICY_OFFSET = 4;
    private static final int USUAL_POLICY = 0;
    private static final int IDLE_POLICY = 5;
    private static final int NICE_OFFSET = 16;
    private static final int FAVOURED_NICE = -20;

    /** Before ordinary threads, without starving the compilers, but with a 28th of a favoured thread's share. */
    private static final int SECOND_NICE = -5;

    /** Nine tenths of a core, beside one ordinary thread. */
    private static final int AHEAD_NICE = -10;

    private static final int NOT_FAVOURED = Integer.MAX_VALUE;

    private static final Map<String, Long> GET_THREAD_ID = Map.of("amd64", 186L, "aarch64", 178L);

    /** @param id the system's */
    private record Asker(long id, int healthyNice, int favouredNice) {}

    /** The threads that have asked. Guarded by the class, as are the next four. */
    private static final Map<Thread, Asker> ASKERS = new WeakHashMap<>();

    private static final MemorySegment ATTRIBUTES = Arena.global().allocate(ATTRIBUTE_BYTES, Long.BYTES);
    private static final Set<Long> COLLECTOR_IDS = new HashSet<>();
    private static volatile boolean areFavoured;
    private static boolean isCollectorFavoured;

    private ShortTurns() {}

    public static ThreadFactory threads(Thread.Builder.OfPlatform builder) {
        return threads(builder, FAVOURED_NICE);
    }

    /** For work that grows with what other nodes do. On a slow node it gets only the time that the favoured threads leave. */
    public static ThreadFactory secondaryThreads(Thread.Builder.OfPlatform builder) {
        return threads(builder, SECOND_NICE);
    }

    private static ThreadFactory threads(Thread.Builder.OfPlatform builder, int favouredNice) {
        ThreadFactory plain = builder.factory();
        return work -> plain.newThread(() -> {
            forThisThread(favouredNice);
            work.run();
        });
    }

    public static void forThisThread() {
        forThisThread(FAVOURED_NICE);
    }

    private static synchronized void forThisThread(int favouredNice) {
        if (SYSTEM_CALL != null) {
            long id = idOfThisThread();
            ASKERS.put(Thread.currentThread(), new Asker(id, NOT_FAVOURED, favouredNice));
            schedule(id, TURN_NANOS, areFavoured ? favouredNice : NOT_FAVOURED);
        }
    }

    /**
     * Puts those threads before all others, or ends that. It does nothing unless the process may raise its priority, as under
     * the service's LimitNICE.
     */
    public static synchronized void favour(boolean now) {
        if (now != areFavoured) {
            areFavoured = now;
            scheduleAll();
        }
    }

    /**
     * Call between the steps of long work that may wait. Linux takes a processor away only at its next tick, and a slow node's
     * turn may be over by then, whatever the priorities. It costs a healthy node nothing.
     */
    public static void giveWay() {
        if (areFavoured) {
            Thread.yield();
        }
    }

    /** Has {@link #favour} cover the collector's threads too, since all others wait for them. */
    public static synchronized void includeCollector() {
        File[] threads = SYSTEM_CALL == null ? null : new File("/proc/self/task").listFiles();
        for (File thread : threads == null ? new File[0] : threads) {
            try {
                String name = Files.readString(thread.toPath().resolve("comm"));
                if (name.startsWith("VM Thread") || name.startsWith("GC Thread")) {
                    COLLECTOR_IDS.add(Long.valueOf(thread.getName()));
                }
            } catch (IOException _) {
                // It has ended, as the collector's never do.
            }
        }
    }

    /** Puts this thread, which has short turns, and the collector's before ordinary ones, even while none is favoured. */
    public static synchronized void putAheadWithCollector() {
        ASKERS.computeIfPresent(
                Thread.currentThread(), (_, asker) -> new Asker(asker.id(), AHEAD_NICE, asker.favouredNice()));
        isCollectorFavoured = true;
        includeCollector();
        scheduleAll();
    }

    /** Tells the system again what it knows. A slow node could not afford to run that code for the first time. */
    public static synchronized void scheduleAll() {
        for (Map.Entry<Thread, Asker> thread : ASKERS.entrySet()) {
            if (thread.getKey().isAlive()) {
                Asker asker = thread.getValue();
                schedule(asker.id(), TURN_NANOS, areFavoured ? asker.favouredNice() : asker.healthyNice());
            }
        }
        for (long id : COLLECTOR_IDS) {
            schedule(id, USUAL_TURN, areFavoured || isCollectorFavoured ? FAVOURED_NICE : NOT_FAVOURED);
        }
    }

    private static void schedule(long thread, long turnNanos, int nice) {
        // The first thread keeps the priority that the process was started with.
        if (call(SET_ATTRIBUTES + 1, PROCESS_ID, ATTRIBUTES, ATTRIBUTE_BYTES) != 0) {
            return;
        }
        int usualNice = ATTRIBUTES.get(JAVA_INT, NICE_OFFSET);
        ATTRIBUTES.set(JAVA_INT, 0, ATTRIBUTE_BYTES);
        // SCHED_FLAG_RESET_ON_FORK: threads that this one starts keep the usual turns.
        ATTRIBUTES.set(JAVA_LONG, FLAGS_OFFSET, 1);
        ATTRIBUTES.set(JAVA_LONG, RUNTIME_OFFSET, turnNanos);
        ATTRIBUTES.set(JAVA_INT, NICE_OFFSET, Math.clamp(nice, FAVOURED_NICE, usualNice));
        if (call(SET_ATTRIBUTES, thread, ATTRIBUTES, 0) != 0 && nice < usualNice) {
            ATTRIBUTES.set(JAVA_INT, NICE_OFFSET, usualNice);
            call(SET_ATTRIBUTES, thread, ATTRIBUTES, 0);
        }
    }

    /**
     * Lets a thread run only while no other wants its processor, or ends that. False if Linux refuses.
     *
     * @param thread the system's id
     */
    public static boolean keepToIdleTime(long thread, boolean now) {
        try (Arena arena = Arena.ofConfined()) {
            MemorySegment attributes = arena.allocate(ATTRIBUTE_BYTES, Long.BYTES);
            if (SYSTEM_CALL == null || call(SET_ATTRIBUTES + 1, thread, attributes, ATTRIBUTE_BYTES) != 0) {
                return false;
            }
            attributes.set(JAVA_INT, 0, ATTRIBUTE_BYTES);
            attributes.set(JAVA_INT, POLICY_OFFSET, now ? IDLE_POLICY : USUAL_POLICY);
            return call(SET_ATTRIBUTES, thread, attributes, 0) == 0;
        }
    }

    /** Any thread may be kept to idle time, but ending that needs a right. It is tried on a thread that nobody needs. */
    public static boolean canLeaveIdleTime() {
        var id = new CompletableFuture<Long>();
        var isOver = new CompletableFuture<Void>();
        if (SYSTEM_CALL == null) {
            return false;
        }
        Thread.ofPlatform().daemon().start(() -> {
            id.complete(idOfThisThread());
            isOver.join();
        });
        boolean can = keepToIdleTime(id.join(), true) && keepToIdleTime(id.join(), false);
        isOver.complete(null);
        return can;
    }

    private static long idOfThisThread() {
        return call(GET_THREAD_ID.get(System.getProperty("os.arch")), 0, MemorySegment.NULL, 0);
    }

    private static long call(long number, long thread, MemorySegment attributes, long size) {
        try {
            return (long) SYSTEM_CALL.invokeExact(number, thread, attributes, size, 0L);
        } catch (Throwable impossible) {
            throw new IllegalStateException(impossible);
        }
    }
}
