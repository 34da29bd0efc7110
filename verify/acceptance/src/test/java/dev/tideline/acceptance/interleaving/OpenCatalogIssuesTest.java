package dev.tideline.acceptance.interleaving;

import static dev.tideline.acceptance.interleaving.DefinitionRacesTest.failure;
import static dev.tideline.acceptance.interleaving.DefinitionRacesTest.run;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tideline.acceptance.KnownIssue;
import dev.tideline.acceptance.TestCluster;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** The open bugs of definitions and locks. */
class OpenCatalogIssuesTest {
    @AutoClose
    private static final TestCluster CLUSTER = TestCluster.start(1, "1g");

    @Test
    void aPrintedViewHasTheWholeRowsThatTheViewHas() throws SQLException {
        CLUSTER.execute(
                0,
                "CREATE TABLE a AS SELECT 1 AS x; CREATE TABLE b AS SELECT 2 AS y",
                "CREATE VIEW pairs AS SELECT j.x, j.y FROM (a JOIN b ON to_jsonb(a) ->> 'later' IS NULL) j",
                "ALTER TABLE a ADD later int DEFAULT 3");
        String printed =
                CLUSTER.query(0, "SELECT pg_get_viewdef('pairs'::regclass)").getFirst();
        assertThat(CLUSTER.query(0, printed)).as("rows of the printed view").isEqualTo(CLUSTER.query(0, "TABLE pairs"));
    }

    @Test
    void aPrintedJoinTakesNoNameFromItsNeighbours() throws SQLException {
        String view = "CREATE VIEW %s AS SELECT (SELECT sum(j.id) FROM near%s, (grown e JOIN generate_series(1, %s) s"
                + " ON s = id AND s = %s AND to_jsonb(e) IS NOT NULL) j) FROM far";
        CLUSTER.execute(
                0,
                "CREATE TABLE grown AS SELECT generate_series(1, 3) AS id",
                "CREATE TABLE near AS SELECT generate_series(1, 2) AS z, 3 AS top; CREATE TABLE far AS SELECT 3 AS z",
                view.formatted("bare", "", "3", "z"),
                view.formatted("qualified", " far", "3", "far.z"),
                view.formatted("sideways", "", "top", "far.z"),
                view.formatted("both_ways", "", "top", "z"),
                "ALTER TABLE grown ADD later int");
        for (String name : List.of("bare", "qualified", "sideways", "both_ways")) {
            assertThat(CLUSTER.query(0, printed(name))).as(name).containsExactly("6");
        }
    }

    private static String printed(String view) throws SQLException {
        return CLUSTER.query(0, "SELECT pg_get_viewdef('" + view + "'::regclass)")
                .getFirst();
    }

    @Test
    void oneWhoseWholeRowCannotBeSpelledDoesNotRun() throws SQLException {
        CLUSTER.execute(
                0,
                "CREATE TABLE twice AS SELECT 1 AS x, 2 AS y",
                "CREATE VIEW unspelled AS SELECT whole FROM (SELECT *, to_jsonb(t) AS whole FROM twice t (z, z)) s",
                "ALTER TABLE twice ADD later int DEFAULT 3");
        String printed =
                CLUSTER.query(0, "SELECT pg_get_viewdef('unspelled'::regclass)").getFirst();
        TestCluster.assertFails("42703", () -> CLUSTER.query(0, printed));
    }

    @Test
    @KnownIssue(name = "readers-dump-locks-the-owner-out", failsWith = "the grants that a reader would dump")
    void aReaderSeesTheGrantsThatADumpNeeds() throws SQLException {
        CLUSTER.execute(
                0,
                "CREATE USER clerk; CREATE USER nightly IN ROLE reader",
                "CREATE TABLE books (n int); GRANT SELECT ON books TO clerk, nightly");
        try (Connection reader = CLUSTER.connect(0)) {
            run(reader, "SET ROLE nightly");
            assertThat(TestCluster.query(reader, "SELECT relacl FROM pg_class WHERE relname = 'books'")
                            .getFirst())
                    .as("the grants that a reader would dump")
                    .contains("clerk=");
        }
    }

    @Test
    void aWriteWaitsForALockOnATableThatItReads() throws SQLException {
        CLUSTER.execute(0, "CREATE TABLE source AS SELECT 1 AS n; CREATE TABLE target (n int)");
        try (Connection holder = CLUSTER.connect(0);
                Connection writer = CLUSTER.connect(0)) {
            run(holder, "BEGIN", "LOCK source IN ACCESS EXCLUSIVE MODE");
            assertThat(failure(writer, "SET lock_timeout = '1s'", "INSERT INTO target SELECT n FROM source"))
                    .as("the write beside the lock")
                    .contains("55P03");
        }
    }
}
