package dev.tideline.bench.kernels;

import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** The processor time of some processes since it was started, to the nanosecond, and without the JIT's. Only for Linux. */
final class ProcessorClock {
    private final List<ProcessHandle> processes;
    private final Map<Path, Long> atStart;

    ProcessorClock(List<ProcessHandle> processes) {
        this.processes = processes;
        this.atStart = nanosByThread();
    }

    double millis() {
        return nanosByThread().entrySet().stream()
                        .mapToLong(thread -> thread.getValue() - atStart.getOrDefault(thread.getKey(), 0L))
                        .sum()
                / 1e6;
    }

    private Map<Path, Long> nanosByThread() {
        Map<Path, Long> nanos = new HashMap<>();
        for (ProcessHandle process : processes) {
            File[] threads = new File("/proc/" + process.pid() + "/task").listFiles();
            for (File thread : threads == null ? new File[0] : threads) {
                Path folder = thread.toPath();
                try {
                    if (!Files.readString(folder.resolve("comm")).contains("Compiler")) {
                        String fields = Files.readString(folder.resolve("schedstat"));
                        nanos.put(folder, Long.parseLong(fields.substring(0, fields.indexOf(' '))));
                    }
                } catch (IOException _) {
                    // The thread has just ended.
                }
            }
        }
        return nanos;
    }
}
