package dev.tideline.server.copy;

import dev.tideline.columns.Batch;
import dev.tideline.columns.Column;
import dev.tideline.columns.SqlException;
import dev.tideline.columns.SqlState;
import dev.tideline.columns.VectorBuilder;
import dev.tideline.columns.text.ValueText;
import java.io.IOException;
import java.util.Arrays;
import java.util.function.Consumer;

/** Parses records into batches. An error names its source, line and column. */
public final class RecordBatches {
    private static final int BATCH_ROWS = 4 * Batch.USUAL_ROWS;
    private static final int BATCH_BYTES = 4 << 20;

    private final RecordReader records;
    private final ColumnMapping mapping;
    private final String source;
    private final Column[] columns;
    private final VectorBuilder[] builders;

    public RecordBatches(RecordReader records, ColumnMapping mapping, String source) {
        this.records = records;
        this.mapping = mapping;
        this.source = source;
        this.columns = mapping.given().toArray(Column[]::new);
        this.builders = new VectorBuilder[columns.length];
    }

    public void readAll(boolean skipHeader, Consumer<Batch> out) throws IOException {
        boolean more = !skipHeader || advance();
        while (more) {
            Arrays.setAll(builders, i -> new VectorBuilder(columns[i].type()));
            int rows = 0;
            for (int bytes = 0; rows < BATCH_ROWS && bytes < BATCH_BYTES && (more = advance()); rows++) {
                addRecord();
                bytes += records.end(columns.length - 1) + columns.length * Long.BYTES;
            }
            if (rows > 0) {
                out.accept(mapping.complete(
                        rows, Arrays.stream(builders).map(VectorBuilder::build).toList()));
            }
        }
    }

    private boolean advance() throws IOException {
        try {
            return records.next();
        } catch (SqlException e) {
            throw located(e, "");
        }
    }

    private void addRecord() {
        if (records.fields() > columns.length) {
            throw located(new SqlException(SqlState.BAD_COPY_FORMAT, "extra data after the last column"), "");
        }
        int field = 0;
        try {
            for (; field < columns.length; field++) {
                addField(field);
            }
        } catch (SqlException e) {
            throw located(e, ", column " + columns[field].name());
        }
    }

    private void addField(int field) {
        if (field == records.fields()) {
            throw new SqlException(SqlState.BAD_COPY_FORMAT, "missing data");
        } else if (!records.isNull(field)) {
            int start = records.start(field);
            ValueText.parse(columns[field].type(), records.bytes(), start, records.end(field) - start, builders[field]);
        } else if (columns[field].nullable()) {
            builders[field].addNull();
        } else {
            throw ColumnMapping.nullNotAllowed();
        }
    }

    private SqlException located(SqlException error, String column) {
        return new SqlException(
                error.state(), source + ", line " + records.line() + column + ": " + error.getMessage());
    }
}
