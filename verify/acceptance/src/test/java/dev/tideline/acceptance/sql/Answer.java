package dev.tideline.acceptance.sql;

import java.math.BigDecimal;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.ResultSetMetaData;
import java.sql.SQLException;
import java.sql.Types;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.postgresql.PGStatement;

/**
 * What a server said to a query.
 *
 * @param error the SQLSTATE, or null
 */
record Answer(List<String> names, List<List<Object>> rows, String error, String message) {
    private static final Set<String> EXACT_TYPES = Set.of("int2", "int4", "int8", "numeric");
    private static final int QUOTIENT_DIGITS = 15;
    private static final Pattern CORRECTION = Pattern.compile("DELETE FROM|UPDATE |MERGE INTO");

    /** JDBC takes a question mark outside quotes for a parameter, unless it is doubled. */
    private static final Pattern MARKS = Pattern.compile("'[^']*'|\"[^\"]*\"|\\?");

    static Answer of(Connection connection, String query) {
        try (java.sql.Statement statement = connection.createStatement()) {
            statement.setEscapeProcessing(false);
            return of(statement, statement.execute(query), query);
        } catch (SQLException failure) {
            return new Answer(List.of(), List.of(), failure.getSQLState(), failure.getMessage());
        }
    }

    /** Through a named statement, which is described first, and gives its rows in binary where the driver can read that. */
    static Answer ofPrepared(Connection connection, String query) {
        try (PreparedStatement statement = connection.prepareStatement(MARKS.matcher(query)
                .replaceAll(found -> Matcher.quoteReplacement(found.group().equals("?") ? "??" : found.group())))) {
            statement.unwrap(PGStatement.class).setPrepareThreshold(-1);
            return of(statement, statement.execute(), query);
        } catch (SQLException failure) {
            return new Answer(List.of(), List.of(), failure.getSQLState(), failure.getMessage());
        }
    }

    private static Answer of(java.sql.Statement statement, boolean hasRows, String query) throws SQLException {
        if (hasRows) {
            return of(statement.getResultSet(), statement instanceof PreparedStatement);
        }
        List<String> count =
                CORRECTION.matcher(query).find() ? List.of(statement.getUpdateCount() + " changed") : List.of();
        return new Answer(count, List.of(), null, null);
    }

    /**
     * Sends texts without types for $1, $2 and so on. JDBC numbers each "?" in turn and leaves a "$1" as it is, so
     * the first of each becomes a "?". They must first appear in the order of their numbers.
     */
    static Answer withUntyped(Connection connection, String query, List<String> texts) {
        String marked = query;
        for (int number = 1; number <= texts.size(); number++) {
            marked = marked.replaceFirst("\\$" + number, "?");
        }
        try (PreparedStatement statement = connection.prepareStatement(marked)) {
            for (int index = 0; index < texts.size(); index++) {
                statement.setObject(index + 1, texts.get(index), Types.OTHER);
            }
            return of(statement.executeQuery());
        } catch (SQLException failure) {
            return new Answer(List.of(), List.of(), failure.getSQLState(), failure.getMessage());
        }
    }

    static Answer of(ResultSet results) throws SQLException {
        return of(results, false);
    }

    private static Answer of(ResultSet results, boolean isBinary) throws SQLException {
        ResultSetMetaData columns = results.getMetaData();
        List<String> names = new ArrayList<>();
        for (int column = 1; column <= columns.getColumnCount(); column++) {
            names.add(columns.getColumnLabel(column));
        }
        List<List<Object>> rows = new ArrayList<>();
        while (results.next()) {
            List<Object> row = new ArrayList<>();
            for (int column = 1; column <= names.size(); column++) {
                row.add(value(
                        isBinary ? textOfBinary(results, column) : results.getString(column),
                        columns.getColumnTypeName(column)));
            }
            rows.add(row);
        }
        return new Answer(names, rows, null, null);
    }

    /** The driver has no text for binary bytes, and quotes an array's elements only if it came in binary, as a NAME[] does not. */
    private static String textOfBinary(ResultSet results, int column) throws SQLException {
        if (results.getString(column) == null) {
            return null;
        }
        return switch (results.getMetaData().getColumnTypeName(column)) {
            case "bytea" -> HexFormat.of().formatHex(results.getBytes(column));
            // The last is an array of an enum, which Tideline describes as one of text.
            case "_name", "_text", "_varchar", "_stage" ->
                Arrays.toString((Object[]) results.getArray(column).getArray());
            default -> results.getString(column);
        };
    }

    private static Object value(String text, String type) {
        if (text == null) {
            return null;
        }
        if (type.equals("float4")) {
            return "real " + (Float.parseFloat(text) + 0f);
        }
        if (type.equals("float8")) {
            return Double.parseDouble(text) + 0.0;
        }
        return EXACT_TYPES.contains(type) ? new BigDecimal(text) : text;
    }

    /** How another answer departs from this one, if it does. */
    Optional<String> difference(Answer other, boolean ordered) {
        if (error != null || other.error != null) {
            return Objects.equals(error, other.error)
                    ? Optional.empty()
                    : Optional.of(summary() + ", but got " + other.summary());
        }
        if (!names.equals(other.names) || rows.size() != other.rows.size()) {
            return Optional.of(summary() + ", but got " + other.summary());
        }
        List<List<Object>> expected =
                ordered ? rows : rows.stream().sorted(Answer::compareRows).toList();
        List<List<Object>> actual = ordered
                ? other.rows
                : other.rows.stream().sorted(Answer::compareRows).toList();
        return IntStream.range(0, expected.size())
                .filter(row -> compareRows(expected.get(row), actual.get(row)) != 0)
                .mapToObj(row -> "row %d is %s, but got %s".formatted(row, expected.get(row), actual.get(row)))
                .findFirst();
    }

    private String summary() {
        return error != null
                ? error + " " + message
                : "%d rows of %s %s".formatted(rows.size(), names, rows.subList(0, Math.min(3, rows.size())));
    }

    private static int compareRows(List<Object> left, List<Object> right) {
        for (int column = 0; column < left.size(); column++) {
            int order = compare(left.get(column), right.get(column));
            if (order != 0) {
                return order;
            }
        }
        return 0;
    }

    /** Doubles and long quotients may differ in their last digits. All else must be equal. */
    private static int compare(Object left, Object right) {
        if (left == null || right == null) {
            return Boolean.compare(left == null, right == null);
        }
        if (!(left instanceof Number first) || !(right instanceof Number second)) {
            return left.toString().compareTo(right.toString());
        }
        if (first instanceof BigDecimal these
                && second instanceof BigDecimal those
                && Math.max(these.scale(), those.scale()) < QUOTIENT_DIGITS) {
            return these.compareTo(those);
        }
        double gap = Math.abs(first.doubleValue() - second.doubleValue());
        double tolerance = Math.abs(first.doubleValue()) * 1e-12 + (second instanceof BigDecimal ? 1e-15 : 0);
        return Double.isFinite(gap) && gap <= tolerance ? 0 : Double.compare(first.doubleValue(), second.doubleValue());
    }
}
