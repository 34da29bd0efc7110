package dev.tideline.acceptance.limits;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tideline.acceptance.KnownIssue;
import dev.tideline.acceptance.TestCluster;
import org.junit.jupiter.api.Test;

/** A query should not fail for the size of its state while the disks have room. */
class OneLargeGroupTest {
    @Test
    @KnownIssue(name = "one-string-agg-must-fit", failsWith = "give the nodes more memory")
    void aStringAggMayBeMostOfThePool() throws Exception {
        try (TestCluster cluster = TestCluster.start(5, "512m")) {
            assertThat(
                            cluster.query(
                                    0,
                                    "SELECT length(string_agg(lpad(i::text, 999, '0'), ',')) FROM generate_series(1, 60000) g(i)"))
                    .containsExactly("59999999");
        }
    }

    @Test
    @KnownIssue(name = "one-string-agg-must-fit", failsWith = "give the nodes more memory")
    void soMayOneOverAWindowsFrame() throws Exception {
        try (TestCluster cluster = TestCluster.start(5, "512m")) {
            assertThat(cluster.query(0, """
                    SELECT length(whole) FROM (
                      SELECT i, string_agg(lpad(i::text, 999, '0'), ',') OVER () AS whole FROM generate_series(1, 60000) g(i)) w
                    WHERE i = 1""")).containsExactly("59999999");
        }
    }
}
