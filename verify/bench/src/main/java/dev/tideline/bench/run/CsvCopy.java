package dev.tideline.bench.run;

import dev.tideline.cli.Loader;
import dev.tideline.cli.client.Connections;
import dev.tideline.columns.Batch;
import dev.tideline.columns.Column;
import dev.tideline.columns.text.ValueText;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import org.postgresql.PGConnection;
import org.postgresql.copy.PGCopyOutputStream;

/** Loads generated rows as CSV, for builds too old to read today's binary batches. */
public final class CsvCopy {
    private CsvCopy() {}

    static long load(String url, String table, String loadId, Loader.Source source) throws SQLException, IOException {
        List<Column> columns = GeneratedColumns.of(url, table);
        try (Connection connection = Connections.open(url);
                Statement statement = connection.createStatement()) {
            statement.execute("SET tideline.load_id = '" + loadId + "'");
            var copy = new PGCopyOutputStream(
                    connection.unwrap(PGConnection.class), "COPY " + table + " FROM STDIN (FORMAT csv)");
            source.writeTo(batch -> write(columns, batch, copy));
            return copy.endCopy();
        }
    }

    /** No generated text holds a quote, so none is escaped. */
    public static void write(List<Column> columns, Batch batch, OutputStream out) {
        ByteArrayOutputStream lines = new ByteArrayOutputStream();
        for (int row = 0; row < batch.size(); row++) {
            for (int column = 0; column < columns.size(); column++) {
                if (!batch.column(column).isNull(row)) {
                    lines.write('"');
                    lines.writeBytes(ValueText.utf8(columns.get(column).type(), batch.column(column), row));
                    lines.write('"');
                }
                lines.write(column == columns.size() - 1 ? '\n' : ',');
            }
        }
        try {
            lines.writeTo(out);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
