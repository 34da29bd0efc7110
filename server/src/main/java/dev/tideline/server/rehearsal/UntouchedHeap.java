package dev.tideline.server.rehearsal;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import com.sun.management.HotSpotDiagnosticMXBean;
import com.sun.management.OperatingSystemMXBean;
import java.io.IOException;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.invoke.MethodHandle;
import java.lang.management.ManagementFactory;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.OptionalLong;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;

/**
 * On a virtual machine the first write to a megabyte can take milliseconds, and it is mostly a collection that makes it, while
 * the whole node stands still. This asks Linux for the heap's pages beforehand, which changes none of their bytes. For one thread.
 */
final class UntouchedHeap {
    private static final long STEP_BYTES = 2 << 20;
    private static final int MADV_POPULATE_WRITE = 23;
    private static final Pattern ANONYMOUS_MAPPING =
            Pattern.compile("(?m)^(\\p{XDigit}+)-(\\p{XDigit}+) rw-p 0+ 00:00 0 *$");

    private final long heapBytes;
    private long next;
    private long end;

    UntouchedHeap() {
        heapBytes = Long.parseLong(ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class)
                .getVMOption("MaxHeapSize")
                .getValue());
        startOfHeap(read("/proc/self/maps"), heapBytes).ifPresent(start -> {
            next = start;
            end = start + heapBytes;
        });
    }

    /** The generations are one mapping, or two with a small one or a gap between them. */
    static OptionalLong startOfHeap(String maps, long heapBytes) {
        List<MatchResult> mappings = ANONYMOUS_MAPPING.matcher(maps).results().toList();
        for (int first = 0; first < mappings.size(); first++) {
            long from = Long.parseUnsignedLong(mappings.get(first).group(1), 16);
            for (MatchResult last : mappings.subList(first, Math.min(first + 3, mappings.size()))) {
                if (Long.parseUnsignedLong(last.group(2), 16) - from == heapBytes) {
                    return OptionalLong.of(from);
                }
            }
        }
        return OptionalLong.empty();
    }

    /** False once there is no more to do. */
    boolean touchSome() {
        if (next >= end || !hasMemoryToSpare()) {
            return false;
        }
        Advice.populate(next, Math.min(STEP_BYTES, end - next));
        next += STEP_BYTES;
        return true;
    }

    /** Idle nodes must not fill a laptop, but one that was given most of its machine has that to itself. */
    static long maxBytesInUse(long limitBytes, long heapBytes) {
        return Math.clamp(heapBytes + limitBytes / 8, limitBytes / 2, limitBytes - limitBytes / 8);
    }

    /** A container's limit shows as a smaller total, and what is free beyond it does not count. */
    private boolean hasMemoryToSpare() {
        long limitBytes =
                ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize();
        return machineBytes("MemTotal") - machineBytes("MemAvailable") < maxBytesInUse(limitBytes, heapBytes);
    }

    private static long machineBytes(String name) {
        return Pattern.compile(name + ": +(\\d+) kB")
                .matcher(read("/proc/meminfo"))
                .results()
                .mapToLong(line -> Long.parseLong(line.group(1)) << 10)
                .sum();
    }

    private static String read(String file) {
        try {
            return Files.readString(Path.of(file), StandardCharsets.ISO_8859_1);
        } catch (IOException notLinux) {
            return "";
        }
    }

    /** Linked only once a heap has been found. */
    private static final class Advice {
        @SuppressWarnings("restricted")
        private static final MethodHandle MADVISE = Linker.nativeLinker()
                .downcallHandle(
                        Linker.nativeLinker().defaultLookup().findOrThrow("madvise"),
                        FunctionDescriptor.of(JAVA_INT, JAVA_LONG, JAVA_LONG, JAVA_INT));

        /** It fails in a gap, and before Linux 5.14, which does no harm. */
        static void populate(long address, long bytes) {
            try {
                int _ = (int) MADVISE.invokeExact(address, bytes, MADV_POPULATE_WRITE);
            } catch (Throwable impossible) {
                throw new IllegalStateException(impossible);
            }
        }
    }
}
