package dev.tideline.suite;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/** How long each class took in the run that was recorded. It decides only the order in which classes start. */
record Durations(Map<String, Long> secondsByClass) {
    /** A new class starts early, in case it is slow. */
    private static final long UNRECORDED_SECONDS = 60;

    static Durations read(Path file) throws IOException {
        return new Durations(Files.readAllLines(file).stream()
                .map(line -> line.split(" ", 2))
                .collect(Collectors.toMap(fields -> fields[0], fields -> Long.valueOf(fields[1]))));
    }

    static void record(List<Outcome> outcomes, Path file) throws IOException {
        Files.write(
                file,
                outcomes.stream()
                        .map(outcome ->
                                outcome.test().name() + " " + outcome.took().toSeconds())
                        .sorted()
                        .toList());
    }

    long secondsOf(TestClass test) {
        return secondsByClass.getOrDefault(test.name(), UNRECORDED_SECONDS);
    }
}
