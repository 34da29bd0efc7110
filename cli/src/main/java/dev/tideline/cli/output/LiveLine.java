package dev.tideline.cli.output;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Locale;
import java.util.function.Supplier;
import org.jline.terminal.spi.SystemStream;
import org.jline.terminal.spi.TerminalProvider;

/** A line at the foot of the terminal that rewrites itself, and leaves no trace. Without a terminal it does nothing. */
public final class LiveLine implements AutoCloseable {
    public static final Duration REFRESH = Duration.ofMillis(100);

    private static final String ERASE = "\r\033[K";
    /** In cyan, and cut off at the edge: a line that wrapped could not be erased. */
    private static final String DRAW = "\r\033[?7l\033[36m%s\033[0m\033[K\033[?7h";

    /** In a pipeline, the next program has the terminal. */
    public static final boolean VISIBLE = !"dumb".equals(System.getenv("TERM"))
            && isTerminal(SystemStream.Error)
            && (isTerminal(SystemStream.Output) || Files.isRegularFile(Path.of("/dev/stdout")));

    private final Supplier<String> text;
    private boolean drawn;
    private boolean closed;

    /** The text is asked for from another thread. What ends at once is never drawn. */
    public LiveLine(Supplier<String> text) {
        this.text = text;
        if (VISIBLE) {
            Thread.ofPlatform().daemon().start(this::refresh);
        }
    }

    /** Such as "1,204 rows". */
    public static String rows(long count) {
        return String.format(Locale.ROOT, "%,d %s", count, count == 1 ? "row" : "rows");
    }

    /** Lets something print whole lines above this one. */
    public synchronized void above(Runnable printing) {
        boolean wasDrawn = drawn;
        erase();
        printing.run();
        if (wasDrawn) {
            draw();
        }
    }

    @Override
    public synchronized void close() {
        closed = true;
        erase();
    }

    private synchronized void refresh() {
        try {
            for (wait(REFRESH.toMillis()); !closed; wait(REFRESH.toMillis())) {
                draw();
            }
        } catch (InterruptedException _) {
            erase();
        }
    }

    private void draw() {
        System.err.print(DRAW.formatted(text.get()));
        drawn = true;
    }

    private void erase() {
        if (drawn) {
            System.err.print(ERASE);
            drawn = false;
        }
    }

    private static boolean isTerminal(SystemStream stream) {
        try {
            return TerminalProvider.load("ffm").isSystemStream(stream);
        } catch (IOException _) {
            return false;
        }
    }
}
