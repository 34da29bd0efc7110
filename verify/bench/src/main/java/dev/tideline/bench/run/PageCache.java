package dev.tideline.bench.run;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.io.File;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemoryLayout;
import java.lang.invoke.MethodHandle;
import java.nio.file.Path;
import java.util.stream.Stream;

/** Makes Linux forget some files' contents, which needs no privileges and leaves other programs' files cached. */
public final class PageCache {
    private static final int READ_ONLY = 0;
    private static final int DONT_NEED = 4;
    private static final MethodHandle OPEN = function("open", ADDRESS, JAVA_INT);
    private static final MethodHandle ADVISE = function("posix_fadvise", JAVA_INT, JAVA_LONG, JAVA_LONG, JAVA_INT);
    private static final MethodHandle CLOSE = function("close", JAVA_INT);

    private PageCache() {}

    /** Files may come and go meanwhile. Pages that were never synced stay. */
    public static void evict(Path folder) throws IOException {
        for (File entry : Stream.ofNullable(folder.toFile().listFiles())
                .flatMap(Stream::of)
                .toList()) {
            if (entry.isDirectory()) {
                evict(entry.toPath());
                continue;
            }
            try (Arena arena = Arena.ofConfined()) {
                int file = (int) OPEN.invokeExact(arena.allocateFrom(entry.getPath()), READ_ONLY);
                if (file >= 0) {
                    int _ = (int) ADVISE.invokeExact(file, 0L, 0L, DONT_NEED);
                    int _ = (int) CLOSE.invokeExact(file);
                }
            } catch (Throwable failure) {
                throw new IOException(failure);
            }
        }
    }

    private static MethodHandle function(String name, MemoryLayout... parameters) {
        Linker linker = Linker.nativeLinker();
        return linker.downcallHandle(
                linker.defaultLookup().findOrThrow(name), FunctionDescriptor.of(JAVA_INT, parameters));
    }
}
