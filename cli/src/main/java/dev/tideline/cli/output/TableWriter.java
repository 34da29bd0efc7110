package dev.tideline.cli.output;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tideline.columns.Column;
import dev.tideline.server.copy.RowWriter;
import java.io.IOException;
import java.io.OutputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jline.utils.WCWidth;

/** Aligns the rows that arrive together. It cannot wait for the widest value of all, so columns widen as they must. */
final class TableWriter implements RowWriter {
    private static final int MAX_PADDING = 40;
    private static final int MOST_HELD_ROWS = 200;

    private final List<Column> columns;
    private final OutputStream out;
    private final int[] widths;
    private final List<String[]> heldRows = new ArrayList<>();
    private String[] heldHeader;

    /** The header waits for the first row, to take its widths. */
    TableWriter(List<Column> columns, OutputStream out) {
        this.columns = columns;
        this.out = out;
        this.widths = new int[columns.size()];
        this.heldHeader = fit(columns.stream().map(Column::name).toArray(String[]::new));
    }

    @Override
    public void row(String[] values) throws IOException {
        heldRows.add(fit(values));
        if (heldRows.size() == MOST_HELD_ROWS) {
            pause();
        }
    }

    @Override
    public void pause() throws IOException {
        if (!heldRows.isEmpty()) {
            finish();
        }
    }

    @Override
    public void finish() throws IOException {
        if (heldHeader != null) {
            write(heldHeader);
            out.write(IntStream.of(widths)
                    .mapToObj("-"::repeat)
                    .collect(Collectors.joining("-+-", "", "\n"))
                    .getBytes(UTF_8));
            heldHeader = null;
        }
        for (String[] cells : heldRows) {
            write(cells);
        }
        heldRows.clear();
    }

    private String[] fit(String[] values) {
        String[] cells = Stream.of(values).map(TableWriter::shown).toArray(String[]::new);
        for (int i = 0; i < cells.length; i++) {
            widths[i] = Math.clamp(width(cells[i]), widths[i], MAX_PADDING);
        }
        return cells;
    }

    private void write(String[] cells) throws IOException {
        StringBuilder line = new StringBuilder();
        for (int i = 0; i < cells.length; i++) {
            int padding = Math.max(0, widths[i] - width(cells[i]));
            boolean toTheRight = OutputFormat.isNumber(columns.get(i)) && cells.length > 1;
            line.repeat(' ', toTheRight ? padding : 0).append(cells[i]);
            if (i < cells.length - 1) {
                line.repeat(' ', toTheRight ? 0 : padding).append(" | ");
            }
        }
        out.write(line.append('\n').toString().getBytes(UTF_8));
    }

    private static int width(String text) {
        return isPlain(text)
                ? text.length()
                : text.codePoints()
                        .map(character -> Math.max(0, WCWidth.wcwidth(character)))
                        .sum();
    }

    private static boolean isPlain(String text) {
        for (int i = 0; i < text.length(); i++) {
            if (text.charAt(i) < ' ' || text.charAt(i) > '~') {
                return false;
            }
        }
        return true;
    }

    private static String shown(String value) {
        if (value == null) {
            return "NULL";
        }
        return isPlain(value) ? value : ControlCharacters.escaped(value);
    }
}
