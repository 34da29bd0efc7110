package dev.tideline.acceptance.limits;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tideline.acceptance.TestCluster;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(600)
class RestingRecursionsTest {
    private static final String CURSOR = """
            SET statement_timeout = '15s'; BEGIN;
            DECLARE c CURSOR FOR WITH RECURSIVE t (n, k) AS (
              SELECT 1, a FROM e UNION ALL SELECT n + 1, b FROM t JOIN e ON a = k WHERE n < 2000)
            SELECT n, k, repeat(md5((n * 1000 + k)::text), 4) FROM t;
            FETCH 50000 FROM c""";

    @Test
    void cursorsThatRestOnRecursionsFailNoOtherStatement() throws SQLException {
        List<Connection> resting = new ArrayList<>();
        try (TestCluster cluster = TestCluster.start(5, "512m");
                Connection bystander = cluster.connect(0)) {
            execute(bystander, "CREATE TABLE e AS SELECT n AS a, n % 1000 + 1 AS b FROM generate_series(1, 1000) n");
            execute(bystander, "CREATE TABLE q AS SELECT k FROM generate_series(1, 50000) k");
            execute(bystander, "SET statement_timeout = '15s'");
            while (resting.size() < 12) {
                resting.add(cluster.connect(0));
                execute(resting.getLast(), CURSOR);
                assertThat(TestCluster.query(bystander, "SELECT count(DISTINCT md5(k::text)) FROM q"))
                        .containsExactly("50000");
            }
        } finally {
            for (Connection connection : resting) {
                connection.close();
            }
        }
    }

    private static void execute(Connection connection, String sql) throws SQLException {
        try (Statement statement = connection.createStatement()) {
            statement.execute(sql);
        }
    }
}
