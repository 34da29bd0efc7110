package dev.tideline.columns.segment;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import dev.tideline.columns.chunk.Parts;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemoryLayout;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.nio.file.Path;
import java.util.List;

/**
 * Tells Linux which bytes of a file are wanted. Left to guess, it reads megabytes beyond them, which are other columns, or rows that other
 * replicas are scanning. Only advice: where it fails, or on another system, reads are merely slower.
 */
public final class ExactReads {
    private static final boolean LINUX = System.getProperty("os.name").equals("Linux");

    /** O_NONBLOCK, so that opening never waits, and O_CLOEXEC. */
    private static final int READ_ONLY = 0x800 | 0x80000;

    private static final int WILL_NEED = 3;
    private static final int DONT_NEED = 4;
    private static final MethodHandle OPEN = function("open", ADDRESS, JAVA_INT);
    private static final MethodHandle ADVISE = function("posix_fadvise", JAVA_INT, JAVA_LONG, JAVA_LONG, JAVA_INT);
    private static final MethodHandle CLOSE = function("close", JAVA_INT);

    private static final MethodHandle USAGE = function("getrusage", JAVA_INT, ADDRESS);

    // RUSAGE_THREAD, and the layout of struct rusage where a long has 64 bits.
    private static final int OF_THREAD = 1;
    private static final int USAGE_WORDS = 18;
    private static final int BLOCKS_READ_WORD = 11;
    private static final int BLOCK_BYTES = 512;

    private ExactReads() {}

    /** How much this thread has had disks read so far, as opposed to the system's cache. Zero if the system does not say. */
    static long diskBytesOfThread() {
        if (!LINUX) {
            return 0;
        }
        try (Arena arena = Arena.ofConfined()) {
            MemorySegment usage = arena.allocate(JAVA_LONG, USAGE_WORDS);
            int _ = (int) USAGE.invokeExact(OF_THREAD, usage);
            return usage.getAtIndex(JAVA_LONG, BLOCKS_READ_WORD) * BLOCK_BYTES;
        } catch (RuntimeException | Error failure) {
            throw failure;
        } catch (Throwable impossible) {
            throw new AssertionError(impossible);
        }
    }

    /** Starts the disk on these bytes. A read that then finds them under way sets off no guessing. */
    static void announce(Path file, long origin, List<Parts.Run> runs) {
        advise(file, origin, runs, WILL_NEED);
    }

    /** Makes the next read of a file ask the disk. It must have been synced. */
    public static void dropFromCache(Path file) {
        advise(file, 0, List.of(new Parts.Run(0, Integer.MAX_VALUE)), DONT_NEED);
    }

    private static void advise(Path file, long origin, List<Parts.Run> runs, int advice) {
        if (!LINUX) {
            return;
        }
        try (Arena arena = Arena.ofConfined()) {
            int descriptor = (int) OPEN.invokeExact(arena.allocateFrom(file.toString()), READ_ONLY);
            if (descriptor >= 0) {
                for (Parts.Run run : runs) {
                    // A length of zero would mean the rest of the file.
                    int _ = (int)
                            ADVISE.invokeExact(descriptor, origin + run.offset(), Math.max(1, run.length()), advice);
                }
                int _ = (int) CLOSE.invokeExact(descriptor);
            }
        } catch (RuntimeException | Error failure) {
            throw failure;
        } catch (Throwable impossible) {
            throw new AssertionError(impossible);
        }
    }

    private static MethodHandle function(String name, MemoryLayout... arguments) {
        Linker linker = Linker.nativeLinker();
        return LINUX
                ? linker.downcallHandle(
                        linker.defaultLookup().findOrThrow(name), FunctionDescriptor.of(JAVA_INT, arguments))
                : null;
    }
}
