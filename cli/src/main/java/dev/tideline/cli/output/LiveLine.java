package dev.tideline.cli.output;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jline.terminal.spi.SystemStream;
import org.jline.terminal.spi.TerminalProvider;

/** A line at the foot of the terminal that rewrites itself, and leaves no trace. Without a terminal it does nothing. */
public final class LiveLine implements AutoCloseable {
    public static final Duration REFRESH = Duration.ofMillis(100);

    private static final String ERASE = "\r\033[J";
    private static final String UP = "\033[A";
    /** In cyan, and cut off at the edge: a line that wrapped could not be erased. */
    private static final String DRAW = "\r\033[?7l%s\033[36m%s\033[0m\033[K\033[J\033[?7h";

    /** In yellow. */
    private static final String DRAW_ABOVE = "\033[33m%s\033[K\n";

    /** In a pipeline, the next program has the terminal. */
    public static final boolean VISIBLE = !"dumb".equals(System.getenv("TERM"))
            && isTerminal(SystemStream.Error)
            && (isTerminal(SystemStream.Output) || Files.isRegularFile(Path.of("/dev/stdout")));

    private final Supplier<String> text;
    private boolean drawn;
    private int linesAbove;
    private boolean closed;

    /** The text is asked for from another thread, and may have more lines above the last. What ends at once is never drawn. */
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
        List<String> lines = List.of(text.get().split("\n", -1));
        String above = lines.subList(0, lines.size() - 1).stream()
                .map(DRAW_ABOVE::formatted)
                .collect(Collectors.joining());
        System.err.print(UP.repeat(linesAbove) + DRAW.formatted(above, lines.getLast()));
        linesAbove = lines.size() - 1;
        drawn = true;
    }

    private void erase() {
        if (drawn) {
            System.err.print(UP.repeat(linesAbove) + ERASE);
            linesAbove = 0;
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
