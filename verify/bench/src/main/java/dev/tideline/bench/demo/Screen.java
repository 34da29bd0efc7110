package dev.tideline.bench.demo;

import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.PrintStream;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;

/** Colour and motion on a terminal. A pipe or a file gets only each picture's last frame. */
public final class Screen {
    enum Style {
        BOLD(1),
        DIM(2),
        RED(31),
        GREEN(32),
        YELLOW(33),
        CYAN(36);

        private final int code;

        Style(int code) {
            this.code = code;
        }
    }

    private static final Duration FRAME = Duration.ofMillis(25);

    private final PrintStream out =
            new PrintStream(new FileOutputStream(FileDescriptor.out), true, StandardCharsets.UTF_8);
    private final boolean live =
            System.console() != null && System.console().isTerminal() && !"dumb".equals(System.getenv("TERM"));

    public void heading(String text) {
        line("\n" + paint(Style.BOLD, text));
    }

    /** Shows a running clock beside the title until the work is done. */
    public <T> T step(String title, Callable<T> work) throws Exception {
        long start = System.nanoTime();
        return animate(
                work,
                () -> List.of("  " + title
                        + paint(Style.DIM, "  %.1f s".formatted((System.nanoTime() - start) / 1e9))));
    }

    /** Redraws the picture, which must keep its height, until the work is done. */
    <T> T animate(Callable<T> work, Supplier<List<String>> picture) throws Exception {
        FutureTask<T> task = new FutureTask<>(work);
        Thread.ofPlatform().start(task);
        while (live && !task.isDone()) {
            List<String> lines = picture.get();
            // With wrapping off, a narrow window cannot change the picture's height.
            out.print("\033[?7l" + String.join("\033[K\n", lines) + "\033[K\n\033[?7h");
            LockSupport.parkNanos(FRAME.toNanos());
            out.print("\033[" + lines.size() + "A");
        }
        try {
            T result = task.get();
            out.print(live ? "\033[J" : "");
            picture.get().forEach(this::line);
            return result;
        } catch (ExecutionException failure) {
            throw failure.getCause() instanceof Exception cause ? cause : failure;
        }
    }

    void line(String text) {
        out.println(text);
    }

    /** Gives a person time to read. */
    void linger(Duration time) {
        if (live) {
            LockSupport.parkNanos(time.toNanos());
        }
    }

    String paint(Style style, String text) {
        return live ? "\033[" + style.code + "m" + text + "\033[0m" : text;
    }
}
