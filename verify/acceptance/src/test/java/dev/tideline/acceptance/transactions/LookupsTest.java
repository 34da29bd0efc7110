package dev.tideline.acceptance.transactions;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tideline.acceptance.SharedCluster;
import java.io.IOException;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A commit checks what its statements looked up. In the other client's statements, an ampersand separates transactions. */
class LookupsTest extends SharedCluster {
    private static final String OLD_SNAPSHOT = "BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1";

    private WireSession block;

    @BeforeEach
    void makeTables() throws IOException, SQLException {
        CLUSTER.execute(0, """
                DROP SCHEMA IF EXISTS s, s2 CASCADE; DROP TABLE IF EXISTS t, u, bare, witness CASCADE;
                CREATE SCHEMA s; CREATE TABLE witness (x int); CREATE TABLE bare (x int, y int);
                CREATE TABLE t (x int, y int DEFAULT 0, sent date); INSERT INTO t VALUES (1, 10, current_date)""");
        block = new WireSession(CLUSTER.url(1));
    }

    @AfterEach
    void disconnect() throws IOException {
        block.close();
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            INSERT INTO t VALUES (2, 20)    | ALTER TABLE t ADD z text & UPDATE t SET z = y & ALTER TABLE t DROP y & ALTER TABLE t RENAME z TO y
            INSERT INTO t VALUES (2, 20)    | ALTER TABLE t RENAME y TO z & ALTER TABLE t ADD y text & UPDATE t SET y = z & ALTER TABLE t DROP z
            INSERT INTO bare VALUES (2, 20) | ALTER TABLE bare ADD z text & UPDATE bare SET z = y & ALTER TABLE bare DROP y
            INSERT INTO t VALUES (2, NULL)  | ALTER TABLE t ADD z int DEFAULT 0; UPDATE t SET z = y; ALTER TABLE t DROP y; ALTER TABLE t RENAME z TO y
            INSERT INTO t VALUES (2, 20)    | ALTER TABLE t ADD c text DEFAULT 'x' & ALTER TABLE t ADD d text; UPDATE t SET d = c; ALTER TABLE t DROP c
            INSERT INTO bare SELECT x, y FROM t | ALTER TABLE t RENAME TO u & CREATE TABLE t (x int)
            ALTER TABLE t DROP y            | ALTER TABLE t RENAME y TO z & ALTER TABLE t ADD y int
            GRANT INSERT ON t TO reader     | ALTER TABLE t RENAME TO u
            TRUNCATE bare; INSERT INTO bare VALUES (1) | TRUNCATE bare; INSERT INTO bare VALUES (1)
            TRUNCATE t, bare; INSERT INTO t VALUES (1); INSERT INTO bare VALUES (1) | DELETE FROM bare; INSERT INTO bare VALUES (1)
            """)
    void aLaterChangeRefusesTheCommit(String own, String others) throws IOException, SQLException {
        assertThat(block.query("BEGIN; " + own + "; INSERT INTO witness VALUES (1)"))
                .endsWith("T");
        CLUSTER.execute(0, others.split("&", -1));
        assertRefused();
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            ALTER TABLE t RENAME TO u & CREATE TABLE t (LIKE u)   | ALTER TABLE t DROP y
            ALTER TABLE t RENAME TO u & CREATE TABLE t (LIKE u)   | ALTER TABLE t SET (retention = '9 days', retention_column = sent)
            ALTER TABLE t RENAME TO u & CREATE TABLE t (LIKE u)   | REVOKE SELECT ON t FROM reader
            ALTER TABLE t RENAME TO u & CREATE TABLE t (LIKE u)   | ALTER TABLE t OWNER TO writer
            ALTER TABLE t RENAME TO u & CREATE TABLE t (LIKE u)   | CREATE INDEX ON t (x)
            ALTER TABLE t RENAME y TO z & ALTER TABLE t ADD y int | ALTER TABLE t DROP y
            ALTER TABLE bare DROP y & ALTER TABLE bare ADD y int  | INSERT INTO bare VALUES (2, 20)
            ALTER TABLE t ALTER y SET DEFAULT 5                   | INSERT INTO t VALUES (2)
            ALTER TABLE t ALTER y TYPE decimal(12,2)              | INSERT INTO t VALUES (2, 1.25)
            ALTER TABLE t SET (retention = '9 days', retention_column = sent) | DELETE FROM t
            ALTER SCHEMA s RENAME TO s2 & CREATE SCHEMA s         | GRANT USAGE ON SCHEMA s TO reader
            ALTER SCHEMA s RENAME TO s2 & CREATE SCHEMA s         | DROP SCHEMA s
            CREATE TABLE s.t (x int)                              | SET LOCAL search_path = s, public; DELETE FROM t
            CREATE TABLE s.t (x int)                              | REVOKE ALL ON ALL TABLES IN SCHEMA s FROM reader
            CREATE TABLE u (x int)                                | DROP TABLE IF EXISTS u
            INSERT INTO t VALUES (2)                              | TRUNCATE t
            """)
    void anOldSnapshotChangesNothingByOldMeanings(String others, String own) throws IOException, SQLException {
        block.query(OLD_SNAPSHOT);
        CLUSTER.execute(0, others.split("&", -1));
        assertThat(block.query(own + "; INSERT INTO witness VALUES (1)")).endsWith("T");
        assertRefused();
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            ALTER TABLE t ADD z int    | ALTER TABLE t DROP COLUMN IF EXISTS z      | error 40001
            ALTER TABLE t DROP y       | ALTER TABLE t ADD IF NOT EXISTS y int      | error 40001
            CREATE TABLE u (x int)     | ALTER TABLE IF EXISTS u ADD y int          | error 40001
            CREATE SCHEMA s2           | DROP SCHEMA IF EXISTS s2                   | error 40001
            CREATE INDEX by_x ON t (x) | DROP INDEX IF EXISTS by_x                  | error 40001
            DROP SCHEMA s              | CREATE SCHEMA IF NOT EXISTS s              | error 40001
            ALTER TABLE bare ADD z int | ALTER TABLE t DROP COLUMN IF EXISTS z      | COMMIT
            """)
    void aDefinitionThatFoundNothingToDoIsCheckedToo(String others, String own, String outcome)
            throws IOException, SQLException {
        block.query(OLD_SNAPSHOT);
        CLUSTER.execute(0, others);
        assertThat(block.query(own)).endsWith("T");
        assertThat(block.query("COMMIT")).isEqualTo(outcome + ", I");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "INSERT INTO t VALUES (3)",
                "ALTER TABLE t ADD z int DEFAULT 7",
                "CREATE INDEX ON t (x)",
                "TRUNCATE t",
                "GRANT INSERT ON t TO reader; COMMENT ON COLUMN t.y IS 'cents'",
                "ALTER TABLE bare RENAME TO u"
            })
    void anInsertMindsNothingElse(String others) throws IOException, SQLException {
        try (WireSession repeatable = new WireSession(CLUSTER.url(2))) {
            repeatable.query(OLD_SNAPSHOT + "; INSERT INTO t VALUES (2, 20)");
            block.query("BEGIN; INSERT INTO t VALUES (2, 20)");
            CLUSTER.execute(0, others);
            assertThat(List.of(block.query("COMMIT"), repeatable.query("COMMIT")))
                    .containsOnly("COMMIT, I");
        }
        assertThat(CLUSTER.query(0, "SELECT y FROM t WHERE x = 2")).containsExactly("20", "20");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            INSERT INTO witness SELECT x FROM t | DROP TABLE t
            SAVEPOINT a; INSERT INTO t VALUES (2); ROLLBACK TO a; INSERT INTO witness VALUES (1) | ALTER TABLE t DROP y
            INSERT INTO witness SELECT x FROM t; TRUNCATE t | INSERT INTO t VALUES (2)
            INSERT INTO witness VALUES (7); TRUNCATE witness; INSERT INTO witness VALUES (8); TRUNCATE witness; INSERT INTO witness VALUES (1) | TRUNCATE t
            """)
    void aBlockThatCanCountAsFirstCommits(String own, String others) throws IOException, SQLException {
        block.query("BEGIN; " + own);
        CLUSTER.execute(0, others);
        assertThat(block.query("COMMIT")).isEqualTo("COMMIT, I");
        assertThat(CLUSTER.query(0, "TABLE witness")).containsExactly("1");
    }

    @Test
    void noRowGoesOnceItsRetentionIsReset() throws IOException, SQLException, InterruptedException {
        String deletes = "SELECT state FROM system.queries WHERE text LIKE 'DELETE FROM \"public\".\"u\"%'";
        CLUSTER.execute(
                0,
                "CREATE TABLE u AS SELECT n, current_date - (n % 10)::int AS sent FROM generate_series(1, 2000000) s (n)",
                "ALTER TABLE u SET (retention = '3 days', retention_column = sent)");
        while (block.query(deletes).equals("SELECT 0, I")) {
            Thread.onSpinWait();
        }
        assertThat(block.query("ALTER TABLE u RESET (retention)")).isEqualTo("ALTER TABLE, I");
        List<String> left = CLUSTER.query(0, "SELECT count(*) FROM u");
        while (CLUSTER.query(0, deletes).contains("running")) {
            Thread.sleep(50);
        }
        // Nothing shows when the DELETE's commit has been answered.
        Thread.sleep(3000);
        assertThat(CLUSTER.query(0, "SELECT count(*) FROM u")).isEqualTo(left);
    }

    /** No table is in it, so nothing is sent to these addresses. */
    @Test
    void aBlockDoesNotPutALocationsOldOptionsBack() throws IOException, SQLException {
        CLUSTER.execute(0, """
                CREATE LOCATION keyed 's3://bucket/keyed'
                OPTIONS (endpoint 'http://old.invalid', region 'r', access_key 'a', secret_key 's')""");
        String twice = "BEGIN; ALTER LOCATION keyed OPTIONS (region 'x'); ALTER LOCATION keyed OPTIONS (region 'y')";
        assertThat(block.query(twice)).endsWith("T");
        CLUSTER.execute(0, "ALTER LOCATION keyed OPTIONS (secret_key 'new')");
        assertRefused();
        assertThat(block.query(twice + "; GRANT SELECT ON LOCATION keyed TO reader; DROP LOCATION keyed; COMMIT"))
                .endsWith("COMMIT, I");
    }

    private void assertRefused() throws IOException, SQLException {
        assertThat(block.query("COMMIT")).isEqualTo("error 40001, I");
        assertThat(CLUSTER.query(0, "TABLE witness")).isEmpty();
    }
}
