package dev.tideline.server;

import com.sun.management.OperatingSystemMXBean;
import dev.tideline.transport.ShortTurns;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * On a node of one core, each turn of the optimising compiler holds up a query for milliseconds, and the compiler is busy
 * for thousands of queries. So while the core has gaps, it gets only those. Once they are too few for a second, it gets its usual share again.
 * The network thread and the collector go ahead of compilers and tasks alike, since every query waits for those two.
 */
final class CompilerPriority {
    private static final Logger LOG = LoggerFactory.getLogger(CompilerPriority.class);
    static final long LOOK_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

    /** What it gets beside one busy thread, at the priority that nodes give it. */
    private static final double USUAL_SHARE = 0.25;

    private static final double SHARE_THAT_SHOWS_GAPS = 0.4;

    private static final int MAX_STARVED_LOOKS = 5;

    /** For how long a thread has run, and has waited for a processor. */
    record Times(long ranNanos, long waitedNanos) {
        Times since(Times earlier) {
            return new Times(ranNanos - earlier.ranNanos, waitedNanos - earlier.waitedNanos);
        }
    }

    private CompilerPriority() {}

    /** It does nothing unless the process may raise its priority, as under the service's LimitNICE. */
    static void start(Executor networkThread) {
        if (isConfinedToOneCore() && ShortTurns.canLeaveIdleTime()) {
            networkThread.execute(ShortTurns::putAheadWithCollector);
            Thread.ofPlatform()
                    .name("jit-priority")
                    .daemon()
                    .start(() -> findCompiler().ifPresent(CompilerPriority::govern));
        }
    }

    /**
     * A wait is counted only when it ends. So a compiler that is starved shows no times at all, just as one that has no work.
     *
     * @param wantsToRun whether it is running or waiting now
     */
    static boolean getsOnlyGaps(boolean didSoFar, Times sinceLastLook, boolean wantsToRun) {
        long wantedNanos = sinceLastLook.ranNanos + sinceLastLook.waitedNanos;
        if (wantedNanos < LOOK_NANOS / 2) {
            return didSoFar && !(wantsToRun && sinceLastLook.ranNanos == 0);
        }
        return sinceLastLook.ranNanos > wantedNanos * (didSoFar ? USUAL_SHARE : SHARE_THAT_SHOWS_GAPS);
    }

    /**
     * A burst of the node's own work is when its queries can least spare the compiler's share. Other programs get no such
     * patience, since they would also keep the compiler from a collection that waits for it.
     *
     * @param processNanos what the whole process has used since the last look
     */
    static boolean waitsOutBurst(int starvedLooks, long processNanos) {
        return starvedLooks <= MAX_STARVED_LOOKS && processNanos > LOOK_NANOS / 2;
    }

    /** Elsewhere the compiler finds a core of its own, and other programs could starve it while a collection waits for it. */
    private static boolean isConfinedToOneCore() {
        try {
            return Files.readAllLines(Path.of("/proc/self/status")).stream()
                    .anyMatch(line -> line.matches("Cpus_allowed_list:\\s+\\d+"));
        } catch (IOException notLinux) {
            return false;
        }
    }

    private static void govern(Path compiler) {
        long thread = Long.parseLong(compiler.getFileName().toString());
        OperatingSystemMXBean system = ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class);
        boolean onlyGaps = false;
        int starvedLooks = 0;
        try {
            for (Times before = timesOf(compiler); ; ) {
                long usedBefore = system.getProcessCpuTime();
                LockSupport.parkNanos(LOOK_NANOS);
                Times now = timesOf(compiler);
                boolean wantsToRun = Files.readString(compiler.resolve("stat")).contains(") R ");
                boolean hasGaps = getsOnlyGaps(onlyGaps, now.since(before), wantsToRun);
                starvedLooks = onlyGaps && !hasGaps ? starvedLooks + 1 : 0;
                if (hasGaps != onlyGaps
                        && (hasGaps || !waitsOutBurst(starvedLooks, system.getProcessCpuTime() - usedBefore))) {
                    onlyGaps = !onlyGaps;
                    ShortTurns.keepToIdleTime(thread, onlyGaps);
                }
                before = now;
            }
        } catch (IOException failure) {
            LOG.debug("The compiler keeps its usual priority: {}", failure.toString());
        } finally {
            ShortTurns.keepToIdleTime(thread, false);
        }
    }

    private static Times timesOf(Path thread) throws IOException {
        String[] fields = Files.readString(thread.resolve("schedstat")).split(" ", -1);
        return new Times(Long.parseLong(fields[0]), Long.parseLong(fields[1]));
    }

    private static Optional<Path> findCompiler() {
        try (Stream<Path> threads = Files.list(Path.of("/proc/self/task"))) {
            return threads.filter(CompilerPriority::isCompiler).findFirst();
        } catch (IOException | UncheckedIOException _) {
            return Optional.empty();
        }
    }

    private static boolean isCompiler(Path thread) {
        try {
            return Files.readString(thread.resolve("comm")).startsWith("C2 Compiler");
        } catch (IOException hasEnded) {
            return false;
        }
    }
}
