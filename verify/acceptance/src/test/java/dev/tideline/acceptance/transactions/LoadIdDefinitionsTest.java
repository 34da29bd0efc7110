package dev.tideline.acceptance.transactions;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tideline.acceptance.KnownIssue;
import dev.tideline.acceptance.SharedCluster;
import java.io.IOException;
import java.sql.SQLException;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Blocks under a load id that make tables and views on their way. */
class LoadIdDefinitionsTest extends SharedCluster {
    private static final String TIMES_OUT = """
            BEGIN; SAVEPOINT s; SET LOCAL statement_timeout = 50;
            SELECT count(*) FROM generate_series(1, 100000000000) g WHERE g % 7 < 7""";

    private final String set = "SET tideline.load_id = '" + UUID.randomUUID() + "'; ";
    private WireSession session;

    @BeforeEach
    void connect() throws IOException {
        session = new WireSession(CLUSTER.url(0));
        assertThat(session.query("CREATE TABLE made_a (x INTEGER)")).doesNotContain("error");
    }

    @AfterEach
    void disconnect() throws IOException, SQLException {
        session.close();
        CLUSTER.execute(0, "DROP TABLE IF EXISTS made_a, made_b, made_source");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void makingSureOfATableLeavesTheIdToItsLoad(boolean exists) throws IOException, SQLException {
        if (exists) {
            session.query("CREATE TABLE made_b (x INTEGER)");
        }
        String schema =
                "BEGIN; CREATE TABLE IF NOT EXISTS made_a (x INTEGER); CREATE TABLE IF NOT EXISTS made_b (x INTEGER); ";
        for (String added : List.of("1", "0")) {
            for (String table : List.of("made_a", "made_b")) {
                assertThat(session.query(set + schema + "INSERT INTO " + table + " VALUES (1); COMMIT"))
                        .endsWith("INSERT 0 " + added + ", COMMIT, I");
            }
        }
        assertThat(CLUSTER.query(3, "SELECT x FROM made_a UNION ALL SELECT x FROM made_b"))
                .containsExactly("1", "1");
    }

    @Test
    void soDoesAQueryThatIsNotStoredSinceItsTableExists() throws IOException {
        session.query(
                set
                        + "BEGIN; CREATE TABLE IF NOT EXISTS made_a AS SELECT 9 AS x; CREATE TABLE made_b AS SELECT 2 AS x; COMMIT");
        assertThat(session.query(set + "INSERT INTO made_a VALUES (1)")).contains("INSERT 0 1");
    }

    @Test
    void rowsAreNoRepeatOfAnEmptyTable() throws IOException {
        String create = set + "BEGIN; CREATE TABLE made_b (x INTEGER); ";
        for (int attempt = 0; attempt < 2; attempt++) {
            assertThat(session.query(create + "COMMIT")).endsWith("COMMIT, I");
        }
        assertThat(session.query(create + "INSERT INTO made_b VALUES (1); COMMIT"))
                .endsWith("error 55000, I");
        assertThat(session.query(set + "INSERT INTO made_b VALUES (1)")).contains("INSERT 0 1");
    }

    @Test
    void aStoredQueryIsRepeatedAsATableAndItsRows() throws IOException, SQLException {
        session.query(set + "CREATE TABLE made_b AS SELECT 1 AS x");
        assertThat(session.query(set + "BEGIN; CREATE TABLE made_b (x INTEGER); INSERT INTO made_b VALUES (1); COMMIT"))
                .endsWith("INSERT 0 0, COMMIT, I");
        assertThat(CLUSTER.query(3, "SELECT x FROM made_b")).containsExactly("1");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "CREATE TABLE %1$s (x INTEGER); INSERT INTO %1$s VALUES (1); %2$s; DROP TABLE %1$s",
                "CREATE TABLE IF NOT EXISTS %1$s (x INTEGER); INSERT INTO %1$s VALUES (1); %2$s; DROP TABLE %1$s",
                "CREATE TABLE %1$s (y TEXT); DROP TABLE %1$s; CREATE TABLE %1$s AS SELECT 1 AS x; %2$s; DROP TABLE %1$s",
            })
    void aRepeatReadsItsStagingTable(String block) throws IOException, SQLException {
        for (String staging : List.of("made_stage1", "made_stage1", "made_stage2")) {
            String reads =
                    "SELECT max(x) + 40 FROM %1$s; INSERT INTO made_a SELECT x FROM %1$s; SELECT max(x) + 50 FROM %1$s"
                            .formatted(staging);
            assertThat(session.query(set + "BEGIN; " + block.formatted(staging, reads) + "; COMMIT"))
                    .contains("41", "51")
                    .endsWith("COMMIT, I");
        }
        assertThat(CLUSTER.query(3, "SELECT x FROM made_a")).containsExactly("1");
    }

    @Test
    void aRepeatReadsItsPassingViewAndTheTableThatItReplaced() throws IOException {
        for (int attempt = 0; attempt < 2; attempt++) {
            assertThat(session.query(set + """
                    BEGIN; DROP TABLE made_a; CREATE TABLE made_a AS SELECT 7 AS x;
                    CREATE VIEW made_view AS SELECT x * 6 FROM made_a; SELECT * FROM made_view; DROP VIEW made_view; COMMIT
                    """)).contains("42").endsWith("COMMIT, I");
        }
    }

    @Test
    void aRepeatSucceedsThoughWhatItStagedIsGone() throws IOException {
        session.query("CREATE TABLE made_source AS SELECT 1 AS x");
        for (int attempt = 0; attempt < 2; attempt++) {
            assertThat(session.query(set + """
                    BEGIN; CREATE TABLE made_stage AS SELECT x FROM made_source;
                    INSERT INTO made_a SELECT x FROM made_stage; DROP TABLE made_stage, made_source; COMMIT
                    """)).endsWith("COMMIT, I");
        }
    }

    @Test
    @KnownIssue(name = "repeat-cannot-see-its-staging-table", failsWith = "42P01")
    void aRepeatIsDescribedThoughItsTableHasBeenDropped() throws IOException {
        String first = set + "BEGIN; INSERT INTO made_a VALUES (1); ";
        session.query("CREATE TABLE made_b (x INTEGER)");
        session.query(first + "INSERT INTO made_b VALUES (2); COMMIT; DROP TABLE made_b");
        session.query(first);
        session.send('P', "\0INSERT INTO made_b VALUES ($1)\0\0\0");
        session.send('D', "S\0");
        assertThat(session.batch()).doesNotContain("error");
    }

    @Test
    @KnownIssue(name = "repeat-cannot-see-its-staging-table", failsWith = "42P01")
    void aRepeatSucceedsThoughItBeginsByReadingWhatItDropped() throws IOException {
        session.query("CREATE TABLE made_source AS SELECT 1 AS x");
        for (int attempt = 0; attempt < 2; attempt++) {
            assertThat(session.query(set + """
                    BEGIN; SELECT count(*) FROM made_source; INSERT INTO made_a SELECT x FROM made_source; DROP TABLE made_source; COMMIT
                    """)).endsWith("COMMIT, I");
        }
    }

    @Test
    void aRepeatSucceedsThoughATableThatItMadeSureOfIsGone() throws IOException {
        session.query("CREATE TABLE made_b (x INTEGER)");
        for (int attempt = 0; attempt < 2; attempt++) {
            assertThat(
                            session.query(
                                    set
                                            + "BEGIN; CREATE TABLE IF NOT EXISTS made_b (x INTEGER); INSERT INTO made_a VALUES (1); COMMIT"))
                    .endsWith("COMMIT, I");
            session.query("DROP TABLE made_b");
        }
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "CREATE TABLE made_stage AS SELECT 1 / (1 - count(*)) AS x FROM made_a; INSERT INTO made_a VALUES (%d); DROP TABLE made_stage",
                "INSERT INTO made_a VALUES (%d); CREATE TABLE made_b AS SELECT * FROM made_a WHERE false",
                """
        INSERT INTO made_a VALUES (%d); CREATE TABLE made_stage (x INTEGER); DROP TABLE made_stage, made_source;
        CREATE TABLE made_stage (y TEXT); SELECT y FROM made_stage; DROP TABLE made_stage"""
            })
    void aRepeatDoesNotFailForWhatItsFirstAttemptLeft(String block) throws IOException, SQLException {
        session.query("CREATE TABLE made_source (x INTEGER)");
        for (int attempt = 1; attempt <= 2; attempt++) {
            assertThat(session.query(set + "BEGIN; " + block.formatted(attempt) + "; COMMIT"))
                    .endsWith("COMMIT, I");
        }
        assertThat(CLUSTER.query(3, "SELECT x FROM made_a")).containsExactly("1");
    }

    @Test
    void aTableThatTheBlockHasDroppedIsNotFoundToExist() throws IOException {
        session.query(set + "BEGIN; DROP TABLE made_a; COMMIT");
        session.query("CREATE TABLE made_a (x INTEGER)");
        assertThat(session.query(
                        set + "BEGIN; DROP TABLE made_a; CREATE TABLE IF NOT EXISTS made_a AS SELECT 6 AS x; COMMIT"))
                .endsWith("error 55000, I");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "CREATE TABLE made_b AS SELECT * FROM made_a WHERE false",
                "BEGIN; CREATE TABLE made_b AS SELECT 1 AS x; DROP TABLE made_b; CREATE TABLE made_b (x INTEGER); COMMIT"
            })
    void theFirstRowsOfATableThatWasLeftEmptyAreNotDropped(String making) throws IOException {
        for (int attempt = 0; attempt < 2; attempt++) {
            assertThat(session.query(set + making)).doesNotContain("error");
        }
        assertThat(session.query(set + "INSERT INTO made_b VALUES (2)")).endsWith("error 55000, I");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "INSERT INTO made_a VALUES (1)",
                "INSERT INTO made_a VALUES (1); SELECT * FROM made_never",
                "SAVEPOINT s; INSERT INTO made_a VALUES (1); ROLLBACK TO s",
                "CREATE TABLE IF NOT EXISTS made_a (x INTEGER); SELECT * FROM made_never",
                "CREATE TABLE made_stage AS SELECT 1 AS x",
                "%sINSERT INTO made_a VALUES (1)",
                "SELECT * FROM made_never"
            })
    void theWriteAfterARepeatThatWasRolledBackIsNotDropped(String givenUp) throws IOException, SQLException {
        String block = "BEGIN; INSERT INTO made_a VALUES (1); INSERT INTO made_a VALUES (2); COMMIT";
        session.query(set + block);
        session.query(set);
        session.query("BEGIN; " + givenUp.formatted(set));
        session.query("ROLLBACK");
        for (int attempt = 0; attempt < 2; attempt++) {
            assertThat(session.query("INSERT INTO made_a VALUES (100)")).endsWith("error 55000, I");
        }
        assertThat(session.query(block)).endsWith("INSERT 0 0, COMMIT, I");
        assertThat(session.query("INSERT INTO made_a VALUES (100)")).contains("INSERT 0 1");
        assertThat(CLUSTER.query(3, "SELECT x FROM made_a ORDER BY x")).containsExactly("1", "2", "100");
    }

    @ParameterizedTest
    @ValueSource(strings = {"ROLLBACK", "COMMIT"})
    void norAfterOneThatSetTheIdAgainAndWentBackToASavepoint(String end) throws IOException {
        session.query(set + "BEGIN; INSERT INTO made_a VALUES (1); COMMIT");
        session.query(set);
        session.query("BEGIN; " + set.replace("SET", "SET LOCAL") + "SAVEPOINT s; SELECT * FROM made_never");
        session.query("ROLLBACK TO s; " + end);
        assertThat(session.query("INSERT INTO made_a VALUES (100)")).endsWith("error 55000, I");
    }

    @Test
    void norInsideOneThatWentBackTwice() throws IOException {
        session.query(set + "BEGIN; INSERT INTO made_a VALUES (1); COMMIT");
        session.query(set);
        session.query(
                "BEGIN; SAVEPOINT o; " + set.replace("SET", "SET LOCAL") + "SAVEPOINT s; SELECT * FROM made_never");
        assertThat(session.query("ROLLBACK TO s; ROLLBACK TO o; INSERT INTO made_a VALUES (100); COMMIT"))
                .contains("error 55000");
    }

    @Test
    void settingTheIdAgainInsideTheBlockLiftsTheGuard() throws IOException {
        session.query(set + "BEGIN; INSERT INTO made_a VALUES (1); COMMIT");
        session.query(set + "BEGIN; SAVEPOINT s; SELECT * FROM made_never");
        session.query("ROLLBACK TO s; " + set + "COMMIT");
        assertThat(session.query("INSERT INTO made_a VALUES (0 + 1)")).endsWith("INSERT 0 0, I");
    }

    @ParameterizedTest
    @ValueSource(strings = {"COMMIT", "INSERT INTO made_a VALUES (1); ROLLBACK"})
    void afterAQueryTimedOutBehindASavepointNeitherALoneWriteNorTheBlockIsLostOrDoubled(String end)
            throws IOException, SQLException {
        session.query(set);
        assertThat(session.query(TIMES_OUT)).contains("57014");
        session.query("ROLLBACK TO s; " + end);
        session.query("INSERT INTO made_a VALUES (100)");
        session.query(set + "INSERT INTO made_a VALUES (100)");
        for (int attempt = 0; attempt < 2; attempt++) {
            session.query(set + TIMES_OUT);
            assertThat(session.query("ROLLBACK TO s; INSERT INTO made_a VALUES (1); COMMIT"))
                    .endsWith("COMMIT, I");
        }
        assertThat(CLUSTER.query(0, "SELECT x FROM made_a ORDER BY x")).containsExactly("1", "100");
    }

    @Test
    @KnownIssue(name = "savepoint-hides-a-failure-from-a-load-id", failsWith = "Expected size: 1 but was: 2")
    void norIsABlockThatThenLeavesTheQueryOut() throws IOException, SQLException {
        session.query("CREATE TABLE made_b (x INTEGER)");
        session.query(set);
        session.query(TIMES_OUT);
        session.query("ROLLBACK TO s; COMMIT");
        session.query("INSERT INTO made_b VALUES (100)");
        String block = "BEGIN; INSERT INTO made_a VALUES (1); COMMIT";
        session.query(block);
        session.query(set + block);
        assertThat(CLUSTER.query(0, "SELECT x FROM made_a")).hasSize(1);
    }

    /** What pandas sends outside {@code engine.begin()}. */
    @Test
    @KnownIssue(name = "pandas-commits-before-its-rows", failsWith = "Expected size: 1 but was: 2")
    void aFrameIsSavedOnceThoughItsTableIsCommittedFirst() throws IOException, SQLException {
        session.query(set + "BEGIN; CREATE TABLE made_b (x INTEGER); COMMIT");
        session.query("BEGIN; INSERT INTO made_b VALUES (1); COMMIT");
        session.query(set + "BEGIN; INSERT INTO made_b VALUES (1); COMMIT");
        assertThat(CLUSTER.query(0, "SELECT x FROM made_b")).hasSize(1);
    }

    @Test
    @KnownIssue(name = "savepoint-hides-a-failure-from-a-load-id", failsWith = "55000")
    void aBlockThatSkippedABadWriteIsRepeated() throws IOException {
        session.query("CREATE TABLE made_b (x INTEGER NOT NULL)");
        for (int attempt = 0; attempt < 2; attempt++) {
            String reply = session.query(
                    set + "BEGIN; INSERT INTO made_a VALUES (1); SAVEPOINT s; INSERT INTO made_b VALUES (NULL)");
            assertThat(session.query(reply.contains("error") ? "ROLLBACK TO s; COMMIT" : "COMMIT"))
                    .endsWith("COMMIT, I");
        }
    }
}
