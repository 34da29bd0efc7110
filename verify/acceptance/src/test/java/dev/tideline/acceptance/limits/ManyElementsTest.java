package dev.tideline.acceptance.limits;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tideline.acceptance.TestCluster;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.sql.Types;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** One value of a few megabytes can have millions of parts. An object for each would fill the heap of these nodes. */
@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class ManyElementsTest {
    private static final int NODES = 5;

    private static TestCluster cluster;

    @BeforeAll
    static void start() throws SQLException {
        cluster = TestCluster.start(NODES, "512m");
        cluster.execute(
                0,
                "CREATE TABLE part AS SELECT replace(repeat('x', 1000), 'x', repeat('1,', 1000)) AS t",
                "CREATE TABLE ones AS SELECT t || t || t || t || t || t || t || t || '1' AS t FROM part");
    }

    @AfterAll
    static void stop() {
        cluster.close();
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = ';',
            quoteCharacter = '`',
            value = {
                "cardinality(('{' || left(t, 8000001) || '}')::int[]); 4000001",
                "array_position(('{' || left(t, 8000000) || '2}')::text[], '2'); 4000001",
                "json_array_length(('[' || t || ']')::json); 8000001",
                "('[' || t || ',2]')::json ->> -1; 2",
                "length(json_strip_nulls(('[' || t || ']')::json)::text); 16000003"
            })
    void itsPartsAreNotKept(String expression, String expected) throws SQLException {
        assertThat(cluster.query(0, "SELECT " + expression + " FROM ones")).containsExactly(expected);
        assertEveryNodeAnswers();
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = ';',
            quoteCharacter = '`',
            value = {
                "SELECT ('{' || m || m || m || m || m || '\"\":1}')::jsonb ->> '' FROM (SELECT replace(t, '1', '\"\":1') AS m FROM part) s; 1",
                "SELECT 'a' LIKE replace(t, ',', '%') FROM ones; f"
            })
    void whereTheyMustBeOnlyItsQueryMayFail(String sql, String expected) throws SQLException {
        try {
            assertThat(cluster.query(0, sql)).containsExactly(expected);
        } catch (SQLException error) {
            assertThat(error.getSQLState()).as(error.getMessage()).isEqualTo("53200");
        }
        assertEveryNodeAnswers();
    }

    /** The planner makes a constant, or an aggregate, of each element. */
    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT count(*) FROM part WHERE length(t) = ANY (?::numeric[])",
                "SELECT percentile_cont(?::float8[]) WITHIN GROUP (ORDER BY length(t)) FROM part"
            })
    void soTooForAParameter(String sql) throws SQLException {
        try (Connection connection = cluster.connect(0);
                PreparedStatement statement = connection.prepareStatement(sql)) {
            statement.setObject(1, "{" + "1,".repeat(2_000_000) + "1}", Types.OTHER);
            TestCluster.assertFails("53200", statement::execute);
        }
        assertEveryNodeAnswers();
    }

    private static void assertEveryNodeAnswers() throws SQLException {
        Freed.await(cluster);
        for (int node = 0; node < NODES; node++) {
            assertThat(cluster.query(node, "SELECT count(*) FROM ones")).containsExactly("1");
        }
    }
}
