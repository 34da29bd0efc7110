package dev.tideline.bench.run;

import static java.lang.foreign.ValueLayout.JAVA_INT;

import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.invoke.MethodHandle;

/** Stops and continues processes. Starting {@code kill} for each signal would take longer than the gaps between them. */
public final class Signals {
    private static final boolean LINUX = System.getProperty("os.name").equals("Linux");
    private static final MethodHandle KILL = Linker.nativeLinker()
            .downcallHandle(
                    Linker.nativeLinker().defaultLookup().findOrThrow("kill"),
                    FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_INT));

    private Signals() {}

    public static void stop(ProcessHandle process) {
        send(process, LINUX ? 19 : 17);
    }

    public static void resume(ProcessHandle process) {
        send(process, LINUX ? 18 : 19);
    }

    private static void send(ProcessHandle process, int signal) {
        try {
            int _ = (int) KILL.invokeExact((int) process.pid(), signal);
        } catch (Throwable failure) {
            throw new IllegalStateException(failure);
        }
    }
}
