package dev.tideline.cli.files;

import dev.tideline.columns.Column;
import dev.tideline.columns.SqlException;
import dev.tideline.columns.SqlState;
import dev.tideline.columns.Type;
import dev.tideline.columns.Utf8;
import dev.tideline.files.TextValues;
import dev.tideline.server.copy.RecordReader;
import dev.tideline.server.copy.RecordReader.Dialect;
import dev.tideline.server.copy.TextGuard;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;

/** Decides from a CSV file's first line whether it is a header, and what separates its fields. Where it cannot tell, it asks. */
final class CsvStart {
    static final String USUAL_DELIMITERS = ",;\t|";

    /** How far below a title to look for the header, to say how many lines to skip. */
    private static final int MAX_TITLE_LINES = 30;

    /** A line that is not blank, split at one delimiter. */
    record Line(long number, char delimiter, List<String> fields) {}

    /** The first line, and what it is. */
    record Layout(Line first, boolean hasHeader) {}

    private final Path file;
    private final DataFiles.Content content;
    private final FileColumns columns;
    private final ReadOptions options;
    private final String delimiters;

    CsvStart(Path file, DataFiles.Content content, FileColumns columns, ReadOptions options) {
        this.file = file;
        this.content = content;
        this.columns = columns;
        this.options = options;
        this.delimiters = options.delimiter == null ? USUAL_DELIMITERS : options.delimiter.toString();
    }

    Layout layout() throws IOException {
        List<Line> splits = firstLines(1);
        Optional<Line> header = bestHeader(splits);
        if (header.isPresent() && !Boolean.FALSE.equals(options.header)) {
            Line line = header.get();
            if (options.header == null && hasUnknownNames(line) && hasValue(line)) {
                throw unclear(line, "names some columns, but has values of others");
            }
            return new Layout(line, true);
        }
        List<Line> plain = new ArrayList<>();
        read(delimiters.charAt(0), 1, plain);
        if (plain.isEmpty()) {
            int width = columns.inOrder(0).size();
            return new Layout(new Line(0, delimiters.charAt(0), Collections.nCopies(width, "")), false);
        }
        Line line = plain.getFirst();
        boolean hasValue = hasValue(line);
        if (!hasValue || !fitsTable(line)) {
            refuseOtherDelimiter(line, splits);
            refuseTitle(line);
        }
        if (options.header == null && !hasValue) {
            throw unclear(line, "does not name the table's columns, and nothing shows that it is data");
        }
        if (options.header == null && knownNames(line) > 0) {
            throw unclear(line, "names some columns, but has values of others");
        }
        return new Layout(line, Boolean.TRUE.equals(options.header));
    }

    /** The earliest of the lines that name the most columns, if that is at least half of its fields or of the table. */
    private Optional<Line> bestHeader(List<Line> lines) {
        return lines.stream()
                .filter(line -> 2 * knownNames(line) >= Math.min(line.fields().size(), tableWidth(line)))
                .reduce((best, line) -> knownNames(line) > knownNames(best) ? line : best);
    }

    private long knownNames(Line line) {
        return line.fields().stream().filter(field -> isName(field, line)).count();
    }

    /** Punctuation does not count in a name, but "code;" is a name and a delimiter. */
    private boolean isName(String field, Line line) {
        boolean unsplit = line.fields().size() == 1
                && field.chars()
                        .anyMatch(character -> delimiters.indexOf(character) >= 0 && character != line.delimiter())
                && !columns.isExact(field);
        return !unsplit && !field.isBlank() && columns.isKnown(field);
    }

    private boolean hasUnknownNames(Line line) {
        return line.fields().stream().anyMatch(field -> !field.isBlank() && !columns.isKnown(field));
    }

    /** Whether a column that is not text takes its field of the line. */
    private boolean hasValue(Line line) {
        List<Column> inOrder = columns.inOrder(line.fields().size());
        return IntStream.range(0, Math.min(inOrder.size(), line.fields().size()))
                .filter(field -> inOrder.get(field).type().kind() != Type.Kind.TEXT)
                // Any word spells some bytes.
                .filter(field -> inOrder.get(field).type().kind() != Type.Kind.BYTEA)
                .anyMatch(field -> new TextValues(inOrder.get(field), options.values())
                        .accepts(line.fields().get(field)));
    }

    private int tableWidth(Line line) {
        return columns.inOrder(line.fields().size()).size();
    }

    private boolean fitsTable(Line line) {
        return line.fields().size() == tableWidth(line);
    }

    private void refuseOtherDelimiter(Line line, List<Line> splits) {
        for (Line other : splits) {
            if (other.delimiter() != line.delimiter()
                    && other.fields().size() > 1
                    && (fitsTable(other) || hasValue(other))) {
                String delimiter = other.delimiter() == '\t' ? "tab" : "'" + other.delimiter() + "'";
                throw refusal(
                        line,
                        "its fields may be separated by %s. Give --delimiter %1$s, or --delimiter ','."
                                .formatted(delimiter));
            }
        }
    }

    private void refuseTitle(Line first) throws IOException {
        if (Boolean.FALSE.equals(options.header)) {
            return;
        }
        Optional<Line> header = bestHeader(firstLines(MAX_TITLE_LINES));
        if (header.isPresent()) {
            long number = header.get().number();
            throw refusal(
                    first,
                    "this may be a title, since line %d looks like the header. Give --skip-lines %d, or --no-header if all are data."
                            .formatted(number, number - 1));
        }
    }

    private SqlException unclear(Line line, String why) {
        return refusal(
                line,
                ("it %s. If it is data, give --no-header. If it is a header, give --header, or --skip-lines %d"
                                + " --no-header to take the columns in the table's order.")
                        .formatted(why, line.number()));
    }

    private SqlException refusal(Line line, String problem) {
        return new SqlException(SqlState.BAD_COPY_FORMAT, "%s, line %d: %s".formatted(file, line.number(), problem));
    }

    /** The first lines as each possible delimiter splits them. */
    private List<Line> firstLines(int count) throws IOException {
        List<Line> lines = new ArrayList<>();
        for (int index = 0; index < delimiters.length(); index++) {
            try {
                read(delimiters.charAt(index), count, lines);
            } catch (SqlException _) {
                // The wrong delimiter makes sound quotes look bad. With the right one, the error comes again later.
            }
        }
        return lines;
    }

    private void read(char delimiter, int count, List<Line> lines) throws IOException {
        try (InputStream in = content.open()) {
            CsvRecords records = new CsvRecords(file, in, options, delimiter, Dialect.FILE);
            for (int end = lines.size() + count; lines.size() < end && records.next(); ) {
                RecordReader record = records.current();
                try {
                    Utf8.check(record.bytes(), 0, record.end(record.fields() - 1));
                } catch (SqlException e) {
                    throw records.located(e, "");
                }
                List<String> fields = IntStream.range(0, record.fields())
                        .mapToObj(record::text)
                        .map(TextGuard::removed)
                        .toList();
                if (!fields.stream().allMatch(String::isBlank)) {
                    lines.add(new Line(record.line(), delimiter, fields));
                }
            }
        }
    }
}
