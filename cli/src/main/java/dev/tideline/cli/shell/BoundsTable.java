package dev.tideline.cli.shell;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tideline.cli.output.LiveLine;
import dev.tideline.cli.output.OutputFormat;
import dev.tideline.columns.Column;
import dev.tideline.columns.Type;
import dev.tideline.server.copy.RowWriter;
import dev.tideline.server.session.BoundsReport;
import dev.tideline.server.session.BoundsReport.Bound;
import dev.tideline.server.session.BoundsReport.Row;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import java.util.stream.Collectors;

/** Lays out what is known of the rows that wait. It stands above the live line, and goes with it. */
final class BoundsTable {
    private static final String MARGIN = "~ ";

    private BoundsTable() {}

    /** Whole lines, or nothing if no row is known of. */
    static String text(BoundsReport report, List<Column> resultColumns) throws IOException {
        List<Row> rows = report.rows();
        if (rows.isEmpty()) {
            return "";
        }
        List<Column> columns = new ArrayList<>();
        List<List<String>> cells = new ArrayList<>();
        if (rows.stream().anyMatch(row -> row.bestPlace() != null)) {
            columns.add(new Column("place", Type.TEXT, false));
            cells.add(rows.stream().map(BoundsTable::places).toList());
        }
        columns.addAll(resultColumns);
        for (int column = 0; column < resultColumns.size(); column++) {
            int index = column;
            cells.add(aligned(rows.stream().map(row -> row.values().get(index)).toList()));
        }
        ByteArrayOutputStream table = new ByteArrayOutputStream();
        RowWriter writer = OutputFormat.TABLE.open(columns, table);
        for (int row = 0; row < rows.size(); row++) {
            int index = row;
            writer.row(cells.stream().map(column -> column.get(index)).toArray(String[]::new));
        }
        writer.finish();
        List<String> lines = new ArrayList<>(table.toString(UTF_8).lines().toList());
        if (lines.size() == 2 + rows.size()) {
            for (int row = 0; row < rows.size(); row++) {
                lines.set(2 + row, lines.get(2 + row) + (rows.get(row).certain() ? "" : "  *"));
            }
        }
        lines.addFirst("Not results yet. The final values are certain to lie within these bounds:");
        lines.addAll(footer(report));
        return lines.stream().map(line -> MARGIN + line + "\n").collect(Collectors.joining());
    }

    private static List<String> footer(BoundsReport report) {
        List<String> notes = new ArrayList<>();
        if (report.others() > 0) {
            notes.add(LiveLine.rows(report.others()) + " not shown");
        }
        if (report.moreMayAppear()) {
            notes.add("more rows may appear");
        }
        if (!report.rows().stream().allMatch(Row::certain)) {
            notes.add("* may not be in the result");
        }
        return notes.isEmpty() ? List.of() : List.of(String.join(" | ", notes));
    }

    private static String places(Row row) {
        if (row.bestPlace() == null) {
            return "";
        }
        return row.bestPlace().equals(row.worstPlace())
                ? row.bestPlace().toString()
                : row.bestPlace() + " .. " + Objects.toString(row.worstPlace(), "?");
    }

    /** The dots of a column stand one above another. */
    private static List<String> aligned(List<Bound> bounds) {
        Function<String, String> end = text -> Objects.toString(text, "?");
        int width = bounds.stream()
                .filter(bound -> !bound.exact())
                .mapToInt(bound -> end.apply(bound.high()).length())
                .max()
                .orElse(0);
        return bounds.stream()
                .map(bound -> bound.exact()
                        ? bound.low()
                        : (bound.nullable() ? "NULL or " : "") + end.apply(bound.low()) + " .. "
                                + ("%" + width + "s").formatted(end.apply(bound.high())))
                .toList();
    }
}
