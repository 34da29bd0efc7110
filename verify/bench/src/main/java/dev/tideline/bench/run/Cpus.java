package dev.tideline.bench.run;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Some of this machine's processors. Only on Linux can a process be kept to them. */
public record Cpus(List<Integer> numbers) {
    private static final Path STATUS = Path.of("/proc/self/status");

    /** Those that this program was started with. */
    public static final Cpus ALL = allowed();

    public static Cpus range(int first, int count) {
        return new Cpus(IntStream.range(first, first + count).boxed().toList());
    }

    /** These without the others, unless that leaves none. */
    public Cpus avoiding(Cpus others) {
        List<Integer> rest =
                numbers.stream().filter(cpu -> !others.numbers.contains(cpu)).toList();
        return rest.isEmpty() ? this : new Cpus(rest);
    }

    /** Keeps this program to these processors until the result is closed. */
    public AutoCloseable occupy() throws IOException, InterruptedException {
        if (equals(ALL)) {
            return () -> {};
        }
        moveHere();
        return ALL::moveHere;
    }

    @Override
    public String toString() {
        return numbers.stream().map(String::valueOf).collect(Collectors.joining(","));
    }

    /** Moves each thread by itself, since taskset gives up on all at one that has just ended. */
    private void moveHere() throws IOException, InterruptedException {
        // A thread may start others before it is moved.
        for (List<Path> threads = threadsElsewhere(); !threads.isEmpty(); threads = threadsElsewhere()) {
            for (Path thread : threads) {
                new ProcessBuilder(
                                "taskset",
                                "-pc",
                                toString(),
                                thread.getFileName().toString())
                        .redirectErrorStream(true)
                        .redirectOutput(ProcessBuilder.Redirect.DISCARD)
                        .start()
                        .waitFor();
                if (runsElsewhere(thread)) {
                    throw new IOException("Could not move to processors " + this);
                }
            }
        }
    }

    private List<Path> threadsElsewhere() throws IOException {
        try (Stream<Path> threads = Files.list(STATUS.resolveSibling("task"))) {
            return threads.filter(this::runsElsewhere).toList();
        }
    }

    private boolean runsElsewhere(Path thread) {
        try {
            return !equals(allowedBy(thread.resolve("status")));
        } catch (UncheckedIOException ended) {
            return false;
        }
    }

    private static Cpus allowed() {
        if (!Files.exists(STATUS)) {
            return range(0, Runtime.getRuntime().availableProcessors());
        }
        return allowedBy(STATUS);
    }

    private static Cpus allowedBy(Path status) {
        return new Cpus(Arrays.stream(Meters.status(status, "Cpus_allowed_list").split(","))
                .map(span -> span.split("-"))
                .flatMap(ends -> IntStream.rangeClosed(
                                Integer.parseInt(ends[0]), Integer.parseInt(ends[ends.length - 1]))
                        .boxed())
                .toList());
    }
}
