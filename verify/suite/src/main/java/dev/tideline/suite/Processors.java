package dev.tideline.suite;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/** The numbers of the processors that this program may use, as {@code taskset} takes them. */
final class Processors {
    private static final String FIELD = "Cpus_allowed_list:";

    private Processors() {}

    static List<Integer> allowed() throws IOException {
        return Files.readAllLines(Path.of("/proc/self/status")).stream()
                .filter(line -> line.startsWith(FIELD))
                .flatMap(line ->
                        Arrays.stream(line.substring(FIELD.length()).strip().split(",")))
                .map(span -> span.split("-"))
                .flatMap(ends -> IntStream.rangeClosed(
                                Integer.parseInt(ends[0]), Integer.parseInt(ends[ends.length - 1]))
                        .boxed())
                .toList();
    }
}
