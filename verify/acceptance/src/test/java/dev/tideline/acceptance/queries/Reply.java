package dev.tideline.acceptance.queries;

import dev.tideline.cli.client.StreamingClient;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Every row that came over the wire, in order, even if an error followed.
 *
 * @param error the SQLSTATE, or null
 */
record Reply(List<List<String>> rows, String error, String message) {
    static Reply of(StreamingClient client, String sql, List<Kind> kinds) {
        List<List<String>> rows = new ArrayList<>();
        try {
            client.run(
                    sql,
                    values -> rows.add(IntStream.range(0, values.length)
                            .mapToObj(column -> values[column] == null
                                    ? null
                                    : kinds.get(column).canonical(values[column]))
                            .toList()));
            return new Reply(rows, null, null);
        } catch (SQLException failure) {
            return new Reply(rows, failure.getSQLState(), failure.getMessage());
        }
    }

    String summary() {
        return error == null ? rows.size() + " rows" : error + " " + message;
    }
}
