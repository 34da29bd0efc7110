package dev.tideline.server.copy;

import dev.tideline.columns.Batch;
import dev.tideline.columns.Column;
import dev.tideline.columns.SqlException;
import dev.tideline.columns.SqlState;
import dev.tideline.columns.VectorBuilder;
import dev.tideline.columns.text.ValueText;
import dev.tideline.columns.text.Zone;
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
    private final Zone zone;
    private int rows;
    private int bytes;

    public RecordBatches(RecordReader records, ColumnMapping mapping, String source, Zone zone) {
        this.zone = zone;
        this.records = records;
        this.mapping = mapping;
        this.source = source;
        this.columns = mapping.given().toArray(Column[]::new);
        this.builders = new VectorBuilder[columns.length];
    }

    public void readAll(boolean skipHeader, Consumer<Batch> out) throws IOException {
        readAll(skipHeader, out, () -> {});
    }

    /** @param betweenBatches runs while no rows are held here, so it may wait */
    void readAll(boolean skipHeader, Consumer<Batch> out, Runnable betweenBatches) throws IOException {
        boolean more = !skipHeader || advance();
        while (more && advance()) {
            if (rows == 0) {
                Arrays.setAll(builders, i -> new VectorBuilder(columns[i].type()));
            }
            addRecord();
            // Columns that are not given take room too, as NULLs.
            bytes += records.end(columns.length - 1) + mapping.table().size() * Long.BYTES;
            records.forgetRecord();
            if (++rows == BATCH_ROWS || bytes >= BATCH_BYTES) {
                endBatch(out);
                betweenBatches.run();
            }
        }
        endBatch(out);
    }

    /** Hands over the whole records so far, if there are any. */
    void endBatch(Consumer<Batch> out) {
        if (rows > 0) {
            Batch batch = mapping.complete(
                    rows, Arrays.stream(builders).map(VectorBuilder::build).toList());
            Arrays.fill(builders, null);
            rows = 0;
            bytes = 0;
            out.accept(batch);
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
            ValueText.parse(columns[field], records.bytes(), start, records.end(field) - start, builders[field], zone);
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
