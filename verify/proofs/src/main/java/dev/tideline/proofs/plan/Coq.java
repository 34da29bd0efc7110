package dev.tideline.proofs.plan;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collection;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Runs Coq in a scratch folder, so that nothing compiled earlier can stand in for a proof. */
final class Coq implements AutoCloseable {
    /** Coq did not accept a file. */
    static final class Rejected extends RuntimeException {
        Rejected(String message) {
            super(message);
        }
    }

    private static final Duration LIMIT = Duration.ofMinutes(5);
    private static final int AT_ONCE = Math.min(6, Runtime.getRuntime().availableProcessors());
    private static final Pattern REQUIRED = Pattern.compile("From Tideline Require (?:Import |Export )?([\\w ]+)\\.");

    private final Path folder;

    Coq() throws IOException {
        folder = Files.createTempDirectory("tideline-coq");
    }

    /** Checks one file, which later ones may then require, and returns what Coq printed. */
    String compile(String name, String source) throws IOException, InterruptedException {
        Files.writeString(folder.resolve(name), source);
        Path output = folder.resolve(name + ".out");
        Process process = new ProcessBuilder("coqc", "-Q", ".", "Tideline", name)
                .directory(folder.toFile())
                .redirectErrorStream(true)
                .redirectOutput(output.toFile())
                .start();
        try {
            if (!process.waitFor(LIMIT)) {
                throw new Rejected(name + " was not checked within " + LIMIT.toMinutes() + " minutes");
            }
        } finally {
            process.destroyForcibly();
        }
        if (process.exitValue() != 0) {
            throw new Rejected(Files.readString(output));
        }
        return Files.readString(output);
    }

    /** Checks some files, several at a time. Each comes after those that it requires, and waits for them. */
    void compileAll(Map<String, String> sources) throws InterruptedException {
        Map<String, Future<?>> checks = new LinkedHashMap<>();
        try (ExecutorService threads = Executors.newFixedThreadPool(AT_ONCE)) {
            sources.forEach((name, source) -> {
                List<Future<?>> needed = REQUIRED.matcher(source)
                        .results()
                        .flatMap(line -> Stream.of(line.group(1).split(" ")))
                        .<Future<?>>map(module -> checks.get(module + ".v"))
                        .filter(Objects::nonNull)
                        .toList();
                checks.put(name, threads.submit(() -> {
                    awaitAll(needed);
                    return compile(name, source);
                }));
            });
            awaitAll(checks.values());
        }
    }

    private static void awaitAll(Collection<Future<?>> checks) throws InterruptedException {
        for (Future<?> check : checks) {
            try {
                check.get();
            } catch (ExecutionException failed) {
                throw failed.getCause() instanceof Rejected rejected ? rejected : new IllegalStateException(failed);
            }
        }
    }

    @Override
    public void close() throws IOException {
        try (Stream<Path> files = Files.walk(folder)) {
            for (Path file : files.sorted(Comparator.reverseOrder()).toList()) {
                Files.delete(file);
            }
        }
    }
}
