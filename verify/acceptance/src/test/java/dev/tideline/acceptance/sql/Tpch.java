package dev.tideline.acceptance.sql;

import io.trino.tpch.TpchColumn;
import io.trino.tpch.TpchEntity;
import io.trino.tpch.TpchTable;
import java.io.IOException;
import java.io.InputStream;
import java.io.StringReader;
import java.nio.charset.StandardCharsets;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.stream.Collectors;
import org.postgresql.PGConnection;

/** TPC-H's tables and queries. Money and quantities are decimals, as the specification asks. */
final class Tpch {
    static final int QUERIES = 22;

    private Tpch() {}

    static void load(Twins twins, double scale) throws SQLException, IOException {
        for (TpchTable<?> table : TpchTable.getTables()) {
            String name = table.getTableName();
            String columns =
                    table.getColumns().stream().map(Tpch::definition).collect(Collectors.joining(", ", "(", ")"));
            String key = table.getColumns().getFirst().getColumnName();
            twins.postgres().createStatement().execute("CREATE TABLE " + name + columns);
            twins.tideline()
                    .createStatement()
                    .execute("CREATE TABLE %s %s PARTITION BY HASH (%s) PARTITIONS 8".formatted(name, columns, key));
            StringBuilder lines = new StringBuilder();
            for (TpchEntity row : table.createGenerator(scale, 1, 1)) {
                String line = row.toLine();
                lines.append(line, 0, line.length() - 1).append('\n');
            }
            for (Connection connection : List.of(twins.postgres(), twins.tideline())) {
                connection
                        .unwrap(PGConnection.class)
                        .getCopyAPI()
                        .copyIn("COPY " + name + " FROM STDIN (DELIMITER '|')", new StringReader(lines.toString()));
            }
        }
        // PostgreSQL runs a correlated subquery once for each row.
        twins.postgres().createStatement().execute("CREATE INDEX ON lineitem (l_partkey); ANALYZE");
    }

    private static String definition(TpchColumn<?> column) {
        String type = switch (column.getType().getBase()) {
            case IDENTIFIER -> "BIGINT";
            case DOUBLE -> "DECIMAL(15,2)";
            default -> column.getType().getBase().name();
        };
        return column.getColumnName() + " " + type + " NOT NULL";
    }

    /** The view of query 15 becomes a common table. */
    static String query(int number) throws IOException {
        try (InputStream text = TpchTable.class.getResourceAsStream("queries/q" + number + ".sql")) {
            return new String(text.readAllBytes(), StandardCharsets.UTF_8)
                    .replaceAll("--.*", "")
                    .replaceFirst("(?s)CREATE OR REPLACE VIEW (\\w+) AS(.*?);", "WITH $1 AS ($2)");
        }
    }
}
