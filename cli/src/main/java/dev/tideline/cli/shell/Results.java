package dev.tideline.cli.shell;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tideline.cli.client.StreamingClient;
import dev.tideline.cli.output.ControlCharacters;
import dev.tideline.cli.output.LiveLine;
import dev.tideline.cli.output.OutputFormat;
import dev.tideline.columns.Column;
import dev.tideline.server.copy.RowWriter;
import dev.tideline.server.session.BoundsReport;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.sql.SQLException;
import java.util.Arrays;
import java.util.List;
import java.util.function.BooleanSupplier;

/** Shows what some statements return: rows as they come, a live line below them, and then a verdict. */
final class Results implements StreamingClient.Listener, AutoCloseable {
    private static final int MOST_HELD_BYTES = 1 << 16;

    private interface Writing {
        void run() throws IOException;
    }

    private final OutputFormat format;
    private final OutputStream out;
    private final Runnable emptyOutput;
    private final BooleanSupplier moreIsReady;
    private final Held held = new Held();
    private RowWriter writer;
    private long firstRowMillis;
    private volatile long startNanos = System.nanoTime();
    private volatile long rows;
    private volatile boolean givesRows;
    private volatile String progress = "";
    private volatile String bounds = "";
    private List<Column> columns = List.of();
    private List<String> lastRow = List.of();
    private final LiveLine live = new LiveLine(this::status);

    Results(OutputFormat format, OutputStream out, Runnable emptyOutput, BooleanSupplier moreIsReady) {
        this.format = format;
        this.out = out;
        this.emptyOutput = emptyOutput;
        this.moreIsReady = moreIsReady;
    }

    @Override
    public void described(List<Column> columns) {
        if (writer != null) {
            // The result has not ended, so it is starting over.
            rows = 0;
            held.reset();
            emptyOutput.run();
        }
        write(() -> writer = format.open(columns, held));
        this.columns = columns;
        givesRows = true;
    }

    @Override
    public void row(String[] values) {
        write(() -> writer.row(values));
        lastRow = Arrays.asList(values);
        counted();
    }

    @Override
    public void copied(byte[] line) {
        held.writeBytes(line);
        givesRows = true;
        counted();
    }

    @Override
    public void progress(String sentence) {
        progress = sentence;
        flush();
    }

    @Override
    public void bounds(BoundsReport report) {
        write(() -> bounds = columns.isEmpty() ? "" : BoundsTable.text(report, columns));
        flush();
    }

    @Override
    public void notice(String message) {
        tell("NOTICE: " + message);
    }

    /** A table is for people, and carries its verdict. With anything else, the output holds nothing but data. */
    @Override
    public void completed(String tag) {
        bounds = "";
        columns = List.of();
        String verdict = givesRows ? "FINAL: " + tag : tag;
        if (writer != null) {
            write(writer::finish);
            writer.notices().forEach(this::notice);
            String first = rows == 0 ? "" : ", the first after " + firstRowMillis + " ms";
            verdict = "FINAL: " + LiveLine.rows(rows) + " in " + elapsedMillis() + " ms" + first;
        }
        if (format == OutputFormat.TABLE && (writer != null || !givesRows)) {
            held.writeBytes((verdict + "\n").getBytes(UTF_8));
            flush();
        } else {
            tell(verdict);
        }
        writer = null;
        givesRows = false;
        rows = 0;
        progress = "";
        startNanos = System.nanoTime();
    }

    List<String> lastRow() {
        return lastRow;
    }

    void failed(SQLException error, String sql) {
        String message = "ERROR " + error.getSQLState() + ": " + error.getMessage();
        if (error instanceof StreamingClient.NodeError located && located.position() > 0) {
            message += "\n" + pointAt(sql, sql.offsetByCodePoints(0, located.position() - 1));
        }
        tell(
                rows == 0
                        ? message
                        : message + "\nINCOMPLETE after " + LiveLine.rows(rows)
                                + ". They are true, but may not be all.");
    }

    @Override
    public void close() {
        live.close();
    }

    private String status() {
        String state = !givesRows && progress.isEmpty()
                ? "running"
                : rows == 0 ? "no rows yet" : LiveLine.rows(rows) + " so far, all certain";
        return bounds + state + (progress.isEmpty() ? "" : " | " + progress) + " | " + elapsedMillis() / 100 / 10.0
                + " s";
    }

    private static String pointAt(String sql, int offset) {
        int start = sql.lastIndexOf('\n', offset - 1) + 1;
        String line = sql.substring(start).lines().findFirst().orElse("");
        return "  " + line + "\n  " + sql.substring(start, offset).replaceAll("[^\t]", " ") + "^";
    }

    private void counted() {
        if (rows++ == 0) {
            firstRowMillis = elapsedMillis();
        }
        if (held.size() >= MOST_HELD_BYTES || !moreIsReady.getAsBoolean()) {
            flush();
        }
    }

    private void tell(String message) {
        flush();
        live.above(() -> System.err.println(ControlCharacters.escaped(message)));
    }

    private void flush() {
        if (writer != null) {
            write(writer::pause);
        }
        live.above(() -> write(() -> {
            held.writeTo(out);
            out.flush();
        }));
        held.reset();
    }

    /** A full disk or a closed pipe ends the command, so that it never says FINAL of rows that were lost. */
    private static void write(Writing writing) {
        try {
            writing.run();
        } catch (IOException e) {
            throw new IllegalStateException("Cannot write the result: " + e.getMessage(), e);
        }
    }

    private long elapsedMillis() {
        return (System.nanoTime() - startNanos) / 1_000_000;
    }

    /** Output that has yet to be written. A writer that gives more at once than a heap holds flushes it in between. */
    private final class Held extends ByteArrayOutputStream {
        @Override
        public void flush() {
            if (size() >= MOST_HELD_BYTES) {
                Results.this.flush();
            }
        }
    }
}
