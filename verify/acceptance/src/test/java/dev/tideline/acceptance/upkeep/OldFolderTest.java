package dev.tideline.acceptance.upkeep;

import static dev.tideline.acceptance.TestCluster.assertFails;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tideline.acceptance.Finished;
import dev.tideline.acceptance.TestCluster;
import dev.tideline.cli.client.Connections;
import dev.tideline.columns.wire.Versions;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * A crashed cluster's folders open in place: those that build 43ed0e0 wrote in disk format 2, and those of 82c65289,
 * 63e37806, 55de217c, 0171020f, b35764360 and this release in format 3. The script beside the archives says what is in them: what is named "early" is in the catalog's snapshot, and "late" in the log after it.
 *
 * <p>Another, by 82c65289, holds only {@code CREATE TABLE figures AS SELECT 0.5 AS figure}.
 *
 * <p>Never write an archive again with a later build. A new format gets an archive of its own.
 */
class OldFolderTest {
    private static final Path ARCHIVES = Path.of("src/test/resources/formats");
    private static final List<String> AGES = List.of("early", "late");

    private static final String ROWS_WRITTEN = """
            SELECT n, n % 3 = 0, n % 100, CASE WHEN n % 7 > 0 THEN n * n END, n * 0.25, n * 12345678901234567.0625, (n % 8 * 0.5)::real,
                sqrt(n % 50), 'label-' || n % 5, 'note é ' || n, DATE '2026-01-01' + (n % 400)::int,
                TIMESTAMP '2026-01-01' + n * INTERVAL '1 minute', n % 9 * INTERVAL '1 day 1 second'
            FROM generate_series(1, 1000) AS numbers (n) ORDER BY n""";

    @ParameterizedTest
    @CsvSource({
        "folder-2.tar.xz, 8750",
        "folder-3.tar.xz, 8850",
        "folder-3-revision-4.tar.xz, 10850",
        "folder-3-revision-8.tar.xz, 10950",
        "folder-3-revision-12.tar.xz, 10400",
        "folder-3-revision-13.tar.xz, 21101",
        "folder-3-revision-14.tar.xz, 21201"
    })
    void itOpensWithAllThatWasInItThoughTheFirstStartCrashes(String archive, int portInArchive) throws Exception {
        try (TestCluster cluster = TestCluster.createAt(portInArchive, 5, "768m")) {
            int revision = archive.contains("revision") ? Integer.parseInt(archive.replaceAll(".*-|\\..*", "")) : 0;
            unpack(archive, cluster);
            crashWhileStarting(cluster);
            cluster.restart();
            if (revision >= 7) {
                assertHistoryLakesAndMaterializedViews(cluster);
            }
            for (String age : AGES) {
                if (revision >= 13) {
                    StoredFeatures.assertKept(cluster, age, revision);
                }
                if (revision >= 12) {
                    assertOwnersAndZeros(cluster, age);
                    assertNamesAndDroppedSources(cluster, age, revision);
                    assertRepeatsTakeNothing(cluster, age, revision);
                }
                assertRows(cluster, age);
                assertDefinitions(cluster, age);
                assertViewKeepsItsTypes(cluster, age, archive);
                assertUser(cluster, age);
                if (revision >= 5) {
                    assertMomentsScalesAndChecksums(cluster, age, revision);
                }
                if (revision >= 6) {
                    assertCorrectionsAlterationsAndGrants(cluster, age);
                }
            }
            assertThat(cluster.query(1, "SELECT table_name FROM system.tables WHERE table_name NOT LIKE '%.audit'"))
                    .containsExactlyInAnyOrder("early", "early_copy", "late", "late_copy", "ticks");
            assertThat(cluster.query(1, "SELECT name FROM system.aggregates"))
                    .containsExactlyInAnyOrder("early_mean", "late_mean");
            cluster.execute(2, "SET tideline.load_id = 'new'", "INSERT INTO ticks VALUES (-1)");
            assertTicks(cluster, 3);
            assertOldIdsAreRefusedToAnyUser(cluster, revision);
            if (revision < 6) {
                assertOldWritersKeepTheirPowers(cluster);
            }

            // Each log now has entries of both formats. An empty disk is sent them, and an old one replays them.
            cluster.kill(3, 4);
            cluster.wipe(4);
            cluster.restart();
            for (int node : List.of(3, 4)) {
                assertTicks(cluster, node);
            }
        }
    }

    @Test
    void aTableThatAnEarlierBuildMadeFromAQueryRoundsNothing() throws Exception {
        try (TestCluster cluster = TestCluster.createAt(10950, 5, "768m")) {
            unpack("folder-3-figures.tar.xz", cluster);
            cluster.restart();
            assertFails("22003", () -> cluster.execute(0, "INSERT INTO figures VALUES (0.25)"));
            cluster.execute(1, "ALTER TABLE figures ALTER figure TYPE DECIMAL(1,1)");
            // A later start must not mark it again.
            cluster.kill(2);
            cluster.restart();
            cluster.execute(2, "INSERT INTO figures VALUES (0.25)");
            assertThat(cluster.query(0, "SELECT figure FROM figures")).containsExactlyInAnyOrder("0.5", "0.3");
        }
    }

    /** Until revision 13, one id could serve the tables of both ages. */
    private static String setId(String id, String age, int revision) {
        return "SET tideline.load_id = '" + (revision < 13 ? id : age + " " + id) + "'";
    }

    /** The rows that an id saved before revision 13 cannot be compared. */
    private static void repeat(TestCluster cluster, int revision, String... statements) throws SQLException {
        if (revision < 13) {
            assertFails("23505", () -> cluster.execute(0, statements));
        } else {
            cluster.execute(0, statements);
        }
    }

    private static void assertRepeatsTakeNothing(TestCluster cluster, String age, int revision) throws SQLException {
        String schema = age + "_loads";
        repeat(cluster, revision, setId("three", age, revision), "INSERT INTO " + schema + ".kept VALUES (3)");
        if (revision >= 13) {
            String emptied = "INSERT INTO " + schema + ".emptied VALUES (1)";
            assertFails("23505", () -> cluster.execute(0, setId("emptied", age, revision), emptied));
        }
        assertThat(cluster.query(1, "TABLE " + schema + ".kept")).containsExactlyInAnyOrder("2", "3");
        String drop = "BEGIN; DROP TABLE IF EXISTS " + schema + ".inbox; COMMIT";
        assertFails("55000", () -> cluster.execute(0, "SET tideline.load_id = 'missed'", drop));
        assertThat(cluster.query(1, "TABLE " + schema + ".inbox")).containsExactly("1");
        cluster.execute(0, "DROP SCHEMA " + schema + " CASCADE");
    }

    private static void unpack(String archive, TestCluster cluster) {
        Finished unpacked = Finished.run(
                "",
                "tar",
                "-xf",
                ARCHIVES.resolve(archive).toString(),
                "-C",
                cluster.directory().toString());
        assertThat(unpacked.exitCode()).as(unpacked.errors()).isZero();
        cluster.local().secure();
        Path disks = cluster.directory().resolve("disks");
        if (Files.exists(disks)) {
            cluster.local().addDisks(List.of(disks));
        }
    }

    /** Two nodes are killed as soon as one has marked its folder. The others have not begun. */
    private static void crashWhileStarting(TestCluster cluster) throws InterruptedException {
        var starting = CompletableFuture.runAsync(() -> cluster.restart(0, 1));
        Path mark = cluster.local().dataDirectory(0).resolve("format-" + Versions.DISK);
        while (!starting.isDone()
                && !(Files.exists(mark) && cluster.local().process(1).isPresent())) {
            Thread.sleep(5);
        }
        cluster.kill(0, 1);
        starting.exceptionally(_ -> null).join();
        assertThat(mark).exists();
        assertThat(mark.resolveSibling("format-2"))
                .as("the mark that would let the old build back in")
                .doesNotExist();
    }

    private static void assertRows(TestCluster cluster, String table) throws SQLException {
        List<String> rows = cluster.query(0, "SELECT * FROM " + table + " ORDER BY id");
        assertThat(rows.getFirst()).isEqualTo("0" + "|NULL".repeat(12));
        assertThat(rows.subList(1, rows.size())).hasSize(1000).isEqualTo(cluster.query(0, ROWS_WRITTEN));
        // These depend on the old statistics, and on rows being hashed to the same partitions.
        assertThat(cluster.query(0, "SELECT note FROM " + table + " WHERE id IN (3, 777, 1000) ORDER BY id"))
                .containsExactly("note é 3", "note é 777", "note é 1000");
        assertThat(cluster.query(
                        0, "SELECT id FROM " + table + " WHERE wide > 12345678901234567062 AND note >= 'note é 1'"))
                .containsExactly("1000");
        assertThat(cluster.query(0, "SELECT count(*) FROM " + table + "_copy JOIN " + table + " USING (id, note)"))
                .containsExactly("9");
    }

    private static void assertDefinitions(TestCluster cluster, String age) throws SQLException {
        assertThat(cluster.query(1, "SELECT mean FROM " + age + "_view WHERE label = 'label-0'"))
                .containsExactly("167.0833");
        assertThat(cluster.query(1, "SELECT n FROM " + age + "_long")).containsExactly("300000");
        String[] totals = cluster.query(1, "SELECT total, average FROM " + age + "_totals")
                .getFirst()
                .split("\\|");
        assertThat(totals[0]).isEqualTo("500500");
        assertThat(new BigDecimal(totals[1])).isEqualByComparingTo("500");
        assertFails("42P01", () -> cluster.query(1, "SELECT * FROM " + age + "_dropped_view"));
        assertFails("2BP01", () -> cluster.execute(1, "DROP TABLE " + age));
        assertFails("23502", () -> cluster.execute(1, "INSERT INTO " + age + " (flag) VALUES (true)"));
        assertFails(
                "22001", () -> cluster.execute(1, "INSERT INTO " + age + " (id, label) VALUES (1, repeat('x', 13))"));
    }

    private static void assertViewKeepsItsTypes(TestCluster cluster, String age, String archive) throws SQLException {
        String types =
                "SELECT kind FROM system.columns WHERE table_name = '" + age + "_totals' ORDER BY ordinal_position";
        boolean isOfFormat2 = archive.startsWith("folder-2");
        assertThat(cluster.query(0, types))
                .isEqualTo(
                        isOfFormat2
                                ? List.of("BIGINT", "DOUBLE")
                                : List.of("DECIMAL", archive.contains("revision") ? "NUMERIC" : "DECIMAL"));
        assertThat(cluster.query(0, "SELECT total / 8 * 8 = total, average FROM " + age + "_totals"))
                .containsExactly(isOfFormat2 ? "f|500" : "t|500.000000000000000000");
        cluster.execute(
                0,
                "CREATE OR REPLACE VIEW " + age + "_totals AS SELECT sum(id) AS total, avg(id) AS average FROM " + age);
        assertThat(cluster.query(0, types)).containsExactly("DECIMAL", "NUMERIC");
    }

    private static void assertMomentsScalesAndChecksums(TestCluster cluster, String age, int revision)
            throws SQLException {
        String table = age + "_moments";
        repeat(
                cluster,
                revision,
                setId("moments", age, revision),
                "INSERT INTO " + table + " VALUES ('2026-06-01 11:00+00', 0.25)");
        assertThat(cluster.query(0, "SELECT at AT TIME ZONE 'UTC', figure FROM " + table + " ORDER BY at"))
                .containsExactly("2026-06-01 10:00:00|0.5", "2026-06-01 11:00:00|0.3");
        assertThat(cluster.query(0, "SELECT figure FROM " + age + "_noon")).containsExactly("0.5");
        cluster.execute(0, "DROP TABLE " + table + " CASCADE");

        // A repeat, only while values of every type have the checksums that they had.
        repeat(
                cluster,
                revision,
                "SET tideline.load_id = '" + age + "'",
                "INSERT INTO %s SELECT * FROM %<s WHERE id > 0".formatted(age));
        assertThat(cluster.query(0, "SELECT count(*) FROM " + age)).containsExactly("1001");
    }

    private static void assertCorrectionsAlterationsAndGrants(TestCluster cluster, String age) throws SQLException {
        String table = age + "_schema.kept";
        assertThat(cluster.query(0, "SELECT count(*), sum(small), count(*) FILTER (WHERE added = 'old') FROM " + table))
                .containsExactly("990|495005.0|980");
        assertThat(cluster.query(1, "SELECT * FROM " + table + " WHERE code = md5('101')::uuid"))
                .containsExactly(
                        "101|101.5|10:01:41|38b3eff8-baf5-6627-478e-c76a704e9b52|\\x00ff|{101,NULL}|{\"n\": 101}|{\"a\":  1}|new");
        assertThat(cluster.query(2, "SELECT id FROM " + table + " WHERE id IN (100, 777)"))
                .containsExactly("777");
        String url = "postgresql://%s_user:%s%%20password@127.0.0.1:%d/tideline"
                .formatted(age, age, cluster.local().sqlPort(2));
        try (Connection user = Connections.open(url)) {
            assertThat(TestCluster.query(user, "TABLE " + age + "_schema.seen"))
                    .containsExactlyInAnyOrder("1|new", "2|old");
            assertFails("42501", () -> TestCluster.query(user, "TABLE " + table));
        }
        cluster.execute(0, "DROP SCHEMA " + age + "_schema CASCADE");
    }

    private static void assertHistoryLakesAndMaterializedViews(TestCluster cluster) throws Exception {
        String before = cluster.query(0, "TABLE late_lake.before").getFirst();
        assertThat(cluster.query(1, "SELECT sum(n) FROM late_lake.rates AS OF TIMESTAMP '" + before + "'"))
                .containsExactly("55");
        cluster.execute(2, "UNDROP TABLE late_lake.moment");
        assertThat(cluster.query(2, "TABLE late_lake.moment")).containsExactly("1");
        cluster.execute(0, "ALTER SYSTEM SET keep_history = DEFAULT", "ALTER SYSTEM SET resume_within = '0 seconds'");

        Path lake = Path.of("/tmp/tideline-old-folder-lake");
        try {
            Files.createDirectories(lake);
            for (String age : AGES) {
                cluster.execute(0, "COPY (SELECT 7 AS id) TO '%s' (FORMAT parquet)".formatted(lake.resolve(age)));
                assertThat(cluster.query(
                                1, "SELECT * FROM %s_lake.files, %<s_lake.fresh, %<s_lake.stored".formatted(age)))
                        .containsExactly(age.equals("early") ? "7|55|10" : "7|15|10");
                assertThat(cluster.query(
                                1,
                                "SELECT url, grants FROM system.locations WHERE location_name = '" + age + "_bucket'"))
                        .containsExactly("s3://freight/%s|SELECT to %<s_user".formatted(age));
                cluster.execute(0, "DROP SCHEMA " + age + "_lake CASCADE");
            }
        } finally {
            Finished.run("", "rm", "-rf", lake.toString());
        }
    }

    private static void assertOwnersAndZeros(TestCluster cluster, String age) throws SQLException {
        assertThat(cluster.query(0, "SELECT minus::text, plus, count(*) FROM " + age + "_own.zeros GROUP BY 1, 2"))
                .containsExactly("-0|0|2");
        for (String asker : List.of(age.equals("early") ? "late" : "early", age)) {
            String url = "postgresql://%s_user:%<s%%20password@127.0.0.1:%d/tideline"
                    .formatted(asker, cluster.local().sqlPort(2));
            try (Connection user = Connections.open(url);
                    Statement statement = user.createStatement()) {
                String drop = "DROP AGGREGATE " + age + "_owned";
                if (asker.equals(age)) {
                    statement.execute(drop);
                } else {
                    assertFails("42501", () -> statement.execute(drop));
                }
            }
        }
        cluster.execute(0, "DROP SCHEMA " + age + "_own CASCADE");
    }

    private static void assertNamesAndDroppedSources(TestCluster cluster, String age, int revision)
            throws SQLException {
        String schema = age + "_named";
        String path = "SET search_path = " + schema;
        cluster.execute(0, path, "CREATE TABLE source AS SELECT 'later' AS name");
        assertFails(
                revision < 13 ? "55000" : "23505",
                () -> cluster.execute(
                        1,
                        path,
                        setId("empty", age, revision),
                        "BEGIN",
                        "INSERT INTO first TABLE source",
                        "DROP TABLE source",
                        "COMMIT"));
        cluster.execute(0, path, "ALTER TABLE first RENAME TO second", "INSERT INTO second DEFAULT VALUES");
        assertThat(cluster.query(2, "SELECT * FROM %s.second, %<s.names, %<s.source".formatted(schema)))
                .containsExactly("second|%s.second|later".formatted(schema));
        cluster.execute(0, "DROP SCHEMA " + schema + " CASCADE");
    }

    private static void assertUser(TestCluster cluster, String age) throws SQLException {
        String url = "postgresql://%s_user:%s%%20password@127.0.0.1:%d/tideline"
                .formatted(age, age, cluster.local().sqlPort(2));
        try (Connection user = Connections.open(url)) {
            assertThat(TestCluster.query(user, "SELECT roles FROM system.users").getFirst())
                    .contains("reader", "writer");
        }
        assertThat(cluster.query(2, "SELECT user_name FROM system.users"))
                .contains(age + "_user")
                .doesNotContain(age + "_left");
        assertThat(cluster.query(2, "SELECT running_queries FROM system.limits WHERE user_name = '" + age + "_user'"))
                .containsExactly("2");
    }

    private static void assertOldWritersKeepTheirPowers(TestCluster cluster) throws SQLException {
        cluster.execute(
                0, "CREATE TABLE newer (n INTEGER)", "CREATE SCHEMA private", "CREATE TABLE private.newer (n INTEGER)");
        assertThat(cluster.query(0, "TABLE system.old_writers")).containsExactly("early_user", "late_user");
        String url = "postgresql://early_user:early%20password@127.0.0.1:"
                + cluster.local().sqlPort(2) + "/tideline";
        try (Connection user = Connections.open(url);
                Statement statement = user.createStatement()) {
            statement.execute("DROP TABLE early_copy");
            assertFails("42501", () -> statement.execute("INSERT INTO newer VALUES (1)"));
            assertFails("42501", () -> statement.execute("DROP TABLE newer"));
            assertFails("42501", () -> statement.execute("TABLE private.newer"));
            cluster.execute(0, "DROP TABLE newer");
            cluster.execute(0, "REVOKE writer FROM early_user; GRANT writer TO early_user");
            assertFails("42501", () -> statement.execute("DROP TABLE late_copy"));
            assertThat(TestCluster.query(user, "SELECT count(*) FROM late_copy"))
                    .isNotEmpty();
        }
    }

    private static void assertOldIdsAreRefusedToAnyUser(TestCluster cluster, int revision) throws SQLException {
        cluster.execute(
                0,
                "CREATE TABLE fresh (n INTEGER)",
                "INSERT INTO fresh VALUES (0)",
                "CREATE USER newcomer PASSWORD 'p' IN ROLE writer",
                "GRANT INSERT ON ALL TABLES IN SCHEMA public TO newcomer");
        try (Connection newcomer = Connections.open("postgresql://newcomer:p@127.0.0.1:%d/tideline"
                .formatted(cluster.local().sqlPort(2)))) {
            for (String loadId : List.of("early", "tick-1", "tick-4400", "late", "tick-1", "late")) {
                String set = "SET tideline.load_id = '" + loadId + "'";
                String again = set + "; INSERT INTO " + (AGES.contains(loadId) ? loadId : "ticks") + " VALUES (2)";
                TestCluster.assertFails("23505", () -> cluster.execute(2, again));
                TestCluster.assertFails(
                        "23505", () -> newcomer.createStatement().execute(again));
                // The oldest ids cover only tables that were there at the upgrade.
                if (revision < 5) {
                    cluster.execute(1, set, "INSERT INTO fresh VALUES (1)");
                } else {
                    assertFails("55000", () -> cluster.execute(1, set, "INSERT INTO fresh VALUES (1)"));
                }
            }
        }
        assertThat(cluster.query(3, "SELECT sum(n) FROM fresh")).containsExactly(revision < 5 ? "4" : "0");
    }

    /** The old rows, and the one whose load id was new. */
    private static void assertTicks(TestCluster cluster, int node) throws SQLException {
        assertThat(cluster.query(node, "SELECT count(*), count(DISTINCT n), sum(n) FROM ticks"))
                .containsExactly("4401|4401|" + (4400 * 4401 / 2 - 1));
    }
}
