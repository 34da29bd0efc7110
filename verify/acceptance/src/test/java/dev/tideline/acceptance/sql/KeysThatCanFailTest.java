package dev.tideline.acceptance.sql;

import static dev.tideline.acceptance.TestCluster.assertFails;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tideline.acceptance.KnownIssue;
import dev.tideline.acceptance.SharedCluster;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** An outer or anti join on a cast is a hash join, and fails only where trying all pairs would. */
class KeysThatCanFailTest extends SharedCluster {
    @BeforeAll
    static void createTables() throws SQLException {
        CLUSTER.execute(
                0,
                "CREATE TABLE numbered_bays (k INT)",
                "INSERT INTO numbered_bays VALUES (1), (2), (NULL)",
                "CREATE TABLE coded_bays (code TEXT, ok BOOLEAN)",
                "INSERT INTO coded_bays VALUES ('2', true), ('3', true), (NULL, true), ('n/a', false)",
                "CREATE VIEW sound_bays AS SELECT code FROM coded_bays WHERE ok");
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
                "k FROM numbered_bays FULL JOIN coded_bays ON code::int = k"
            })
    void aKeyThatIsNeededStillFails(String query) {
        assertFails("22P02", () -> CLUSTER.query(0, "SELECT " + query));
    }

    @Test
    @KnownIssue(name = "outer-join-on-a-cast-tries-all-pairs", failsWith = "Left join on (")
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
