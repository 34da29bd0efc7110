package dev.tideline.bench.check;

import dev.tideline.bench.check.AllowedAnswers.SortKey;
import dev.tideline.bench.workload.SqlText;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.ResultSetMetaData;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;

/** Asks DuckDB for a query's rows without its last ORDER BY and LIMIT, and with the sort keys as columns. */
final class UnlimitedQuery {
    /**
     * DuckDB rounds each decimal to a double before it divides, so 0.1 / 0.3 and 0.3 / 0.9 would get different ranks.
     * Scaled to whole numbers they convert exactly, and equal fractions give equal doubles.
     */
    private static final String DIVISION = """
            CREATE TEMP MACRO whole(x) AS typeof(x) LIKE '%INT%';
            CREATE TEMP MACRO "//"(a, b) AS CASE WHEN whole(a) AND whole(b) THEN divide(a, b)
                ELSE divide(CAST(a * 10000::BIGINT AS DOUBLE), CAST(b * 10000::BIGINT AS DOUBLE)) END""";

    private UnlimitedQuery() {}

    static AllowedAnswers ask(Connection connection, String sql) throws SQLException {
        List<String> limited = SqlText.split(sql, "\\blimit\\b");
        List<String> ordered = SqlText.split(limited.getFirst(), "\\border\\s+by\\b");
        String body = ordered.getFirst();
        List<String> columns = columnNames(connection, body);
        int width = columns.size();
        List<SortKey> keys = new ArrayList<>();
        for (String item : ordered.size() == 1 ? List.<String>of() : SqlText.split(ordered.getLast(), ",")) {
            String key = item.replaceFirst("(?i)\\s+(asc|desc)$", "");
            int column = key.matches("\\d+") ? Integer.parseInt(key) - 1 : columns.indexOf(lower(key));
            if (column < 0) {
                column = columns.size();
                columns.add(lower(key));
                body = selectingAlso(body, key);
            }
            keys.add(new SortKey(column, lower(item).endsWith(" desc")));
        }
        long limit = limited.size() == 1 ? Long.MAX_VALUE : Long.parseLong(limited.getLast());
        return new AllowedAnswers(rows(connection, body, columns.size()), width, keys, limit);
    }

    private static String selectingAlso(String query, String expression) {
        List<String> halves = SqlText.split(query, "\\bfrom\\b");
        if (halves.size() != 2) {
            throw new IllegalArgumentException("Cannot add the sort key " + expression + " to " + query);
        }
        return "%s, %s FROM %s".formatted(halves.getFirst(), expression, halves.getLast());
    }

    private static List<String> columnNames(Connection connection, String query) throws SQLException {
        try (PreparedStatement statement = connection.prepareStatement(query)) {
            ResultSetMetaData columns = statement.getMetaData();
            List<String> names = new ArrayList<>();
            for (int column = 1; column <= columns.getColumnCount(); column++) {
                names.add(lower(columns.getColumnLabel(column)));
            }
            return names;
        }
    }

    private static List<Object[]> rows(Connection connection, String query, int width) throws SQLException {
        List<Object[]> rows = new ArrayList<>();
        try (Statement statement = connection.createStatement()) {
            statement.execute(DIVISION);
            ResultSet result = statement.executeQuery(query);
            while (result.next()) {
                Object[] row = new Object[width];
                for (int column = 0; column < width; column++) {
                    row[column] = result.getObject(column + 1);
                }
                rows.add(row);
            }
        }
        return rows;
    }

    private static String lower(String text) {
        return text.toLowerCase(Locale.ROOT);
    }
}
