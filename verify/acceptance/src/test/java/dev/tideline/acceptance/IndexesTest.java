package dev.tideline.acceptance;

import static dev.tideline.acceptance.TestCluster.assertFails;
import static org.assertj.core.api.Assertions.assertThat;

import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** What {@code indexes.sql} cannot ask of PostgreSQL. */
class IndexesTest extends SharedCluster {
    @Test
    void upkeepIndexesOldSegmentsAndBringsBackNoDeletedRow() throws SQLException {
        CLUSTER.execute(0, """
                CREATE TABLE parcels PARTITION BY HASH (id) PARTITIONS 2 AS
                SELECT n AS id, 'T' || n % 100003 AS tracking FROM generate_series(1, 300000) s(n)""", "DELETE FROM parcels WHERE id = 100010");
        awaitRows("SELECT to_compact FROM system.storage WHERE table_name = 'parcels'", "0");
        String segments = "SELECT DISTINCT segment FROM system.replicas WHERE table_name = 'parcels'";
        List<String> before = CLUSTER.query(0, segments);

        CLUSTER.execute(0, "CREATE INDEX ON parcels (tracking)");
        awaitRows(
                "SELECT index_name, column_names, segments_to_index FROM system.indexes WHERE table_name = 'parcels'",
                "parcels_tracking_idx|tracking|0");

        assertThat(CLUSTER.query(0, segments)).hasSameSizeAs(before).doesNotContainAnyElementsOf(before);
        try (Connection connection = CLUSTER.connect(1);
                PreparedStatement search =
                        connection.prepareStatement("SELECT id FROM parcels WHERE tracking = ? ORDER BY id")) {
            search.setString(1, "T7");
            assertThat(TestCluster.rows(search.executeQuery())).containsExactly("7", "200013");
        }
    }

    @Test
    void aTableHasFewIndexedColumns() throws SQLException {
        String columns =
                IntStream.rangeClosed(1, 17).mapToObj(number -> "c" + number).collect(Collectors.joining(", "));
        CLUSTER.execute(0, "CREATE TABLE wide (" + columns.replace(",", " int,") + " int)");
        assertFails("53200", () -> CLUSTER.execute(0, "CREATE INDEX ON wide (" + columns + ")"));
        CLUSTER.execute(0, "BEGIN", "CREATE INDEX ON wide (c1)", "ROLLBACK");
        assertThat(CLUSTER.query(0, "SELECT index_name FROM system.indexes WHERE table_name = 'wide'"))
                .isEmpty();
    }
}
