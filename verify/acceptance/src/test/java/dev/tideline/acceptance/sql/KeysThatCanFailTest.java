package dev.tideline.acceptance.sql;

import static dev.tideline.acceptance.TestCluster.assertFails;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tideline.acceptance.SharedCluster;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** An outer or anti join on a cast is a hash join, and fails only where trying all pairs would. */
class KeysThatCanFailTest extends SharedCluster {
    /** The views hide thousands of rows, so that the planner takes them to be large, and perhaps empty. */
    @BeforeAll
    static void createTables() throws SQLException {
        CLUSTER.execute(
                0,
                "CREATE TABLE all_bays (kind TEXT, k INT, code TEXT, ok BOOLEAN)",
                "INSERT INTO all_bays (kind, k) VALUES ('numbered', 1), ('numbered', 2), ('numbered', NULL)",
                "INSERT INTO all_bays (kind, code, ok) VALUES"
                        + " ('coded', '2', true), ('coded', '3', true), ('coded', NULL, true), ('coded', 'n/a', false)",
                "INSERT INTO all_bays (kind) SELECT 'spare' FROM generate_series(1, 50000)",
                "CREATE VIEW numbered_bays AS SELECT k FROM all_bays WHERE kind LIKE '%numbered%'",
                "CREATE VIEW coded_bays AS SELECT code, ok FROM all_bays WHERE kind LIKE '%coded%'",
                "CREATE TABLE few_bays (code TEXT, ok BOOLEAN)",
                "INSERT INTO few_bays VALUES ('2', true), ('n/a', false)",
                "CREATE TABLE no_bays (k INT)",
                "CREATE VIEW sound_bays AS SELECT code FROM coded_bays WHERE ok");
    }

    /** Another test of the shared cluster lists all its views. */
    @AfterAll
    static void dropViews() throws SQLException {
        CLUSTER.execute(0, "DROP TABLE all_bays CASCADE");
    }

    @ParameterizedTest
    @CsvSource(delimiter = ';', quoteCharacter = '"', textBlock = """
            k FROM numbered_bays WHERE NOT EXISTS (SELECT 1 FROM sound_bays WHERE code::int = k); 1 NULL
            code FROM sound_bays WHERE NOT EXISTS (SELECT 1 FROM numbered_bays WHERE code::int = k); 3 NULL
            k, code FROM numbered_bays LEFT JOIN sound_bays ON code::int = k; 1|NULL 2|2 NULL|NULL
            code, k FROM coded_bays LEFT JOIN numbered_bays ON ok AND code::int = k; 2|2 3|NULL NULL|NULL n/a|NULL
            code, k FROM coded_bays LEFT JOIN numbered_bays ON code ~ '^[0-9]+$' AND code::int = k; 2|2 3|NULL NULL|NULL n/a|NULL
            code FROM coded_bays WHERE NOT EXISTS (SELECT 1 FROM numbered_bays WHERE ok AND code::int IS NOT DISTINCT FROM k); 3 n/a
            k, code FROM numbered_bays FULL JOIN sound_bays ON code::int = k; 1|NULL 2|2 NULL|3 NULL|NULL NULL|NULL
            a.code, b.code FROM sound_bays a LEFT JOIN sound_bays b ON a.code::int + 1 = b.code::int; 2|3 3|NULL NULL|NULL
            code, k FROM coded_bays LEFT JOIN numbered_bays ON k * k = 3 AND code::int = k; 2|NULL 3|NULL NULL|NULL n/a|NULL
            k, code FROM numbered_bays LEFT JOIN coded_bays ON k * k = 3 AND code::int = k; 1|NULL 2|NULL NULL|NULL
            code, k FROM coded_bays JOIN numbered_bays ON length(code) <= k AND code::int = k; 2|2
            k, code FROM numbered_bays JOIN coded_bays ON length(code) <= k AND code::int = k; 2|2
            k, code FROM numbered_bays LEFT JOIN coded_bays ON length(code) <= k AND code::int = k; 1|NULL 2|2 NULL|NULL
            n, code FROM generate_series(1, 2) n LEFT JOIN few_bays ON ok AND code::int = n; 1|NULL 2|2
            """)
    void itIsHashed(String query, String rows) throws SQLException {
        assertThat(CLUSTER.query(0, "SELECT " + query)).containsExactlyInAnyOrder(rows.split(" "));
        assertThat(joinsOfAllPairs(query)).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "k FROM numbered_bays WHERE NOT EXISTS (SELECT 1 FROM coded_bays WHERE code::int = k)",
                "code FROM coded_bays WHERE NOT EXISTS (SELECT 1 FROM numbered_bays WHERE code::int = k)",
                "k FROM numbered_bays JOIN coded_bays ON length(code) > k AND code::int = k",
                "k FROM numbered_bays WHERE EXISTS (SELECT 1 FROM coded_bays WHERE length(code) > k AND code::int = k)",
                "k FROM numbered_bays FULL JOIN coded_bays ON code::int = k"
            })
    void aKeyThatIsNeededStillFails(String query) {
        assertFails("22P02", () -> CLUSTER.query(0, "SELECT " + query));
    }

    @Test
    void aGuardThatReadsBothInputsSparesAKeyInASubquery() throws SQLException {
        assertThat(CLUSTER.query(0, """
                SELECT k FROM numbered_bays
                WHERE EXISTS (SELECT 1 FROM coded_bays WHERE length(code) <= k AND code::int = k)""")).containsExactly("2");
    }

    @Test
    void aTableWithoutRowsAsksForNoKey() throws SQLException {
        assertThat(CLUSTER.query(0, "SELECT code, k FROM few_bays LEFT JOIN no_bays ON code::int = k"))
                .containsExactlyInAnyOrder("2|NULL", "n/a|NULL");
    }

    /** A second read would hold back the rows that match nothing, and double with each further join. */
    @ParameterizedTest
    @ValueSource(
            strings = {
                "k FROM all_bays LEFT JOIN few_bays b ON b.code::int = k",
                "k FROM all_bays LEFT JOIN few_bays b ON k % 7 = 0 AND b.code::int = k",
                "k FROM all_bays WHERE NOT EXISTS (SELECT 1 FROM few_bays b WHERE b.code::int = k)"
                        + " AND NOT EXISTS (SELECT 1 FROM few_bays b WHERE b.code::int + 1 = k)"
            })
    void aSmallTableDoesNotHaveALargeOneReadAgain(String query) throws SQLException {
        assertThat(CLUSTER.query(0, "EXPLAIN SELECT " + query)).noneMatch(line -> line.contains("Limit 1"));
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "n % 100000000000 = 0 AND "})
    void aLimitEndsItEarly(String guard) throws SQLException {
        String query =
                "SELECT n FROM generate_series(1, 100000000000) n LEFT JOIN sound_bays ON %s code::int = -n LIMIT 4";
        assertThat(CLUSTER.query(0, query.formatted(guard))).hasSize(4);
    }

    @Test
    void aLargeInputDoesNotWaitForAFilteredOne() throws SQLException {
        String query = "n FROM generate_series(1, 9) n LEFT JOIN sound_bays ON n * n = 3 AND code::int = n";
        assertThat(CLUSTER.query(0, "EXPLAIN SELECT " + query)).noneMatch(line -> line.contains("Limit 1"));
    }

    @Test
    void itIsHashedBehindAGuardThatReadsBothInputs() throws SQLException {
        assertThat(joinsOfAllPairs("k FROM numbered_bays LEFT JOIN sound_bays ON length(code) <= k AND code::int = k"))
                .isEmpty();
    }

    /** A join prints its keys first, and the rest of its condition in brackets. */
    private static List<String> joinsOfAllPairs(String query) throws SQLException {
        return CLUSTER.query(0, "EXPLAIN SELECT " + query).stream()
                .filter(line -> line.contains("join on ("))
                .toList();
    }
}
