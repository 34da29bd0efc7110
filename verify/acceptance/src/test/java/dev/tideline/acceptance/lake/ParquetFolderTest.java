package dev.tideline.acceptance.lake;

import static dev.tideline.acceptance.TestCluster.assertFails;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tideline.acceptance.Finished;
import dev.tideline.acceptance.TestCluster;
import dev.tideline.objects.ObjectStore;
import dev.tideline.stores.S3Server;
import dev.tideline.stores.StoreFront;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Folders on a shared disk, which DuckDB writes and reads too. */
class ParquetFolderTest {
    @TempDir
    static Path lake;

    @AutoClose
    private static TestCluster cluster;

    @AutoClose
    private static Connection duck;

    @BeforeAll
    static void start() throws SQLException {
        cluster = TestCluster.start(5);
        duck = DriverManager.getConnection("jdbc:duckdb:");
        inDuck("""
                CREATE TABLE events AS SELECT k AS id, (k % 97)::INTEGER AS depot, nullif('c' || k % 5, 'c0') AS carrier, (k % 1000 / 4)::DECIMAL(9,2) AS charge,
                    md5(k::TEXT) AS note, DATE '2026-01-01' + (k // 500000)::INTEGER AS day FROM range(2000000) r(k)""");
        inDuck("COPY events TO '@/events' (FORMAT parquet, PARTITION_BY (day))");
        run("CREATE LOCATION lake '@'", "CREATE FOREIGN TABLE events FROM PARQUET '@/events'");
    }

    private static void inDuck(String sql) throws SQLException {
        try (Statement statement = duck.createStatement()) {
            statement.execute(sql.replace("@", lake.toString()));
        }
    }

    private static void write(String file, String query) throws IOException, SQLException {
        Files.createDirectories(lake.resolve(file).getParent());
        inDuck("COPY (%s) TO '@/%s' (FORMAT parquet)".formatted(query, file));
    }

    private static void run(String... statements) throws SQLException {
        runAs("tideline", statements);
    }

    private static void runAs(String user, String... statements) throws SQLException {
        try (Connection connection =
                        DriverManager.getConnection("jdbc:" + cluster.url(0).replace("tideline@", ""), user, "word");
                Statement statement = connection.createStatement()) {
            for (String sql : statements) {
                statement.execute(sql.replace("@", lake.toString()));
            }
        }
    }

    private static void locate(S3Server s3, String name, String path) throws SQLException {
        run(
                "CREATE LOCATION %s 's3://freight/%s' OPTIONS (endpoint '%s', region '%s', access_key '%s', secret_key '%s')"
                        .formatted(
                                name, path, s3.endpoint(), S3Server.REGION, S3Server.ACCESS_KEY, S3Server.SECRET_KEY));
    }

    private static ObjectStore withPartition(S3Server s3, String root) throws IOException, SQLException {
        write("for-bucket.parquet", "SELECT 1 AS x");
        ObjectStore store = ObjectStore.open(s3.address(root));
        store.put("t/day=1/a.parquet", Files.readAllBytes(lake.resolve("for-bucket.parquet")));
        return store;
    }

    @Test
    void aBareNumericKeepsEveryDigit() throws Exception {
        write(
                "bare/rate=0.125/a.parquet",
                "SELECT 1.25::DECIMAL(10,2) AS fixed, '0.000123' AS spelled UNION ALL SELECT 3, '7'");
        run("CREATE FOREIGN TABLE bare (fixed NUMERIC, spelled NUMERIC, rate NUMERIC) FROM PARQUET '@/bare'");
        assertThat(cluster.query(0, "SELECT * FROM bare ORDER BY 1"))
                .containsExactly("1.25|0.000123|0.125", "3|7|0.125");
        assertThat(cluster.query(0, "SELECT spelled FROM bare WHERE fixed BETWEEN 1.2 AND 1.3 AND rate > 0.1"))
                .containsExactly("0.000123");
        write("bare_lists/a.parquet", "SELECT [1.25, NULL, 0.5]::DECIMAL(10,2)[] AS fixed, [3] AS whole");
        run("CREATE FOREIGN TABLE bare_lists (fixed NUMERIC[], whole NUMERIC[]) FROM PARQUET '@/bare_lists'");
        assertThat(cluster.query(0, "SELECT fixed[1], fixed[2], fixed[3] = 0.5, whole FROM bare_lists"))
                .containsExactly("1.25|NULL|t|{3}");
    }

    @Test
    void onlyALogStopsAPartitionInABucket(@TempDir Path folder) throws Exception {
        try (S3Server s3 = new S3Server(folder)) {
            ObjectStore store = withPartition(s3, "logs");
            store.put("t/metadata/deeper/v1.metadata.json", new byte[1]);
            store.put("t/metadata/notes.json", new byte[1]);
            locate(s3, "logs", "logs");
            run("CREATE FOREIGN TABLE in_bucket FROM PARQUET 's3://freight/logs/t/day=1'");
            for (String log : List.of("t/metadata/v1.metadata.json", "_delta_log/0.json")) {
                store.put(log, new byte[1]);
                assertThatThrownBy(() -> run("SELECT * FROM in_bucket")).hasMessageContaining("Only the log");
                store.delete(log);
            }
        }
    }

    @Test
    void soDoesALogAboveTheLocation(@TempDir Path folder) throws Exception {
        try (S3Server s3 = new S3Server(folder)) {
            withPartition(s3, "delta").put("t/_delta_log/0.json", new byte[1]);
            locate(s3, "one_day", "delta/t/day=1");

            assertThatThrownBy(() -> run("CREATE FOREIGN TABLE rooted FROM PARQUET 's3://freight/delta/t/day=1'"))
                    .hasMessageContaining("Only the log");
        }
    }

    @Test
    void keysThatAreConfinedToAPlainLocationReadIt(@TempDir Path folder) throws Exception {
        try (S3Server s3 = new S3Server(folder)) {
            withPartition(s3, "confined");
            confineToPartition(s3, "confined");
            run(
                    "ALTER LOCATION confined OPTIONS (plain 'true')",
                    "ALTER LOCATION confined OPTIONS (region '%s')".formatted(S3Server.REGION),
                    "CREATE FOREIGN TABLE confined FROM PARQUET 's3://freight/confined/t/day=1'");

            assertThat(cluster.query(0, "TABLE confined")).containsExactly("1");
            assertThat(cluster.query(0, "SELECT location_name FROM system.locations WHERE plain"))
                    .containsExactly("confined");
            run("ALTER LOCATION confined OPTIONS (plain 'false')");
            assertFails("0A000", () -> run("TABLE confined"));
            assertFails("22P02", () -> run("ALTER LOCATION confined OPTIONS (plain 'perhaps')"));
            s3.front().heal();
            assertFails("42501", () -> run("CREATE FOREIGN TABLE wider FROM PARQUET 's3://freight/confined/t'"));
        }
    }

    @Test
    void aLogThatTheKeysMayNotListStopsAPartition(@TempDir Path folder) throws Exception {
        try (S3Server s3 = new S3Server(folder)) {
            withPartition(s3, "hidden").put("t/_delta_log/0.json", new byte[1]);
            confineToPartition(s3, "hidden");

            assertThatThrownBy(() -> run("CREATE FOREIGN TABLE hidden FROM PARQUET 's3://freight/hidden/t/day=1'"))
                    .hasMessageContaining("cannot be ruled out");
        }
    }

    private static void confineToPartition(S3Server s3, String root) throws SQLException {
        s3.front().follow((_, request) -> request.contains("day") ? StoreFront.Fate.SERVED : StoreFront.Fate.DENIED);
        locate(s3, root, root + "/t/day=1");
    }

    @Test
    void answersAreDuckDbsWhileANodeIsPausedAndAnotherDead() throws SQLException {
        cluster.kill(3);
        cluster.pause(4);
        try {
            for (String sql : List.of(
                    "SELECT count(*), min(id), max(id), count(carrier) FROM events",
                    "SELECT day, carrier, sum(charge), count(DISTINCT depot) FROM events GROUP BY 1, 2",
                    "SELECT * FROM events WHERE day = '2026-01-03' AND note LIKE 'abc%'",
                    "SELECT id FROM events ORDER BY note DESC LIMIT 5",
                    "SELECT id FROM events ORDER BY id DESC LIMIT 5",
                    "SELECT count(*) FROM (SELECT note FROM events LIMIT 7) few",
                    "SELECT count(*), sum(a.charge) FROM events a JOIN events b ON a.id = b.id + 1 AND a.depot > b.depot",
                    "SELECT count(*) FROM events WHERE depot IN (SELECT depot FROM events WHERE id < 3)",
                    "SELECT depot FROM events GROUP BY depot HAVING sum(charge) > 2574700",
                    "SELECT least(count(DISTINCT r), 1990000) FROM (SELECT random() AS r FROM events) d")) {
                assertThat(cluster.query(1, sql))
                        .as(sql)
                        .isNotEmpty()
                        .containsExactlyInAnyOrderElementsOf(TestCluster.query(duck, sql));
            }
        } finally {
            cluster.resume(4);
            cluster.restart(3);
        }
    }

    @Test
    void aDateDropsNoTimeOfDay() throws Exception {
        write(
                "days/day=2026-01-01/a.parquet",
                "SELECT '2026-01-02 00:00' AS midnight, '2026-01-02 10:30' AS later, ['2026-01-02 10:30'] AS list");
        run(
                "CREATE FOREIGN TABLE days (day DATE, midnight DATE, later DATE, list DATE[]) FROM PARQUET '@/days'",
                "CREATE FOREIGN TABLE times (later TIMESTAMP) FROM PARQUET '@/days'");

        assertThat(cluster.query(0, "SELECT day, midnight FROM days")).containsExactly("2026-01-01|2026-01-02");
        assertThat(cluster.query(0, "TABLE times")).containsExactly("2026-01-02 10:30:00");
        assertFails("22008", () -> run("SELECT later FROM days"));
        assertFails("22008", () -> run("SELECT list FROM days"));
        write("days/day=2026-01-01 10%3A30/a.parquet", "SELECT 1 AS other");
        assertFails("22008", () -> run("SELECT day FROM days"));
    }

    @Test
    void aNameThatGrowsInLowerCaseKeepsItsValues() throws Exception {
        write("provinces/a.parquet", "SELECT 'Ankara' AS \"İl\"");
        run("CREATE FOREIGN TABLE provinces FROM PARQUET '@/provinces'");
        assertThat(cluster.query(0, "TABLE provinces")).containsExactly("Ankara");
        assertFails("0A000", () -> run("COPY (SELECT ARRAY[1] AS \"a.b\") TO '@/dotted' (FORMAT parquet)"));
    }

    @Test
    void namesThatDifferInLowerCaseAreTwoColumns() throws Exception {
        write("dotless/a.parquet", "SELECT 1 AS kir");
        write("dotless/b.parquet", "SELECT 2 AS \"kır\"");
        run("CREATE FOREIGN TABLE dotless FROM PARQUET '@/dotless'");
        assertThat(cluster.query(0, "SELECT sum(kir), sum(\"kır\") FROM dotless"))
                .containsExactly("1|2");
    }

    @Test
    void filesMayComeAndDifferButNoValueIsChanged() throws Exception {
        write("growing/code=007/a.parquet", "SELECT 1 AS Id, NULL AS note, 1.5::DECIMAL(4,1) AS price");
        write("growing/code=12/b.parquet", "SELECT 'x' AS note, 5000000000 AS id");
        Files.createFile(lake.resolve("growing/_SUCCESS"));
        run("CREATE FOREIGN TABLE growing FROM PARQUET '@/growing'", "CREATE VIEW grown AS TABLE growing");
        assertThat(cluster.query(0, "TABLE grown")).containsExactlyInAnyOrder("1|NULL|1.5|007", "5000000000|x|NULL|12");
        write("growing/c.parquet", "SELECT 3 AS id, 1.25 AS price");
        assertThat(cluster.query(0, "SELECT id FROM grown WHERE code IS NULL")).containsExactly("3");
        assertThat(assertFails("22003", () -> cluster.query(0, "TABLE grown"))).contains("c.parquet", "price");
        write("growing/c.parquet", "SELECT 0.5::DOUBLE AS id");
        assertThat(assertFails("42804", () -> cluster.query(0, "TABLE grown"))).contains("c.parquet");
        Files.writeString(lake.resolve("growing/c.parquet"), "id,note\n1,a file of another kind\n");
        assertThat(assertFails("22P04", () -> cluster.query(0, "TABLE grown"))).contains("c.parquet");
        assertFails("42703", () -> run("CREATE FOREIGN TABLE typo (idd bigint) FROM PARQUET '@/events'"));
        assertFails("55000", () -> run("CREATE FOREIGN TABLE typo FROM PARQUET '@/eventz'"));
    }

    @Test
    void aFileThatChangesUnderAQueryIsAnError() throws Exception {
        write("changing.parquet", "SELECT k AS a, k AS b FROM range(10) r(k)");
        run("CREATE FOREIGN TABLE changing FROM PARQUET '@/changing.parquet'");
        try (Connection block = cluster.connect(0);
                Statement statement = block.createStatement()) {
            statement.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT sum(a) FROM changing");
            write("changing.parquet", "SELECT k + 1 AS a, k + 1 AS b FROM range(10) r(k)");
            assertThat(assertFails("40001", () -> statement.execute("SELECT sum(b) FROM changing")))
                    .contains("changing.parquet");
        }
        assertThat(cluster.query(0, "SELECT sum(a), sum(b) FROM changing")).containsExactly("55|55");
    }

    @Test
    void aCopyHasEachRowOnceThoughTasksFail() throws Exception {
        run("SET tideline.task_failure_rate = 0.4", "COPY events TO '@/out' (FORMAT parquet)");
        String copy = "FROM '" + lake + "/out/*.parquet'";
        assertThat(TestCluster.query(
                        duck,
                        "SELECT count(*) FROM ((%1$s EXCEPT ALL FROM events) UNION ALL (FROM events EXCEPT ALL %1$s))"
                                .formatted(copy)))
                .containsExactly("0");
        assertThat(lake.resolve("out").toFile().list())
                .hasSizeGreaterThan(5)
                .allMatch(name -> name.matches("_SUCCESS|part-.*parquet"));
        assertFails("55000", () -> run("COPY events TO '@/out' (FORMAT parquet)"));
        assertFails(
                "22012", () -> run("COPY (SELECT 1 / (id - 1900000) AS q FROM events) TO '@/failed' (FORMAT parquet)"));
        run(
                "COPY (SELECT * FROM events WHERE id < 0) TO '@/failed' (FORMAT parquet)",
                "CREATE FOREIGN TABLE empty FROM PARQUET '@/failed'");
        assertThat(cluster.query(0, "SELECT count(note) FROM empty")).containsExactly("0");
    }

    @Test
    void everyTypeComesBackAsItLeft() throws SQLException {
        String columns = """
                (b boolean, s smallint, r real, d double precision, w decimal(30,4), n decimal(4,2), t time, m timestamptz, i interval,
                    u uuid, y bytea, j jsonb, "a b" text[], days date[])""";
        run(
                "CREATE TABLE kinds " + columns,
                """
                INSERT INTO kinds VALUES (true, -3, 0.1, 'NaN', -12345678901234567890.5, 1.50, '23:59:59.999999', '1500-01-01 10:00+02', '-1 month 2 seconds',
                    'fb9e7c1a-52d4-4f0e-9a31-7c5d2e8f6a10', '\\x00ff', '{"a": [1]}', '{é,NULL,""}', '{}')""",
                "INSERT INTO kinds DEFAULT VALUES",
                "COPY kinds TO '@/kinds' (FORMAT parquet)",
                "CREATE FOREIGN TABLE kinds_back " + columns + " FROM PARQUET '@/kinds'");
        assertFails("22003", () -> run("COPY (SELECT TIME '24:00' AS t) TO '@/midnight' (FORMAT parquet)"));
        assertThat(cluster.query(0, "TABLE kinds_back"))
                .containsExactlyInAnyOrderElementsOf(cluster.query(0, "TABLE kinds"));
    }

    @Test
    void aStructsFieldsHaveTheirTypes() throws IOException, SQLException {
        write("parcels/a.parquet", """
                SELECT k AS id, CASE WHEN k % 9 > 0 THEN {kg: (k / 4)::DECIMAL(5,2), "To": {city: 'c"' || k % 3, due: DATE '2026-01-01' + k::INTEGER},
                    "order": k::INTEGER, hops: [k, NULL], ratio: k / 7} END AS detail FROM range(20) r(k)""");
        write(
                "parcels/b.parquet",
                "SELECT 99 AS id, {\"order\": 1::BIGINT << 40, fragile: true, \"To\": NULL::STRUCT(city TEXT)} AS detail");
        inDuck("CREATE VIEW parcels AS FROM read_parquet('@/parcels/*', union_by_name = true)");
        run(
                "CREATE FOREIGN TABLE parcels FROM PARQUET '@/parcels'",
                "CREATE TABLE own_parcels AS SELECT * FROM parcels",
                "CREATE VIEW seen_parcels AS SELECT id, detail FROM own_parcels");
        assertThat(Finished.tideline(
                                "load",
                                "--url",
                                cluster.url(0),
                                "--create",
                                "loaded_parcels",
                                lake.resolve("parcels").toString())
                        .exitCode())
                .isZero();

        for (String query : List.of(
                "SELECT id, (detail).kg * 2, ((detail).to).due + 1, (detail).hops[1], (detail).order + 1, ((detail).to IS NULL)::int FROM %s ORDER BY id",
                "SELECT (p.detail).to.city, sum((detail).kg), count((detail).fragile), count(*) FILTER (WHERE (detail).ratio > 2) FROM %s p GROUP BY 1 ORDER BY 1")) {
            for (String table : List.of("parcels", "own_parcels", "seen_parcels", "loaded_parcels")) {
                assertThat(cluster.query(1, query.formatted(table)))
                        .containsExactlyElementsOf(TestCluster.query(duck, query.formatted("parcels")));
            }
        }
        assertThat(
                        cluster.query(
                                0,
                                "SELECT format_type(atttypid, atttypmod) FROM pg_attribute WHERE attrelid = 'own_parcels'::regclass AND attnum = 2"))
                .containsExactly(
                        "STRUCT(kg DECIMAL(5,2), \"To\" STRUCT(city TEXT, due DATE), \"order\" BIGINT, hops BIGINT[], ratio DOUBLE PRECISION, fragile BOOLEAN)");
        assertFails("42703", () -> run("SELECT (detail).weight FROM parcels"));
        assertFails("0A000", () -> run("SELECT (coalesce(detail, (detail).to)).kg FROM parcels"));
        assertFails(
                "0A000",
                () -> run(
                        "WITH RECURSIVE r (d, n) AS (SELECT detail, 0 FROM parcels UNION ALL SELECT (detail).to, 1 FROM r, parcels WHERE n = 0) SELECT (d).kg FROM r"));
        assertFails("0A000", () -> run("ALTER TABLE own_parcels ALTER detail TYPE STRUCT(kg integer)"));
        run("ALTER TABLE loaded_parcels ALTER detail TYPE STRUCT(kg text)");
        assertThat(cluster.query(0, "SELECT (detail).kg || '!' FROM loaded_parcels WHERE id = 1"))
                .containsExactly("0.25!");
        run("CREATE TABLE cased (detail STRUCT(weightKg INT, route STRUCT(toCity TEXT), a INT, \"A\" INT))", """
                INSERT INTO cased VALUES ('{"weightKg": 5, "Route": {"toCity": "Leeds"}, "A": 1}'), ('{"WEIGHTKG": 1, "weightkg": 2}'), ('[]')""");
        assertThat(cluster.query(
                        0, "SELECT (detail).weightKg, (detail).route.toCity, (detail).a FROM cased ORDER BY 1"))
                .containsExactly("2|NULL|NULL", "5|Leeds|NULL", "NULL|NULL|NULL");
    }

    @ParameterizedTest
    @CsvSource(delimiter = ';', quoteCharacter = '"', textBlock = """
            scale; 12.5::DECIMAL(5,1); 0.049::DECIMAL(7,3); 0.049
            floats; 0.5::FLOAT; 16777217::DOUBLE; 16777217
            days; DATE '2027-01-01'; TIMESTAMP '2027-01-01 18:00:00'; 2027-01-01 18:00:00
            lists; [1.5::DECIMAL(5,1)]; [1.25::DECIMAL(5,2)]; {1.25}
            """)
    void aLaterFilesWiderFieldIsNotRounded(String name, String narrow, String wide, String shown) throws Exception {
        String table = "drifted_" + name;
        String create = "CREATE FOREIGN TABLE %s FROM PARQUET '@/%1$s'".formatted(table);
        String question = "SELECT (x).part.v FROM " + table + " WHERE id = 2";
        write(table + "/1.parquet", "SELECT 1 AS id, {part: {v: " + narrow + "}} AS x");
        run(create);
        write(table + "/2.parquet", "SELECT 2 AS id, {part: {v: " + wide + "}} AS x");
        assertFails("42804", () -> run(question));
        assertThat(cluster.query(0, "SELECT sum(id) FROM " + table)).containsExactly("3");
        run("DROP FOREIGN TABLE " + table, create);
        assertThat(cluster.query(0, question)).containsExactly(shown);
    }

    @Test
    void aForeignTableIsOnlyRead() {
        for (String sql : List.of(
                "INSERT INTO events (id) VALUES (1)",
                "DELETE FROM events",
                "UPDATE events SET id = 1",
                "TRUNCATE events",
                "ALTER TABLE events ADD x int",
                "CREATE INDEX ON events (id)")) {
            assertFails("42809", () -> run(sql));
        }
        assertFails("2BP01", () -> run("DROP LOCATION lake"));
    }

    @Test
    void filesAreReachedOnlyWithAnAdministratorsLeave(@TempDir Path backups) throws SQLException {
        run("CREATE USER analyst PASSWORD 'word' IN ROLE writer");
        String create = "CREATE FOREIGN TABLE mine FROM PARQUET '@/events'";
        for (String sql : List.of(
                create, "CREATE LOCATION own '@'", "GRANT SELECT ON LOCATION lake TO analyst", "DROP LOCATION lake")) {
            assertFails("42501", () -> runAs("analyst", sql));
        }
        run("GRANT SELECT ON LOCATION lake TO analyst");
        runAs("analyst", create, "SELECT count(*) FROM mine");
        assertFails("42501", () -> runAs("analyst", "COPY mine TO '@/mine' (FORMAT parquet)"));
        run("REVOKE ALL ON LOCATION lake FROM analyst");
        assertFails("42501", () -> runAs("analyst", "SELECT count(*) FROM mine"));

        assertFails("22023", () -> run("CREATE LOCATION inner_backups '@/events' FOR BACKUPS"));
        assertFails("22023", () -> run("CREATE FOREIGN TABLE up FROM PARQUET '@/../other'"));
        run(
                "CREATE LOCATION vault '" + backups + "' FOR BACKUPS",
                "CREATE LOCATION careless '" + cluster.directory() + "'");
        for (Path forbidden : List.of(
                backups,
                cluster.directory().resolve("node-0"),
                cluster.directory().resolve("node-2"))) {
            assertFails("42501", () -> run("COPY (SELECT 1 AS a) TO '" + forbidden + "/x' (FORMAT parquet)"));
            assertFails("42501", () -> run("CREATE FOREIGN TABLE peek FROM PARQUET '" + forbidden + "/storage'"));
        }
    }
}
