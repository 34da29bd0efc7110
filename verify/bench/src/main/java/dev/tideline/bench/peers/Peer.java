package dev.tideline.bench.peers;

import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.Statement;

/** Another system that answers SQL. */
public interface Peer {
    /** Fetches the whole answer. */
    long countRows(String sql) throws Exception;

    static Peer over(Connection connection) {
        return sql -> {
            try (Statement statement = connection.createStatement();
                    ResultSet result = statement.executeQuery(sql)) {
                long rows = 0;
                while (result.next()) {
                    rows++;
                }
                return rows;
            }
        };
    }
}
