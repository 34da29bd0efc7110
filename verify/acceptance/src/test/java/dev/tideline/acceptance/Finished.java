package dev.tideline.acceptance;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;

/** What a command printed, and how it ended. */
public record Finished(int exitCode, String output, String errors) {
    /** Runs {@code ./tideline}. Tests run in their module's folder. */
    public static Finished tideline(String... arguments) {
        return run(
                "",
                Stream.concat(Stream.of("../../tideline"), Stream.of(arguments)).toArray(String[]::new));
    }

    public static Finished run(String input, String... command) {
        try {
            Path in = Files.writeString(Files.createTempFile("tideline", ".in"), input);
            Path out = Files.createTempFile("tideline", ".out");
            Path errors = Files.createTempFile("tideline", ".err");
            Process process = new ProcessBuilder(command)
                    .redirectInput(in.toFile())
                    .redirectOutput(out.toFile())
                    .redirectError(errors.toFile())
                    .start();
            try {
                if (!process.waitFor(10, TimeUnit.MINUTES)) {
                    throw new IllegalStateException(List.of(command) + " hangs: " + Files.readString(errors));
                }
                return new Finished(process.exitValue(), Files.readString(out), Files.readString(errors));
            } finally {
                process.destroyForcibly();
                for (Path file : List.of(in, out, errors)) {
                    Files.delete(file);
                }
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new IllegalStateException(e);
        }
    }

    public List<String> lines() {
        return output.lines().toList();
    }
}
