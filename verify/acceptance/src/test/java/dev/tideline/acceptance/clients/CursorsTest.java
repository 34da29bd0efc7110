package dev.tideline.acceptance.clients;

import static dev.tideline.acceptance.TestCluster.assertFails;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tideline.acceptance.SharedCluster;
import dev.tideline.acceptance.TestCluster;
import dev.tideline.acceptance.transactions.WireSession;
import java.io.IOException;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.postgresql.PGConnection;

/** A cursor, a portal or a prepared statement gives every row under its own name, or an error. */
class CursorsTest extends SharedCluster {
    private static final String TEN = "SELECT n FROM generate_series(1, 10) g (n) ORDER BY n";

    /** One batch of it is far more than the sockets' buffers hold. */
    private static final String MANY = "SELECT n, repeat('x', 20000) FROM generate_series(1, 10000) g (n)";

    @Test
    void aCursorThatFailedWhileSendingStaysFailed() throws Exception {
        try (var session = new WireSession(CLUSTER.url(0))) {
            session.query("BEGIN; DECLARE c CURSOR FOR " + MANY + "; SAVEPOINT s; SET statement_timeout = '2s'");
            session.post('Q', "FETCH ALL FROM c\0");
            timeOutAndRollBack(session);
            assertThat(session.query("FETCH 1 FROM c")).isEqualTo("error 55000, E");
        }
    }

    @Test
    void soDoesAPortal() throws Exception {
        try (var session = new WireSession(CLUSTER.url(0))) {
            session.query("BEGIN");
            session.openPortal("p", MANY);
            session.query("SAVEPOINT s; SET statement_timeout = '2s'");
            session.post('E', "p\0\0\0\0\0");
            session.post('S', "");
            timeOutAndRollBack(session);
            assertThat(session.fetchOne("p")).isEqualTo("error 55000, E");
        }
    }

    /** The time runs out while the node is blocked in the middle of a batch. */
    private static void timeOutAndRollBack(WireSession session) throws Exception {
        session.awaitReply();
        Thread.sleep(2200);
        assertThat(session.awaitReady().endsWith("error 57014, E")).isTrue();
        session.query("ROLLBACK TO s");
    }

    @Test
    void executeReadsACursorRowByRow() throws IOException {
        try (var session = new WireSession(CLUSTER.url(1))) {
            session.query("BEGIN; DECLARE c CURSOR FOR " + TEN);
            assertThat(session.fetchOne("c")).isEqualTo("(1), T");
            assertThat(session.fetchOne("c")).isEqualTo("(2), T");
            assertThat(session.query("FETCH 2 FROM c")).isEqualTo("(3), (4), FETCH 2, T");
            assertThat(session.fetchOne("c")).isEqualTo("(5), T");
        }
    }

    @Test
    void aSuspendedFetchHasMovedItsCursorAllTheWay() throws IOException {
        try (var session = new WireSession(CLUSTER.url(1))) {
            session.query("BEGIN; DECLARE c CURSOR FOR " + TEN);
            assertThat(session.openPortal("p", "FETCH 5 FROM c")).isEqualTo("(1), T");
            assertThat(session.fetchOne("p")).isEqualTo("(2), T");
            assertThat(session.query("FETCH 1 FROM c")).isEqualTo("(6), FETCH 1, T");
            assertThat(session.fetchOne("p")).isIn("(3), T", "error 55000, E");
        }
    }

    @Test
    void aStatementCanBeCancelledInTheMiddleOfItsRows() throws SQLException {
        try (Connection connection = CLUSTER.connect(2)) {
            var copy = connection
                    .unwrap(PGConnection.class)
                    .getCopyAPI()
                    .copyOut("COPY (SELECT n, repeat('x', 1000) FROM generate_series(1, 10000000) g (n)) TO STDOUT");
            assertThat(copy.readFromCopy()).isNotNull();
            connection.unwrap(PGConnection.class).cancelQuery();
            assertFails("57014", () -> {
                while (copy.readFromCopy() != null) {
                    // Only the end matters.
                }
            });
        }
    }

    @Test
    void jdbcPreparesAgainWhenATablesColumnsChangeTheirNamesOrDigits() throws SQLException {
        try (Connection connection = CLUSTER.connect(3);
                Statement loader = connection.createStatement();
                PreparedStatement all = connection.prepareStatement("SELECT * FROM swapped_account")) {
            for (String columns : List.of(
                    "10.5::DECIMAL(9,2) AS paid, 99::DECIMAL(9,2) AS owed",
                    "99::DECIMAL(9,2) AS owed, 10.5::DECIMAL(9,2) AS paid",
                    "99::DECIMAL(9,4) AS owed, 10.5::DECIMAL(9,4) AS paid")) {
                CLUSTER.execute(
                        4, "DROP TABLE IF EXISTS swapped_account", "CREATE TABLE swapped_account AS SELECT " + columns);
                String paid = TestCluster.rows(loader.executeQuery("SELECT paid FROM swapped_account"))
                        .getFirst();
                for (int run = 0; run < 8; run++) {
                    ResultSet row = all.executeQuery();
                    row.next();
                    assertThat(row.getObject("paid")).hasToString(paid);
                }
            }
        }
    }
}
