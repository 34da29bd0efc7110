package dev.tideline.acceptance.transactions;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tideline.acceptance.Finished;
import dev.tideline.acceptance.SharedCluster;
import java.io.IOException;
import java.sql.BatchUpdateException;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Outside a block a write's CommandComplete means saved, whatever was sent with it. */
class CompleteMeansSavedTest extends SharedCluster {
    private static final String COPY = "COPY told FROM STDIN";

    private WireSession session;

    @BeforeEach
    void connect() throws IOException, SQLException {
        CLUSTER.execute(0, "CREATE TABLE told (n INTEGER NOT NULL)");
        session = new WireSession(CLUSTER.url(0));
    }

    @AfterEach
    void disconnect() throws IOException, SQLException {
        session.close();
        CLUSTER.execute(0, "DROP TABLE told");
    }

    @Test
    void thoughNoSyncFollows() throws IOException, SQLException {
        assertThat(session.executeAndFlush(insert(1))).isEqualTo("INSERT 0 1");
        assertThat(saved()).containsExactly("1");
        assertThat(session.executeAndFlush(insert(2))).isEqualTo("INSERT 0 1");
        assertThat(session.batch(insert(3), insert(null))).isEqualTo("warning 25P01, error 23502, I");
        assertThat(saved()).containsExactly("1", "2");
    }

    @Test
    void aFlushThatNobodyWaitsForSavesNothing() throws IOException, SQLException {
        session.execute(insert(1));
        session.send('H', "");
        assertThat(session.batch(insert(null))).isEqualTo("error 23502, I");
        assertThat(saved()).isEmpty();
    }

    @Test
    void aPortalOutlastsTheFlushThatSavesTheWriteBeforeIt() throws IOException, SQLException {
        session.query("SET default_transaction_isolation = 'repeatable read'");
        session.execute("INSERT INTO told VALUES (1), (2)");
        session.bind("rest", "SELECT n FROM told ORDER BY n");
        session.send('E', "rest\0\0\0\0\1");
        session.send('H', "");
        assertThat(session.readUntil('s')).isEqualTo("INSERT 0 2, (1)");
        assertThat(saved()).containsExactly("1", "2");
        assertThat(session.executeAndFlush("SELECT count(*) FROM told")).isEqualTo("(2), SELECT 1");
        assertThat(session.fetchOne("rest")).isEqualTo("(2), I");
    }

    @Test
    void aLoadIdThatAFlushHasSpentLeavesNoWriteUncovered() throws IOException, SQLException {
        session.query("SET tideline.load_id = '" + UUID.randomUUID() + "'");
        session.executeAndFlush(insert(1));
        assertThat(session.batch(insert(2))).endsWith("error 55000, I");
        assertThat(saved()).containsExactly("1");
    }

    @Test
    void aWriteThatIsUndoneIsNeverCalledComplete() throws IOException, SQLException {
        assertThat(session.query(insert(1) + "; SELECT 7; SELECT 1 / 0")).isEqualTo("(7), SELECT 1, error 22012, I");
        assertThat(session.query(insert(2) + "; ROLLBACK")).isEqualTo("warning 25P01, ROLLBACK, I");
        assertThat(session.batch("DROP TABLE told", insert(3))).isEqualTo("error 42P01, I");
        assertThat(session.query(insert(4) + "; COMMIT; " + insert(5) + "; " + insert(null)))
                .isEqualTo("INSERT 0 1, warning 25P01, COMMIT, error 23502, I");
        assertThat(session.query(insert(6) + ";; -- no more")).isEqualTo("INSERT 0 1, I");
        assertThat(saved()).containsExactly("4", "6");
    }

    @Test
    void aLargeResultWaitsBehindTheWrite() throws IOException, SQLException {
        String large = "; SELECT x, repeat('y', x % 900) FROM generate_series(1, 20000) g (x) ORDER BY x";
        String rows = session.query(large).replace(", I", "");
        assertThat(session.query(insert(1) + large + "; SELECT 1 / 0")).isEqualTo(rows + ", error 22012, I");
        session.post('Q', insert(2) + large + "\0");
        assertThat(session.readUntil('C')).isEqualTo("INSERT 0 1");
        assertThat(saved()).containsExactly("2");
        assertThat(session.awaitReady()).isEqualTo(rows + ", I");
    }

    @Test
    void aCopyGetsItsDataBeforeTheWritesBeforeItAreComplete() throws IOException, SQLException {
        for (String last : List.of("bad\n", "3\n4\n")) {
            session.send('Q', insert(1) + "; " + COPY + "; " + COPY + "\0");
            for (String data : List.of("2\n", last)) {
                assertThat(session.readUntil('G')).isEmpty();
                assertThat(saved()).isEmpty();
                session.send('d', data);
                session.send('c', "");
            }
            assertThat(session.awaitReady())
                    .isEqualTo(last.startsWith("bad") ? "error 22P02, I" : "INSERT 0 1, COPY 1, COPY 2, I");
        }
        assertThat(saved()).containsExactly("1", "2", "3", "4");
    }

    @Test
    void psqlCopiesAmongOtherStatements() throws SQLException {
        assertThat(psql("bad\n", insert(1) + "; " + COPY).lines()).isEmpty();
        Finished one = psql("3\n", insert(2) + "; " + COPY);
        Finished two = psql("4\n\\.\n5\n6\n", COPY + "; " + COPY);
        assertThat(one.errors() + two.errors()).isEmpty();
        assertThat(one.lines()).containsExactly("INSERT 0 1", "COPY 1");
        assertThat(two.lines()).containsExactly("COPY 1", "COPY 2");
        assertThat(saved()).containsExactly("2", "3", "4", "5", "6");
    }

    @Test
    void jdbcNamesTheEntryOfABatchThatFailed() throws SQLException {
        try (Connection connection = CLUSTER.connect(0);
                PreparedStatement insert = connection.prepareStatement("INSERT INTO told VALUES (6 / ?)")) {
            for (int divisor : List.of(1, 2, 0, 3)) {
                insert.setInt(1, divisor);
                insert.addBatch();
            }
            assertThatThrownBy(insert::executeBatch)
                    .isInstanceOf(BatchUpdateException.class)
                    .hasMessageContaining("Batch entry 2");
        }
        assertThat(saved()).isEmpty();
    }

    @Test
    void psycopgPipelinesAreAllOrNothingUntilTheyAskForAResult() throws SQLException {
        Finished run = Finished.run("""
                import psycopg, sys
                connection = psycopg.connect(sys.argv[1], autocommit=True)
                insert = "INSERT INTO told VALUES (6 / %s)"
                try:
                    connection.cursor().executemany(insert, [(1,), (2,), (0,)])
                except psycopg.errors.DivisionByZero:
                    pass
                connection.cursor().executemany(insert, [(3,), (6,)])
                with connection.pipeline():
                    connection.execute(insert, [2])
                    print(connection.execute("SELECT count(*) FROM told").fetchone()[0])
                """, "/usr/bin/python3", "-", CLUSTER.url(0));
        assertThat(run.lines()).as(run.errors()).containsExactly("3");
        assertThat(saved()).containsExactly("1", "2", "3");
    }

    private static Finished psql(String input, String sql) {
        return Finished.run(input, "env", "-u", "PGAPPNAME", "psql", "-X", CLUSTER.url(0), "-c", sql);
    }

    private static String insert(Integer value) {
        return "INSERT INTO told VALUES (" + value + ")";
    }

    private static List<String> saved() throws SQLException {
        return CLUSTER.query(1, "SELECT n FROM told ORDER BY n");
    }
}
