package dev.tideline.acceptance.recursion;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tideline.acceptance.TestCluster;
import java.sql.SQLException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(value = 300, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class NumberedSeedTest {
    /** The seed's rows leave at once, and another run might number them otherwise. The rows found are 300 MB. */
    @Test
    void aRecursionMayOutgrowTheGatewayAfterAWindowHasNumberedTies() throws SQLException {
        try (TestCluster cluster = TestCluster.start(5, "512m")) {
            cluster.execute(0, """
                    CREATE TABLE places PARTITION BY HASH (x) PARTITIONS 2 AS SELECT x FROM generate_series(1, 1000) g (x)""");
            assertThat(cluster.query(1, """
                    WITH RECURSIVE r (number, hops, note) AS (
                      SELECT row_number() OVER (), 0, repeat(md5(x::text), 32) FROM places
                      UNION SELECT number, hops + 1, md5(note) || substr(note, 33) FROM r WHERE hops < 299)
                    SELECT number FROM r WHERE hops % 100 = 0""")).hasSize(3000);
        }
    }
}
