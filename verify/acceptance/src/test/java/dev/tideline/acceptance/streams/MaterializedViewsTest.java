package dev.tideline.acceptance.streams;

import static dev.tideline.acceptance.TestCluster.assertFails;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.tideline.acceptance.TestCluster;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import java.util.Random;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

class MaterializedViewsTest {
    private static TestCluster cluster;

    @BeforeAll
    static void start() {
        cluster = TestCluster.start(5);
    }

    @AfterAll
    static void stop() {
        cluster.close();
    }

    @Test
    void aLookupInAFreshViewNeedsOnlyItsOwnPartition() throws Exception {
        try (TestCluster own = TestCluster.start(5, "512m")) {
            own.execute(
                    0,
                    "CREATE TABLE events PARTITION BY HASH (depot) PARTITIONS 2 AS SELECT depot FROM generate_series(1, 1000) g (depot)",
                    "CREATE MATERIALIZED VIEW totals AS SELECT depot, count(*) FROM events GROUP BY depot");
            String prefix = "%016x-"
                    .formatted(Long.parseLong(own.query(0, "SELECT max(segment) FROM system.replicas")
                            .getFirst()));
            own.kill(0, 1, 2, 3, 4);
            for (int node : own.local().nodes()) {
                try (Stream<Path> files =
                        Files.list(own.local().dataDirectory(node).resolve("storage/segments"))) {
                    files.filter(file -> file.getFileName().toString().startsWith(prefix))
                            .forEach(copy -> copy.toFile().delete());
                }
            }
            own.restart();
            String lookup = "SELECT count FROM totals WHERE depot = %d";
            int depot = IntStream.rangeClosed(1, 20)
                    .filter(tried -> catchThrowable(() -> own.execute(
                                    0,
                                    "SET tideline.partition_deadline = '1s'; SET tideline.reuse = off",
                                    lookup.formatted(tried)))
                            == null)
                    .findFirst()
                    .orElseThrow();
            own.execute(0, "SET tideline.partition_deadline = '3s'", lookup.formatted(depot));
            // It does not wait for the deadline either.
            own.execute(
                    0,
                    "SET tideline.partition_deadline = '1h'; SET statement_timeout = '2min'",
                    lookup.formatted(depot));
        }
    }

    @Test
    void aFreshViewEqualsItsQueryAfterEveryChange() throws SQLException {
        run(
                "CREATE TABLE loads (n int, depot int, kg float8, charge numeric(20, 3), note text) PARTITION BY HASH (n) PARTITIONS 24",
                "CREATE TABLE depots (id int, region text)");
        List<String> queries = List.of(
                "SELECT depot, count(*) c, sum(kg) s, avg(charge) a, max(note) m, stddev(kg) d, arg_min(n, kg) l, count(*) FILTER (WHERE kg > 3) f FROM loads GROUP BY depot",
                "SELECT sum(charge) s, min(kg) m, count(note) c FROM loads WHERE n % 3 = 0",
                "SELECT region, sum(n) s FROM loads JOIN depots ON id = depot GROUP BY region HAVING count(*) % 2 = 0",
                "SELECT region, avg(kg) a FROM loads LEFT JOIN depots ON id = depot GROUP BY region",
                "SELECT DISTINCT note FROM loads");
        for (int view = 0; view < queries.size(); view++) {
            run("CREATE MATERIALIZED VIEW fresh" + view + " AS " + queries.get(view));
            assertThat(cluster.query(1, "EXPLAIN TABLE fresh" + view))
                    .anyMatch(line -> line.contains("is always fresh"));
        }
        Random random = new Random(1);
        try (Connection reader = cluster.connect(1)) {
            for (int step = 0; step < 40; step++) {
                for (int view = 0; view < queries.size(); view++) {
                    assertThat(TestCluster.query(reader, "TABLE fresh" + view))
                            .as("view %d at step %d", view, step)
                            .containsExactlyInAnyOrderElementsOf(TestCluster.query(reader, queries.get(view)));
                }
                int some = random.nextInt(7);
                run(
                        switch (step == 30 ? -1 : random.nextInt(8)) {
                            case -1 -> "TRUNCATE loads";
                            case 0 -> "DELETE FROM loads WHERE n % 11 = " + some;
                            case 1 -> "UPDATE loads SET kg = -kg WHERE depot = " + some;
                            case 2, 3 -> "INSERT INTO depots VALUES (%d, 'r%d')".formatted(some, step % 3);
                            default ->
                                "INSERT INTO loads SELECT n, nullif(n %% 7, 6), n / 7.0::float8 * 10 ^ (n %% 40), n / 8.0, nullif('é' || n %% 9, 'é3') FROM generate_series(%d, %d) s(n)"
                                        .formatted(step * 1000, step * 1000 + random.nextInt(300));
                        });
            }
        }
    }

    @Test
    void everyReaderGetsTheOwnersRows() throws SQLException {
        run(
                "CREATE USER lead PASSWORD 'tide-table' IN ROLE writer",
                "CREATE TABLE parcels AS SELECT g AS id, CASE WHEN g <= 3 THEN 'lead' ELSE 'tideline' END AS handler FROM generate_series(1, 8) g",
                "CREATE VIEW mine AS SELECT * FROM parcels WHERE handler = current_user",
                "CREATE VIEW later AS TABLE parcels",
                "GRANT SELECT ON parcels, mine, later TO lead");
        List<String> queries = List.of(
                "SELECT handler, count(*) FROM mine GROUP BY 1",
                "SELECT handler, count(DISTINCT id) FROM mine GROUP BY 1",
                "SELECT current_user::text, count(*) FROM parcels WHERE id < 4",
                "SELECT handler, count(*) FROM parcels WHERE pg_has_role(handler, 'member') GROUP BY 1",
                "SELECT handler, count(*) FROM parcels WHERE handler = current_setting('application_name') GROUP BY 1",
                "SELECT handler, count(*) FROM later GROUP BY 1");
        try (Connection lead = DriverManager.getConnection(
                "jdbc:postgresql://127.0.0.1:" + cluster.local().sqlPort(1) + "/tideline?ApplicationName=lead",
                "lead",
                "tide-table")) {
            for (int view = 0; view < queries.size(); view++) {
                lead.createStatement().execute("CREATE MATERIALIZED VIEW leads" + view + " AS " + queries.get(view));
            }
            run("CREATE OR REPLACE VIEW later AS SELECT * FROM parcels WHERE handler = current_user");
            for (int view = 0; view < queries.size(); view++) {
                lead.createStatement().execute("REFRESH MATERIALIZED VIEW leads" + view);
                assertThat(TestCluster.query(lead, "TABLE leads" + view))
                        .as(queries.get(view))
                        .containsExactly("lead|3");
                assertThat(cluster.query(1, "TABLE leads" + view))
                        .as(queries.get(view))
                        .containsExactly("lead|3");
            }
        }
        assertThat(cluster.query(1, "SELECT current_user, count(*) FROM leads0, mine"))
                .containsExactly("tideline|5");
        run(
                "CREATE OR REPLACE VIEW later AS SELECT * FROM parcels WHERE handler = current_setting('application_name')");
        assertThatThrownBy(() -> cluster.query(1, "TABLE leads5")).hasFieldOrPropertyWithValue("SQLState", "55000");
    }

    @Test
    void aFreshViewShowsAKeysZeroAsZero() throws SQLException {
        run(
                "CREATE TABLE drift (dy float8)",
                "INSERT INTO drift VALUES (1)",
                "CREATE MATERIALIZED VIEW drifts AS SELECT dy, count(*) FROM drift GROUP BY dy");
        assertThat(cluster.query(1, "SELECT dy::text FROM drifts")).containsExactly("1");
        run("INSERT INTO drift VALUES ('-0')");
        assertThat(cluster.query(1, "SELECT dy::text FROM drifts")).containsExactlyInAnyOrder("1", "0");
        run("INSERT INTO drift VALUES (0)");
        assertThat(cluster.query(1, "SELECT dy::text FROM drifts")).containsExactlyInAnyOrder("1", "0");
    }

    @Test
    void aFreshViewThatComesToReadASystemTableMustBeMadeAgain() throws SQLException {
        run(
                "CREATE TABLE at_first (k int)",
                "CREATE VIEW replaced AS SELECT k FROM at_first",
                "CREATE MATERIALIZED VIEW over_replaced AS SELECT count(*) FROM replaced");
        for (String table : List.of("system.queries", "pg_class", "information_schema.tables", "system.nodes")) {
            run("CREATE OR REPLACE VIEW replaced AS SELECT 1 AS k FROM " + table);
            assertThatThrownBy(() -> cluster.query(0, "TABLE over_replaced"), table)
                    .hasFieldOrPropertyWithValue("SQLState", "55000");
        }
        run(
                "DROP MATERIALIZED VIEW over_replaced",
                "CREATE MATERIALIZED VIEW over_replaced AS SELECT count(*) FROM replaced");
        assertThat(cluster.query(0, "TABLE over_replaced")).containsExactly("5");
        run("DROP MATERIALIZED VIEW over_replaced");
    }

    @Test
    void aFreshViewReadsOnlyWhatIsNew() throws SQLException {
        run(
                "CREATE TABLE scans PARTITION BY HASH (n) PARTITIONS 24 AS SELECT n, n % 30 AS day FROM generate_series(1, 300000) s(n)",
                "CREATE MATERIALIZED VIEW daily (d, c) AS SELECT day, count(*) FROM scans GROUP BY day");
        assertThat(cluster.query(1, "SELECT c FROM daily WHERE d = 3")).containsExactly("10000");
        assertThat(cluster.query(1, "SELECT sum(c) FROM daily")).containsExactly("300000");
        run("INSERT INTO scans VALUES (0, 3)");
        assertThat(cluster.query(1, "SELECT max(a.c) FROM daily a JOIN daily b USING (d)"))
                .containsExactly("10001");
        assertThat(
                        cluster.query(
                                1,
                                "SELECT row_count FROM system.queries WHERE text LIKE '/* the materialized view daily%' ORDER BY query_id"))
                .containsExactly("30", "1");
        assertThat(cluster.query(
                        1, "SELECT tasks FROM system.queries WHERE text LIKE 'SELECT%FROM dail_%' AND state = 'final'"))
                .containsOnly("0");
    }

    @Test
    void aFreshViewFollowsItsReadersSnapshot() throws SQLException {
        run(
                "CREATE TABLE fees (v int)",
                "INSERT INTO fees VALUES (1)",
                "CREATE MATERIALIZED VIEW total AS SELECT sum(v) s, sum(10 / v) risky FROM fees");
        try (Connection old = cluster.connect(1);
                Statement statement = old.createStatement()) {
            statement.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; TABLE total");
            run("INSERT INTO fees VALUES (2)");
            assertThat(cluster.query(1, "SELECT s FROM total")).containsExactly("3");
            assertThat(TestCluster.query(old, "SELECT s FROM total")).containsExactly("1");
            statement.execute("COMMIT; BEGIN; INSERT INTO fees VALUES (4)");
            assertThat(TestCluster.query(old, "SELECT s FROM total")).containsExactly("7");
            statement.execute("ROLLBACK");
        }
        run("INSERT INTO fees VALUES (0)", "REFRESH MATERIALIZED VIEW total");
        assertThat(cluster.query(1, "SELECT s FROM total")).containsExactly("3");
        assertFails("22012", () -> cluster.query(1, "TABLE total"));
    }

    @Test
    void anyOtherQueryIsStoredUntilItIsRefreshed() throws Exception {
        run(
                "CREATE TABLE trips (km int)",
                "INSERT INTO trips VALUES (5), (50)",
                "CREATE MATERIALIZED VIEW long_trips AS SELECT km, km / 4.0 AS hours FROM trips WHERE km > 10",
                "CREATE MATERIALIZED VIEW later AS SELECT km FROM long_trips WITH NO DATA",
                "INSERT INTO trips VALUES (70)");
        assertThat(cluster.query(1, "SELECT km FROM long_trips WHERE hours = 12.5"))
                .containsExactly("50");
        assertThat(cluster.query(1, "EXPLAIN TABLE long_trips"))
                .anyMatch(line -> line.contains("long_trips is stored"));
        assertFails("55000", () -> run("TABLE later"));
        run("BEGIN", "REFRESH MATERIALIZED VIEW long_trips", "ROLLBACK");
        assertThat(cluster.query(1, "SELECT km FROM long_trips")).containsExactly("50");
        try (ExecutorService pool = Executors.newVirtualThreadPerTaskExecutor()) {
            List<Future<Boolean>> refreshes = IntStream.range(0, 5)
                    .mapToObj(node -> pool.submit(() -> {
                        cluster.execute(node, "REFRESH MATERIALIZED VIEW CONCURRENTLY long_trips");
                        return true;
                    }))
                    .toList();
            for (Future<Boolean> refresh : refreshes) {
                refresh.get();
            }
        }
        run(
                "ALTER MATERIALIZED VIEW long_trips RENAME TO far",
                "BEGIN",
                "REFRESH MATERIALIZED VIEW later",
                "REFRESH MATERIALIZED VIEW later",
                "COMMIT");
        assertThat(cluster.query(2, "TABLE later")).containsExactlyInAnyOrder("50", "70");
        String hidden = "SELECT table_name FROM system.storage WHERE table_name LIKE 'pg_materialized%'";
        assertThat(cluster.query(0, hidden)).hasSize(2);
        assertFails("42P01", () -> run("DELETE FROM " + cluster.query(0, hidden).getFirst()));
        assertFails("0A000", () -> run("INSERT INTO far VALUES (1, 1)"));
        assertFails("42809", () -> run("DROP VIEW later"));
        assertFails("42809", () -> run("CREATE OR REPLACE VIEW later AS SELECT 1 AS km"));
        assertFails("42809", () -> run("REFRESH MATERIALIZED VIEW trips"));
        assertFails("2BP01", () -> run("DROP TABLE trips"));
        run("DROP MATERIALIZED VIEW later", "DROP TABLE trips CASCADE");
        assertThat(cluster.query(0, hidden)).isEmpty();
    }

    @Test
    void aFreshViewsPastIsNotItsKeptStates() throws SQLException {
        run(
                "ALTER SYSTEM SET keep_history = '10 minutes'",
                "CREATE TABLE tolls AS SELECT 1 AS v",
                "CREATE MATERIALIZED VIEW paid AS SELECT sum(v) s FROM tolls");
        assertThat(cluster.query(1, "TABLE paid")).containsExactly("1");
        String commit =
                cluster.query(1, "SELECT max(snapshot) FROM system.queries").getFirst();
        run("INSERT INTO tolls VALUES (2)");
        assertThat(cluster.query(1, "SELECT a.s, b.s FROM paid a, paid AS OF COMMIT " + commit + " b"))
                .containsExactly("3|1");
        run("ALTER SYSTEM SET keep_history = DEFAULT");
    }

    @Test
    void anAdminsRefreshShowsTheOwnerNothingOfOthers() throws SQLException {
        run(
                "CREATE USER clerk PASSWORD 'clerk' IN ROLE writer",
                "CREATE MATERIALIZED VIEW seen AS SELECT current_user AS who, count(*) AS n FROM system.queries",
                "ALTER MATERIALIZED VIEW seen OWNER TO clerk",
                "REFRESH MATERIALIZED VIEW seen");

        assertThat(cluster.query(1, "TABLE seen")).containsExactly("clerk|0");
        run("DROP MATERIALIZED VIEW seen");
    }

    @Test
    void anOlderRefreshDoesNotBringDeletedRowsBack() throws SQLException {
        run("CREATE TABLE people AS SELECT 'erased' AS who", "CREATE MATERIALIZED VIEW listed AS TABLE people");
        try (Connection late = cluster.connect(1);
                Statement statement = late.createStatement()) {
            statement.execute("BEGIN; REFRESH MATERIALIZED VIEW listed");
            run("DELETE FROM people", "REFRESH MATERIALIZED VIEW listed");
            assertFails("40001", () -> statement.execute("COMMIT"));
        }

        assertThat(cluster.query(1, "TABLE listed")).isEmpty();
        run("DROP MATERIALIZED VIEW listed");
    }

    @Test
    void aLoadThatAlsoRefreshesIsSavedOnce() throws SQLException {
        run("CREATE TABLE stops (n int)", "CREATE MATERIALIZED VIEW all_stops AS TABLE stops");
        String[] load = {
            "SET tideline.load_id = 'monday'",
            "BEGIN",
            "INSERT INTO stops VALUES (1)",
            "REFRESH MATERIALIZED VIEW all_stops",
            "COMMIT"
        };
        run(load);
        assertFails("23505", () -> run(load));

        assertThat(cluster.query(1, "SELECT * FROM stops, all_stops")).containsExactly("1|1");
        run("DROP MATERIALIZED VIEW all_stops");
    }

    @Test
    void aBlockMayDropAViewThatItHasFilled() throws SQLException {
        run(
                "CREATE TABLE gates AS SELECT 1 AS n",
                "BEGIN",
                "CREATE MATERIALIZED VIEW open_gates AS TABLE gates",
                "DROP MATERIALIZED VIEW open_gates",
                "INSERT INTO gates VALUES (2)",
                "COMMIT");

        assertThat(cluster.query(1, "TABLE gates")).containsExactlyInAnyOrder("1", "2");
    }

    @Test
    void aSampleIsStoredSinceUpkeepChangesIt() throws SQLException {
        run(
                "CREATE TABLE weights AS SELECT 1 AS kg",
                "CREATE MATERIALIZED VIEW guess AS SELECT sum(kg) FROM weights TABLESAMPLE BERNOULLI (50) REPEATABLE (1)");

        assertThat(cluster.query(1, "EXPLAIN TABLE guess")).anyMatch(line -> line.contains("guess is stored"));
        run("DROP MATERIALIZED VIEW guess");
    }

    private static void run(String... statements) throws SQLException {
        cluster.execute(0, statements);
    }
}
