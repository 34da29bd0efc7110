package dev.tideline.acceptance.upkeep;

import static dev.tideline.acceptance.TestCluster.assertFails;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import dev.tideline.acceptance.TestCluster;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Rack a has nodes 0, 2 and 4, which are a majority of the voters. Rack b has voters 1 and 3, and node 5. */
class TwoRacksTest {
    @Test
    void nothingIsAcknowledgedByOneRackAlone() throws Exception {
        try (TestCluster cluster = TestCluster.create(6, "512m")) {
            start(cluster);
            cluster.pause(1, 3, 5);
            // It has no files, and reaches the log before anyone has missed the other rack.
            assertThatExceptionOfType(SQLException.class)
                    .isThrownBy(() -> cluster.execute(0, "CREATE VIEW one AS SELECT 1"))
                    .extracting(SQLException::getSQLState)
                    .isIn("40003", "58000");
            assertFails("58000", () -> cluster.execute(0, "INSERT INTO scans VALUES (2)"));
            assertThat(assertFails("58000", () -> cluster.execute(2, "DELETE FROM scans")))
                    .contains("two racks");
            assertThat(cluster.query(4, "TABLE scans")).containsExactly("1");

            cluster.resume(1, 3, 5);
            cluster.execute(0, "INSERT INTO scans VALUES (3)");
            assertThat(cluster.query(0, "TABLE scans")).containsExactlyInAnyOrder("1", "3");
        }
    }

    @Test
    void aWriteWhileBothVotersOfARackAreDownOutlastsTheOtherRack() throws Exception {
        try (TestCluster cluster = TestCluster.create(6, "512m")) {
            start(cluster);
            cluster.kill(1, 3);
            cluster.execute(0, "INSERT INTO scans VALUES (2)");

            cluster.kill(0, 2, 4, 5);
            List.of(0, 2, 4).forEach(cluster::wipe);
            // The catalog may still list six voters, of which reads need four.
            cluster.local().start(List.of(2));
            cluster.local().start(List.of(0, 1, 3, 5), true);
            cluster.restart();
            assertThat(cluster.query(5, "TABLE scans")).containsExactlyInAnyOrder("1", "2");
        }
    }

    private static void start(TestCluster cluster) throws SQLException {
        cluster.local().inRacks(List.of("a", "b")).start();
        cluster.execute(
                0, "CREATE TABLE scans (x INTEGER) PARTITION BY HASH (x) PARTITIONS 1", "INSERT INTO scans VALUES (1)");
    }
}
