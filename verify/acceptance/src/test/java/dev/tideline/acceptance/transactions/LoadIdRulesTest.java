package dev.tideline.acceptance.transactions;

import static dev.tideline.acceptance.TestCluster.assertFails;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tideline.acceptance.Finished;
import dev.tideline.acceptance.KnownIssue;
import dev.tideline.acceptance.SharedCluster;
import dev.tideline.cli.client.StreamingClient;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Under a load id, only the rows decide what is a repeat. */
class LoadIdRulesTest extends SharedCluster {
    private static final String PUBLISH = "BEGIN; INSERT INTO id_a SELECT x FROM id_c; DROP TABLE id_c; COMMIT";

    /** An id that has written to no lasting table outlasts a test, so each has its own. */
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
                "DROP TABLE IF EXISTS id_a, id_b, id_c, id_d",
                "DROP SCHEMA IF EXISTS id_s CASCADE",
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
    void otherRowsUnderAUsedIdAreRefused() throws IOException, SQLException {
        first.query(setId + "INSERT INTO id_a VALUES (1), (2)");
        for (String other : List.of(
                "INSERT INTO id_a VALUES (0), (3)",
                "INSERT INTO id_a VALUES (1)",
                "INSERT INTO id_a VALUES (1), (2), (2), (2)",
                "BEGIN; INSERT INTO id_a VALUES (1), (2); INSERT INTO id_b VALUES (3); COMMIT",
                "BEGIN; INSERT INTO id_b VALUES (3); DROP TABLE id_a; COMMIT")) {
            assertThat(second.query(setId + other)).as(other).endsWith("error 23505, I");
        }
        assertThat(rows()).containsExactly("1", "2");
    }

    @Test
    void anIdBelongsToItsTableAndNotToANamesake() throws IOException, SQLException {
        first.query(setId + "INSERT INTO id_a VALUES (1)");
        first.query(setId + "INSERT INTO id_b VALUES (2)");
        first.query(setId + "DROP TABLE id_a; CREATE TABLE id_a (x INTEGER)");
        assertThat(first.query("SHOW tideline.load_id; INSERT INTO id_a VALUES (1)"))
                .isEqualTo("(" + id + "), SHOW, INSERT 0 1, I");
        assertThat(rows()).containsExactly("1", "2");
    }

    @Test
    void whatAddsNoRowsTakesNoId() throws IOException {
        first.query(setId + "CREATE TABLE id_c AS SELECT x FROM id_a");
        first.query("BEGIN; INSERT INTO id_c SELECT x FROM id_b; COMMIT");
        assertThat(first.query("INSERT INTO id_c VALUES (1)")).isEqualTo("INSERT 0 1, I");
        assertThat(first.query("SHOW tideline.load_id")).isEqualTo("(), SHOW, I");
        assertThat(second.query(setId + "INSERT INTO id_c VALUES (1)")).isEqualTo("SET, INSERT 0 0, I");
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
        second.query(setId + "INSERT INTO id_b VALUES (3)");
        assertThat(rows()).containsExactly("1", "2", "3");
    }

    @Test
    void aRepeatThatReplacesATableKeepsTheRowsThatCameSince() throws IOException, SQLException {
        String replace = setId + "BEGIN; DROP TABLE IF EXISTS id_a; CREATE TABLE id_a AS SELECT 1 AS x; COMMIT";
        first.query(replace);
        first.query("INSERT INTO id_a VALUES (2)");
        assertThat(second.query(replace)).endsWith("COMMIT, I");
        assertThat(second.query(replace.replace("SELECT 1", "SELECT 3"))).endsWith("error 23505, I");
        assertThat(rows()).containsExactly("1", "2");
    }

    @Test
    void aRepeatThatFindsNoRowsDoesNotDropThoseOfTheFirstTry() throws IOException, SQLException {
        String publish = setId + """
                BEGIN; DROP TABLE id_a; CREATE TABLE id_a AS SELECT x FROM id_b;
                DROP TABLE id_b; CREATE TABLE id_b (x INTEGER); COMMIT
                """;
        first.query("INSERT INTO id_b VALUES (1), (2)");
        assertThat(first.query(publish)).endsWith("COMMIT, I");
        String repeat = second.query(publish);
        assertThat(rows()).containsExactly("1", "2");
        assertThat(repeat).endsWith("error 23505, I");
    }

    @Test
    void norRowsThatCameSince() throws IOException, SQLException {
        String move = setId + """
                BEGIN; INSERT INTO id_a SELECT x FROM id_b WHERE x = 1;
                DROP TABLE id_b; CREATE TABLE id_b (x INTEGER); COMMIT
                """;
        first.query("INSERT INTO id_b VALUES (1)");
        assertThat(first.query(move)).endsWith("COMMIT, I");
        first.query("INSERT INTO id_b VALUES (2)");
        String repeat = second.query(move);
        assertThat(rows()).containsExactly("1", "2");
        assertThat(repeat).endsWith("error 23505, I");
    }

    @Test
    void norDoesOneWhoseQueryIsSkippedSinceItsTableExists() throws IOException, SQLException {
        String archive = setId + """
                BEGIN; CREATE TABLE IF NOT EXISTS id_c AS SELECT x FROM id_b;
                DROP TABLE id_b; CREATE TABLE id_b (x INTEGER); COMMIT
                """;
        first.query("INSERT INTO id_b VALUES (1)");
        assertThat(first.query(archive)).endsWith("COMMIT, I");
        first.query("INSERT INTO id_b VALUES (2)");
        String repeat = second.query(archive);
        assertThat(rows()).containsExactly("2");
        assertThat(repeat).endsWith("error 23505, I");
        assertThat(second.query(setId + "CREATE TABLE IF NOT EXISTS id_c AS SELECT 1"))
                .isEqualTo("SET, CREATE TABLE AS, I");
    }

    @Test
    void anIdThatIsSetAfterTheSkippedQueryIsCheckedToo() throws IOException, SQLException {
        String archive = """
                BEGIN; CREATE TABLE IF NOT EXISTS id_c AS SELECT x FROM id_b;
                DROP TABLE id_b; CREATE TABLE id_b (x INTEGER); SET LOCAL tideline.load_id = 'late'; COMMIT
                """;
        first.query("INSERT INTO id_b VALUES (1)");
        assertThat(first.query(archive)).endsWith("COMMIT, I");
        first.query("INSERT INTO id_b VALUES (2)");
        String repeat = second.query(archive);
        assertThat(rows()).containsExactly("2");
        assertThat(repeat).endsWith("error 23505, I");
    }

    @Test
    void aRepeatMayFindNoRowsForOneOfItsTables() throws IOException, SQLException {
        String both = setId + "INSERT INTO id_a SELECT 1 EXCEPT SELECT x FROM id_a; INSERT INTO id_b VALUES (2)";
        first.query(both);
        assertThat(second.query(both)).doesNotContain("error");
        assertThat(rows()).containsExactly("1", "2");
    }

    @Test
    void aFirstTryThatFindsNoRowsStillDropsItsTables() throws IOException, SQLException {
        first.query("INSERT INTO id_a VALUES (1)");
        assertThat(first.query(setId + "DROP TABLE id_a; CREATE TABLE id_a AS SELECT x FROM id_b"))
                .doesNotContain("error");
        assertThat(first.query("SHOW tideline.load_id")).isEqualTo("(" + id + "), SHOW, I");
        assertThat(rows()).isEmpty();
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
                "DROP TABLE id_a; CREATE TABLE id_a (x INTEGER); INSERT INTO id_a SELECT x FROM id_b",
                "DROP TABLE id_a; CREATE TABLE id_a (x INTEGER)",
                "CREATE TABLE id_c AS SELECT x FROM id_b; DROP TABLE id_a; ALTER TABLE id_c RENAME TO id_a",
                "CREATE TEMP TABLE own AS SELECT 1 AS x; DROP TABLE id_a; CREATE TABLE id_a AS SELECT x FROM own WHERE x > 1"
            })
    void theRepeatOfAnEmptyLoadKeepsTheRowsThatCameSince(String load) throws IOException, SQLException {
        String block = setId + "BEGIN; " + load + "; COMMIT";
        assertThat(first.query(block)).endsWith("COMMIT, I");
        CLUSTER.execute(2, "INSERT INTO id_a VALUES (7)");

        String repeat = second.query(block);

        assertThat(rows()).containsExactly("7");
        assertThat(repeat).endsWith("error 55000, I");
    }

    @Test
    void soDoesOneThatDropsItsSchema() throws IOException, SQLException {
        String block = setId
                + "BEGIN; DROP SCHEMA IF EXISTS id_s CASCADE; CREATE SCHEMA id_s; CREATE TABLE id_s.t AS SELECT x FROM id_b; COMMIT";
        assertThat(first.query(block)).endsWith("COMMIT, I");
        assertThat(second.query(block)).endsWith("COMMIT, I");
        CLUSTER.execute(2, "INSERT INTO id_s.t VALUES (7)");

        assertThat(second.query(block)).endsWith("error 55000, I");

        assertThat(CLUSTER.query(3, "SELECT x FROM id_s.t")).containsExactly("7");
        CLUSTER.execute(2, "DROP SCHEMA id_s CASCADE");
    }

    @Test
    void andOneThatDropsInATransactionOfItsOwn() throws IOException, SQLException {
        for (WireSession session : List.of(first, second)) {
            for (String step :
                    List.of(setId, "DROP TABLE id_a", "CREATE TABLE id_a (x INTEGER)", "INSERT INTO id_a VALUES (1)")) {
                assertThat(session.query(step)).doesNotContain("error");
            }
        }
        CLUSTER.execute(2, "INSERT INTO id_a VALUES (7)");

        first.query(setId);
        assertThat(first.query("DROP TABLE id_a")).isEqualTo("error 23505, I");
        assertThat(first.query("BEGIN; DROP TABLE id_a; COMMIT")).endsWith("error 23505, I");
        assertThat(rows()).containsExactly("1", "7");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "ALTER TABLE id_c DROP y; ALTER TABLE id_c ADD y INTEGER; INSERT INTO id_c SELECT x, x FROM id_b",
                "ALTER TABLE id_c DROP y; ALTER TABLE id_c ADD y INTEGER",
                "ALTER TABLE id_c DROP IF EXISTS z; ALTER TABLE id_c RENAME y TO z; ALTER TABLE id_c ADD y INTEGER",
                "INSERT INTO id_a SELECT x FROM id_b; ALTER TABLE id_c DROP y",
                "INSERT INTO id_a SELECT x FROM id_c WHERE x > 1; DROP TABLE id_c",
                "DROP TABLE id_a; CREATE TABLE id_a AS SELECT x FROM id_c WHERE x > 1; DROP TABLE id_c"
            })
    void theRepeatOfAnEmptyLoadKeepsLaterColumnsAndSources(String load) throws IOException, SQLException {
        String create = "CREATE TABLE IF NOT EXISTS id_c (x INTEGER, y INTEGER)";
        String block = setId + "BEGIN; " + load + "; COMMIT";
        first.query(create);
        assertThat(first.query(block)).endsWith("COMMIT, I");
        CLUSTER.execute(2, create, "ALTER TABLE id_c ADD IF NOT EXISTS y INTEGER");
        assertThat(first.query(block)).as("with nothing to lose").endsWith("COMMIT, I");
        CLUSTER.execute(2, create, "ALTER TABLE id_c ADD IF NOT EXISTS y INTEGER");
        CLUSTER.execute(2, "INSERT INTO id_c (x, y) VALUES (1, 5)", "ALTER TABLE id_c ALTER y TYPE BIGINT");

        assertThat(second.query(block)).endsWith("error 55000, I");

        assertThat(CLUSTER.query(3, "SELECT y FROM id_c")).containsExactly("5");
    }

    @Test
    void alsoIfItsFirstTryFoundNothingToDrop() throws IOException, SQLException {
        String block = setId + "BEGIN; INSERT INTO id_a SELECT x FROM id_b; DROP TABLE IF EXISTS id_c; COMMIT";
        assertThat(first.query(block)).endsWith("COMMIT, I");
        CLUSTER.execute(2, "CREATE TABLE id_c AS SELECT 5 AS y");

        assertThat(second.query(block)).endsWith("error 55000, I");

        assertThat(CLUSTER.query(3, "SELECT y FROM id_c")).containsExactly("5");
    }

    @Test
    void alsoIfItsOnlyTargetIsTemporary() throws IOException, SQLException {
        String block =
                setId + "BEGIN; CREATE TEMP TABLE own AS SELECT x FROM id_b WHERE x > 1; DROP TABLE id_b; COMMIT";
        first.query(block);
        CLUSTER.execute(2, "CREATE TABLE id_b AS SELECT 1 AS x");

        assertThat(second.query(block)).endsWith("error 55000, I");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "INSERT INTO id_a SELECT x FROM id_c WHERE x > 5; DROP TABLE id_c",
                "INSERT INTO id_a SELECT x FROM id_c; DROP TABLE id_c",
                "INSERT INTO id_a SELECT x FROM id_c WHERE x > 5; ALTER TABLE id_c DROP y",
                "DROP TABLE id_a; CREATE TABLE id_a AS SELECT x FROM id_c; DROP TABLE id_c",
                "ALTER TABLE id_c RENAME TO id_d; COMMIT; BEGIN; INSERT INTO id_a SELECT x FROM id_d; DROP TABLE id_d"
            })
    void anIdIsGoneWithItsTablesSoAScriptRunsAgainFromNothing(String load) throws IOException, SQLException {
        for (int x : List.of(2, 7)) {
            CLUSTER.execute(
                    2,
                    "DROP TABLE IF EXISTS id_a, id_c",
                    "CREATE TABLE id_a (x INTEGER)",
                    "CREATE TABLE id_c AS SELECT " + x + " AS x, 5 AS y");
            assertThat(first.query(setId + "BEGIN; " + load + "; COMMIT")).endsWith("COMMIT, I");
        }
        assertThat(rows()).containsExactly("7");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "CREATE TEMP TABLE own AS SELECT y FROM id_c; ALTER TABLE id_c DROP y",
                "CREATE TABLE id_d AS SELECT x FROM id_c; DROP TABLE id_c, id_d",
                "DROP TABLE id_c"
            })
    void anIdThatHasNoTableRemembersWhatItDropped(String load) throws IOException, SQLException {
        String block = setId + "BEGIN; " + load + "; COMMIT";
        first.query("CREATE TABLE id_c AS SELECT 2 AS x, 3 AS y");
        assertThat(first.query(block)).endsWith("COMMIT, I");
        CLUSTER.execute(
                2,
                "DROP TABLE IF EXISTS id_a, id_c",
                "CREATE TABLE id_a (x INTEGER)",
                "CREATE TABLE id_c AS SELECT 1 AS x, 5 AS y",
                "ALTER TABLE id_c ALTER y TYPE BIGINT");

        assertThat(second.query(block)).endsWith("error 55000, I");

        assertThat(CLUSTER.query(3, "SELECT y FROM id_c")).containsExactly("5");
    }

    @Test
    void andWhatItWouldHaveDroppedButNothingElse() throws IOException, SQLException {
        String block = setId + "BEGIN; CREATE TEMP TABLE own AS SELECT x FROM id_a; DROP TABLE IF EXISTS id_c; COMMIT";
        assertThat(first.query(block)).endsWith("COMMIT, I");
        CLUSTER.execute(2, "CREATE TABLE id_c AS SELECT 5 AS y", "INSERT INTO id_b VALUES (1)");

        assertThat(second.query(block)).endsWith("error 55000, I");
        assertThat(second.query(block.replace("id_c", "id_b"))).endsWith("COMMIT, I");

        assertThat(CLUSTER.query(3, "SELECT y FROM id_c")).containsExactly("5");
    }

    @ParameterizedTest
    @ValueSource(strings = {"DELETE FROM id_a WHERE x = 1", "TRUNCATE id_a"})
    void aRepeatInSeveralTransactionsBringsBackNoDeletedRow(String deletion) throws IOException, SQLException {
        for (String step : List.of(
                setId, "DROP TABLE id_a", "CREATE TABLE id_a (x INTEGER)", "INSERT INTO id_a VALUES (1), (2)")) {
            assertThat(first.query(step)).doesNotContain("error");
        }
        CLUSTER.execute(2, deletion);

        second.query(setId);
        assertThat(second.query("DROP TABLE id_a")).isEqualTo("error 23505, I");
    }

    @Test
    void aLoadMayPrepareItsTablesInSeveralTransactions() throws IOException, SQLException {
        first.query("INSERT INTO id_a VALUES (1); ALTER TABLE id_a ADD y INTEGER");
        for (String step : List.of(
                setId,
                "ALTER TABLE id_a ADD z INTEGER",
                "ALTER TABLE id_a RENAME y TO w",
                "ALTER TABLE id_a DROP w",
                "ALTER TABLE id_a DROP z",
                "CREATE TABLE id_c AS SELECT x FROM id_a WHERE false",
                "INSERT INTO id_c SELECT x FROM id_a; DROP TABLE id_a; ALTER TABLE id_c RENAME TO id_a")) {
            assertThat(first.query(step)).as(step).doesNotContain("error");
        }
        assertThat(rows()).containsExactly("1");
    }

    @ParameterizedTest
    @ValueSource(strings = {"SELECT 1", "CREATE TABLE id_c AS SELECT 9 AS x"})
    void aFirstTryMayClearItsScratchNameAndUseIt(String leftover) throws IOException, SQLException {
        CLUSTER.execute(2, leftover, "INSERT INTO id_a VALUES (1)");
        for (String step : List.of(
                setId,
                "DROP TABLE IF EXISTS id_c",
                "ALTER TABLE id_a RENAME TO id_c",
                "BEGIN; CREATE TABLE id_a AS SELECT x + 1 AS x FROM id_c; DROP TABLE id_c; COMMIT")) {
            assertThat(first.query(step)).as(step).doesNotContain("error");
        }
        assertThat(rows()).containsExactly("2");
    }

    @ParameterizedTest
    @ValueSource(strings = {"DROP TABLE IF EXISTS id_c", "CREATE TABLE id_c (x INTEGER)"})
    void aFirstTryMayHaveAnotherFillItsStagingTable(String preparation) throws IOException, SQLException {
        stage(preparation);

        assertThat(first.query(PUBLISH)).endsWith("COMMIT, I");
        assertThat(rows()).containsExactly("1");
    }

    @Test
    void orItsStagingColumn() throws IOException, SQLException {
        first.query(setId + "ALTER TABLE id_b ADD y INTEGER");
        CLUSTER.execute(2, "INSERT INTO id_b VALUES (1, 2)");

        assertThat(first.query("BEGIN; INSERT INTO id_a SELECT y FROM id_b; ALTER TABLE id_b DROP y; COMMIT"))
                .endsWith("COMMIT, I");
        assertThat(rows()).containsExactly("1", "2");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "DROP TABLE IF EXISTS id_c",
                "CREATE TABLE id_c (x INTEGER)",
                "CREATE TABLE id_c AS SELECT x FROM id_a WHERE false"
            })
    void aScriptThatGotNoFurtherThanItsPreparationsLoadsOnAnotherConnection(String earlier)
            throws IOException, SQLException {
        stage(earlier);

        assertThat(second.query(setId + PUBLISH)).endsWith("COMMIT, I");
        assertThat(rows()).containsExactly("1");
    }

    @Test
    void aDefinitionIsNotCalledSavedForTheRowsOfAnotherTable() throws IOException, SQLException {
        stage("DROP TABLE IF EXISTS id_c");

        assertThat(second.query(setId + "DROP TABLE IF EXISTS id_c")).endsWith("error 55000, I");
        first.query("INSERT INTO id_a SELECT x FROM id_c");
        assertThat(second.query(setId + "DROP TABLE IF EXISTS id_c")).endsWith("error 55000, I");
        assertThat(CLUSTER.query(3, "SELECT x FROM id_c")).containsExactly("1");
    }

    @Test
    void anIdThatSavedNoRowsIsNotCalledSavedToALoadOfSome() throws IOException, SQLException {
        stage("INSERT INTO id_a SELECT x FROM id_b; DROP TABLE IF EXISTS id_c");

        assertThat(second.query(setId + PUBLISH)).endsWith("error 55000, I");
        assertThat(CLUSTER.query(3, "SELECT x FROM id_c")).containsExactly("1");
    }

    @Test
    void aRepeatIsOneThoughItsClientHasNoRowsToSend() throws IOException, SQLException {
        stage("INSERT INTO id_a VALUES (3); DROP TABLE IF EXISTS id_c");

        assertThat(second.query(setId + "BEGIN; DROP TABLE id_c; COMMIT")).endsWith("error 55000, I");
    }

    @Test
    void aRepeatDoesNotRenameItsOwnResultAway() throws IOException, SQLException {
        aFirstTryMayClearItsScratchNameAndUseIt("SELECT 1");

        assertThat(second.query(setId + "ALTER TABLE id_a RENAME TO id_c")).endsWith("error 23505, I");
        assertThat(rows()).containsExactly("2");
    }

    @Test
    void oneIdServesLoadsOfOtherTablesThroughOneStagingName() throws IOException, SQLException {
        for (String table : List.of("id_a", "id_b")) {
            CLUSTER.execute(2, "CREATE TABLE id_c AS SELECT 1 AS x", "INSERT INTO " + table + " VALUES (9)");
            for (String step : List.of(setId, "DROP TABLE id_a", "CREATE TABLE id_a (x INTEGER)", PUBLISH)) {
                assertThat(first.query(step.replace("id_a", table))).as(step).doesNotContain("error");
            }
        }
        assertThat(rows()).containsExactly("1", "1");
    }

    @Test
    void anIdRemembersATableThatItMadeAndDroppedAtOnce() throws IOException, SQLException {
        String block = setId + """
                BEGIN; CREATE TABLE IF NOT EXISTS id_c (x INTEGER);
                CREATE TEMP TABLE own AS SELECT x FROM id_c; DROP TABLE id_c; COMMIT
                """;
        assertThat(first.query(block)).doesNotContain("error");
        CLUSTER.execute(2, "CREATE TABLE id_c AS SELECT 7 AS x");

        assertThat(second.query(block)).endsWith("error 55000, I");
    }

    @Test
    void andAMissedNameInEverySchemaOfThePath() throws IOException, SQLException {
        String block = setId + "BEGIN; SET LOCAL search_path = id_path, public; DROP TABLE IF EXISTS id_c; COMMIT";
        CLUSTER.execute(2, "CREATE SCHEMA id_path");
        assertThat(first.query(block)).doesNotContain("error");
        CLUSTER.execute(2, "CREATE TABLE id_c AS SELECT 7 AS x", "DROP SCHEMA id_path");

        assertThat(second.query(block)).endsWith("error 55000, I");
    }

    @Test
    void andAMissedColumn() throws IOException, SQLException {
        String block = setId + "BEGIN; ALTER TABLE id_b DROP COLUMN IF EXISTS y; COMMIT";
        first.query(block);
        CLUSTER.execute(2, "ALTER TABLE id_b ADD y INTEGER", "INSERT INTO id_b VALUES (1, 2)");

        assertThat(second.query(block)).endsWith("error 55000, I");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "DROP SCHEMA IF EXISTS id_s CASCADE",
                "ALTER TABLE IF EXISTS id_s.t DROP y",
                "ALTER TABLE IF EXISTS id_s.t RENAME y TO z",
                "ALTER TABLE IF EXISTS id_s.t RENAME TO u; DROP TABLE IF EXISTS id_s.u",
                "ALTER TABLE IF EXISTS id_s.t SET SCHEMA public; DROP TABLE IF EXISTS t",
                "ALTER TABLE IF EXISTS id_s.t SET (retention = '1 day', retention_column = day)",
                "SET LOCAL search_path = id_s; DROP TABLE IF EXISTS t",
                "SET LOCAL search_path = id_s, public; DROP TABLE IF EXISTS t",
                "CREATE TEMP TABLE own AS SELECT 1 AS x; DROP SCHEMA IF EXISTS id_s CASCADE",
                "CREATE TABLE IF NOT EXISTS id_c (x INTEGER); DROP SCHEMA IF EXISTS id_s CASCADE",
                "CREATE TABLE IF NOT EXISTS id_c AS SELECT x FROM id_a; DROP SCHEMA IF EXISTS id_s CASCADE"
            })
    void andWhateverElseItMissedThoughTheIdIsSetLast(String load) throws IOException, SQLException {
        String block = "BEGIN; " + load + "; " + setId + "COMMIT";
        assertThat(first.query(block)).doesNotContain("error");
        CLUSTER.execute(2, "CREATE SCHEMA id_s", "CREATE TABLE id_s.t AS SELECT DATE '2001-01-01' AS day, 2 AS y");

        assertThat(second.query(block)).endsWith("error 55000, I");
        assertThat(CLUSTER.query(3, "SELECT y FROM id_s.t")).containsExactly("2");
    }

    @ParameterizedTest
    @ValueSource(strings = {PUBLISH, "BEGIN; DROP TABLE id_c; COMMIT"})
    void aStrangersMissHoldsBackNoFirstTry(String load) throws IOException, SQLException {
        runAsColleague("BEGIN; DROP TABLE IF EXISTS id_c; COMMIT");
        CLUSTER.execute(2, "CREATE TABLE id_c AS SELECT 1 AS x");

        assertThat(first.query(setId + load)).endsWith("COMMIT, I");
    }

    @Test
    void butThatOfTheTablesOwnerDoes() throws IOException, SQLException {
        String block = "BEGIN; DROP TABLE IF EXISTS id_c; COMMIT";
        runAsColleague(block);
        CLUSTER.execute(2, "CREATE TABLE id_c AS SELECT 1 AS x", "ALTER TABLE id_c OWNER TO id_writer");

        assertThat(first.query(setId + block)).endsWith("error 55000, I");
    }

    @Test
    void norDoesAStrangersSkippedQueryHoldOneBack() throws IOException, SQLException {
        runAsColleague("BEGIN; CREATE TABLE IF NOT EXISTS id_a AS SELECT 1 AS x; DROP TABLE IF EXISTS id_c; COMMIT");
        CLUSTER.execute(2, "CREATE TABLE id_c AS SELECT 1 AS x");

        assertThat(first.query(setId + PUBLISH)).endsWith("COMMIT, I");
        assertThat(rows()).containsExactly("1");
    }

    @Test
    void anEmptyWriteDoesNotMakeAnIdForgetItsNames() throws IOException, SQLException {
        first.query("INSERT INTO id_a VALUES (1)");
        runSingly("DROP TABLE IF EXISTS id_c", "ALTER TABLE id_a RENAME TO id_c", "CREATE TABLE id_a AS TABLE id_b");

        assertThat(second.query(setId + "DROP TABLE IF EXISTS id_c")).endsWith("error 55000, I");
    }

    @ParameterizedTest
    @CsvSource({"id_a, false", "id_b, false", "id_a, true"})
    void aRepeatKeepsAColumnThatItsFirstTryOnlyAdded(String target, boolean hasRows) throws IOException, SQLException {
        String load = "ALTER TABLE id_a ADD y INTEGER; INSERT INTO %s SELECT 1 WHERE %s".formatted(target, hasRows);
        runSingly(load);
        CLUSTER.execute(2, "INSERT INTO id_a VALUES (3, 3)");

        second.query(setId + "ALTER TABLE id_a DROP y; " + load);
        assertThat(CLUSTER.query(3, "SELECT y FROM id_a WHERE x = 3")).containsExactly("3");
        assertThat(second.query(setId + "ALTER TABLE id_a DROP y")).endsWith("error 55000, I");
    }

    @Test
    void andOneThatHoldsJustItsOwnValues() throws IOException {
        runSingly("ALTER TABLE id_a ADD y INTEGER", "INSERT INTO id_a VALUES (1, 2)");

        assertThat(second.query(setId + "ALTER TABLE id_a DROP y")).endsWith("error 55000, I");
    }

    @Test
    void aLoadIsNoRepeatOfTheEmptyWriteThatPreparedItsTable() throws IOException, SQLException {
        first.query("INSERT INTO id_a VALUES (1)");
        runSingly("DROP TABLE IF EXISTS id_c; CREATE TABLE id_c AS SELECT x FROM id_a WHERE false");

        assertThat(second.query(
                        setId + "INSERT INTO id_c VALUES (7); DROP TABLE id_a; ALTER TABLE id_c RENAME TO id_a"))
                .doesNotContain("error");
        assertThat(rows()).containsExactly("7");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "CREATE TABLE id_c AS TABLE id_b; DROP TABLE id_b",
                "CREATE TABLE id_c AS TABLE id_b",
                "CREATE TABLE id_c (x INTEGER); INSERT INTO id_c VALUES ((SELECT max(x) FROM id_b))",
                "CREATE TABLE id_c (x INTEGER) | INSERT INTO id_c TABLE id_b",
                "CREATE TEMP TABLE own AS TABLE id_b; CREATE TABLE id_c AS TABLE own"
            })
    void aRepeatDoesNotDropItsOwnRowsIfTheirSourceMayBeGone(String load) throws IOException, SQLException {
        first.query("INSERT INTO id_b VALUES (1)");
        runSingly(("DROP TABLE IF EXISTS id_c | " + load).split("\\|", -1));
        CLUSTER.execute(2, "DROP TABLE IF EXISTS id_b");

        assertThat(second.query(setId + "DROP TABLE IF EXISTS id_c")).endsWith("error 23505, I");
        assertThat(CLUSTER.query(3, "TABLE id_c")).containsExactly("1");
    }

    @Test
    void aTableThatItFilledFromAnotherIsSwappedIn() throws IOException, SQLException {
        first.query("INSERT INTO id_a VALUES (1); INSERT INTO id_b VALUES (2)");
        first.query(setId + "BEGIN; CREATE TABLE id_c AS TABLE id_b; COMMIT");

        assertThat(second.query(setId + "BEGIN; DROP TABLE id_a; ALTER TABLE id_c RENAME TO id_a; COMMIT"))
                .endsWith("COMMIT, I");
        assertThat(CLUSTER.query(3, "TABLE id_a")).containsExactly("2");
    }

    @Test
    void andItsColumnIsRenamed() throws IOException {
        first.query("INSERT INTO id_b VALUES (2)");
        first.query(setId + "BEGIN; CREATE TABLE id_c AS TABLE id_b; COMMIT");

        assertThat(second.query(setId + "BEGIN; ALTER TABLE id_c RENAME x TO y; COMMIT"))
                .endsWith("COMMIT, I");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "DROP TABLE id_a; ALTER TABLE id_c RENAME TO id_a",
                "ALTER TABLE id_a RENAME TO id_d; ALTER TABLE id_c RENAME TO id_a; DROP TABLE id_d"
            })
    void aSwapIsNoRepeatOfTheDropThatClearedItsNames(String swap) throws IOException, SQLException {
        first.query("INSERT INTO id_a VALUES (1)");
        runSingly("DROP TABLE IF EXISTS id_c, id_d; CREATE TABLE id_c AS SELECT 2 AS x");

        assertThat(second.query(setId + swap)).doesNotContain("error");
        assertThat(rows()).containsExactly("2");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            CREATE TABLE id_c AS SELECT 1 AS y | id_c | DROP TABLE id_a; ALTER TABLE id_c RENAME TO id_a
            CREATE TABLE id_c (x INT, y INT)   | id_c | ALTER TABLE id_c DROP y
            CREATE TABLE id_c AS SELECT 1 AS y | id_c | ALTER TABLE id_c RENAME y TO z
            ALTER TABLE id_b ADD y INT         | id_b | ALTER TABLE id_b RENAME y TO z
            ALTER TABLE id_b RENAME TO id_d    | id_b | DROP TABLE id_b
            DROP TABLE id_b                    | id_b | ALTER TABLE id_b RENAME TO id_d
            ALTER TABLE id_b DROP IF EXISTS y  | id_b | ALTER TABLE id_b RENAME y TO z
            INSERT INTO id_b VALUES (1)        | id_b | INSERT INTO id_a VALUES (1); ALTER TABLE id_b DROP y
            """)
    void aRepeatInOtherWordsSetsNoLaterValuesAside(String firstTry, String table, String repeat)
            throws IOException, SQLException {
        runSingly(firstTry);
        CLUSTER.execute(
                2,
                "CREATE TABLE IF NOT EXISTS " + table + " (x INT)",
                "ALTER TABLE " + table + " ADD IF NOT EXISTS y INT",
                "INSERT INTO " + table + " (y) VALUES (99)");

        assertThat(second.query(setId + repeat)).endsWith("error 55000, I");
        assertThat(CLUSTER.query(3, "SELECT y FROM " + table)).contains("99");
    }

    @Test
    void norDoesARetentionInOtherWordsTakeThem() throws IOException, SQLException {
        String retain = "ALTER TABLE id_c SET (retention = '%s', retention_column = day)";
        first.query("CREATE TABLE id_c (day DATE)");
        runSingly(retain.formatted("1 day"));
        CLUSTER.execute(2, "ALTER TABLE id_c RESET (retention)", "INSERT INTO id_c VALUES ('2001-01-01')");

        assertThat(second.query(setId + retain.formatted("24 hours"))).endsWith("error 55000, I");
    }

    @Test
    @KnownIssue(name = "first-swap-is-called-already-saved", failsWith = "error 23505")
    void aFirstDropOfAColumnThatTheLoadClearedIsNotCalledSaved() throws IOException {
        runSingly("ALTER TABLE id_b DROP IF EXISTS y; ALTER TABLE id_b ADD y INT; INSERT INTO id_b VALUES (1, 2)");

        assertThat(second.query(setId + "ALTER TABLE id_b DROP y")).doesNotContain("23505");
    }

    @Test
    @KnownIssue(name = "first-swap-is-called-already-saved", failsWith = "error 23505")
    void norIsThatOfATableThatItFilledFromAnother() throws IOException {
        first.query("INSERT INTO id_b VALUES (2)");
        runSingly("CREATE TABLE id_c AS TABLE id_b");

        assertThat(second.query(setId + "DROP TABLE id_c")).doesNotContain("23505");
    }

    @Test
    void aRenameToAnotherNameIsHeldBackButNotCalledSaved() throws IOException, SQLException {
        runSingly("ALTER TABLE id_a RENAME TO id_c", "CREATE TABLE id_a AS SELECT 1 AS x");

        assertThat(second.query(setId + "ALTER TABLE id_a RENAME TO id_d")).endsWith("error 55000, I");
        assertThat(rows()).containsExactly("1");
    }

    @Test
    void aRepeatKeepsAColumnThatWasAddedAsItsTableWasMade() throws IOException, SQLException {
        runSingly("CREATE TABLE id_c (x INTEGER); ALTER TABLE id_c ADD y INTEGER");
        CLUSTER.execute(2, "INSERT INTO id_c VALUES (1, 2)");

        assertThat(second.query(setId + "ALTER TABLE id_c DROP y")).endsWith("error 55000, I");
    }

    @Test
    @KnownIssue(name = "repeat-of-an-empty-load-is-not-called-saved", failsWith = "error 55000")
    void theRepeatOfAnEmptyCopyIsCalledSaved() throws IOException, SQLException {
        for (String end : List.of("COMMIT, I", "error 23505, I")) {
            first.query("BEGIN; " + setId + "DROP TABLE id_a; CREATE TABLE id_a (x INTEGER)");
            first.copy("id_a", "");
            assertThat(first.query("COMMIT")).isEqualTo(end);
            CLUSTER.execute(2, "INSERT INTO id_a VALUES (7)");
        }
        assertThat(rows()).containsExactly("7", "7");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "WHERE false",
                "WHERE 1 = 0",
                "LIMIT 0",
                "ORDER BY x LIMIT 0",
                "WHERE false AND x IN (SELECT x FROM id_b)",
                "LIMIT 0; CREATE TEMP TABLE own AS TABLE id_b; DROP TABLE own"
            })
    void butNotOneThatOnlyCopiesTheColumnsOfATable(String none) throws IOException, SQLException {
        String preparation = "DROP TABLE IF EXISTS id_c; CREATE TABLE id_c AS SELECT x FROM id_a " + none;
        stage(preparation);

        assertThat(second.query(setId + preparation)).endsWith("error 55000, I");
    }

    @Test
    void anIdForgetsWhatItRolledBack() throws IOException, SQLException {
        first.query(setId + "BEGIN; SAVEPOINT s; DROP TABLE id_b; ROLLBACK TO s; DROP TABLE id_a; COMMIT");
        CLUSTER.execute(2, "INSERT INTO id_b VALUES (1)");

        assertThat(second.query(setId + "BEGIN; DROP TABLE id_b; COMMIT")).endsWith("COMMIT, I");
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
    void aRepeatSeesItsOwnRowsThoughTheSavedOnesAreGone() throws IOException, SQLException {
        String block = setId + """
                BEGIN; INSERT INTO id_a VALUES (5), (6);
                INSERT INTO id_b SELECT sum(x) FROM id_a WHERE x > 4; SELECT count(*) FROM id_a; COMMIT
                """;
        first.query(block);
        CLUSTER.execute(2, "TRUNCATE id_a", "INSERT INTO id_a VALUES (1), (2)");

        assertThat(second.query(block)).endsWith("(4), SELECT 1, COMMIT, I");
        assertThat(rows()).containsExactly("1", "2", "11");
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
    void aRepeatSeesItsRowsOnce() throws IOException, SQLException {
        String block = setId + """
                BEGIN; INSERT INTO id_a VALUES (5); INSERT INTO id_a VALUES (6);
                INSERT INTO id_b SELECT sum(x) FROM id_a; SELECT count(*) FROM id_a; COMMIT
                """;
        assertThat(first.query(block)).endsWith("(2), SELECT 1, COMMIT, I");

        assertThat(second.query(block)).endsWith("(2), SELECT 1, COMMIT, I");
        assertThat(second.query(block.replace("(6)", "(7)"))).endsWith("INSERT 0 1, error 23505, E");
        second.query("ROLLBACK");
        assertThat(second.query(block.replace("COMMIT", "DELETE FROM id_a WHERE x = 5; COMMIT")))
                .endsWith("error 23505, I");
        assertThat(rows()).containsExactly("5", "6", "11");
    }

    @Test
    void andCannotReadThemBeforeItHasWrittenThemAll() throws IOException {
        String block = setId
                + "BEGIN; INSERT INTO id_a VALUES (5); SELECT count(*) FROM id_a WHERE x = 5; INSERT INTO id_a VALUES (6); COMMIT";
        first.query(block);

        assertThat(second.query(block)).isEqualTo("SET, BEGIN, INSERT 0 1, error 23505, E");
    }

    @ParameterizedTest
    @ValueSource(strings = {"DELETE FROM id_a WHERE x = 5", "UPDATE id_a SET x = x"})
    void norOnceSomeMayHaveBeenDeleted(String change) throws IOException, SQLException {
        String block = setId + "BEGIN; INSERT INTO id_a VALUES (5), (6); SELECT count(*) FROM id_a; COMMIT";
        CLUSTER.execute(
                2, "INSERT INTO id_a VALUES (1), (2)", "DELETE FROM id_a WHERE x = 1", "INSERT INTO id_a VALUES (3)");
        first.query(block);
        assertThat(second.query(block)).endsWith("(4), SELECT 1, COMMIT, I");

        CLUSTER.execute(2, change);
        assertThat(second.query(block)).endsWith("INSERT 0 2, error 23505, E");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "RESET tideline.load_id; SELECT sum(x) FROM id_a",
                "CREATE TEMP VIEW own AS SELECT x FROM id_a; SELECT sum(x) FROM own; DROP VIEW own",
                "SELECT (SELECT sum(x) FROM id_a)",
                "ALTER TABLE id_a RENAME TO id_c; SELECT sum(x) FROM id_c; ALTER TABLE id_c RENAME TO id_a"
            })
    void aRepeatSeesItsRowsOnceBesideLaterOnesHoweverItReads(String read) throws IOException, SQLException {
        String block = setId + "BEGIN; INSERT INTO id_a VALUES (5), (6); " + read + "; COMMIT";
        assertThat(first.query(block)).contains("(11)").endsWith("COMMIT, I");
        CLUSTER.execute(2, "INSERT INTO id_a VALUES (100)");

        assertThat(second.query(block)).contains("(111)").endsWith("COMMIT, I");
    }

    @Test
    void untilItsIdIsSetABlockIsANewWrite() throws IOException, SQLException {
        String start = "BEGIN; INSERT INTO id_a VALUES (5); SELECT count(*) FROM id_a; ";
        first.query(start + setId + "COMMIT");

        assertThat(second.query(start + setId + "COMMIT")).endsWith("(2), SELECT 1, SET, COMMIT, I");
        assertThat(rows()).containsExactly("5");
        assertThat(first.query(start + "COMMIT")).endsWith("(2), SELECT 1, COMMIT, I");
        assertThat(rows()).containsExactly("5", "5");
    }

    @Test
    void aRepeatIsKnownWithoutTheDefaultsOfDroppedColumns() throws IOException {
        first.query("""
                CREATE TABLE id_c (x INTEGER, currency TEXT DEFAULT 'EUR', rate DECIMAL(5,2) DEFAULT 1.5,
                    n SMALLINT DEFAULT 2, unused INTEGER)
                """);
        first.query("ALTER TABLE id_c ALTER n TYPE DECIMAL(30,3)");
        for (String drop : List.of("DROP currency", "DROP rate, DROP n", "ALTER unused SET DEFAULT 9, DROP unused")) {
            String load = "SET tideline.load_id = '" + drop + "'; INSERT INTO id_c (x) VALUES (1), (2)";
            assertThat(first.query(load)).isEqualTo("SET, INSERT 0 2, I");
            assertThat(first.query("ALTER TABLE id_c " + drop)).isEqualTo("ALTER TABLE, I");

            assertThat(second.query(load)).as(drop).isEqualTo("SET, INSERT 0 0, I");
            assertThat(second.query(load.replace("(2)", "(3)"))).as(drop).endsWith("error 23505, I");
        }
    }

    @Test
    @KnownIssue(name = "repeat-of-a-load-is-called-other-rows-after-alter-table", failsWith = "error 23505")
    void aRepeatIsKnownWithoutItsValuesInADroppedColumn() throws IOException {
        first.query("CREATE TABLE id_c (x INTEGER, currency TEXT)");
        first.query(setId + "INSERT INTO id_c VALUES (1, 'EUR')");
        first.query("ALTER TABLE id_c DROP currency");

        assertThat(second.query(setId + "INSERT INTO id_c (x) VALUES (1)")).isEqualTo("SET, INSERT 0 0, I");
    }

    private void runSingly(String... steps) throws IOException {
        first.query(setId);
        for (String step : steps) {
            assertThat(first.query(step)).as(step).doesNotContain("error");
        }
    }

    private void runAsColleague(String load) throws IOException, SQLException {
        first.query("CREATE USER id_writer PASSWORD 'p' IN ROLE writer");
        try (var colleague = new StreamingClient(CLUSTER.url(2).replace("//tideline@", "//id_writer:p@"))) {
            colleague.run(setId + load);
        }
    }

    private void stage(String preparation) throws IOException, SQLException {
        assertThat(first.query(setId + preparation)).doesNotContain("error");
        CLUSTER.execute(2, "CREATE TABLE IF NOT EXISTS id_c (x INTEGER)", "INSERT INTO id_c VALUES (1)");
    }

    private void sendBatch(String table, boolean autoCommit) throws SQLException {
        try (Connection connection = CLUSTER.connect(2);
                PreparedStatement insert = connection.prepareStatement("INSERT INTO " + table + " VALUES (?)")) {
            connection.createStatement().execute(setId);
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
