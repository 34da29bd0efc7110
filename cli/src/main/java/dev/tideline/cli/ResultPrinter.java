package dev.tideline.cli;

import java.io.PrintStream;
import java.sql.SQLException;
import java.util.List;
import java.util.StringJoiner;
import java.util.function.BooleanSupplier;

/** Prints each row at once. It cannot know the widest value ahead, so columns widen as they must. */
final class ResultPrinter implements StreamingClient.Listener {
    private static final int MAX_PADDING = 40;

    private final PrintStream out;
    private final BooleanSupplier moreIsReady;
    private long startNanos = System.nanoTime();
    private long firstRowMillis;
    private long rows;
    private String[] heldHeader;
    private int[] widths;

    ResultPrinter(PrintStream out, BooleanSupplier moreIsReady) {
        this.out = out;
        this.moreIsReady = moreIsReady;
    }

    /** The header waits for the first row, to take its widths. */
    @Override
    public void columns(List<String> names) {
        heldHeader = names.toArray(String[]::new);
        widths = new int[names.size()];
        widen(heldHeader);
    }

    @Override
    public void row(String[] values) {
        widen(values);
        printHeader();
        print(values);
        counted();
    }

    @Override
    public void notice(String message) {
        System.err.println("NOTICE: " + message);
    }

    @Override
    public void copied(byte[] line) {
        out.writeBytes(line);
        counted();
    }

    @Override
    public void completed(String tag) {
        printHeader();
        if (widths != null) {
            String first = rows == 0 ? "" : ", the first after " + firstRowMillis + " ms";
            out.println("FINAL: " + rowCount() + " in " + elapsedMillis() + " ms" + first);
        } else if (rows > 0) {
            // Standard output holds nothing but the copied data.
            out.flush();
            System.err.println("FINAL: " + tag);
        } else {
            out.println(tag);
        }
        out.flush();
        startNanos = System.nanoTime();
        rows = 0;
        widths = null;
    }

    String describeFailure(SQLException error) {
        String message = "ERROR " + error.getSQLState() + ": " + error.getMessage();
        return rows == 0
                ? message
                : message + "\nINCOMPLETE after " + rowCount() + ". What is shown is true, but may not be all.";
    }

    private void counted() {
        if (rows++ == 0) {
            firstRowMillis = elapsedMillis();
        }
        if (!moreIsReady.getAsBoolean()) {
            out.flush();
        }
    }

    private void printHeader() {
        if (heldHeader != null) {
            print(heldHeader);
            StringJoiner rule = new StringJoiner("-+-");
            for (int width : widths) {
                rule.add("-".repeat(width));
            }
            out.println(rule);
            heldHeader = null;
        }
    }

    private void print(String[] values) {
        StringBuilder line = new StringBuilder();
        for (int i = 0; i < values.length; i++) {
            String text = shown(values[i]);
            line.append(text);
            if (i < values.length - 1) {
                line.repeat(' ', Math.max(0, widths[i] - text.length())).append(" | ");
            }
        }
        out.println(line);
    }

    private void widen(String[] values) {
        for (int i = 0; i < values.length; i++) {
            widths[i] = Math.clamp(shown(values[i]).length(), widths[i], MAX_PADDING);
        }
    }

    private String rowCount() {
        return rows + (rows == 1 ? " row" : " rows");
    }

    private long elapsedMillis() {
        return (System.nanoTime() - startNanos) / 1_000_000;
    }

    private static String shown(String value) {
        return value == null ? "NULL" : value;
    }
}
