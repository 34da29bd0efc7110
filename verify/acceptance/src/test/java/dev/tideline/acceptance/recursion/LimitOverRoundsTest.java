package dev.tideline.acceptance.recursion;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tideline.acceptance.TestCluster;
import dev.tideline.cli.client.StreamingClient;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Tag("long")
@Timeout(value = 300, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class LimitOverRoundsTest {
    /** The first thirty levels are 30 MB, so it leaves the gateway before the LIMIT is full. One row then goes on for ever. */
    @Test
    void aLimitAboveDistinctEndsARecursionThatHasLeftTheGateway() throws SQLException {
        List<String> hops = new ArrayList<>();
        try (TestCluster cluster = TestCluster.start(5, "512m");
                StreamingClient client = new StreamingClient(cluster.url(0))) {
            client.run("SET statement_timeout = '30s'");
            client.run("""
                    WITH RECURSIVE r (n, hops, note) AS (
                      SELECT x, 0, repeat(md5(x::text), 32) FROM generate_series(1, 1000) g (x)
                      UNION SELECT n, hops + 1, CASE WHEN hops < 30 THEN md5(note) || substr(note, 33) END
                      FROM r WHERE hops < 30 OR n = 1)
                    SELECT DISTINCT hops FROM r LIMIT 40""", row -> hops.add(row[0]));
        }
        assertThat(hops).hasSize(40);
    }
}
