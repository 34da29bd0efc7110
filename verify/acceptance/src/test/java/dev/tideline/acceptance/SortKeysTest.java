package dev.tideline.acceptance;

import static dev.tideline.acceptance.TestCluster.assertFails;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SortKeysTest extends SharedCluster {
    private static final String ROWS =
            "SELECT n AS id, n * 79 % 200 AS customer, n % 1000 AS charge FROM generate_series(1, 400000) s(n)";

    @Test
    void upkeepSortsOldRowsAndScansThenSkipMostOfThem() throws SQLException {
        CLUSTER.execute(0, "CREATE TABLE events PARTITION BY HASH (id) PARTITIONS 2 AS " + ROWS + " ORDER BY n");
        awaitSorted("events");
        String ofCustomer = "SELECT sum(charge), count(*) FROM events WHERE customer = 7";
        String recent = "SELECT sum(charge) FROM events WHERE id > 390000";
        List<String> answer = CLUSTER.query(0, ofCustomer);
        assertThat(skippedBy(ofCustomer)).isLessThan(10_000);

        CLUSTER.execute(0, "ALTER TABLE events SET (sort_key = customer)");
        awaitSorted("events");

        assertThat(CLUSTER.query(1, ofCustomer)).isEqualTo(answer);
        assertThat(skippedBy(ofCustomer)).isBetween(380_000L, 398_000L);
        assertThat(skippedBy(recent)).as("stretches of time stay apart").isGreaterThan(250_000);
    }

    @Test
    void deletesUpsertsAndIndexesFindTheirRowsAcrossASort() throws SQLException {
        for (String table : List.of("sorted", "plain")) {
            CLUSTER.execute(
                    0,
                    "CREATE TABLE " + table + " (id bigint PRIMARY KEY, customer bigint, charge bigint)"
                            + " PARTITION BY HASH (id) PARTITIONS 2",
                    "CREATE INDEX ON " + table + " (charge)",
                    "INSERT INTO " + table + " " + ROWS,
                    "DELETE FROM " + table + " WHERE id % 1001 = 0");
        }
        try (Connection connection = CLUSTER.connect(2);
                Statement open = connection.createStatement()) {
            for (String key : List.of("customer, charge", "charge")) {
                String delete = "DELETE FROM %s WHERE id %% 997 = " + key.length();
                open.execute("BEGIN;" + delete.formatted("sorted") + ";" + delete.formatted("plain"));
                CLUSTER.execute(0, "ALTER TABLE sorted SET (sort_key = '" + key + "')");
                awaitSorted("sorted");
                open.execute("COMMIT");
                for (String table : List.of("sorted", "plain")) {
                    open.execute("INSERT INTO " + table + " SELECT n * 37, 1, 5 FROM generate_series(1, 3000) s(n)"
                            + " ON CONFLICT (id) DO UPDATE SET customer = " + table + ".customer + 1");
                }
                assertThat(
                                CLUSTER.query(
                                        1,
                                        "(TABLE sorted EXCEPT ALL TABLE plain) UNION ALL (TABLE plain EXCEPT ALL TABLE sorted)"))
                        .isEmpty();
                String lookup = "SELECT * FROM %s WHERE charge = 5 ORDER BY id";
                assertThat(CLUSTER.query(1, lookup.formatted("sorted")))
                        .isEqualTo(CLUSTER.query(1, lookup.formatted("plain")));
            }
        }
        assertFails("23505", () -> CLUSTER.execute(0, "INSERT INTO sorted VALUES (399998, 1, 1)"));
    }

    @Test
    void theKeyFollowsItsColumns() throws SQLException {
        CLUSTER.execute(
                0,
                "CREATE TABLE legs WITH (sort_key = 'customer, \"Fee\", id') AS"
                        + " SELECT id, customer::int AS customer, charge AS \"Fee\" FROM (" + ROWS + ") r",
                "CREATE TABLE twin (x int, LIKE legs INCLUDING ALL) PARTITION BY HASH (x) PARTITIONS 1",
                "CREATE TABLE bare (a int, b text) PARTITION BY HASH (a) PARTITIONS 1 WITH (sort_key = b)",
                "ALTER TABLE legs RENAME customer TO client",
                "ALTER TABLE legs ALTER client TYPE numeric(12, 2), DROP \"Fee\", ALTER id TYPE text");
        awaitSorted("legs");
        assertThat(List.of(keyOf("legs"), keyOf("twin"), keyOf("bare")))
                .containsExactly("client, id", "customer, Fee, id", "b");
        assertThat(CLUSTER.query(0, "SELECT count(*) FROM legs WHERE client = 7"))
                .containsExactly("2000");

        assertFails("42703", () -> CLUSTER.execute(0, "ALTER TABLE twin SET (sort_key = 'nothing')"));
        assertFails("42703", () -> CLUSTER.execute(0, "CREATE TABLE never (a int) WITH (sort_key = b)"));
        assertFails("42P01", () -> CLUSTER.execute(0, "TABLE never"));
        assertFails("42701", () -> CLUSTER.execute(0, "ALTER TABLE twin SET (sort_key = 'x, x')"));
        assertFails("22023", () -> CLUSTER.execute(0, "ALTER TABLE twin SET (sort_key = 'x desc')"));
        assertFails("22023", () -> CLUSTER.execute(0, "ALTER TABLE twin SET (sort_key = '')"));
        assertFails(
                "53200",
                () -> CLUSTER.execute(0, "ALTER TABLE twin ADD y int, SET (sort_key = 'x, y, id, customer, \"Fee\"')"));
        CLUSTER.execute(0, "ALTER TABLE twin RESET (sort_key)");
        assertThat(keyOf("twin")).isEmpty();
    }

    @Test
    void aBackupKeepsTheKeyAndTheOrder(@TempDir Path vault) throws Exception {
        String location = "CREATE LOCATION vault '" + vault + "' FOR BACKUPS";
        String segments = "SELECT sort_key, to_compact FROM system.tables JOIN system.storage USING (table_name)";
        try (TestCluster first = TestCluster.start(1)) {
            first.execute(0, location, "CREATE TABLE t WITH (sort_key = customer) AS " + ROWS);
            while (!first.query(0, segments).equals(List.of("customer|0"))) {
                Thread.sleep(50);
            }
            first.execute(0, "DELETE FROM t WHERE id % 100 = 0", "BACKUP TO vault");
        }
        try (TestCluster second = TestCluster.start(1)) {
            second.execute(0, location, "RESTORE BACKUP FROM vault");
            assertThat(second.query(0, segments)).containsExactly("customer|0");
            assertThat(second.query(0, "SELECT count(*), min(id % 100) FROM t")).containsExactly("396000|1");
        }
    }

    private static String keyOf(String table) throws SQLException {
        return CLUSTER.query(0, "SELECT sort_key FROM system.tables WHERE table_name = '" + table + "'")
                .getFirst();
    }

    private static void awaitSorted(String table) throws SQLException {
        awaitRows("SELECT to_compact FROM system.storage WHERE table_name = '" + table + "'", "0");
    }

    private static long skippedBy(String query) throws SQLException {
        try (Connection connection = CLUSTER.connect(0);
                Statement statement = connection.createStatement()) {
            statement.execute("SET tideline.reuse = off");
            String plan = String.join("", TestCluster.rows(statement.executeQuery("EXPLAIN ANALYZE " + query)));
            Matcher skipped = Pattern.compile("([0-9,]+) rows skipped").matcher(plan);
            return skipped.find() ? Long.parseLong(skipped.group(1).replace(",", "")) : 0;
        }
    }
}
