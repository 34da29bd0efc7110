package dev.tideline.acceptance.security;

import static dev.tideline.acceptance.TestCluster.assertFails;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tideline.acceptance.Finished;
import dev.tideline.acceptance.TestCluster;
import dev.tideline.cli.client.Connections;
import dev.tideline.cli.client.RoamingClient;
import java.io.IOException;
import java.io.StringReader;
import java.io.StringWriter;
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
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.postgresql.PGConnection;
import org.postgresql.copy.CopyManager;

/** What PostgreSQL cannot be asked: policies beside snapshots, the past, subscriptions, loads and logins, on every node. */
@Timeout(300)
class PoliciesOnAClusterTest {
    private static TestCluster cluster;

    @BeforeAll
    static void start() throws SQLException {
        cluster = TestCluster.start(5);
        cluster.execute(
                0,
                "ALTER SYSTEM SET keep_history = '1 hour'",
                "CREATE USER ada PASSWORD 'x' IN ROLE reader",
                "CREATE USER portal PASSWORD 'x'");
    }

    @AfterAll
    static void stop() {
        cluster.close();
    }

    @Test
    void comparisonsSkipPartitionsBeneathAPolicy() throws SQLException {
        create("pruned");
        cluster.execute(
                0,
                "INSERT INTO pruned SELECT x, 'ada' FROM generate_series(10, 300000) x",
                "CREATE POLICY own ON pruned USING (who = current_user)");
        try (Connection ada = as("ada", 1)) {
            assertThat(TestCluster.query(ada, "SELECT /* lookup */ who FROM pruned WHERE id = 1"))
                    .containsExactly("ada");
            assertThat(TestCluster.query(ada, "SELECT /* scan */ count(*) FROM pruned WHERE id % 2 = 0"))
                    .containsExactly("149996");
        }
        assertThat(
                        cluster.query(
                                0,
                                "SELECT (SELECT tasks FROM system.queries WHERE text LIKE 'SELECT /* lookup%') * 4 < (SELECT tasks FROM system.queries WHERE text LIKE 'SELECT /* scan%')"))
                .containsExactly("t");
    }

    @Test
    void thePastIsHiddenByThePoliciesOfBothThenAndNow() throws SQLException {
        create("past");
        cluster.execute(
                0,
                "CREATE TABLE entitled AS SELECT 1 AS id UNION SELECT 2",
                "CREATE POLICY listed ON past USING (id IN (TABLE entitled))");
        cluster.query(0, "TABLE past");
        String then = "SELECT id FROM past AS OF COMMIT "
                + cluster.query(0, "SELECT max(snapshot) FROM system.queries").getFirst() + " ORDER BY 1";
        try (Connection ada = as("ada", 2)) {
            assertThat(TestCluster.query(ada, then)).containsExactly("1", "2");
            cluster.execute(0, "UPDATE entitled SET id = 3 WHERE id = 2");
            assertThat(TestCluster.query(ada, then)).containsExactly("1");
            cluster.execute(0, "ALTER TABLE past DISABLE ROW LEVEL SECURITY");
            assertThat(TestCluster.query(ada, then)).containsExactly("1", "2");
            cluster.execute(
                    0,
                    "ALTER TABLE past ENABLE ROW LEVEL SECURITY, ADD COLUMN shown boolean",
                    "ALTER POLICY listed ON past USING (shown)");
            assertFails("42703", () -> TestCluster.query(ada, then));
        }
    }

    @Test
    void aPolicyThatHasLostWhatItReadsFailsAndHoldsNothingUp() throws SQLException {
        create("lost");
        String listed = "id IN (SELECT id FROM keys WHERE who = current_user)";
        cluster.execute(0, "CREATE TABLE keys AS SELECT 'ada' AS who", "CREATE POLICY listed ON lost USING (true)");
        try (Connection ada = as("ada", 1)) {
            execute(ada, "BEGIN ISOLATION LEVEL REPEATABLE READ; TABLE keys");
            cluster.execute(
                    0, "ALTER TABLE keys ADD id int DEFAULT 1", "ALTER POLICY listed ON lost USING (" + listed + ")");
            assertFails("42703", () -> TestCluster.query(ada, "TABLE lost"));
            execute(ada, "ROLLBACK");

            assertFails("0A000", () -> cluster.execute(0, "ALTER TABLE keys ALTER id TYPE int USING id + 0"));
            assertThat(TestCluster.query(ada, "TABLE lost")).containsExactly("1|ada");

            cluster.execute(0, "DROP TABLE lost", "ALTER TABLE keys DROP id", "UNDROP TABLE lost");
            assertFails("42703", () -> TestCluster.query(ada, "TABLE lost"));
            assertThat(cluster.query(0, "SELECT qual FROM pg_policies WHERE tablename = 'lost'"))
                    .containsExactly("false");
            cluster.execute(0, "CREATE TABLE bystander (a int)", "DROP TABLE bystander");

            cluster.execute(
                    0, "ALTER TABLE keys ADD id int DEFAULT 1", "ALTER POLICY listed ON lost USING (" + listed + ")");
            cluster.execute(0, "DROP TABLE lost", "DROP TABLE keys", "UNDROP TABLE lost");
            assertFails("42P01", () -> TestCluster.query(ada, "TABLE lost"));
        }
    }

    @Test
    void aDropOfSchemasLeavesTheirTablesTheirPolicies() throws SQLException {
        cluster.execute(0, """
                CREATE SCHEMA rules; CREATE SCHEMA hr; CREATE VIEW hr.mine AS SELECT 1 AS id; CREATE TABLE rules.open AS SELECT 1 AS id;
                CREATE TABLE hr.pay AS SELECT 2 AS id; CREATE TABLE hr.leave AS SELECT 2 AS id; GRANT SELECT ON hr.pay, hr.leave TO ada;
                ALTER TABLE hr.pay ENABLE ROW LEVEL SECURITY; CREATE POLICY staff ON hr.pay USING (true);
                ALTER TABLE hr.leave ENABLE ROW LEVEL SECURITY; CREATE POLICY staff ON hr.leave USING (true);
                CREATE POLICY listed ON hr.pay AS RESTRICTIVE USING (id IN (TABLE hr.mine));
                CREATE POLICY listed ON hr.leave AS RESTRICTIVE USING (id IN (TABLE rules.open))""");
        cluster.execute(0, "DROP SCHEMA rules, hr CASCADE", "CREATE SCHEMA hr; GRANT USAGE ON SCHEMA hr TO ada");
        cluster.execute(0, "UNDROP TABLE hr.pay", "UNDROP TABLE hr.leave");
        try (Connection ada = as("ada", 1)) {
            assertFails("42P01", () -> TestCluster.query(ada, "TABLE hr.pay"));
            assertFails("42P01", () -> TestCluster.query(ada, "TABLE hr.leave"));
        }
    }

    @Test
    void aNewPolicyOrARevokedColumnReachesAnOpenSnapshot() throws SQLException {
        cluster.execute(
                0,
                "CREATE TABLE seen AS SELECT 1 AS id, 'ada' AS who UNION SELECT 2, 'bob'",
                "REVOKE ALL ON seen FROM reader",
                "GRANT SELECT (id, who) ON seen TO ada");
        try (Connection ada = as("ada", 3)) {
            execute(ada, "BEGIN ISOLATION LEVEL REPEATABLE READ");
            assertThat(TestCluster.query(ada, "TABLE seen")).hasSize(2);
            cluster.execute(
                    0,
                    "CREATE POLICY own ON seen USING (who = current_user)",
                    "ALTER TABLE seen ENABLE ROW LEVEL SECURITY");
            assertThat(TestCluster.query(ada, "TABLE seen")).containsExactly("1|ada");
            cluster.execute(0, "REVOKE SELECT (who) ON seen FROM ada", "DROP TABLE seen");
            assertThat(TestCluster.query(ada, "SELECT id FROM seen")).containsExactly("1");
            assertFails("42501", () -> TestCluster.query(ada, "SELECT who FROM seen"));
        }
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {
                "a | ALTER POLICY open ON late_a USING (false) | 40001",
                "b | REVOKE INSERT (id) ON late_b FROM ada | 42501",
                "c | REVOKE ada FROM portal | 42501"
            })
    void theCommitChecksAWriteAgain(String suffix, String change, String state) throws SQLException {
        String table = "late_" + suffix;
        create(table);
        cluster.execute(
                0,
                "GRANT ada TO portal",
                "REVOKE INSERT ON %1$s FROM ada; GRANT INSERT (id) ON %1$s TO ada; CREATE POLICY open ON %1$s USING (true)"
                        .formatted(table));
        try (Connection portal = as("portal", 4)) {
            execute(
                    portal,
                    "BEGIN; CREATE TEMPORARY TABLE own (n int); SET LOCAL ROLE ada; INSERT INTO %s VALUES (9)"
                            .formatted(table));
            cluster.execute(0, change);
            assertFails(state, () -> execute(portal, "COMMIT"));
        }
        assertThat(cluster.query(0, "SELECT id FROM " + table + " WHERE id = 9"))
                .isEmpty();
    }

    @Test
    void onlyAMemberIsARoleHoweverItWasSet() throws SQLException {
        create("acted");
        cluster.execute(
                0,
                "CREATE USER proxy PASSWORD 'x' IN ROLE reader",
                "CREATE POLICY own ON acted USING (who = current_user)");
        try (Connection proxy = as("proxy", 1);
                Connection started = Connections.open(url("proxy", 2) + "?options=-c%20role=tideline")) {
            assertFails("42501", () -> execute(proxy, "SET ROLE ada"));
            assertFails("42501", () -> execute(proxy, "SELECT set_config('role', 'admin', false)"));
            assertFails("42501", () -> TestCluster.query(started, "TABLE acted"));
            assertFails("42501", () -> execute(started, "CREATE USER eve"));
            cluster.execute(0, "GRANT ada TO proxy");
            execute(proxy, "SET ROLE ada");
            assertThat(TestCluster.query(proxy, "SELECT id, session_user FROM acted"))
                    .containsExactly("1|proxy");
            assertFails("42501", () -> execute(proxy, "ALTER USER ada PASSWORD 'taken'"));
            cluster.execute(0, "REVOKE ada FROM proxy");
            assertFails("42501", () -> TestCluster.query(proxy, "TABLE acted"));
            execute(proxy, "RESET ROLE");
            assertThat(TestCluster.query(proxy, "TABLE acted")).isEmpty();
        }
    }

    @Test
    void aSubscriptionGetsOnlyItsRowsAndEndsWhenItsPolicyChanges() throws SQLException {
        create("watched");
        cluster.execute(0, "CREATE POLICY own ON watched USING (who = current_user)");
        try (Connection ada = as("ada", 1)) {
            execute(ada, "BEGIN; DECLARE c CURSOR FOR SUBSCRIBE SELECT id FROM watched WHERE 10 / (id - 7) <> 99");
            assertThat(TestCluster.query(ada, "FETCH 1 FROM c"))
                    .singleElement()
                    .asString()
                    .endsWith("1");
            cluster.execute(0, "INSERT INTO watched VALUES (7, 'bob')", "INSERT INTO watched VALUES (8, 'ada')");
            assertThat(TestCluster.query(ada, "FETCH 1 FROM c"))
                    .singleElement()
                    .asString()
                    .endsWith("8");
            cluster.execute(
                    0, "ALTER POLICY own ON watched USING (who = 'cy')", "INSERT INTO watched VALUES (9, 'ada')");
            assertFails("55000", () -> TestCluster.query(ada, "FETCH 1 FROM c"));
        }
    }

    @Test
    void noSubscriptionMissesTheEntitlementsThatHideItsRows() throws SQLException {
        create("fed");
        cluster.execute(
                0,
                "CREATE TABLE allowed AS SELECT 1 AS id",
                "CREATE POLICY listed ON fed USING (id IN (TABLE allowed))",
                "CREATE VIEW joined AS SELECT * FROM fed JOIN allowed USING (id)",
                "CREATE VIEW paired AS SELECT * FROM fed WHERE id IN (SELECT -id FROM fed)");
        try (Connection ada = as("ada", 1)) {
            for (String query : List.of(
                    "TABLE fed FROM NOW",
                    "TABLE joined FROM NOW",
                    "TABLE paired FROM NOW",
                    "TABLE fed WITH (AFTER 1)")) {
                assertThat(assertFails("0A000", () -> TestCluster.query(ada, "EXPLAIN SUBSCRIBE " + query)))
                        .contains("another table");
            }
            assertThat(TestCluster.query(ada, "SUBSCRIBE SELECT id FROM fed LIMIT 1"))
                    .hasSize(1);
        }
    }

    @Test
    void aDumpKeepsATableFromThoseWhoGetEveryNewOne() throws SQLException {
        cluster.execute(
                0,
                "CREATE TABLE dumped_pay (id int, cents int); CREATE TABLE dumped_open (id int)",
                "REVOKE SELECT ON dumped_pay FROM reader; GRANT SELECT (id) ON dumped_pay TO reader");
        Finished dump = Finished.run("", "pg_dump", "--clean", "-t", "dumped_*", cluster.url(1));
        Finished restore = Finished.run(dump.output(), "psql", "-Xq", "-v", "ON_ERROR_STOP=1", cluster.url(2));
        assertThat(restore.exitCode()).as(dump.errors() + restore.errors()).isZero();
        try (Connection ada = as("ada", 3)) {
            assertThat(TestCluster.query(ada, "SELECT id FROM dumped_pay UNION TABLE dumped_open"))
                    .isEmpty();
            assertFails("42501", () -> TestCluster.query(ada, "SELECT cents FROM dumped_pay"));
        }
    }

    @Test
    void anUpsertTellsNothingOfWhatAHiddenRowHolds() throws SQLException {
        cluster.execute(
                0,
                "CREATE TABLE keyed (id serial PRIMARY KEY, who text); INSERT INTO keyed (who) VALUES ('bob'); GRANT ALL ON keyed TO ada",
                "ALTER TABLE keyed ENABLE ROW LEVEL SECURITY; CREATE POLICY own ON keyed USING (who = current_user)");
        try (Connection ada = as("ada", 2)) {
            for (String guess : List.of("keyed.who = 'bob'", "keyed.who = 'cy'", "keyed.who::int = 1")) {
                assertFails(
                        "42501",
                        () -> execute(
                                ada,
                                "INSERT INTO keyed VALUES (1, 'ada') ON CONFLICT (id) DO UPDATE SET who = 'ada' WHERE "
                                        + guess));
            }
            assertThat(TestCluster.query(ada, "INSERT INTO keyed (who) VALUES ('ada') RETURNING id > 1"))
                    .containsExactly("t");
            cluster.execute(0, "ALTER POLICY own ON keyed USING (id IS NULL OR id IN (SELECT 1))");
            assertFails("0A000", () -> execute(ada, "INSERT INTO keyed (who) VALUES ('ada')"));
            assertFails(
                    "0A000",
                    () -> execute(
                            ada, "INSERT INTO keyed VALUES (1, 'ada') ON CONFLICT (id) DO UPDATE SET who = 'ada'"));
        }
    }

    @Test
    void aBackupKeepsPoliciesGrantsDefaultsAndTheAuditTrail(@TempDir Path folder) throws SQLException {
        String location = "CREATE LOCATION shelf '%s' FOR BACKUPS".formatted(folder);
        try (TestCluster before = TestCluster.start(1);
                TestCluster after = TestCluster.start(1)) {
            before.execute(0, location, "ALTER SYSTEM SET keep_audit = '1 day'", """
                    CREATE USER ada PASSWORD 'x'; ALTER USER ada SET app.region = 'north';
                    CREATE TABLE loads AS SELECT 1 AS id, 'north' AS region UNION SELECT 2, 'south'; GRANT SELECT (id) ON loads TO ada;
                    ALTER TABLE loads ENABLE ROW LEVEL SECURITY; CREATE POLICY own ON loads USING (region = current_setting('app.region'))""");
            before.execute(0, "BACKUP TO shelf");
            after.execute(0, location, "RESTORE BACKUP FROM shelf");
            try (Connection ada = Connections.open(after.url(0).replaceFirst("//[^@]*@", "//ada:x@"))) {
                assertThat(TestCluster.query(ada, "SELECT id FROM loads")).containsExactly("1");
                assertFails("42501", () -> TestCluster.query(ada, "TABLE loads"));
            }
            after.execute(0, "DROP POLICY own ON loads");
            assertThat(after.query(
                            0, "SELECT left(text, 4) FROM system.audit WHERE text LIKE '% POLICY own%' ORDER BY at"))
                    .containsExactly("CREA", "DROP");
        }
    }

    @Test
    void copyHeedsColumnsAndRows() throws SQLException, IOException {
        create("copied");
        cluster.execute(0, "CREATE POLICY own ON copied USING (who = current_user)");
        try (Connection ada = as("ada", 2)) {
            CopyManager copy = ada.unwrap(PGConnection.class).getCopyAPI();
            StringWriter out = new StringWriter();
            copy.copyOut("COPY copied TO STDOUT", out);
            assertThat(out).hasToString("1\tada\n");
            assertFails("0A000", () -> copy.copyIn("COPY copied FROM STDIN", new StringReader("5\tbob\n")));
            cluster.execute(
                    0,
                    "ALTER TABLE copied DISABLE ROW LEVEL SECURITY",
                    "REVOKE ALL ON copied FROM ada, reader",
                    "GRANT SELECT (id), INSERT (id) ON copied TO ada");
            assertFails("42501", () -> copy.copyIn("COPY copied FROM STDIN", new StringReader("5\tbob\n")));
            assertFails("42501", () -> copy.copyOut("COPY copied TO STDOUT", out));
            assertThat(copy.copyIn("COPY copied (id) FROM STDIN", new StringReader("5\n")))
                    .isOne();
        }
    }

    @Test
    void aMaterializedViewHasItsOwnersRowsAndKeptStatesAreEachUsersOwn() throws SQLException {
        create("summed");
        cluster.execute(
                0,
                "INSERT INTO summed SELECT x, 'bob' FROM generate_series(10, 300009) x",
                "CREATE USER bob PASSWORD 'x' IN ROLE reader",
                "CREATE POLICY own ON summed USING (who = current_user)",
                "GRANT CREATE ON SCHEMA public TO ada",
                "SET ROLE ada; CREATE MATERIALIZED VIEW fresh AS SELECT count(*) FROM summed; CREATE MATERIALIZED VIEW stored AS TABLE summed");
        try (Connection ada = as("ada", 0);
                Connection bob = as("bob", 0)) {
            for (int round = 0; round < 3; round++) {
                assertThat(TestCluster.query(bob, "SELECT count(*) FROM summed"))
                        .containsExactly("300001");
                assertThat(TestCluster.query(ada, "SELECT count(*) FROM summed"))
                        .containsExactly("1");
                assertThat(TestCluster.query(bob, "TABLE fresh")).containsExactly("1");
            }
            cluster.execute(0, "REFRESH MATERIALIZED VIEW stored", "ALTER POLICY own ON summed USING (false)");
            assertThat(cluster.query(0, "TABLE stored")).containsExactly("1|ada");
            assertThat(TestCluster.query(bob, "TABLE fresh")).containsExactly("0");
        }
    }

    @Test
    void aDumpRestoresPoliciesAfterRenames() throws SQLException {
        cluster.execute(0, """
                CREATE SCHEMA dumped; GRANT USAGE ON SCHEMA dumped TO ada;
                CREATE TABLE dumped.t (id int, who text, secret text); CREATE TABLE dumped.e (n int);
                INSERT INTO dumped.t VALUES (1, 'ada', 'x'), (2, 'bob', 'x'), (3, 'bob', 'x'), (4, 'ada', 'x'); INSERT INTO dumped.e VALUES (2);
                GRANT SELECT (id) ON dumped.t TO ada; GRANT SELECT ON dumped.e TO ada; SET search_path = dumped;
                ALTER TABLE t ENABLE ROW LEVEL SECURITY, FORCE ROW LEVEL SECURITY;
                CREATE POLICY some_rows ON t TO ada USING (t.who = current_user OR EXISTS (SELECT 1 FROM e WHERE n = id));
                CREATE POLICY low ON t AS RESTRICTIVE FOR SELECT USING (id < 4);
                ALTER TABLE t RENAME COLUMN id TO n; ALTER TABLE t RENAME TO cargo; ALTER TABLE e RENAME TO rights""");
        Finished dump = Finished.run("", "pg_dump", "-n", "dumped", cluster.url(1));
        assertThat(dump.exitCode()).as(dump.errors()).isZero();
        cluster.execute(0, "DROP SCHEMA dumped CASCADE");
        Finished restore = Finished.run(dump.output(), "psql", "-Xq", "-v", "ON_ERROR_STOP=1", cluster.url(2));
        assertThat(restore.exitCode()).as(restore.errors() + dump.output()).isZero();
        try (Connection ada = as("ada", 3)) {
            assertThat(TestCluster.query(ada, "SELECT n FROM dumped.cargo ORDER BY 1"))
                    .containsExactly("1", "2");
            assertFails("42501", () -> TestCluster.query(ada, "SELECT secret FROM dumped.cargo"));
        }
        assertThat(Finished.run("", "psql", "-X", "-c", "\\d dumped.cargo", "-c", "\\dp dumped.cargo", cluster.url(2))
                        .output())
                .contains("forced row security enabled", "POLICY \"low\" AS RESTRICTIVE FOR SELECT", "ada=r/tideline");
        assertThat(Finished.run("", "pg_dump", "-t", "dumped.cargo", url("ada", 1))
                        .exitCode())
                .isNotZero();
    }

    @Test
    void loginsHeedTheirUsersAttributes() throws SQLException {
        cluster.execute(0, "CREATE USER temp PASSWORD 'x' NOLOGIN");
        assertFails("28000", () -> as("temp", 1));
        cluster.execute(0, "ALTER USER temp LOGIN VALID UNTIL '2020-01-01'");
        assertFails("28P01", () -> as("temp", 2));
        cluster.execute(
                0,
                "ALTER USER temp VALID UNTIL 'infinity'",
                "CREATE GROUP crew CONNECTION LIMIT 2 USER temp",
                "CREATE USER mate PASSWORD 'x' IN GROUP crew CONNECTION LIMIT 1");
        try (Connection _ = as("mate", 1)) {
            assertThat(assertFails("53300", () -> as("mate", 2))).contains("\"mate\"");
            try (Connection _ = as("temp", 3)) {
                assertThat(assertFails("53300", () -> as("temp", 4))).contains("\"crew\"");
                cluster.execute(0, "ALTER GROUP crew DROP USER temp");
                as("temp", 4).close();
            }
        }
    }

    @Test
    void defaultsComeFromTheUserThenItsGroupsThenTheCluster() throws SQLException {
        cluster.execute(
                0,
                "CREATE GROUP desk",
                "CREATE USER sam PASSWORD 'x' IN ROLE desk, reader",
                "ALTER SYSTEM SET app.a = 'cluster'; ALTER ROLE ALL SET app.b TO 'cluster'; ALTER ROLE reader SET app.b = 'role'; ALTER ROLE desk SET app.c = 'group'",
                "ALTER ROLE reader SET app.c = 'role'; ALTER ROLE desk SET statement_timeout = '1h'");
        assertFails("22023", () -> cluster.execute(0, "ALTER ROLE desk SET statement_timeout = 'soon'"));
        assertFails("22023", () -> cluster.execute(0, "ALTER ROLE desk SET tideline.load_id = 'a'"));
        assertFails("42704", () -> cluster.execute(0, "ALTER ROLE desk SET nothing = 1"));
        String all =
                "SELECT current_setting('app.a'), current_setting('app.b'), current_setting('app.c'), current_setting('statement_timeout')";
        try (Connection sam = as("sam", 1)) {
            execute(
                    sam,
                    "SET app.a = 'own'; SET statement_timeout = 0; RESET ALL; ALTER ROLE CURRENT_USER SET statement_timeout = '2h'");
            assertThat(TestCluster.query(sam, all)).containsExactly("cluster|role|group|1h");
            assertFails("42501", () -> execute(sam, "ALTER ROLE desk SET app.c = 'mine'"));
        }
        cluster.execute(0, "ALTER ROLE desk RESET ALL");
        try (Connection sam = Connections.open(url("sam", 2) + "?options=-c%20app.a=client")) {
            assertThat(TestCluster.query(sam, all)).containsExactly("client|role|role|2h");
            assertThat(TestCluster.query(sam, "TABLE system.default_settings")).hasSize(5);
        }
    }

    @Test
    void noMemberCanRaiseItsTeamsTimeout() throws SQLException, InterruptedException {
        cluster.execute(
                0,
                "CREATE GROUP hurried",
                "CREATE USER tom PASSWORD 'x' IN ROLE hurried, reader",
                "ALTER ROLE hurried SET max_statement_timeout = '2s'");
        String endless = "SELECT count(*) FROM generate_series(1, 1000000000000) x WHERE md5(x::text) = ''";
        for (String escape : List.of("SET statement_timeout = 0", "SET statement_timeout = '1d'", "SET ROLE reader")) {
            try (Connection tom = as("tom", 3)) {
                execute(tom, escape);
                assertFails("57014", () -> TestCluster.query(tom, endless));
            }
        }
        try (Connection tom = as("tom", 3)) {
            assertFails("42501", () -> execute(tom, "ALTER ROLE tom SET max_statement_timeout = 0"));
            execute(tom, "BEGIN; DECLARE unattended CURSOR FOR " + endless);
            String running = "SELECT processor_ms FROM system.queries WHERE user_name = 'tom' AND state = 'running'";
            List<String> before;
            do {
                before = cluster.query(0, running);
                Thread.sleep(3000);
            } while (!cluster.query(0, running).equals(before));
            assertThat(assertFails("57014", () -> TestCluster.query(tom, "FETCH unattended")))
                    .contains("max_statement_timeout");
        }
        cluster.execute(0, "ALTER ROLE tom SET max_statement_timeout = '1h'");
        assertThat(cluster.query(0, "SELECT max_statement_timeout_ms FROM system.limits WHERE user_name = 'tom'"))
                .containsExactly("3600000");
    }

    @Test
    void aClientsWatchOnANodeIsNoSession() throws Exception {
        cluster.execute(0, "CREATE USER watched PASSWORD 'x' CONNECTION LIMIT 2 IN ROLE reader");
        try (RoamingClient client = new RoamingClient(List.of(url("watched", 0)))) {
            String count = "SELECT count(*) FROM system.connections WHERE user_name = 'watched'";
            while (!cluster.query(0, count).equals(List.of("2"))) {
                client.run("SELECT 1", _ -> {});
            }
            try (Connection second = as("watched", 1)) {
                assertThat(TestCluster.query(second, "SELECT 1")).containsExactly("1");
                assertFails("53300", () -> as("watched", 2).close());
            }
        } finally {
            cluster.execute(0, "DROP USER watched");
        }
    }

    @Test
    void aViewersDefaultsAndLimitsStayHerOwn() throws SQLException {
        cluster.execute(
                0,
                "CREATE USER vera PASSWORD 'x' CONNECTION LIMIT 5 IN ROLE reader; CREATE USER wall PASSWORD 'x'",
                "GRANT vera TO wall; ALTER USER vera SET app.desk = 'north'");
        try (Connection vera = as("vera", 0)) {
            execute(vera, "ALTER ROLE vera SET app.tenant = 'hers'");
            cluster.execute(0, "ALTER USER vera CONNECTION LIMIT 1");
            try (Connection wall = as("wall", 0)) {
                assertThat(TestCluster.query(wall, "SELECT current_setting('app.desk', true) IS NULL"))
                        .containsExactly("t");
            }
            cluster.execute(0, "ALTER USER vera CONNECTION LIMIT -1");
            // Now she looks like a group.
            execute(vera, "ALTER USER vera PASSWORD NULL");
            try (Connection wall = as("wall", 0)) {
                assertThat(TestCluster.query(wall, "SELECT current_setting('app.tenant', true) IS NULL"))
                        .containsExactly("t");
            }
        } finally {
            cluster.execute(0, "DROP USER vera, wall");
        }
    }

    @Test
    void nobodyIsNamedNone() {
        assertFails("42939", () -> cluster.execute(0, "CREATE USER \"none\""));
        assertFails("42939", () -> cluster.execute(0, "SET ROLE \"none\""));
    }

    @Test
    void aCommitAsksAgainWhichPoliciesApply() throws SQLException {
        create("asked");
        cluster.execute(
                0,
                "CREATE USER cy PASSWORD 'x' IN ROLE reader; GRANT ALL ON asked TO cy; CREATE GROUP clerks; CREATE GROUP barred",
                "CREATE POLICY clerks ON asked TO clerks USING (true)",
                "CREATE POLICY barred ON asked AS RESTRICTIVE TO barred USING (false)",
                "CREATE TABLE asked_ids (id int); GRANT ALL ON asked_ids TO cy");
        for (List<String> givesAndTakes : List.of(
                List.of("GRANT clerks TO cy", "REVOKE clerks FROM cy"),
                List.of("GRANT admin TO cy", "REVOKE admin FROM cy"),
                List.of("ALTER USER cy BYPASSRLS", "ALTER USER cy NOBYPASSRLS"),
                List.of("REVOKE barred FROM cy; GRANT clerks TO cy", "GRANT barred TO cy"))) {
            for (String write : List.of("UPDATE asked SET who = 'cy'", "INSERT INTO asked_ids SELECT id FROM asked")) {
                cluster.execute(0, givesAndTakes.getFirst());
                try (Connection cy = as("cy", 1)) {
                    execute(cy, "BEGIN; " + write);
                    cluster.execute(0, givesAndTakes.getLast());
                    assertFails("42501", () -> execute(cy, "COMMIT"));
                }
            }
        }
        cluster.execute(0, "REVOKE barred FROM cy");
        try (Connection cy = as("cy", 1)) {
            execute(cy, "BEGIN; INSERT INTO asked_ids SELECT id FROM asked WHERE who IS DISTINCT FROM 'cy'");
            cluster.execute(0, "ALTER USER cy BYPASSRLS; REVOKE clerks FROM cy");
            execute(cy, "COMMIT");
        }
        assertThat(cluster.query(0, "SELECT count(*) FROM asked_ids")).containsExactly("3");
    }

    @Test
    void aSubscriptionSendsNoRowThatWasHiddenWhenItWasInserted() throws SQLException {
        cluster.execute(
                0,
                "CREATE TABLE cards (card text); CREATE VIEW shown AS TABLE cards; CREATE SCHEMA vault",
                "CREATE TABLE unrelated (n int)");
        // The relation, the error, what hides the rows, and what shows them again.
        for (List<String> trial : List.of(
                List.of("cards", "42501", "REVOKE SELECT ON cards FROM reader", "GRANT SELECT ON cards TO reader"),
                List.of(
                        "cards",
                        "55000",
                        "ALTER TABLE cards ENABLE ROW LEVEL SECURITY",
                        "ALTER TABLE cards DISABLE ROW LEVEL SECURITY"),
                List.of(
                        "cards",
                        "42P01",
                        "ALTER TABLE cards SET SCHEMA vault",
                        "ALTER TABLE vault.cards SET SCHEMA public"),
                List.of(
                        "shown",
                        "55000",
                        "CREATE OR REPLACE VIEW shown AS SELECT * FROM cards WHERE card = ''",
                        "CREATE OR REPLACE VIEW shown AS TABLE cards"))) {
            try (Connection ada = as("ada", 0);
                    Connection watcher = cluster.connect(0)) {
                execute(watcher, "BEGIN; DECLARE c CURSOR FOR SUBSCRIBE TABLE unrelated FROM NOW");
                execute(ada, "BEGIN; DECLARE c CURSOR FOR SUBSCRIBE TABLE %s FROM NOW".formatted(trial.getFirst()));
                cluster.execute(
                        0,
                        "GRANT INSERT ON unrelated TO ada",
                        "INSERT INTO cards VALUES ('open')",
                        "REVOKE INSERT ON unrelated FROM ada");
                assertThat(TestCluster.query(ada, "FETCH 1 FROM c")).containsExactly("open");
                cluster.execute(
                        0,
                        "SET search_path = public, vault",
                        trial.get(2),
                        "INSERT INTO cards VALUES ('raw')",
                        "DELETE FROM cards",
                        trial.get(3),
                        "INSERT INTO unrelated VALUES (1)");
                // So her next step passes over all of these commits.
                assertThat(TestCluster.query(watcher, "FETCH 1 FROM c")).containsExactly("1");
                assertFails(trial.get(1), () -> TestCluster.query(ada, "FETCH 1 FROM c"));
            }
        }
    }

    @Test
    void aCheckOfKeysShowsNothingOfHiddenRows() throws SQLException {
        cluster.execute(
                0,
                "CREATE TABLE probed (id int PRIMARY KEY, who text); INSERT INTO probed VALUES (-1, 'bob'), (-2, 'bob')",
                "CREATE POLICY own ON probed USING (who = current_user); ALTER TABLE probed OWNER TO ada",
                "ALTER TABLE probed ENABLE ROW LEVEL SECURITY, FORCE ROW LEVEL SECURITY");
        try (Connection ada = as("ada", 1)) {
            execute(ada, "INSERT INTO probed SELECT x, 'ada' FROM generate_series(1, 70000) x");
            String probes = "SELECT max(tasks) > 0 FROM system.queries WHERE text LIKE '-- Checking% probed'";
            assertThat(cluster.query(1, probes)).containsExactly("t");
            assertThat(TestCluster.query(ada, probes)).containsExactly("f");
        }
        cluster.execute(
                0,
                "CREATE TABLE twice AS SELECT 'bob' AS who UNION ALL SELECT 'bob'; ALTER TABLE twice OWNER TO ada",
                "ALTER TABLE twice ENABLE ROW LEVEL SECURITY, FORCE ROW LEVEL SECURITY");
        try (Connection ada = as("ada", 1)) {
            assertThat(assertFails("23505", () -> execute(ada, "ALTER TABLE twice ADD UNIQUE (who)")))
                    .doesNotContain("bob");
        }
    }

    private static void create(String table) throws SQLException {
        cluster.execute(0, """
                CREATE TABLE %1$s (id int, who text) PARTITION BY HASH (id) PARTITIONS 32;
                INSERT INTO %1$s VALUES (1, 'ada'), (2, 'bob'), (3, NULL);
                GRANT ALL ON %1$s TO ada; ALTER TABLE %1$s ENABLE ROW LEVEL SECURITY""".formatted(table));
    }

    private static String url(String user, int node) {
        return cluster.url(node).replaceFirst("//[^@]*@", "//" + user + ":x@");
    }

    private static Connection as(String user, int node) throws SQLException {
        return Connections.open(url(user, node));
    }

    private static void execute(Connection connection, String sql) throws SQLException {
        try (Statement statement = connection.createStatement()) {
            statement.execute(sql);
        }
    }
}
