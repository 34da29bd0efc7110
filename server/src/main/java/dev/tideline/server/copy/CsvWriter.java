package dev.tideline.server.copy;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tideline.columns.Column;
import dev.tideline.columns.Type;
import dev.tideline.sql.Statement.CopyFormat;
import java.io.IOException;
import java.io.OutputStream;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/** CSV with a header. Raw, it has the same bytes as COPY's. Otherwise it is safe to open in a spreadsheet. */
public final class CsvWriter implements RowWriter {
    private static final CopyFormat FORMAT = new CopyFormat(true, true, ',', "", '"', '"');

    /** A spreadsheet may split an unquoted field at these too, and take the second part for a formula. */
    private static final String OTHER_DELIMITERS = ";\t";

    private final List<Column> columns;
    private final List<String> names;
    private final boolean raw;
    private final OutputStream out;
    private final RecordWriter records;

    public CsvWriter(List<Column> columns, boolean raw, OutputStream out) throws IOException {
        this.columns = columns;
        this.names = columns.stream().map(Column::name).toList();
        this.raw = raw;
        this.out = out;
        this.records = raw ? new RecordWriter(FORMAT) : new RecordWriter(FORMAT).alsoQuoting(OTHER_DELIMITERS);
        out.write(records.line(names.stream().map(this::text).toArray(byte[][]::new)));
    }

    @Override
    public void row(String[] values) throws IOException {
        byte[][] fields = new byte[values.length][];
        boolean allNull = true;
        for (int index = 0; index < values.length; index++) {
            if (values[index] != null) {
                fields[index] = isText(index) ? text(values[index]) : values[index].getBytes(UTF_8);
                allNull = false;
            }
        }
        if (raw || fields.length == 0) {
            out.write(records.line(fields));
            return;
        }
        if (allNull) {
            markAsRow(fields);
        }
        if (Arrays.asList(values).equals(names)) {
            // Otherwise it would look like the header of a second file that was appended.
            boolean isNumber = columns.getFirst().type().isNumber();
            fields[0] = (isNumber ? values[0] + " " : TextGuard.MARK + values[0]).getBytes(UTF_8);
        }
        out.write(records.line(fields));
    }

    /** A row of NULLs would look like a blank line. Empty quotes show that it is a row, but in a text they are a value. */
    private void markAsRow(byte[][] fields) {
        int index = IntStream.range(0, fields.length)
                .filter(field -> !isText(field))
                .findFirst()
                .orElse(0);
        fields[index] = (isText(index) ? TextGuard.MARK : "").getBytes(UTF_8);
    }

    private boolean isText(int index) {
        return columns.get(index).type().kind() == Type.Kind.TEXT;
    }

    private byte[] text(String value) {
        return (raw ? value : TextGuard.guarded(value)).getBytes(UTF_8);
    }
}
