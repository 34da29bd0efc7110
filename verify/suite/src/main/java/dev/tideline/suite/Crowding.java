package dev.tideline.suite;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/** How many threads want each of the machine's processors, as Linux counts them. */
final class Crowding {
    private static final String RUNNABLE = "procs_running ";
    private static final int SAMPLES = 5;
    private static final long BETWEEN_SAMPLES_MILLIS = 20;

    private Crowding() {}

    /** Over a tenth of a second, for which it blocks. */
    static double measure() throws InterruptedException {
        double sum = 0;
        for (int sample = 0; sample < SAMPLES; sample++) {
            Thread.sleep(BETWEEN_SAMPLES_MILLIS);
            try {
                sum += of(Files.readAllLines(Path.of("/proc/stat")));
            } catch (IOException unreadable) {
                throw new UncheckedIOException(unreadable);
            }
        }
        return sum / SAMPLES;
    }

    static double of(List<String> statistics) {
        long processors =
                statistics.stream().filter(line -> line.matches("cpu\\d.*")).count();
        double runnable = statistics.stream()
                .filter(line -> line.startsWith(RUNNABLE))
                .mapToDouble(line -> Double.parseDouble(line.substring(RUNNABLE.length())))
                .sum();
        return runnable / Math.max(1, processors);
    }
}
