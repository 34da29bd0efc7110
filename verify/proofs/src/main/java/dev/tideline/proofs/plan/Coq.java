package dev.tideline.proofs.plan;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Comparator;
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

    @Override
    public void close() throws IOException {
        try (Stream<Path> files = Files.walk(folder)) {
            for (Path file : files.sorted(Comparator.reverseOrder()).toList()) {
                Files.delete(file);
            }
        }
    }
}
