package dev.tideline.acceptance.upkeep;

import static dev.tideline.acceptance.TestCluster.assertFails;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tideline.acceptance.Finished;
import dev.tideline.acceptance.TestCluster;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Constants in the views and defaults of 55de217c. The script {@code write-constants} says what is in the archive. */
class OldConstantsTest {
    private static final int PORT_IN_ARCHIVE = 19400;

    private static TestCluster cluster;

    @BeforeAll
    static void upgrade() throws Exception {
        cluster = TestCluster.createAt(PORT_IN_ARCHIVE, 5, "768m");
        Finished unpacked = Finished.run(
                "",
                "tar",
                "-xf",
                "src/test/resources/formats/constants-8.tar.xz",
                "-C",
                cluster.directory().toString());
        assertThat(unpacked.exitCode()).as(unpacked.errors()).isZero();
        cluster.restart();
    }

    @AfterAll
    static void stop() {
        cluster.close();
    }

    @Test
    void aNameKeepsItsObject() throws SQLException {
        cluster.execute(0, "SET search_path = quay, public", "CREATE TABLE public.seen AS TABLE its_columns");
        cluster.execute(
                0,
                "ALTER TABLE t RENAME TO u; CREATE TABLE t (impostor INT); ALTER SCHEMA quay RENAME TO pier; CREATE SCHEMA quay");
        assertThat(cluster.query(1, "TABLE its_columns UNION ALL TABLE seen")).containsExactly("genuine", "genuine");
        assertThat(cluster.query(1, "INSERT INTO stamped DEFAULT VALUES RETURNING origin"))
                .containsExactly("u");
        assertThat(cluster.query(1, "TABLE of_quay")).containsExactly("pier");
        assertFails("2BP01", () -> cluster.execute(1, "DROP TABLE u"));
    }

    @Test
    void aNameOffTheUsualPathIsFoundBesideItsView() throws SQLException {
        assertThat(cluster.query(2, "TABLE yard.of_crane")).containsExactly("yard.crane");
    }

    @Test
    void viewsMayNameEachOther() throws SQLException {
        cluster.execute(0, "ALTER VIEW ping RENAME TO pang");
        assertThat(cluster.query(2, "SELECT pang.a, pong.a FROM pang, pong")).containsExactly("pong|pang");
        assertThat(cluster.query(2, "SELECT view_name FROM system.old_views WHERE problem IS NULL"))
                .contains("pang", "pong");
    }

    @Test
    void aDefaultWhoseTableIsGoneStopsNoWriteThatGivesItsColumn(@TempDir Path folder) throws Exception {
        cluster.execute(0, "INSERT INTO orphan VALUES (1, 'a')", "INSERT INTO orphan (origin) SELECT 'b'");
        Path file = Files.writeString(folder.resolve("rows.csv"), "n,origin\n3,c\n");
        Finished load = Finished.tideline("load", "--url", cluster.url(0), "orphan", file.toString());
        assertThat(load.exitCode()).as(load.errors()).isZero();
        assertThat(cluster.query(1, "SELECT origin FROM orphan")).containsExactlyInAnyOrder("a", "b", "c");
        cluster.execute(0, "CREATE TABLE gone (impostor INT)");
        assertFails("42P01", () -> cluster.execute(0, "INSERT INTO orphan DEFAULT VALUES"));
    }

    @Test
    void quotedConstantsKeepTheirTypes() throws SQLException {
        assertThat(cluster.query(3, "TABLE rounded")).containsExactly("1.5|1.5|3.3333333333333335");
        assertThat(cluster.query(3, "TABLE joined")).containsExactly("1|{12:00:00,13:00:00}|12:00:00|x1");
    }

    @Test
    void aNameKeepsItsObjectThoughItsSchemaWasClosedAtTheUpgrade() throws SQLException {
        cluster.execute(0, "GRANT USAGE ON SCHEMA closed TO ann", "GRANT SELECT ON closed.safe TO ann");
        assertThat(cluster.query(1, "TABLE of_safe UNION ALL TABLE from_safe"))
                .containsExactly("closed.safe", "closed.safe");
        assertThat(cluster.query(1, "INSERT INTO sealed DEFAULT VALUES RETURNING origin"))
                .containsExactly("closed.safe");
    }

    @Test
    void soDoesABareNameThatNothingElseTiesToThatSchema() throws SQLException {
        cluster.execute(0, "GRANT USAGE ON SCHEMA closed TO ann");
        assertThat(cluster.query(1, "TABLE names_safe")).containsExactly("closed.safe");
        assertThat(cluster.query(1, "INSERT INTO sealed_bare DEFAULT VALUES RETURNING origin"))
                .containsExactly("closed.safe");
    }

    @Test
    void defaultsStillMakeArraysOfVectors() throws SQLException {
        List<String> stored = cluster.query(0, "TABLE vectors");
        assertThat(cluster.query(1, "INSERT INTO vectors DEFAULT VALUES RETURNING *"))
                .isEqualTo(stored);
    }

    @Test
    void soDoViews() throws SQLException {
        assertThat(cluster.query(3, "TABLE of_vectors")).containsExactly("{5,6}|{5,6}|{5,6}|{5,6}|5 6");
    }

    @Test
    void aConstantMayBeJoinedToASubquery() throws SQLException {
        assertThat(cluster.query(3, "TABLE labelled")).containsExactly("Total: 1|{12:00:00}");
    }

    @Test
    void aConstantKeepsItsTypeBesideAFunctionThatReturnsRows() throws SQLException {
        assertThat(cluster.query(3, "TABLE unnested")).containsExactly("{12:00:00}");
    }

    @Test
    void defaultsStoreWhatTheyDid(@TempDir Path folder) throws Exception {
        cluster.execute(
                0,
                "INSERT INTO filled (n) VALUES (2)",
                "CREATE TABLE alike (LIKE filled INCLUDING DEFAULTS)",
                "INSERT INTO alike DEFAULT VALUES");
        Path file = Files.writeString(folder.resolve("rows.csv"), "n\n3\n");
        Finished load = Finished.tideline("load", "--url", cluster.url(0), "filled", file.toString());
        assertThat(load.exitCode()).as(load.errors()).isZero();
        assertThat(cluster.query(1, "SELECT a, b, c FROM filled UNION ALL SELECT a, b, c FROM alike"))
                .hasSize(4)
                .containsOnly("1.5|{12:00:00}|of shifts");
    }

    @Test
    void aDumpHasTheWholeOfAViewThatWasNotKept() throws Exception {
        assertFails("55000", () -> cluster.execute(0, "TABLE listed"));
        Finished dump = Finished.run("", "pg_dump", "-t", "listed", cluster.url(0));
        assertThat(dump.output()).as(dump.errors()).contains("n <= 50;", "FROM public.shifts");
    }

    @Test
    void withdrawnFormsStillAnswer() throws SQLException {
        assertThat(cluster.query(3, "SELECT \"coalesce\" FROM from_zero")).containsExactly("{5,6}");
        assertThat(cluster.query(3, "TABLE outer_grouping")).containsExactly("1|0");
    }
}
