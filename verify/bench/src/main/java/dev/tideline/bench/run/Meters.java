package dev.tideline.bench.run;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/** What the operating system says that a process has used. */
public final class Meters {
    private Meters() {}

    public static double cpuSeconds(List<ProcessHandle> processes) {
        return processes.stream()
                .flatMap(process -> process.info().totalCpuDuration().stream())
                .mapToDouble(time -> time.toMillis() / 1e3)
                .sum();
    }

    /** The most memory that it has ever had resident. */
    public static double peakMegabytes(ProcessHandle process) {
        return Long.parseLong(status(process, "VmHWM").replace(" kB", "")) / 1024.0;
    }

    static String status(ProcessHandle process, String field) {
        return status(Path.of("/proc/" + process.pid() + "/status"), field);
    }

    static String status(Path file, String field) {
        try {
            return Files.readAllLines(file).stream()
                    .filter(line -> line.startsWith(field + ":"))
                    .map(line -> line.substring(field.length() + 1).strip())
                    .findFirst()
                    .orElseThrow();
        } catch (IOException failure) {
            throw new UncheckedIOException(failure);
        }
    }
}
