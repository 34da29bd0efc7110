package dev.tideline.storage;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.invoke.MethodHandle;
import java.nio.file.Files;
import java.nio.file.Path;

/** Linux's exchange of two names, which Java lacks. Neither name is ever missing meanwhile. */
final class Names {
    private static final int AT_FDCWD = -100;
    private static final int RENAME_EXCHANGE = 2;
    private static final MethodHandle RENAME = Linker.nativeLinker()
            .downcallHandle(
                    Linker.nativeLinker().defaultLookup().findOrThrow("renameat2"),
                    FunctionDescriptor.of(JAVA_INT, JAVA_INT, ADDRESS, JAVA_INT, ADDRESS, JAVA_INT));

    private Names() {}

    /** False if the first is gone. */
    static boolean exchange(Path one, Path other) throws IOException {
        int result;
        try (Arena arena = Arena.ofConfined()) {
            result = (int) RENAME.invokeExact(
                    AT_FDCWD,
                    arena.allocateFrom(one.toString()),
                    AT_FDCWD,
                    arena.allocateFrom(other.toString()),
                    RENAME_EXCHANGE);
        } catch (Throwable impossible) {
            throw new IllegalStateException(impossible);
        }
        if (result != 0 && Files.exists(one)) {
            throw new IOException("This file system cannot exchange " + one + " and " + other);
        }
        return result == 0;
    }
}
