package dev.tideline.acceptance.limits;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tideline.acceptance.KnownIssue;
import dev.tideline.acceptance.TestCluster;
import java.sql.SQLException;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Tag("long")
class ManyRoundsTest {
    /** The seed is too large for the gateway, and the LIMIT keeps it from running ahead. */
    @Test
    @Timeout(value = 1800, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
    @KnownIssue(name = "finite-recursion-gets-53200", failsWith = "that a node has for queries")
    void aRecursionMayHaveAnyNumberOfRounds() throws SQLException {
        try (TestCluster cluster = TestCluster.create(5, "512m")) {
            cluster.restart();
            cluster.execute(0, "CREATE TABLE t AS SELECT x::bigint AS x FROM generate_series(1, 2000000) g (x)");
            assertThat(cluster.query(0, """
                    WITH RECURSIVE r (n, d) AS (
                      SELECT x, x FROM t UNION SELECT n, d + (SELECT x * 0 + 1 FROM t LIMIT 1) FROM r WHERE n = 1 AND d <= 15000)
                    SELECT count(*) FROM r""")).containsExactly("2015000");
        }
    }

    /** The first LIMIT runs on the workers, so no other run could follow the first row. The rows found are 300 MB. */
    @Test
    @Timeout(value = 300, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
    void aRecursionThatALimitMayEndMayOutgrowTheGateway() throws SQLException {
        try (TestCluster cluster = TestCluster.start(5, "512m")) {
            cluster.execute(0, "CREATE TABLE t AS SELECT x::bigint AS x FROM generate_series(1, 600000) g (x)");
            assertThat(cluster.query(0, """
                    WITH RECURSIVE r (n, hops, note) AS (
                      SELECT x, 0, repeat(md5(x::text), 32) FROM t
                      WHERE x <= 1000 * (SELECT min(x) FROM (SELECT x FROM t LIMIT 600000) s)
                      UNION SELECT n, hops + 1, md5(note) || substr(note, 33) FROM r WHERE hops < 299)
                    SELECT DISTINCT hops FROM r LIMIT 1000""")).hasSize(300);
        }
    }
}
