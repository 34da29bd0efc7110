package dev.tideline.acceptance.transactions;

import static dev.tideline.acceptance.TestCluster.assertFails;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tideline.acceptance.Finished;
import dev.tideline.acceptance.SharedCluster;
import dev.tideline.cli.client.StreamingClient;
import java.io.IOException;
import java.io.StringReader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.postgresql.PGConnection;
import org.postgresql.copy.CopyManager;

/** What the generated scripts of {@link LoadScriptsTest} leave out: formats, users, drivers, types and rarer statements. */
class LoadIdRulesTest extends SharedCluster {
    private final String id = UUID.randomUUID().toString();

    private final String setId = "SET tideline.load_id = '" + id + "'; ";

    private WireSession first;
    private WireSession second;

    @BeforeEach
    void connect() throws IOException {
        first = new WireSession(CLUSTER.url(0));
        second = new WireSession(CLUSTER.url(1));
        assertThat(first.query("CREATE TABLE id_a (x INTEGER NOT NULL); CREATE TABLE id_b (x INTEGER)"))
                .doesNotContain("error");
    }

    @AfterEach
    void disconnect() throws IOException, SQLException {
        first.close();
        second.close();
        CLUSTER.execute(
                0,
                "DROP SCHEMA IF EXISTS id_s CASCADE",
                "DROP TABLE IF EXISTS id_a, id_b, id_c, id_d",
                "DROP USER IF EXISTS id_writer");
    }

    @Test
    void theSameRowsAreARepeatInAnyOrderAndFormat(@TempDir Path folder) throws IOException, SQLException {
        first.query("CREATE TABLE id_c (t VARCHAR(3), d DECIMAL(30,2), n DECIMAL(5,2), f REAL, i INTERVAL, day DATE)");
        String values = "('é     ', 1.5, 2.50, 0.1, '1 day', '2027-01-05'), ('', NULL, NULL, 'NaN', NULL, NULL)";
        assertThat(first.query(setId + "INSERT INTO id_c VALUES " + values)).isEqualTo("SET, INSERT 0 2, I");

        second.query(setId);
        assertThat(second.copy("id_c", "\t\\N\t\\N\tNaN\t\\N\t\\N\né  \t1.50\t2.5\t0.1\t1 day\t2027-01-05\n"))
                .isEqualTo("COPY 0, I");
        assertThat(second.query(setId + "INSERT INTO id_c SELECT * FROM id_c")).isEqualTo("SET, INSERT 0 0, I");
        String csv = "t,d,n,f,i,day\n\"\",,,NaN,,\n\"é  \",1.5,2.5,0.1,1 day,2027-01-0";
        assertThat(load(Files.writeString(folder.resolve("same.csv"), csv + "5\n"))
                        .output())
                .startsWith("Added no rows");
        Finished other = load(Files.writeString(folder.resolve("other.csv"), csv + "6\n"));
        assertThat(other.exitCode()).isOne();
        assertThat(other.errors()).contains("is already saved");
        assertThat(CLUSTER.query(3, "SELECT count(*) FROM id_c")).containsExactly("2");
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "PRIMARY KEY"})
    void aRepeatMayDrawOtherIdentitiesUnlessItIsToldOfThem(String key, @TempDir Path folder)
            throws IOException, SQLException {
        first.query("CREATE TABLE id_c (n SERIAL " + key + ", t VARCHAR(3))");
        String insert = setId + "INSERT INTO id_c (t) VALUES ('a     '), ('b')";
        assertThat(first.query(insert)).isEqualTo("SET, INSERT 0 2, I");

        assertThat(second.query(insert)).isEqualTo("SET, INSERT 0 0, I");
        assertThat(load(Files.writeString(folder.resolve("same.csv"), "t\nb\n\"a  \"\n"))
                        .output())
                .startsWith("Added no rows");
        for (String other : List.of(
                insert.replace("'b'", "'c'"),
                insert + " RETURNING n",
                insert + "; SELECT n FROM id_c",
                setId + "INSERT INTO id_c VALUES (DEFAULT, 'a  '), (99, 'b')")) {
            assertThat(second.query(other)).as(other).endsWith("error 23505, I");
        }
        assertThat(CLUSTER.query(3, "SELECT n FROM id_c")).containsExactlyInAnyOrder("1", "2");
    }

    @Test
    void rowsThatACopyLeavesOutAreNoPartOfTheLoad() throws IOException, SQLException {
        first.query("CREATE TABLE id_c (n SERIAL, t TEXT)");
        String copy = "COPY id_c (t) FROM STDIN WHERE t <> 'out'";
        try (Connection connection = CLUSTER.connect(0);
                Statement statement = connection.createStatement()) {
            CopyManager copies = connection.unwrap(PGConnection.class).getCopyAPI();
            for (String rows : List.of("a\nout\nb\n", "a\nout\nb\n", "b\na\n")) {
                statement.execute(setId);
                copies.copyIn(copy, new StringReader(rows));
            }
            statement.execute(setId);
            assertFails("23505", () -> copies.copyIn(copy, new StringReader("a\nout\nc\n")));
        }
        assertThat(CLUSTER.query(3, "SELECT t FROM id_c")).containsExactlyInAnyOrder("a", "b");
    }

    @Test
    void whoeverSendsThem() throws IOException, SQLException {
        first.query("CREATE USER id_writer PASSWORD 'p' IN ROLE writer; GRANT INSERT ON id_a TO id_writer");
        try (var colleague = new StreamingClient(CLUSTER.url(2).replace("//tideline@", "//id_writer:p@"))) {
            colleague.run(setId + "INSERT INTO id_a VALUES (1)");
        }
        assertThat(first.query(setId + "INSERT INTO id_a VALUES (1)")).isEqualTo("SET, INSERT 0 0, I");
        assertThat(rows()).containsExactly("1");
    }

    @Test
    void rowsThatWereRolledBackOrStagedAreNoPartOfTheLoad() throws IOException, SQLException {
        first.query(setId + """
                BEGIN; INSERT INTO id_a VALUES (1); SAVEPOINT s;
                INSERT INTO id_a VALUES (8); INSERT INTO id_b VALUES (9); SELECT * FROM id_a;
                INSERT INTO id_a VALUES (7); INSERT INTO id_a VALUES (NULL)
                """);
        first.query("""
                ROLLBACK TO s; CREATE TABLE id_c AS SELECT 2 AS x; INSERT INTO id_a SELECT x FROM id_c;
                INSERT INTO id_c VALUES (6); DROP TABLE id_c; COMMIT
                """);
        assertThat(second.query(setId + "INSERT INTO id_a VALUES (2), (1)")).isEqualTo("SET, INSERT 0 0, I");
        assertThat(rows()).containsExactly("1", "2");
    }

    @Test
    void aJdbcBatchThatTheDriverCutsIsNotSavedAgainInPart() throws SQLException {
        sendBatch("id_a", true);
        assertFails("55000", () -> sendBatch("id_a", true));
        sendBatch("id_b", false);
        sendBatch("id_b", false);
        assertThat(rows()).hasSize(2000);
    }

    @Test
    void aLoneWriteWhoseTableIsMadeAgainIsToldToRepeat() throws IOException, SQLException {
        first.post('Q', "COPY id_a FROM STDIN\0");
        first.readUntil('G');
        second.query("BEGIN; DROP TABLE id_a; CREATE TABLE id_a (x INTEGER); COMMIT");
        first.send('d', "1\n");
        first.send('c', "");
        assertThat(first.awaitReady()).isEqualTo("error 40001, I");
        assertThat(rows()).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "CREATE TABLE id_c (b INTEGER, a INTEGER)",
                "CREATE TABLE id_c (a INTEGER, other INTEGER)",
                "CREATE TABLE id_c (a INTEGER, b INTEGER); ALTER TABLE id_c RENAME b TO other",
                "ALTER TABLE id_d RENAME TO id_c"
            })
    void theSameValuesInOtherColumnsOfANewTableAreNoRepeat(String remake) throws IOException, SQLException {
        first.query("CREATE TABLE id_d (b INTEGER, a INTEGER)");
        String block = setId + "BEGIN; DROP TABLE IF EXISTS id_c; %s; INSERT INTO id_c VALUES (1, 2); COMMIT";
        String saved = block.formatted("CREATE TABLE id_c (a INTEGER, b INTEGER)");
        assertThat(first.query(saved)).endsWith("COMMIT, I");

        assertThat(second.query(block.formatted(remake))).endsWith("error 23505, I");

        first.query("ALTER TABLE id_c ADD later TEXT");
        assertThat(second.query(saved)).endsWith("COMMIT, I");
        assertThat(CLUSTER.query(2, "SELECT a, b FROM id_c")).containsExactly("1|2");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "ALTER TABLE id_a ADD c INTEGER DEFAULT 9; INSERT INTO id_a VALUES (1, 9)",
                "ALTER TABLE id_a RENAME x TO y; INSERT INTO id_a (y) VALUES (1)"
            })
    void norAreValuesInColumnsThatOnlyTheRepeatHas(String changes) throws IOException {
        first.query(setId + "INSERT INTO id_a VALUES (1)");
        assertThat(second.query(setId + "BEGIN; " + changes + "; COMMIT")).endsWith("error 23505, I");
    }

    @Test
    void aRepeatMayStageItsRowsInATemporaryTable() throws IOException, SQLException {
        String block =
                setId + "BEGIN; CREATE TEMP TABLE own AS SELECT 1 AS x; INSERT INTO id_a SELECT x FROM own; COMMIT";
        assertThat(first.query(block)).endsWith("COMMIT, I");

        assertThat(second.query(block)).endsWith("COMMIT, I");
        assertThat(second.query(block.replace("SELECT 1", "SELECT 2"))).endsWith("error 23505, I");
        assertThat(rows()).containsExactly("1");
    }

    @Test
    void theSameRowsAreARepeatAfterTheirTableIsAltered() throws IOException {
        first.query("CREATE TABLE id_c (i SMALLINT, j INTEGER, d DECIMAL(18,2), t TEXT, unused TEXT)");
        String load = setId
                + "INSERT INTO id_c (i, j, d, t) VALUES (10, -3, -9999999999999999.50, 'a'), (0, NULL, 1200, NULL)";
        assertThat(first.query(load)).isEqualTo("SET, INSERT 0 2, I");

        for (String change : List.of(
                "ADD e TEXT",
                "ADD f TEXT DEFAULT 'EUR'",
                "ADD g INTEGER DEFAULT 5",
                "DROP unused",
                "ALTER i TYPE BIGINT",
                "ALTER i TYPE DECIMAL(30,3)",
                "ALTER j TYPE DOUBLE PRECISION",
                "ALTER d TYPE DECIMAL(38,12)",
                "ALTER g TYPE DECIMAL(14,2)",
                "DROP f")) {
            assertThat(first.query("ALTER TABLE id_c " + change)).isEqualTo("ALTER TABLE, I");
            assertThat(second.query(load)).as(change).isEqualTo("SET, INSERT 0 0, I");
            assertThat(second.query(load.replace("1200", "120"))).as(change).endsWith("error 23505, I");
        }
        first.query("ALTER TABLE id_c ALTER g DROP DEFAULT");
        assertThat(second.query(load)).endsWith("error 23505, I");
    }

    @Test
    void aRepeatIsKnownWithoutTheDefaultsOfDroppedColumns() throws IOException {
        first.query("""
                CREATE TABLE id_c (x INTEGER, currency TEXT DEFAULT 'EUR', rate DECIMAL(5,2) DEFAULT 1.5,
                    n SMALLINT DEFAULT 2, unused INTEGER)
                """);
        first.query("ALTER TABLE id_c ALTER n TYPE DECIMAL(30,3)");
        for (String drop : List.of(
                "DROP currency", "DROP rate, DROP n", "ALTER unused SET DEFAULT 9; ALTER TABLE id_c DROP unused")) {
            String load = "SET tideline.load_id = '" + drop + "'; INSERT INTO id_c (x) VALUES (1), (2)";
            assertThat(first.query(load)).isEqualTo("SET, INSERT 0 2, I");
            assertThat(first.query("ALTER TABLE id_c " + drop))
                    .isEqualTo("ALTER TABLE, ".repeat(drop.split(";", -1).length) + "I");

            assertThat(second.query(load)).as(drop).isEqualTo("SET, INSERT 0 0, I");
            assertThat(second.query(load.replace("(2)", "(3)"))).as(drop).endsWith("error 23505, I");
        }
    }

    @Test
    void rowsWhoseValuesWentWithTheirColumnAreOtherRows() throws IOException {
        first.query("CREATE TABLE id_c (x INTEGER, currency TEXT)");
        first.query(setId + "INSERT INTO id_c VALUES (1, 'EUR')");
        first.query("ALTER TABLE id_c DROP currency");

        assertThat(second.query(setId + "INSERT INTO id_c (x) VALUES (1)")).endsWith("error 23505, I");
    }

    @Test
    void otherRowsAreCalledSavedOnlyInTheSameTables() throws IOException, SQLException {
        first.query(setId + "INSERT INTO id_a VALUES (1), (2)");
        for (String rows : List.of("(0), (3)", "(1)", "(1), (2), (2), (2)")) {
            assertThat(second.query(setId + "INSERT INTO id_a VALUES " + rows))
                    .as(rows)
                    .endsWith("error 23505, I");
        }
        assertThat(second.query(setId + "INSERT INTO id_a VALUES (1), (2); INSERT INTO id_b VALUES (3)"))
                .endsWith("error 55000, I");
        assertThat(rows()).containsExactly("1", "2");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "DROP SCHEMA IF EXISTS id_s CASCADE",
                "ALTER TABLE IF EXISTS id_c DROP y",
                "ALTER TABLE id_d SET (retention = '1 day', retention_column = day)",
                "COMMENT ON TABLE id_a IS 'new'",
                "GRANT SELECT ON id_a TO PUBLIC",
                "DROP USER IF EXISTS id_writer",
                "CREATE TEMP TABLE own AS SELECT 1 AS x; TRUNCATE id_a",
                "CREATE TABLE IF NOT EXISTS id_a AS SELECT 1 AS x; DROP TABLE id_b",
                "CREATE MATERIALIZED VIEW id_m AS TABLE id_a; DROP TABLE id_b",
                "BEGIN; SAVEPOINT s; INSERT INTO id_a VALUES (1); ROLLBACK TO s; DROP TABLE id_b; COMMIT",
                "BEGIN; DROP TABLE id_b; RESET tideline.load_id; COMMIT"
            })
    void whatDoesMoreThanReadOrCreateNeedsAWrite(String change) throws IOException, SQLException {
        first.query("CREATE TABLE id_d (day DATE); INSERT INTO id_b VALUES (7)");
        first.query(setId);

        assertThat(first.query(change)).endsWith("error 55000, I");

        assertThat(rows()).containsExactly("7");
        assertThat(first.query(setId + "INSERT INTO id_a VALUES (1)")).isEqualTo("SET, INSERT 0 1, I");
    }

    @Test
    void soItDoesIfTheIdIsSetLast() throws IOException, SQLException {
        assertThat(first.query("BEGIN; DROP TABLE id_b; " + setId + "COMMIT")).endsWith("error 55000, I");
        assertThat(rows()).isEmpty();
    }

    @Test
    void theIdWaitsThroughAllThatIsNoTry() throws IOException, SQLException {
        first.query(setId);
        for (String preparation : List.of(
                "CREATE SCHEMA id_s; CREATE VIEW id_s.v AS TABLE id_a",
                "CREATE MATERIALIZED VIEW id_s.m AS TABLE id_a",
                "CREATE INDEX ON id_a (x)",
                "CREATE TABLE IF NOT EXISTS id_a AS SELECT 5 AS x",
                "CREATE TEMP TABLE own AS SELECT 1 AS x",
                "INSERT INTO own VALUES (2), (3)",
                "DELETE FROM own WHERE x = 3",
                "BEGIN; SAVEPOINT s; DROP TABLE id_b; ROLLBACK TO s; COMMIT")) {
            assertThat(first.query(preparation)).as(preparation).doesNotContain("error");
        }
        assertThat(first.query("INSERT INTO id_a TABLE own")).isEqualTo("INSERT 0 2, I");

        assertThat(second.query(setId + "INSERT INTO id_a VALUES (1), (2)")).isEqualTo("SET, INSERT 0 0, I");
        assertThat(rows()).containsExactly("1", "2");
    }

    /** The model keeps no values in a second column, and has no schemas or retention. */
    @ParameterizedTest
    @ValueSource(
            strings = {
                "ALTER TABLE id_s.id_c DROP y; ALTER TABLE id_s.id_c ADD y INTEGER",
                "ALTER TABLE id_s.id_c DROP IF EXISTS z; ALTER TABLE id_s.id_c RENAME y TO z; ALTER TABLE id_s.id_c ADD y INTEGER",
                "ALTER TABLE id_s.id_c SET (retention = '1 day', retention_column = day)",
                "ALTER TABLE id_s.id_c SET SCHEMA public; DROP TABLE id_c; CREATE TABLE id_s.id_c (day DATE, y INTEGER)",
                "DROP SCHEMA id_s CASCADE; CREATE SCHEMA id_s; CREATE TABLE id_s.id_c (day DATE, y INTEGER)"
            })
    void aRepeatTakesAwayNoValueThatCameSince(String change) throws IOException, SQLException {
        first.query("CREATE SCHEMA id_s; CREATE TABLE id_s.id_c (day DATE, y INTEGER)");
        for (String rows : List.of("VALUES (1)", "SELECT 1 WHERE false")) {
            String block = "SET tideline.load_id = '%s %s'; BEGIN; %s; INSERT INTO id_a %2$s; COMMIT"
                    .formatted(id, rows, change);
            CLUSTER.execute(2, "TRUNCATE id_s.id_c");
            assertThat(first.query(block)).endsWith("COMMIT, I");
            CLUSTER.execute(
                    2,
                    "ALTER TABLE id_s.id_c RESET (retention)",
                    "INSERT INTO id_s.id_c (day, y) VALUES ('2001-01-01', 5)");

            assertThat(second.query(block)).endsWith("COMMIT, I");

            assertThat(CLUSTER.query(3, "SELECT y FROM id_s.id_c")).as(rows).containsExactly("5");
            assertThat(rows()).containsExactly("1");
        }
    }

    @Test
    void aCopyOfNoRowsTakesTheId() throws IOException, SQLException {
        for (int run = 0; run < 2; run++) {
            first.query("BEGIN; " + setId + "DROP TABLE id_a; CREATE TABLE id_a (x INTEGER)");
            first.copy("id_a", "");
            assertThat(first.query("COMMIT")).isEqualTo("COMMIT, I");
            CLUSTER.execute(2, "INSERT INTO id_a VALUES (7)");
        }
        assertThat(rows()).containsExactly("7", "7");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT sum(x) FROM id_a",
                "SAVEPOINT s; SELECT sum(x) FROM id_a; ROLLBACK TO s",
                "CREATE TEMP VIEW own AS SELECT x FROM id_a; SELECT sum(x) FROM own; DROP VIEW own",
                "SELECT (SELECT sum(x) FROM id_a)",
                "SELECT total FROM id_s.fresh",
                "ALTER TABLE id_a RENAME TO id_c; SELECT sum(x) FROM id_c; ALTER TABLE id_c RENAME TO id_a"
            })
    void aRepeatThatSawItsRowsTwiceDoesNotSucceedThoughItsIdIsSetLast(String read) throws IOException, SQLException {
        first.query("CREATE SCHEMA id_s; CREATE MATERIALIZED VIEW id_s.fresh AS SELECT sum(x) AS total FROM id_a");
        String block = "BEGIN; INSERT INTO id_a VALUES (5), (6); " + read + "; " + setId + "COMMIT";
        assertThat(first.query(block)).contains("(11)").endsWith("COMMIT, I");

        assertThat(second.query(block)).contains("(22)").endsWith("error 23505, I");
        assertThat(rows()).containsExactly("5", "6");
    }

    private void sendBatch(String table, boolean autoCommit) throws SQLException {
        try (Connection connection = CLUSTER.connect(2);
                PreparedStatement insert = connection.prepareStatement("INSERT INTO " + table + " VALUES (?)")) {
            connection.createStatement().execute("SET tideline.load_id = '" + id + table + "'");
            connection.setAutoCommit(autoCommit);
            for (int x = 0; x < 1000; x++) {
                insert.setInt(1, x);
                insert.addBatch();
            }
            insert.executeBatch();
            if (!autoCommit) {
                connection.commit();
            }
        }
    }

    private Finished load(Path file) {
        return Finished.tideline("load", "--url", CLUSTER.url(3), "--load-id", id, "id_c", file.toString());
    }

    private static List<String> rows() throws SQLException {
        return CLUSTER.query(3, "SELECT x FROM id_a UNION ALL SELECT x FROM id_b ORDER BY x");
    }
}
