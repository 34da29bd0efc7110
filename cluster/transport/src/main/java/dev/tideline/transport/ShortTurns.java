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

    private ShortTurns() {}

    public static void forThisThread() {
        if (SYSTEM_CALL == null) {
            return;
        }
        try (Arena arena = Arena.ofConfined()) {
            MemorySegment attributes = arena.allocate(ATTRIBUTE_BYTES, Long.BYTES);
            if ((long) SYSTEM_CALL.invokeExact(SET_ATTRIBUTES + 1, 0L, attributes, (long) ATTRIBUTE_BYTES, 0L) == 0) {
                attributes.set(JAVA_INT, 0, ATTRIBUTE_BYTES);
                // SCHED_FLAG_RESET_ON_FORK: threads that this one starts keep the usual turns.
                attributes.set(JAVA_LONG, FLAGS_OFFSET, 1);
                attributes.set(JAVA_LONG, RUNTIME_OFFSET, TURN_NANOS);
                long _ = (long) SYSTEM_CALL.invokeExact((long) SET_ATTRIBUTES, 0L, attributes, 0L, 0L);
            }
        } catch (Throwable impossible) {
            throw new IllegalStateException(impossible);
        }
    }
}
