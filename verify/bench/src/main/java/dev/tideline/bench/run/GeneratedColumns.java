package dev.tideline.bench.run;

import dev.tideline.cli.client.StreamingClient;
import dev.tideline.columns.Column;
import dev.tideline.columns.Type;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The columns of a generated table, as the build under test has them. Such tables are in public, and have no arrays. */
public final class GeneratedColumns {
    private GeneratedColumns() {}

    public static List<Column> of(String url, String table) throws SQLException {
        List<Column> columns = new ArrayList<>();
        try (StreamingClient client = new StreamingClient(url)) {
            client.run("""
                    SELECT column_name, kind, digits, decimals, nullable, refuses_rounding FROM system.columns
                    WHERE table_name = '%s' ORDER BY ordinal_position""".formatted(table), row -> columns.add(column(row)));
        }
        return columns;
    }

    private static Column column(String[] row) {
        Type type = Type.of(Type.Kind.valueOf(row[1]), number(row[2]), number(row[3]));
        Column column = new Column(row[0], type, row[4].equals("t"));
        return row[5].equals("t") ? column.withoutRounding() : column;
    }

    private static int number(@Nullable String text) {
        return text == null ? 0 : Integer.parseInt(text);
    }
}
