package dev.tideline.acceptance.clients;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.tideline.acceptance.Finished;
import dev.tideline.acceptance.KnownIssue;
import dev.tideline.acceptance.TestCluster;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.sql.Types;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.Test;
import org.postgresql.PGStatement;

/** Constants in defaults and in outputs. */
class ConstantsTest {
    private static final TestCluster CLUSTER = TestCluster.start(5);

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

    @Test
    @KnownIssue(name = "constant-output-fails-only-with-a-row", failsWith = "no error")
    void aConstantOutputFailsWithoutARow() throws SQLException {
        CLUSTER.execute(0, "CREATE TABLE no_rows (n int)");
        assertThat(catchThrowable(() -> CLUSTER.query(0, "SELECT 1 / 0 FROM no_rows")))
                .as("no error")
                .isNotNull();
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
