package dev.tideline.cli.files;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tideline.columns.SqlException;
import dev.tideline.columns.SqlState;
import dev.tideline.server.copy.RecordReader;
import dev.tideline.server.copy.TotalsShape;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/**
 * Notices that a CSV file ends in a line of totals, but for footnotes. It may also be a true row. Only a last line that looks like
 * one costs a second pass, for the sums. See journal/decisions/files/a-line-of-totals.md.
 */
final class TotalsLine {
    /** Of doubles that another program has added in another order. */
    private static final double RELATIVE_ERROR = 1e-11;

    private enum Verdict {
        ROW,
        TOTALS,
        TOTALS_AND_SUBTOTALS
    }

    private final Path file;
    private final DataFiles.Content content;
    private final ReadOptions options;
    private final char delimiter;
    private final RecordReader.Dialect dialect;
    private final long headerLine;

    /** A copy of the latest record that had any value beyond its first field. */
    private byte[] lastBytes = {};

    private int[] lastEnds = {};
    private int lastFields;
    private long lastLine;

    TotalsLine(
            Path file,
            DataFiles.Content content,
            ReadOptions options,
            char delimiter,
            RecordReader.Dialect dialect,
            long headerLine) {
        this.file = file;
        this.content = content;
        this.options = options;
        this.delimiter = delimiter;
        this.dialect = dialect;
        this.headerLine = headerLine;
    }

    /** Goes through the remaining records, and deals with a line of totals as the options say. */
    void forEachRow(CsvRecords records, Consumer<String> warnings, Runnable takeRow) throws IOException {
        long skipped = options.totals == ReadOptions.Choice.SKIP ? lineToSkip() : 0;
        RecordReader record = records.current();
        while (records.next()) {
            if (record.line() == skipped) {
                warnings.accept("The line of totals is left out");
                continue;
            }
            remember(record);
            try {
                takeRow.run();
            } catch (SqlException e) {
                // Its label is often in a column of numbers or dates.
                refuseTotals();
                throw e;
            }
        }
        refuseTotals();
    }

    private long lineToSkip() throws IOException {
        read(this::remember);
        Verdict verdict = verdict();
        if (verdict == Verdict.TOTALS_AND_SUBTOTALS) {
            throw refusal(verdict);
        }
        return verdict == Verdict.TOTALS ? lastLine : 0;
    }

    private void refuseTotals() throws IOException {
        Verdict verdict = options.totals == null ? verdict() : Verdict.ROW;
        if (verdict != Verdict.ROW) {
            throw refusal(verdict);
        }
    }

    private SqlException refusal(Verdict verdict) {
        String problem = verdict == Verdict.TOTALS
                ? "this looks like a line of totals, since it sums those above. Give --totals skip to leave it out, or"
                : "this looks like a line of totals, with subtotals above it. Remove them all, or give";
        return new SqlException(
                SqlState.BAD_COPY_FORMAT,
                "%s, line %d: %s --totals keep to save every line as a row.".formatted(file, lastLine, problem));
    }

    private void remember(RecordReader record) {
        if (holdsNoSum(record)) {
            return;
        }
        lastFields = record.fields();
        int size = record.end(lastFields - 1);
        lastBytes = size <= lastBytes.length ? lastBytes : new byte[size];
        lastEnds = lastFields <= lastEnds.length ? lastEnds : new int[lastFields];
        System.arraycopy(record.bytes(), 0, lastBytes, 0, size);
        for (int field = 0; field < lastFields; field++) {
            lastEnds[field] = record.end(field);
        }
        lastLine = record.line();
    }

    /** A blank line, or a footnote. */
    private static boolean holdsNoSum(RecordReader record) {
        for (int at = record.end(record.fields() - 1) - 1; at >= record.end(0); at--) {
            if (record.bytes()[at] != ' ' && record.bytes()[at] != '\t') {
                return false;
            }
        }
        return true;
    }

    private Verdict verdict() throws IOException {
        List<String> last = IntStream.range(0, lastFields)
                .mapToObj(field -> {
                    int start = field == 0 ? 0 : lastEnds[field - 1];
                    return new String(lastBytes, start, lastEnds[field] - start, UTF_8).strip();
                })
                .toList();
        var shape = new TotalsShape(last.stream()
                .map(text -> TotalsShape.isNumber(plain(text)) ? plain(text) : text)
                .toList());
        List<ColumnSums> columns = IntStream.range(0, last.size())
                .filter(field -> TotalsShape.isNumber(shape.fields().get(field)))
                .mapToObj(field -> new ColumnSums(field, shape.fields().get(field)))
                .toList();
        if (!shape.mayBeTotals() || !addUp(columns, shape.labels())) {
            return Verdict.ROW;
        }
        if (shape.isBare()) {
            return columns.stream().allMatch(column -> column.all.count > 1 && column.isExactly(column.all))
                    ? Verdict.TOTALS
                    : Verdict.ROW;
        }
        if (columns.stream().anyMatch(column -> column.is(column.all))) {
            return Verdict.TOTALS;
        }
        return columns.stream().anyMatch(column -> column.is(column.unlabelled) || column.is(column.sinceLabel))
                ? Verdict.TOTALS_AND_SUBTOTALS
                : Verdict.ROW;
    }

    /** Returns whether the remembered line is the file's last. */
    private boolean addUp(List<ColumnSums> columns, int[] labels) throws IOException {
        long[] lastOfFile = {0};
        read(record -> {
            lastOfFile[0] = holdsNoSum(record) ? lastOfFile[0] : record.line();
            if (record.line() < lastLine) {
                boolean isLabelled = Arrays.stream(labels)
                        .anyMatch(field -> field < record.fields()
                                && TotalsShape.isLabel(record.text(field).strip()));
                columns.stream()
                        .filter(column -> column.field < record.fields())
                        .forEach(column ->
                                column.add(plain(record.text(column.field).strip()), isLabelled));
            }
        });
        return lastOfFile[0] == lastLine;
    }

    private String plain(String number) {
        return options.decimalComma ? number.replaceAll("[.\\h]", "").replace(',', '.') : number;
    }

    private void read(Consumer<RecordReader> pass) throws IOException {
        try (InputStream in = content.open()) {
            CsvRecords records = new CsvRecords(file, in, options, delimiter, dialect);
            while (records.next()) {
                if (records.current().line() > headerLine) {
                    pass.accept(records.current());
                }
            }
        }
    }

    /** The sums that a number of the last line may be. */
    private static final class ColumnSums {
        private final int field;
        private final Sum total = new Sum();
        private final Sum all = new Sum();
        private final Sum unlabelled = new Sum();
        private Sum sinceLabel = new Sum();

        ColumnSums(int field, String number) {
            this.field = field;
            total.add(number);
        }

        void add(String text, boolean isLabelled) {
            if (TotalsShape.isNumber(text)) {
                all.add(text);
                if (!isLabelled) {
                    unlabelled.add(text);
                    sinceLabel.add(text);
                }
            }
            sinceLabel = isLabelled ? new Sum() : sinceLabel;
        }

        boolean is(Sum sum) {
            return isWithin(sum.rounding + total.rounding, sum);
        }

        boolean isExactly(Sum sum) {
            return isWithin(0, sum);
        }

        /** A column of zeros shows nothing. */
        private boolean isWithin(double slack, Sum sum) {
            return sum.size > 0 && Math.abs(sum.value - total.value) <= slack + sum.size * RELATIVE_ERROR;
        }
    }

    private static final class Sum {
        private long count;
        private double value;
        private double size;
        private double rounding;

        /** A spreadsheet saves fractions as it shows them, but adds them unrounded. */
        void add(String number) {
            double term = Double.parseDouble(number);
            int point = number.indexOf('.');
            count++;
            value += term;
            size += Math.abs(term);
            rounding += point < 0 ? 0 : 0.5 * Math.pow(10, point + 1 - number.length());
        }
    }
}
