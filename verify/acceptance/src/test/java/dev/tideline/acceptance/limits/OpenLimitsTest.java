package dev.tideline.acceptance.limits;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tideline.acceptance.KnownIssue;
import dev.tideline.acceptance.TestCluster;
import dev.tideline.cli.client.StreamingClient;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Open bugs in steps that only the gateway can run. */
@Timeout(value = 300, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class OpenLimitsTest {
    private static TestCluster cluster;

    @BeforeAll
    static void start() {
        cluster = TestCluster.start(5, "512m");
    }

    @AfterAll
    static void stop() {
        cluster.close();
    }

    /** It runs until it is stopped, by the timeout or for want of memory, whichever comes first. */
    @Test
    @KnownIssue(name = "limit-over-a-recursion-takes-any-rows", failsWith = "it had to be stopped")
    void aLimitThatIsReadTwiceEndsARecursionThatBranches() throws SQLException {
        String outcome = outcome(1, """
                SET statement_timeout = '2s';
                WITH RECURSIVE r (n) AS (SELECT 1 UNION ALL SELECT (n + d) % 5 FROM r, (VALUES (1), (2)) v (d)),
                    few AS (SELECT n FROM r LIMIT 3)
                SELECT count(*) FROM few a, few b""");
        assertThat(outcome).as("it had to be stopped").isNotIn("got 57014", "got 53200");
        assertThat(outcome).isEqualTo("got 9");
    }

    private static String outcome(int node, String statements) throws SQLException {
        try (StreamingClient client = new StreamingClient(cluster.url(node))) {
            return outcome(client, statements);
        }
    }

    /** The last value that came, or the error's SQLSTATE. */
    private static String outcome(StreamingClient client, String statements) {
        List<String> values = new ArrayList<>();
        try {
            client.run(statements, row -> values.add(row[0]));
        } catch (SQLException error) {
            values.add(error.getSQLState());
        }
        return "got " + values.getLast();
    }
}
