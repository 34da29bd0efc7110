package dev.tideline.transport;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.util.Map;
import java.util.WeakHashMap;
import java.util.concurrent.ThreadFactory;

/**
 * Asks Linux for short turns on the processor. A thread that has them gets no more time, but gets it as soon as
 * it wakes, rather than after a scan on the same core has used up its own turn. Before Linux 6.12 this does nothing.
 */
public final class ShortTurns {
    private static final long TURN_NANOS = 100_000;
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
    private static final int NICE_OFFSET = 16;
    private static final int FAVOURED_NICE = -20;
    private static final Map<String, Long> GET_THREAD_ID = Map.of("amd64", 186L, "aarch64", 178L);

    /** The system's ids of the threads that have asked. Guarded by the class, as are the next two. */
    private static final Map<Thread, Long> THREAD_IDS = new WeakHashMap<>();

    private static final MemorySegment ATTRIBUTES = Arena.global().allocate(ATTRIBUTE_BYTES, Long.BYTES);
    private static boolean areFavoured;

    private ShortTurns() {}

    public static ThreadFactory threads(Thread.Builder.OfPlatform builder) {
        ThreadFactory plain = builder.factory();
        return work -> plain.newThread(() -> {
            forThisThread();
            work.run();
        });
    }

    public static synchronized void forThisThread() {
        if (SYSTEM_CALL != null) {
            long id = call(GET_THREAD_ID.get(System.getProperty("os.arch")), 0, MemorySegment.NULL, 0);
            THREAD_IDS.put(Thread.currentThread(), id);
            schedule(id);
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

    /** Tells the system again what it knows. A slow node could not afford to run that code for the first time. */
    public static synchronized void scheduleAll() {
        for (Map.Entry<Thread, Long> thread : THREAD_IDS.entrySet()) {
            if (thread.getKey().isAlive()) {
                schedule(thread.getValue());
            }
        }
    }

    private static void schedule(long thread) {
        // The first thread keeps the priority that the process was started with.
        if (call(SET_ATTRIBUTES + 1, PROCESS_ID, ATTRIBUTES, ATTRIBUTE_BYTES) != 0) {
            return;
        }
        int usualNice = ATTRIBUTES.get(JAVA_INT, NICE_OFFSET);
        ATTRIBUTES.set(JAVA_INT, 0, ATTRIBUTE_BYTES);
        // SCHED_FLAG_RESET_ON_FORK: threads that this one starts keep the usual turns.
        ATTRIBUTES.set(JAVA_LONG, FLAGS_OFFSET, 1);
        ATTRIBUTES.set(JAVA_LONG, RUNTIME_OFFSET, TURN_NANOS);
        ATTRIBUTES.set(JAVA_INT, NICE_OFFSET, areFavoured ? FAVOURED_NICE : usualNice);
        if (call(SET_ATTRIBUTES, thread, ATTRIBUTES, 0) != 0 && areFavoured) {
            ATTRIBUTES.set(JAVA_INT, NICE_OFFSET, usualNice);
            call(SET_ATTRIBUTES, thread, ATTRIBUTES, 0);
        }
    }

    private static long call(long number, long thread, MemorySegment attributes, long size) {
        try {
            return (long) SYSTEM_CALL.invokeExact(number, thread, attributes, size, 0L);
        } catch (Throwable impossible) {
            throw new IllegalStateException(impossible);
        }
    }
}
