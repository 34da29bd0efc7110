package dev.tideline.drill.faults;

import static java.lang.foreign.ValueLayout.JAVA_INT;

import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.invoke.MethodHandle;

/** Linux's signals, sent directly: starting {@code kill} takes longer than a slow node's turn to run. */
enum Signal {
    CONTINUE(18),
    STOP(19);

    private static final MethodHandle KILL = Linker.nativeLinker()
            .downcallHandle(
                    Linker.nativeLinker().defaultLookup().findOrThrow("kill"),
                    FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_INT));

    private final int number;

    Signal(int number) {
        this.number = number;
    }

    void send(ProcessHandle process) {
        try {
            KILL.invoke((int) process.pid(), number);
        } catch (Throwable e) {
            throw new IllegalStateException(e);
        }
    }
}
