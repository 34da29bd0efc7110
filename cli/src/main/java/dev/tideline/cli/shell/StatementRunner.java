package dev.tideline.cli.shell;

import dev.tideline.cli.client.RoamingClient;
import dev.tideline.cli.output.LiveLine;
import dev.tideline.cli.output.OutputFormat;
import dev.tideline.columns.SqlException;
import dev.tideline.columns.Utf8;
import dev.tideline.sql.Statements;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.charset.StandardCharsets;
import java.sql.SQLException;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import org.apache.commons.io.input.BOMInputStream;
import org.jline.utils.Signals;

/** Runs statements and shows their results. Ctrl-C cancels, and a second one hangs up on a node that does not listen. */
public final class StatementRunner implements AutoCloseable {
    static final Set<String> QUIT = Set.of("\\q", "quit", "exit");
    private static final int INTERRUPTED = 130;

    private final RoamingClient client;
    private final OutputStream out;
    private final AtomicInteger interrupts = new AtomicInteger();
    private volatile boolean running;
    private List<String> lastRow = List.of();

    public StatementRunner(List<String> urls, OutputStream out) throws SQLException {
        this.client = new RoamingClient(urls);
        this.out = out;
        if (LiveLine.VISIBLE) {
            client.run("SET tideline.progress = " + LiveLine.REFRESH.toMillis(), _ -> {});
            client.run("SET tideline.bounds = on", _ -> {});
        }
        Signals.register("INT", () -> {
            if (!interrupt()) {
                System.exit(INTERRUPTED);
            }
        });
    }

    /** Says whether every statement ended as final or saved. */
    public boolean run(String sql, OutputFormat format) {
        return run(sql, format, () -> {});
    }

    /** Likewise, for a last query whose output can be emptied. That is done if it moves, so no row need be remembered. */
    public boolean runRewinding(String query, OutputFormat format, Runnable emptyOutput) {
        client.repeatWholeResults();
        return run(query, format, emptyOutput);
    }

    private boolean run(String sql, OutputFormat format, Runnable emptyOutput) {
        interrupts.set(0);
        try (Results results = new Results(format, out, emptyOutput, client::hasMoreReady)) {
            try {
                running = true;
                client.run(sql, results);
                lastRow = results.lastRow();
                return true;
            } catch (SQLException e) {
                results.failed(e, sql);
                return false;
            } finally {
                running = false;
            }
        }
    }

    /** That of the latest {@link #run} that succeeded. Empty if it gave no rows. */
    public List<String> lastRow() {
        return lastRow;
    }

    /** Runs each statement as soon as it has been read, and stops at the first error. */
    public boolean runScript(InputStream script, OutputFormat format) throws IOException {
        StringBuilder pending = new StringBuilder();
        InputStream text = BOMInputStream.builder().setInputStream(script).get();
        for (String line; (line = readLine(text)) != null; ) {
            if (QUIT.contains(line.strip()) && isBlank(pending.toString())) {
                return true;
            }
            if (!line.isBlank() || !pending.isEmpty()) {
                pending.append(line);
            }
            if (line.contains(";") && isComplete(pending.toString())) {
                if (!run(pending.toString(), format) || interrupts.get() > 0) {
                    return false;
                }
                pending.setLength(0);
            }
        }
        return pending.isEmpty() || run(pending.toString(), format);
    }

    @Override
    public void close() {
        client.close();
    }

    RoamingClient client() {
        return client;
    }

    /** Says whether there was anything to interrupt. From any thread. */
    boolean interrupt() {
        if (!running) {
            return false;
        }
        Thread.startVirtualThread(interrupts.getAndIncrement() == 0 ? client::cancel : client::hangUp);
        return true;
    }

    /** With its end, since a carriage return may be part of a literal. Null after the last. */
    private static String readLine(InputStream script) throws IOException {
        var line = new ByteArrayOutputStream();
        for (int next = 0; next != '\n' && (next = script.read()) >= 0; ) {
            line.write(next);
        }
        byte[] bytes = line.toByteArray();
        Utf8.check(bytes, 0, bytes.length);
        return bytes.length == 0 ? null : new String(bytes, StandardCharsets.UTF_8);
    }

    /** Whether it holds nothing but white space and comments that have ended. */
    private static boolean isBlank(String text) {
        try {
            return Statements.split(text).isEmpty();
        } catch (SqlException _) {
            return false;
        }
    }

    /** It is if one more word would be a statement of its own, rather than part of an open one, a string or a comment. */
    static boolean isComplete(String text) {
        try {
            return Statements.split(text + "\nmore").size()
                    > Statements.split(text).size();
        } catch (SqlException e) {
            // Any other mistake is for the node to report.
            return !e.getMessage().startsWith("unterminated");
        }
    }
}
