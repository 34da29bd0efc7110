package dev.tideline.acceptance.clients;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tideline.acceptance.Finished;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.UUID;
import java.util.concurrent.locks.LockSupport;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** A command in a real pseudo-terminal, which a tmux of its own provides. The screen ends with "exit code N" once it is over. */
final class Screen implements AutoCloseable {
    private static final Duration PATIENCE = Duration.ofSeconds(90);

    private final Path socket = Path.of(System.getProperty("java.io.tmpdir"), "tideline-" + UUID.randomUUID());

    Screen(String command) {
        String script = "trap : INT; " + command + "; echo exit code $?; sleep 300";
        tmux("new-session", "-d", "-x", "160", "-y", "200", "-e", "LC_ALL=C.UTF-8", "bash", "-c", script);
    }

    /** Text, or the name of a key as tmux has it, such as Enter or C-c. */
    Screen type(String... keys) {
        for (String key : keys) {
            // To tmux, a semicolon at the end would start its next command.
            tmux("send-keys", key.replaceFirst(";$", "\\\\;"));
        }
        return this;
    }

    /** Waits until a person would see this. */
    Screen shows(String regex) {
        Pattern pattern = Pattern.compile(regex);
        Instant deadline = Instant.now().plus(PATIENCE);
        for (String text = text(); !pattern.matcher(text).find(); text = text()) {
            assertThat(Instant.now()).as("waiting for %s in\n%s", regex, text).isBefore(deadline);
            LockSupport.parkNanos(Duration.ofMillis(20).toNanos());
        }
        return this;
    }

    String text() {
        return tmux("capture-pane", "-p").stripTrailing();
    }

    @Override
    public void close() {
        tmux("kill-server");
        socket.toFile().delete();
    }

    private String tmux(String... arguments) {
        Stream<String> command = Stream.of("tmux", "-u", "-f", "/dev/null", "-S", socket.toString());
        Finished run =
                Finished.run("", Stream.concat(command, Stream.of(arguments)).toArray(String[]::new));
        assertThat(run.exitCode()).as(run.errors()).isZero();
        return run.output();
    }
}
