package dev.tideline.acceptance.upkeep;

import static dev.tideline.acceptance.TestCluster.assertFails;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tideline.acceptance.Finished;
import dev.tideline.acceptance.TestCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import org.assertj.core.api.SoftAssertions;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Views and decimal columns that the builds of revisions 0, 1 and 4 saved (43ed0e0, 82c65289 and 63e37806). The script
 * {@code write-definitions}, beside the archives, says what is in them.
 */
class OldDefinitionsTest {
    @ParameterizedTest
    @CsvSource({"0, 3500, ''", "1, 3550, ''", "4, 3600, v36"})
    void viewsKeepTheirAnswersAndOnlyDeclaredScalesRound(int revision, int portInArchive, String lost)
            throws Exception {
        try (TestCluster cluster = TestCluster.createAt(portInArchive, 5, "768m")) {
            String archive = "src/test/resources/formats/definitions-" + revision + ".tar.xz";
            Finished unpacked = Finished.run(
                    "", "tar", "-xf", archive, "-C", cluster.directory().toString());
            assertThat(unpacked.exitCode()).as(unpacked.errors()).isZero();
            cluster.restart();

            List<String> lostViews = lost.isEmpty() ? List.of() : List.of(lost);
            assertThat(cluster.query(0, "SELECT view_name FROM system.old_views WHERE problem IS NOT NULL"))
                    .as("%s", cluster.query(0, "SELECT problem FROM system.old_views WHERE problem IS NOT NULL"))
                    .isEqualTo(lostViews);
            assertOldAnswers(cluster);
            for (String view : lostViews) {
                assertFailsUntilReplaced(cluster, view);
            }
            assertScales(cluster, revision);
            alterAllThatViewsRead(cluster);
            assertOldAnswers(cluster);
        }
    }

    private static void assertOldAnswers(TestCluster cluster) throws SQLException {
        List<String> answers = cluster.query(
                0,
                "SELECT view_name, zone, answer FROM answers JOIN system.old_views USING (view_name) WHERE problem IS NULL");
        assertThat(answers).hasSizeGreaterThan(50);
        SoftAssertions softly = new SoftAssertions();
        try (Connection connection = cluster.connect(1)) {
            for (String answer : answers) {
                String[] parts = answer.split("\\|", 3);
                connection.createStatement().execute("SET TIME ZONE '" + parts[1] + "'");
                softly.assertThat(TestCluster.query(connection, "SELECT * FROM " + parts[0]))
                        .as("%s in %s", parts[0], parts[1])
                        .containsExactlyInAnyOrderElementsOf(parts[2].lines().toList());
            }
        }
        softly.assertAll();
    }

    private static void alterAllThatViewsRead(TestCluster cluster) throws SQLException {
        cluster.execute(0, "CREATE SCHEMA moved");
        for (String table : cluster.query(0, "SELECT table_name FROM system.tables WHERE table_name <> 'answers'")) {
            String column = cluster.query(
                            0,
                            "SELECT column_name FROM system.columns WHERE table_name = '" + table
                                    + "' AND ordinal_position = 1")
                    .getFirst();
            cluster.execute(0, """
                    ALTER TABLE "%1$s" RENAME "%2$s" TO renamed; ALTER TABLE "%1$s" ADD "%2$s" text DEFAULT 'impostor';
                    ALTER TABLE "%1$s" SET SCHEMA moved; CREATE TABLE "%1$s" (impostor int)""".formatted(table, column));
        }
    }

    private static void assertFailsUntilReplaced(TestCluster cluster, String view)
            throws SQLException, IOException, InterruptedException {
        assertFails("55000", () -> cluster.query(2, "SELECT * FROM " + view));
        while (!Files.readString(cluster.local().log(0)).contains("The view \"" + view + "\" could not be kept")) {
            Thread.sleep(20);
        }
        String text = cluster.query(2, "SELECT definition FROM system.views WHERE view_name = '" + view + "'")
                .getFirst();
        cluster.execute(2, "CREATE OR REPLACE VIEW " + view + " AS " + text);
        assertThat(cluster.query(3, "SELECT * FROM " + view))
                .containsExactlyInAnyOrderElementsOf(cluster.query(3, text));
    }

    /** Revision 0 left no trace of whether a query made a table. */
    private static void assertScales(TestCluster cluster, int revision) throws SQLException {
        assertFails("22003", () -> cluster.execute(0, "INSERT INTO inferred VALUES (0.25)"));
        if (revision == 0) {
            assertFails("22003", () -> cluster.execute(0, "INSERT INTO declared VALUES (0.25)"));
            cluster.execute(0, "ALTER TABLE declared ALTER figure TYPE DECIMAL(2,1)");
        }
        for (String table : List.of("declared", "declared_not_null")) {
            cluster.execute(4, "INSERT INTO " + table + " VALUES (0.25)");
            assertThat(cluster.query(0, "SELECT * FROM " + table)).containsExactly("0.3");
        }
    }
}
