package dev.tideline.acceptance.sql;

import static dev.tideline.acceptance.TestCluster.assertFails;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tideline.acceptance.Finished;
import dev.tideline.acceptance.TestCluster;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** What {@code user-functions.sql} cannot ask of PostgreSQL: functions beside rights, plans, the past, dumps and backups. */
@Timeout(200)
class UserFunctionsTest {
    private static TestCluster cluster;

    @BeforeAll
    static void start() throws SQLException {
        cluster = TestCluster.start(1);
        cluster.execute(0, "ALTER SYSTEM SET keep_history = '1 hour'", "CREATE USER ada PASSWORD 'x' IN ROLE reader");
    }

    @AfterAll
    static void stop() {
        cluster.close();
    }

    @Test
    void aCallHasThePlanOfItsBody() throws SQLException {
        cluster.execute(0, """
                CREATE TABLE pings (k int, n int) PARTITION BY HASH (k) PARTITIONS 4;
                CREATE FUNCTION busy(n bigint) RETURNS boolean STRICT RETURN n >= 2;
                CREATE FUNCTION pings_of(key int) RETURNS SETOF int LANGUAGE sql AS 'SELECT n FROM pings WHERE k = key'""");
        assertThat(cluster.query(0, "EXPLAIN SELECT k FROM pings GROUP BY k HAVING busy(count(*))"))
                .isEqualTo(cluster.query(0, "EXPLAIN SELECT k FROM pings GROUP BY k HAVING count(*) >= 2"));
        assertThat(cluster.query(0, "EXPLAIN SELECT n FROM pings_of(3) n"))
                .isEqualTo(cluster.query(0, "EXPLAIN SELECT n FROM pings WHERE k = 3"));
    }

    @Test
    void aFreshViewLendsItsOwnersRightsToNoOtherUsersQuery() throws SQLException {
        cluster.execute(0, "CREATE USER ben PASSWORD 'x' IN ROLE writer", """
                CREATE TABLE secrets AS SELECT 42::bigint AS n; ALTER TABLE secrets ENABLE ROW LEVEL SECURITY;
                CREATE TABLE tallies (n int); CREATE FUNCTION secret() RETURNS bigint STABLE RETURN (SELECT max(n) FROM secrets)""");
        cluster.execute(0, "SET ROLE ben", "CREATE FUNCTION label(n bigint) RETURNS bigint STABLE RETURN n + 1");
        cluster.execute(0, "CREATE MATERIALIZED VIEW labelled AS SELECT label(count(*)) FROM tallies");
        assertThat(cluster.query(0, "TABLE labelled")).containsExactly("1");

        cluster.execute(
                0, "SET ROLE ben; CREATE OR REPLACE FUNCTION label(n bigint) RETURNS bigint STABLE RETURN secret()");

        assertFails("55000", () -> cluster.execute(0, "SET ROLE ben; TABLE labelled"));
        cluster.execute(0, "CREATE MATERIALIZED VIEW again AS SELECT label(count(*)) FROM tallies");
        assertThat(cluster.query(0, "EXPLAIN TABLE again")).anyMatch(line -> line.contains("is stored"));
    }

    @Test
    void rowsFromBeforeAnEnumGrewAreOfItsType() throws SQLException {
        cluster.execute(
                0,
                "CREATE TYPE leg AS ENUM ('out', 'back')",
                "CREATE TABLE trips AS SELECT 'back'::leg AS now, ARRAY['out'::leg] AS were");
        String past = "trips AS OF TIMESTAMP '%s'"
                .formatted(cluster.query(0, "SELECT now()").getFirst());

        cluster.execute(0, "ALTER TYPE leg ADD VALUE 'idle' BEFORE 'back'", "INSERT INTO trips SELECT * FROM " + past);
        cluster.execute(0, "BEGIN; CREATE TABLE rescued AS SELECT * FROM " + past + "; COMMIT");
        assertThat(cluster.query(0, "SELECT count(*) FROM rescued WHERE now > 'idle'"))
                .isEqualTo(cluster.query(0, "SELECT count(*) FROM " + past));

        assertThat(cluster.query(
                        0,
                        "SELECT * FROM %s UNION ALL TABLE trips UNION ALL SELECT 'idle', NULL ORDER BY 1"
                                .formatted(past)))
                .containsExactly("idle|NULL", "back|{out}", "back|{out}", "back|{out}");
    }

    @Test
    void aDroppedTableComesBackWithoutAnotherUsersType() throws SQLException {
        cluster.execute(0, """
                CREATE USER cy PASSWORD 'x' IN ROLE writer;
                CREATE TYPE clearance AS ENUM ('low', 'high'); CREATE TABLE files (level clearance, written text);
                INSERT INTO files VALUES ('low', 'low'), ('high', 'high'); CREATE POLICY low ON files USING (written::clearance <= 'low')""");
        cluster.execute(0, "DROP TABLE files", "DROP TYPE clearance");

        assertFails("2BP01", () -> cluster.execute(0, "SET ROLE cy; CREATE TYPE clearance AS ENUM ('high', 'low')"));
        cluster.execute(0, "CREATE TYPE clearance AS ENUM ('low', 'high')", "UNDROP TABLE files");
        assertThat(cluster.query(0, "SELECT level, pg_typeof(level) FROM files WHERE level < 'i'"))
                .containsExactly("high|text");
    }

    @Test
    void itReadsWithTheCurrentUsersRightsAndPolicies() throws SQLException {
        cluster.execute(0, """
                CREATE TABLE pay AS SELECT 'ada' AS who, 1 AS n UNION SELECT 'bob', 10; REVOKE ALL ON pay FROM reader;
                CREATE FUNCTION paid() RETURNS bigint RETURN (SELECT sum(n) FROM pay);
                CREATE VIEW through AS SELECT paid();
                CREATE FUNCTION pay_rows() RETURNS SETOF pay LANGUAGE sql AS 'TABLE pay';
                CREATE MATERIALIZED VIEW kept AS SELECT count(*) FROM pay_rows();
                CREATE SCHEMA closed; CREATE FUNCTION closed.rate() RETURNS int RETURN 7""");
        try (Connection ada = asAda()) {
            for (String sql : List.of(
                    "SELECT paid()",
                    "TABLE through",
                    "SELECT closed.rate()",
                    "DROP FUNCTION paid CASCADE",
                    "CREATE OR REPLACE FUNCTION paid() RETURNS bigint RETURN 0",
                    "CREATE FUNCTION mine() RETURNS int RETURN 0")) {
                assertFails("42501", () -> TestCluster.query(ada, sql));
            }
            assertThat(TestCluster.query(ada, "TABLE kept")).containsExactly("2");
            assertThat(TestCluster.query(ada, "SELECT 1 FROM pg_proc WHERE proname = 'rate'"))
                    .isEmpty();

            cluster.execute(0, """
                    GRANT SELECT ON pay TO ada; ALTER TABLE pay ENABLE ROW LEVEL SECURITY;
                    CREATE FUNCTION is_own(who text) RETURNS boolean RETURN who = current_user;
                    CREATE POLICY own ON pay USING (is_own(who))""");
            assertThat(TestCluster.query(ada, "SELECT paid(), (TABLE through), (TABLE kept)"))
                    .containsExactly("1|1|2");
            assertFails("2BP01", () -> cluster.execute(0, "DROP FUNCTION is_own"));

            cluster.execute(0, "ALTER POLICY own ON pay USING (paid() > 0)");
            assertFails("42P17", () -> TestCluster.query(ada, "TABLE pay"));
        }
    }

    @Test
    void anOldSnapshotDoesNotReadByAPolicysOldFunction() throws SQLException {
        cluster.execute(0, """
                CREATE TABLE regions AS SELECT 'n' AS r UNION SELECT 's'; ALTER TABLE regions ENABLE ROW LEVEL SECURITY;
                CREATE FUNCTION is_open(r text) RETURNS boolean RETURN true; CREATE FUNCTION ok(r text) RETURNS boolean RETURN is_open(r);
                CREATE POLICY p ON regions USING (ok(r))""");
        try (Connection ada = asAda()) {
            ada.createStatement().execute("BEGIN ISOLATION LEVEL REPEATABLE READ; TABLE regions");
            cluster.execute(0, "INSERT INTO regions VALUES ('w')");
            assertThat(TestCluster.query(ada, "TABLE regions")).hasSize(2);
            cluster.execute(0, "CREATE OR REPLACE FUNCTION is_open(r text) RETURNS boolean RETURN r = 'n'");
            assertFails("40001", () -> TestCluster.query(ada, "TABLE regions"));
        }
    }

    @Test
    void whatWouldDifferFromPostgresIsRefused() throws SQLException {
        cluster.execute(0, """
                CREATE TABLE ft AS SELECT 1 AS k; CREATE VIEW fv AS TABLE ft;
                CREATE FUNCTION next_k() RETURNS int RETURN (SELECT max(k) + 1 FROM fv);
                CREATE FUNCTION stable_k() RETURNS int STABLE RETURN (SELECT max(k) + 1 FROM ft);
                CREATE FUNCTION up_to(p int) RETURNS bigint RETURN (SELECT count(*) FROM ft WHERE k <= p);
                CREATE FUNCTION first_word(p text) RETURNS text LANGUAGE sql AS $$ SELECT unnest(string_to_array(p, ' ')) $$""");
        for (String sql : List.of(
                "INSERT INTO ft SELECT next_k() FROM generate_series(1, 3)",
                "UPDATE ft SET k = next_k()",
                "SELECT (SELECT sum(up_to(ft.k))) FROM ft")) {
            assertFails("0A000", () -> cluster.execute(0, sql));
        }
        cluster.execute(0, "INSERT INTO ft SELECT stable_k() FROM generate_series(1, 2)");
        assertThat(cluster.query(0, "SELECT first_word('z' || k || ' a'), next_k() FROM ft"))
                .containsExactlyInAnyOrder("z1|3", "z2|3", "z2|3");
    }

    @Test
    void groupingSetsNeverTakeACallForItsBody() throws SQLException {
        cluster.execute(0, """
                CREATE TABLE gt AS SELECT 1 AS k; CREATE FUNCTION unity() RETURNS int RETURN 1;
                CREATE FUNCTION doubled(x int) RETURNS int RETURN x * 2;
                CREATE TABLE gu AS SELECT 1 AS a, 2 AS b, 3 AS c; CREATE FUNCTION same(x int) RETURNS int RETURN x;
                CREATE FUNCTION of_first(x int, y int) RETURNS int RETURN x * 2""");
        for (String sql : List.of(
                "SELECT count(*) FROM gu GROUP BY GROUPING SETS (of_first(a, b), of_first(a, c))",
                "SELECT count(*) FROM gu GROUP BY GROUPING SETS (of_first(a, 1), of_first(a, 2))",
                "SELECT count(*) FROM gu, gu v GROUP BY GROUPING SETS (of_first(gu.a, gu.b), of_first(gu.a, v.b))",
                "SELECT of_first(a, c) FROM gu GROUP BY GROUPING SETS (of_first(a, b), (a, c))",
                "SELECT count(*) FROM gu GROUP BY GROUPING SETS (doubled(a) + a * 2, a * 2 + doubled(a))",
                "SELECT same(gu.a) FROM gu GROUP BY GROUPING SETS (same(a), a)",
                "SELECT count(*) FROM gu GROUP BY GROUPING SETS (same(a)::int, a)",
                "SELECT unity() FROM gt GROUP BY ROLLUP (unity())",
                "SELECT count(*) FROM gt GROUP BY GROUPING SETS (k * 2, doubled(k))",
                "SELECT k * 2 FROM gt GROUP BY GROUPING SETS (k, doubled(k))",
                "SELECT doubled(k) + 1 FROM gt GROUP BY GROUPING SETS (k, k * 2 + 1)")) {
            assertFails("0A000", () -> cluster.execute(0, sql));
        }
        assertThat(cluster.query(
                        0, "SELECT coalesce(same(a), 0), coalesce(a, 0) FROM gu GROUP BY GROUPING SETS (same(a), a)"))
                .containsExactlyInAnyOrder("1|0", "0|1");
        assertThat(
                        cluster.query(
                                0,
                                "SELECT coalesce(doubled(gt.k), 0), coalesce(k, 0), unity() FROM gt GROUP BY ROLLUP (doubled(k), k)"))
                .containsExactlyInAnyOrder("2|1|1", "2|0|1", "0|0|1");
    }

    @Test
    void aPolicyThatReadsThroughAFunctionTakesNoSubscriptionToNewRows() throws SQLException {
        cluster.execute(0, """
                CREATE TABLE loads (n int); CREATE TABLE allowed (n int); ALTER TABLE loads ENABLE ROW LEVEL SECURITY;
                CREATE FUNCTION is_allowed(int) RETURNS boolean RETURN $1 IN (TABLE allowed);
                CREATE POLICY listed ON loads USING (is_allowed(n))""");
        try (Connection ada = asAda()) {
            assertFails("0A000", () -> TestCluster.query(ada, "SUBSCRIBE TABLE loads FROM NOW"));
        }
    }

    @Test
    void aViewOfThePastCallsTheFunctionOfThenOnTheRowsOfThen() throws SQLException {
        cluster.execute(0, """
                CREATE TABLE stock AS SELECT 1 AS n; CREATE FUNCTION held() RETURNS bigint RETURN (SELECT sum(n) FROM stock);
                CREATE VIEW holding AS SELECT held()""");
        cluster.query(0, "TABLE stock");
        String then =
                cluster.query(0, "SELECT max(snapshot) FROM system.queries").getFirst();
        cluster.execute(
                0,
                "INSERT INTO stock VALUES (2)",
                "CREATE OR REPLACE FUNCTION held() RETURNS bigint RETURN (SELECT 10 * sum(n) FROM stock)");
        assertThat(cluster.query(0, "SELECT * FROM holding, holding AS OF COMMIT " + then + " AS old"))
                .containsExactly("30|1");
    }

    @Test
    void whatCannotBeWrittenOutIsRefused() throws SQLException {
        cluster.execute(0, """
                CREATE FUNCTION twice(x int) RETURNS int RETURN x + x; CREATE FUNCTION outermost(x int) RETURNS int RETURN twice(x);
                CREATE VIEW drawn AS SELECT random() AS r""");
        assertFails(
                "42P17",
                () -> cluster.execute(0, "CREATE OR REPLACE FUNCTION twice(x int) RETURNS int RETURN outermost(x)"));
        assertFails(
                "53200",
                () -> cluster.query(
                        0, "SELECT " + "twice(".repeat(60) + "n" + ")".repeat(60) + " FROM (VALUES (1)) v (n)"));
        assertFails("42723", () -> cluster.execute(0, "CREATE FUNCTION round(float8, int) RETURNS int RETURN 1"));
        for (String rest : List.of(
                "RETURN random()",
                "RETURN (TABLE drawn)",
                "SECURITY DEFINER RETURN 1",
                "LANGUAGE plpgsql AS 'BEGIN END'",
                "LANGUAGE sql AS 'SELECT 1; SELECT 2'")) {
            assertFails("0A000", () -> cluster.execute(0, "CREATE FUNCTION f() RETURNS float8 " + rest));
        }
    }

    @Test
    void aDumpAndABackupKeepWhatEachCallMeans(@TempDir Path folder) throws Exception {
        String calls = "SELECT *, (SELECT sum(n) FROM rules.since(2)) FROM reported";
        try (TestCluster first = TestCluster.start(1);
                TestCluster second = TestCluster.start(1)) {
            first.execute(0, """
                    SET TIME ZONE 'Asia/Tokyo'; CREATE SCHEMA formulas; SET search_path = formulas, public;
                    CREATE USER ann PASSWORD 'x' IN ROLE writer;
                    CREATE TABLE public.seen AS SELECT n, timestamptz '2026-03-01' + n * interval '1 hour' AS at FROM generate_series(1, 9) n;
                    CREATE FUNCTION kind(bigint) RETURNS text STRICT IMMUTABLE RETURN 'wide';
                    CREATE FUNCTION since(least_n int, cutoff timestamptz DEFAULT '2026-03-01 03:30') RETURNS TABLE (n int, "Kind" text)
                        LANGUAGE sql AS $$ SELECT n, kind((n) + (1)) FROM seen WHERE at > cutoff AND at < '2026-03-01 08:30' AND n >= $1 $$;
                    CREATE VIEW public.reported AS SELECT kind(length(kind(1))), min("Kind"), count(*) FROM since(5);
                    CREATE FUNCTION kind(int) RETURNS text RETURN 'narrow'; COMMENT ON FUNCTION kind(int) IS 'the later';
                    ALTER FUNCTION kind(int) OWNER TO ann; ALTER TABLE seen RENAME TO sightings; ALTER SCHEMA formulas RENAME TO rules""");
            assertThat(first.query(0, calls)).containsExactly("wide|wide|4|30");
            first.execute(0, "CREATE LOCATION shelf '" + folder + "' FOR BACKUPS", "BACKUP TO shelf");
            String dump = run("", "pg_dump", "--clean", first.url(0));

            run("SET TIME ZONE 'America/Denver';" + dump, "psql", "-Xq", "-v", "ON_ERROR_STOP=1", first.url(0));
            second.execute(0, "CREATE LOCATION shelf '" + folder + "' FOR BACKUPS", "RESTORE BACKUP FROM shelf");

            assertThat(dump).contains("'the later'", "kind(integer) OWNER TO ann");
            assertThat(first.query(0, calls)).containsExactly("wide|wide|4|30");
            assertThat(second.query(0, calls)).containsExactly("wide|wide|4|30");
        }
    }

    private static String run(String input, String... command) {
        Finished finished = Finished.run(input, command);
        assertThat(finished.exitCode()).as(finished.errors() + input).isZero();
        return finished.output();
    }

    private static Connection asAda() throws SQLException {
        Connection connection = cluster.connect(0);
        try (Statement statement = connection.createStatement()) {
            statement.execute("SET ROLE ada");
        }
        return connection;
    }
}
