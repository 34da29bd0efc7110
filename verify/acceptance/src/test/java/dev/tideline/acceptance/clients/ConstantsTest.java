package dev.tideline.acceptance.clients;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import dev.tideline.acceptance.Finished;
import dev.tideline.acceptance.KnownIssue;
import dev.tideline.acceptance.TestCluster;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.sql.Types;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.postgresql.PGStatement;

/** Constants in defaults and in outputs. */
class ConstantsTest {
    private static final TestCluster CLUSTER = TestCluster.start(5);

    @BeforeAll
    static void createTable() throws SQLException {
        CLUSTER.execute(0, "CREATE TABLE no_rows (n int)");
    }

    @AfterAll
    static void stop() {
        CLUSTER.close();
    }

    @Test
    void aDumpRestoresTablesWhoseDefaultsNameLaterOrDroppedOnes() throws Exception {
        CLUSTER.execute(
                0,
                "CREATE SCHEMA s; CREATE TABLE s.z (n int); CREATE TABLE s.gone (n int)",
                "CREATE TABLE s.a (later text DEFAULT 's.z'::regclass::text, dropped text DEFAULT 's.gone'::regclass::text)",
                "INSERT INTO s.a DEFAULT VALUES",
                "DROP TABLE s.gone CASCADE");
        Finished dump = Finished.run("", "pg_dump", CLUSTER.url(0), "-n", "s");
        CLUSTER.execute(0, "DROP SCHEMA s CASCADE");
        Finished.run(dump.output(), "psql", "-Xq", CLUSTER.url(0));
        assertThat(CLUSTER.query(0, "SELECT dropped FROM s.a")).containsExactly("s.gone");
        assertThat(CLUSTER.query(0, "INSERT INTO s.a DEFAULT VALUES RETURNING later"))
                .containsExactly("s.z");
    }

    @ParameterizedTest
    @CsvSource(delimiter = ';', textBlock = """
            22012; SELECT 1 / 0 FROM no_rows
            22012; SELECT DISTINCT n + (1 % (2 - 2))::bigint FROM no_rows ORDER BY 1 LIMIT 0
            22012; WITH w AS (TABLE no_rows) SELECT sum(1.5 / 0::float8) FROM w
            22012; SELECT n FROM no_rows WHERE n > 1.0 / 0
            22003; SELECT 2147483647 + 1 FROM no_rows
            22012; INSERT INTO no_rows SELECT 1 / 0 FROM no_rows
            22012; CREATE TABLE never AS SELECT 1 / 0 AS n FROM no_rows
            """)
    void aConstantFailsWithoutARow(String state, String statement) {
        TestCluster.assertFails(state, () -> CLUSTER.execute(0, statement));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT CASE WHEN false THEN 1 / 0 END, coalesce(1, 1 / 0), false AND 1 / 0 = 1 FROM no_rows",
                "SELECT n FROM no_rows WHERE true OR 1 / 0 = 1",
                "SELECT n FROM (SELECT n, 1 / 0 FROM no_rows) s WHERE EXISTS (SELECT 1 / 0)",
                "WITH unread AS (SELECT 1 / 0) TABLE no_rows",
                "SELECT 1 / (current_date - current_date), n / 0 FROM no_rows",
                "SELECT 99999999999999999999999999999999999999 + 1 FROM no_rows",
                "CREATE VIEW failing AS SELECT n, 1 / 0 AS m FROM no_rows; SELECT n FROM failing",
                "CREATE MATERIALIZED VIEW unfilled AS SELECT 1 / 0 AS n FROM no_rows WITH NO DATA",
                "SELECT try_cast(1 / 0 AS int), 1::oid::regclass::int + 1 FROM no_rows",
                "SELECT 1::text::interval / 0 FROM no_rows",
                "PREPARE later AS SELECT 1 / 0"
            })
    void oneThatPostgresSparesDoesNot(String statement) {
        assertThatCode(() -> CLUSTER.execute(0, statement)).doesNotThrowAnyException();
    }

    @Test
    @KnownIssue(name = "round-substring-and-chinese-codes-differ", failsWith = "result type")
    void aDescribedRoundingTakesNotANumber() throws SQLException {
        try (Connection connection = CLUSTER.connect(0);
                PreparedStatement rounding = connection.prepareStatement("SELECT round(?, 2)")) {
            connection.setAutoCommit(false);
            rounding.unwrap(PGStatement.class).setPrepareThreshold(-1);
            rounding.setObject(1, "NaN", Types.OTHER);
            assertThat(rounding.executeQuery().next()).isTrue();
        }
    }
}
