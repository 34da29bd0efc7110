package dev.tideline.acceptance.sql;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tideline.acceptance.SharedCluster;
import dev.tideline.acceptance.TestCluster;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import org.junit.jupiter.api.Test;

/** Under LIMIT 1, a UNION ALL needs no branch after the first that has a row. */
class FirstBranchTest extends SharedCluster {
    /** The second branch has no row, and would take hours to find that out. */
    @Test
    void aLaterBranchIsNotWaitedFor() throws SQLException {
        try (Connection connection = CLUSTER.connect(0);
                Statement statement = connection.createStatement()) {
            statement.execute("SET statement_timeout = '5s'");
            assertThat(TestCluster.query(connection, """
                    SELECT 1 UNION ALL SELECT i FROM generate_series(1, 10000000000000) i WHERE i % 7 = i % 5 + 8
                    LIMIT 1""")).containsExactly("1");
        }
    }
}
