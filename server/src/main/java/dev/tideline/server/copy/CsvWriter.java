package dev.tideline.server.copy;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tideline.columns.Column;
import dev.tideline.columns.SqlException;
import dev.tideline.columns.SqlState;
import dev.tideline.columns.Type;
import dev.tideline.sql.Statement.CopyFormat;
import java.io.IOException;
import java.io.OutputStream;
import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;

/** CSV with a header. See journal/decisions/files/exports-alter-no-value.md. */
public final class CsvWriter implements RowWriter {
    /** What becomes of a text that a spreadsheet could run. */
    public enum Formulas {
        /** It stops the file. No value is altered. */
        REFUSED,
        /** It is written as it is, and the file has the same bytes as COPY's. */
        RAW,
        /** It gets a {@link TextGuard mark}, as does any text that starts with a sign. */
        MARKED
    }

    private static final CopyFormat FORMAT = new CopyFormat(true, true, ',', "", '"', '"');

    /** A spreadsheet may split an unquoted field at these too, and take the second part for a formula. */
    private static final String OTHER_DELIMITERS = ";\t";

    private static final Set<Type> MAY_BE_EMPTY = Set.of(Type.TEXT, Type.BYTEA, Type.CHAR);
    private static final int LONGEST_QUOTED = 40;

    private final List<Column> columns;
    private final List<String> names;
    private final Formulas formulas;
    private final String advice;
    private final OutputStream out;
    private final RecordWriter records;
    private final Set<String> notices = new LinkedHashSet<>();

    /** The first column of whose type an empty text is no value, or -1. */
    private final int neverEmpty;

    private String[] lastRow = {};

    /** @param advice names the other ways to save the result, for a refusal */
    public CsvWriter(List<Column> columns, Formulas formulas, String advice, OutputStream out) throws IOException {
        this.columns = columns;
        this.names = columns.stream().map(Column::name).toList();
        this.formulas = formulas;
        this.advice = advice;
        this.out = out;
        this.records = new RecordWriter(FORMAT).alsoQuoting(formulas == Formulas.RAW ? "" : OTHER_DELIMITERS);
        this.neverEmpty = IntStream.range(0, columns.size())
                .filter(index -> !MAY_BE_EMPTY.contains(columns.get(index).type()))
                .findFirst()
                .orElse(-1);
        out.write(records.line(names.stream().map(name -> text(name, name)).toArray(byte[][]::new)));
    }

    @Override
    public void row(String[] values) throws IOException {
        byte[][] fields = new byte[values.length][];
        boolean allNull = true;
        boolean mayHoldSums = false;
        for (int index = 0; index < values.length; index++) {
            if (values[index] != null) {
                boolean isText = columns.get(index).type().equals(Type.TEXT);
                fields[index] = isText ? text(values[index], names.get(index)) : values[index].getBytes(UTF_8);
                allNull = false;
                mayHoldSums = index > 0;
            }
        }
        if (formulas != Formulas.RAW && fields.length > 0) {
            if (allNull) {
                tellFromBlankLine(fields);
            } else if (Arrays.asList(values).equals(names)) {
                tellFromHeader(fields);
            }
        }
        out.write(records.line(fields));
        lastRow = mayHoldSums ? values : lastRow;
    }

    @Override
    public List<String> notices() {
        var last = new TotalsShape(Arrays.stream(lastRow)
                .map(value -> value == null ? "" : value.strip())
                .toList());
        if (formulas != Formulas.RAW && last.mayBeTotals()) {
            notices.add("The last row looks like a line of totals. To save it as a row, give load --totals keep.");
        }
        return List.copyOf(notices);
    }

    private void tellFromBlankLine(byte[][] fields) {
        if (neverEmpty >= 0) {
            fields[neverEmpty] = new byte[0];
        } else if (formulas == Formulas.MARKED) {
            fields[0] = TextGuard.MARK.getBytes(UTF_8);
        } else {
            notices.add("Some rows have only NULLs, and look like blank lines. Give load --empty-rows keep.");
        }
    }

    private void tellFromHeader(byte[][] fields) {
        if (columns.getFirst().type().isNumber()) {
            fields[0] = (names.getFirst() + " ").getBytes(UTF_8);
        } else if (formulas == Formulas.MARKED) {
            fields[0] = (TextGuard.MARK + names.getFirst()).getBytes(UTF_8);
        } else {
            notices.add("A row is the same as the header. Give load --header.");
        }
    }

    private byte[] text(String value, String column) {
        if (formulas == Formulas.REFUSED && TextGuard.isUnsafe(value)) {
            String start = value.length() <= LONGEST_QUOTED ? value : value.substring(0, LONGEST_QUOTED) + "...";
            throw new SqlException(
                    SqlState.BAD_COPY_FORMAT,
                    "Column \"%s\" has the text \"%s\", which %s. %s"
                            .formatted(
                                    column,
                                    start,
                                    value.startsWith(TextGuard.MARK)
                                            ? "load would take for a marked formula"
                                            : "a spreadsheet could run as a formula",
                                    advice));
        }
        return (formulas == Formulas.MARKED ? TextGuard.guarded(value) : value).getBytes(UTF_8);
    }
}
