package dev.tideline.acceptance.transactions;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tideline.acceptance.KnownIssue;
import dev.tideline.acceptance.SharedCluster;
import dev.tideline.catalog.state.BareIds;
import dev.tideline.catalog.state.CatalogState;
import dev.tideline.catalog.state.Command;
import dev.tideline.catalog.state.LoadScope;
import dev.tideline.cli.client.StreamingClient;
import java.io.IOException;
import java.sql.SQLException;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A load id belongs to its user and to the tables that it wrote. */
class LoadIdScopeTest extends SharedCluster {
    private static final String SLOW = "SELECT count(*) FROM generate_series(1, 1000000000000) g (x) WHERE x % 7 = 8";

    private static final String TIME_OUT = "SET LOCAL statement_timeout = '100ms'; ";

    private final String set = "SET tideline.load_id = '" + UUID.randomUUID() + "'; ";
    private WireSession first;
    private WireSession second;

    @BeforeEach
    void connect() throws IOException {
        first = new WireSession(CLUSTER.url(0));
        second = new WireSession(CLUSTER.url(1));
        assertThat(first.query("CREATE TABLE id_a (x INTEGER); CREATE TABLE id_b (x INTEGER)"))
                .doesNotContain("error");
    }

    @AfterEach
    void disconnect() throws IOException, SQLException {
        first.close();
        second.close();
        CLUSTER.execute(0, "DROP TABLE IF EXISTS id_a, id_b", "DROP USER IF EXISTS id_guest, id_writer");
    }

    @Test
    void anotherUsersWriteIsNoRepeat() throws IOException, SQLException {
        first.query("CREATE USER id_guest PASSWORD 'p'; CREATE USER id_writer PASSWORD 'p' IN ROLE writer");
        runAs("id_guest", "BEGIN; " + set + "ALTER USER id_guest PASSWORD 'p'; COMMIT");
        for (int repeat = 0; repeat < 2; repeat++) {
            runAs("id_writer", set + "INSERT INTO id_a VALUES (1)");
            first.query(set + "INSERT INTO id_a VALUES (2)");
        }
        assertThat(rows()).containsExactly("1", "2");
    }

    @Test
    @KnownIssue(name = "repeat-by-another-user-is-saved-again", failsWith = "saved twice")
    void theVerySameWriteIsARepeatWhoeverSendsIt() throws IOException, SQLException {
        first.query("CREATE USER id_writer PASSWORD 'p' IN ROLE writer");
        runAs("id_writer", set + "INSERT INTO id_a VALUES (1)");
        assertThat(first.query(set + "INSERT INTO id_a VALUES (1)")).doesNotContain("error");
        assertThat(rows()).as("saved twice").containsExactly("1");
    }

    @Test
    void aWriteToAnotherTableIsNoRepeatNorOneToANamesake() throws IOException, SQLException {
        assertThat(first.query(set + "INSERT INTO id_a VALUES (1)")).contains("INSERT 0 1");
        assertThat(first.query(set + "INSERT INTO id_b VALUES (2)")).contains("INSERT 0 1");
        first.query("DROP TABLE id_a; CREATE TABLE id_a (x INTEGER)");
        assertThat(first.query(set + "INSERT INTO id_a VALUES (3)")).contains("INSERT 0 1");
        assertThat(rows()).containsExactly("2", "3");
    }

    @Test
    void aRepeatAddsNothingInWhateverForm() throws IOException, SQLException {
        first.query(set + "BEGIN; INSERT INTO id_a VALUES (1); INSERT INTO id_b VALUES (2); COMMIT");
        assertThat(second.query(set + "BEGIN; INSERT INTO public.id_b SELECT 2"))
                .doesNotContain("error");
        assertThat(second.copy("id_a", "1\n")).isEqualTo("COPY 0, T");
        assertThat(second.query("COMMIT")).isEqualTo("COMMIT, I");
        assertThat(second.query(set + "INSERT INTO id_b VALUES (2)")).contains("INSERT 0 0");
        assertThat(rows()).containsExactly("1", "2");
    }

    @Test
    void aBlockThatIsARepeatOnlyInPartIsRefused() throws IOException, SQLException {
        String both = "BEGIN; INSERT INTO id_b VALUES (2); INSERT INTO id_a VALUES (1)";
        second.query(set + both);
        first.query(set + "INSERT INTO id_a VALUES (1)");
        // Here only the catalog can know.
        assertThat(second.query("COMMIT")).isEqualTo("error 40001, I");
        assertThat(second.query(set + both + "; COMMIT")).endsWith("error 55000, I");
        assertThat(first.query(set + "INSERT INTO id_a VALUES (1); INSERT INTO id_b VALUES (2)"))
                .endsWith("error 55000, I");
        assertThat(rows()).containsExactly("1");
    }

    @Test
    void whatWasRolledBackIsNoPartOfTheLoad() throws IOException, SQLException {
        for (WireSession session : new WireSession[] {first, second}) {
            assertThat(session.query(set + """
                            BEGIN; INSERT INTO id_a VALUES (1); SAVEPOINT s; INSERT INTO id_b VALUES (9); ROLLBACK TO s; COMMIT
                            """)).endsWith("COMMIT, I");
        }
        first.query(set + "INSERT INTO id_b VALUES (2)");
        assertThat(rows()).containsExactly("1", "2");
    }

    @Test
    void aBlockThatReplacesATableIsRepeated() throws IOException, SQLException {
        for (int value : new int[] {1, 9}) {
            assertThat(first.query(set + """
                            BEGIN; CREATE TABLE id_scratch AS SELECT %d AS x; DROP TABLE id_a;
                            CREATE TABLE id_a AS SELECT x FROM id_scratch; DROP TABLE id_scratch; COMMIT
                            """.formatted(value))).endsWith("COMMIT, I");
        }
        assertThat(rows()).containsExactly("1");
    }

    @Test
    void aRepeatMayGoThroughAnotherStagingTableOrNone() throws IOException, SQLException {
        for (String staging : List.of("id_stage1", "id_stage1", "id_stage2")) {
            assertThat(first.query(set + staged(staging, "id_a"))).endsWith("COMMIT, I");
        }
        assertThat(first.query(set + "INSERT INTO id_a VALUES (1)")).contains("INSERT 0 0");
        assertThat(first.query(set + "INSERT INTO id_b VALUES (2)")).contains("INSERT 0 1");
        assertThat(first.query(set + staged("id_stage3", "id_b"))).endsWith("COMMIT, I");
        assertThat(rows()).containsExactly("1", "2");
    }

    @Test
    void whatARepeatWouldLeaveBehindIsNeverSkipped() throws IOException {
        assertThat(first.query(set + staged("id_stage", "id_a"))).endsWith("COMMIT, I");
        for (String other : List.of(
                "BEGIN; DROP TABLE IF EXISTS id_stage; CREATE TABLE id_stage AS SELECT 2 AS x; COMMIT",
                "BEGIN; CREATE TABLE id_stage AS SELECT 2 AS x; SAVEPOINT s; DROP TABLE id_stage; ROLLBACK TO s; COMMIT",
                "BEGIN; INSERT INTO id_a VALUES (1); DROP TABLE id_b; COMMIT",
                "INSERT INTO id_stage VALUES (2)",
                staged("id_stage", "id_b"))) {
            assertThat(first.query(set + other)).as(other).endsWith("error 55000, I");
        }
    }

    @Test
    void aRepeatSucceedsThoughOneOfItsTablesHasBeenDropped() throws IOException, SQLException {
        String a = "INSERT INTO id_a VALUES (1); ";
        String b = "INSERT INTO id_b VALUES (2); ";
        first.query(set + "BEGIN; " + a + b + "COMMIT; DROP TABLE id_b");
        for (String writes : List.of(a + b, b + a)) {
            assertThat(second.query(set + "BEGIN; " + writes + "COMMIT")).endsWith("INSERT 0 0, INSERT 0 0, COMMIT, I");
        }
        assertThat(second.query(set + "BEGIN; " + a + "INSERT INTO id_never VALUES (3); COMMIT"))
                .endsWith("error 55000, I");
        assertThat(CLUSTER.query(3, "SELECT x FROM id_a")).containsExactly("1");
    }

    @Test
    void aBlockThatFailedBeforeItsFirstWriteKeepsItsIdFromOtherBlocks() throws IOException, SQLException {
        for (int other : new int[] {1, 3}) {
            failBeforeWriting(first);
            assertThat(first.query(block(other))).endsWith("INSERT 0 1, COMMIT, I");
        }
        assertThat(first.query(set + block(2))).endsWith("INSERT 0 1, COMMIT, I");
        assertThat(second.query(set + block(9))).endsWith("INSERT 0 0, COMMIT, I");
        assertThat(rows()).containsExactly("1", "2", "3");
    }

    @Test
    void anotherSessionMustShowThatItHasTheBlockThatFailed() throws IOException, SQLException {
        failBeforeWriting(first);
        first.query(block(1));
        assertThat(second.query(set + block(2)))
                .as("it may be the first in other words")
                .endsWith("error 55000, I");
        second.query("BEGIN");
        second.bind("", SLOW);
        second.batch();
        assertThat(second.query("INSERT INTO id_a VALUES (2); COMMIT")).isEqualTo("INSERT 0 1, COMMIT, I");
        assertThat(rows()).containsExactly("1", "2");
    }

    @Test
    void aGuessThatCommitsFirstDoesNotSwallowTheBlockThatFailed() throws IOException, SQLException {
        failBeforeWriting(first);
        beginTheBlockThatFailed(second);
        first.query(block(1));
        assertThat(second.query("COMMIT")).isEqualTo("error 40001, I");
        beginTheBlockThatFailed(second);
        assertThat(second.query("COMMIT")).isEqualTo("COMMIT, I");
        assertThat(rows()).containsExactly("1", "2");
    }

    @Test
    void aGuessThatCommitsSecondIsNotSwallowed() throws IOException, SQLException {
        failBeforeWriting(first);
        first.query("BEGIN; INSERT INTO id_a VALUES (1)");
        beginTheBlockThatFailed(second);
        second.query("COMMIT");
        assertThat(first.query("COMMIT")).isEqualTo("error 55000, I");
        assertThat(rows()).containsExactly("2");
    }

    @Test
    void aGuessThatIsTriedAgainIsNotSwallowedEither() throws IOException, SQLException {
        failBeforeWriting(first);
        first.query("BEGIN; INSERT INTO id_a VALUES (1); " + TIME_OUT + SLOW);
        first.query("ROLLBACK");
        beginTheBlockThatFailed(second);
        second.query("COMMIT");
        assertThat(first.query(block(1))).endsWith("error 55000, I");
        assertThat(rows()).containsExactly("2");
    }

    @Test
    void aCorrectedBlockThatTookTheIdIsSavedOnce() throws IOException, SQLException {
        failBeforeWriting(first);
        first.query("BEGIN; SELECT 1");
        first.copy("id_a", "1\n");
        first.query("COMMIT");
        for (String data : List.of("1\n", "2\n")) {
            second.query(set + "BEGIN");
            second.copy("id_a", data);
            assertThat(second.query("COMMIT")).isEqualTo(data.equals("1\n") ? "COMMIT, I" : "error 55000, I");
        }
        assertThat(rows()).containsExactly("1");
    }

    @Test
    void anotherBlockIsNotTakenForTheRepeatOfOneThatIsSavedAndFailedEarly() throws IOException, SQLException {
        second.query(set + block(1));
        failBeforeWriting(first);
        assertThat(first.query(block(2))).endsWith("error 55000, I");
        first.query("BEGIN");
        first.bind("", SLOW);
        first.batch();
        assertThat(first.query("INSERT INTO id_a VALUES (1); COMMIT")).isEqualTo("INSERT 0 0, COMMIT, I");
        assertThat(rows()).containsExactly("1");
    }

    @Test
    void theBlockThatFailedStillGetsItsIdAfterAGuessIsSaved() throws IOException, SQLException {
        failBeforeWriting(first);
        first.query(block(1));
        first.query(block(3));
        repeatTheBlockThatFailedInBothSessions();
        assertThat(rows()).containsExactly("1", "2", "3");
    }

    @Test
    void theBlockThatFailedStillGetsItsIdAfterAGuessFails() throws IOException, SQLException {
        failBeforeWriting(first);
        assertThat(first.query("BEGIN; INSERT INTO id_a VALUES (1); " + TIME_OUT + SLOW))
                .endsWith("error 57014, E");
        first.query("ROLLBACK");
        repeatTheBlockThatFailedInBothSessions();
        assertThat(rows()).containsExactly("2");
    }

    /** The longer is more than a failed statement's text is searched for writes. */
    @ParameterizedTest
    @ValueSource(ints = {20_000, 60_000})
    void aWriteThatIsStoppedWhileItIsParsedKeepsItsId(int rows) throws IOException, SQLException {
        String insert = "INSERT INTO id_a VALUES (2)" + ", (2)".repeat(rows - 1);
        first.query(set + "SET statement_timeout = '1ms'");
        assertThat(first.query(insert)).isEqualTo("error 57014, I");
        while (first.query("RESET statement_timeout").contains("57014")) {
            Thread.onSpinWait();
        }
        first.query("INSERT INTO id_a VALUES (1)");
        for (WireSession session : List.of(first, second)) {
            session.query(set + insert);
        }
        assertThat(CLUSTER.query(3, "SELECT x, count(*) FROM id_a GROUP BY x ORDER BY x"))
                .containsExactly("1|1", "2|" + rows);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aWriteThatWasSentBehindAQueryThatFailedKeepsItsId(boolean extended) throws IOException, SQLException {
        String[] statements = {TIME_OUT, SLOW, "INSERT INTO id_a VALUES (2)"};
        first.query(set);
        assertThat(extended ? first.batch(statements) : first.query(String.join(";", statements)))
                .endsWith("error 57014, I");
        first.query("INSERT INTO id_a VALUES (1)");
        // This is dropped if the other write took the id, and the next is saved again if the session has lost it.
        assertThat(second.query(set + statements[2])).contains("INSERT 0 1");
        assertThat(first.query(statements[2])).isEqualTo("INSERT 0 0, I");
        assertThat(rows()).containsExactly("1", "2");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void anUnrunWriteWithAnIdOfItsOwnLeavesTheSessionsIdToTheNext(boolean setFirst) throws IOException, SQLException {
        String own = "SET LOCAL tideline.load_id = 'own'; ";
        String failing = TIME_OUT + SLOW + "; ";
        first.query(set);
        assertThat(first.query((setFirst ? own + failing : failing + own) + "INSERT INTO id_a VALUES (1)"))
                .endsWith("error 57014, I");
        first.query("INSERT INTO id_a VALUES (2)");
        assertThat(second.query(set + "INSERT INTO id_a VALUES (2)")).contains("INSERT 0 0");
        assertThat(rows()).containsExactly("2");
    }

    @ParameterizedTest
    @ValueSource(strings = {"COMMIT", TIME_OUT + SLOW})
    void anIdThatOutlivesAGuessSwallowsNoLaterBlock(String endOfGuess) throws IOException, SQLException {
        failBeforeWriting(first);
        first.query("BEGIN; INSERT INTO id_b VALUES (1); " + endOfGuess);
        first.query("ROLLBACK");
        second.query(set);
        assertThat(afterTheQueryThatFailed(second, 2)).endsWith("COMMIT, I");
        assertThat(afterTheQueryThatFailed(first, 3)).contains("error 55000");
        first.query("ROLLBACK; RESET tideline.load_id");
        assertThat(afterTheQueryThatFailed(first, 3)).endsWith("COMMIT, I");
        assertThat(rows()).contains("2", "3");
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

    /** The client of a repeat in other words sends these very statements. New rows need a new id, or none. */
    @Test
    void aBlockThatRunsTheFailedQueryIsItsRepeatInWhateverWords() throws IOException, SQLException {
        failBeforeWriting(first);
        second.query(set + block(1));
        assertThat(afterTheQueryThatFailed(first, 2)).isEqualTo("INSERT 0 0, COMMIT, I");
        assertThat(afterTheQueryThatFailed(first, 2)).isEqualTo("INSERT 0 1, COMMIT, I");
        assertThat(rows()).containsExactly("1", "2");
    }

    @Test
    void theBlockThatFailedGetsItsIdThoughItBeginsLikeASavedGuess() throws IOException, SQLException {
        String start = "INSERT INTO id_b VALUES (0); ";
        failBeforeWriting(first);
        first.query("BEGIN; " + start + "INSERT INTO id_a VALUES (1); COMMIT");
        second.query(set);
        for (WireSession session : List.of(first, second)) {
            beginWithTheQueryThatFailed(session);
            assertThat(session.query(start + "INSERT INTO id_a VALUES (2); COMMIT"))
                    .endsWith("COMMIT, I");
        }
        assertThat(rows()).containsExactly("0", "0", "1", "2");
    }

    @Test
    void aRepeatWithACorrectedQueryAddsNothingAndEndsTheWait() throws IOException, SQLException {
        second.query(set + block(1));
        failBeforeWriting(first);
        assertThat(first.query("BEGIN; SELECT 1; INSERT INTO id_a VALUES (1); COMMIT"))
                .endsWith("INSERT 0 0, COMMIT, I");
        assertThat(afterTheQueryThatFailed(first, 1)).isEqualTo("INSERT 0 1, COMMIT, I");
        assertThat(rows()).containsExactly("1", "1");
    }

    @Test
    void twoAttemptsOnEitherSideOfAGuessAreSavedOnce() throws IOException, SQLException {
        failBeforeWriting(first);
        beginTheBlockThatFailed(second);
        first.query("BEGIN; INSERT INTO id_b VALUES (1); COMMIT");
        assertThat(afterTheQueryThatFailed(first, 2)).isEqualTo("INSERT 0 1, COMMIT, I");
        assertThat(second.query("COMMIT")).isEqualTo("error 40001, I");
        assertThat(afterTheQueryThatFailed(second, 2)).isEqualTo("INSERT 0 0, COMMIT, I");
        assertThat(rows()).containsExactly("1", "2");
    }

    /** It is the history of {@link #anotherBlockIsNotTakenForTheRepeatOfOneThatIsSavedAndFailedEarly}, meant otherwise. */
    @Test
    @KnownIssue(name = "load-id-goes-to-unrelated-write", failsWith = "error 55000")
    void aRepeatThatChangesBothItsFailedQueryAndItsWritesSucceeds() throws IOException {
        second.query(set + block(1));
        failBeforeWriting(first);
        assertThat(first.query("BEGIN; SELECT 1; INSERT INTO id_a SELECT 1; COMMIT"))
                .endsWith("INSERT 0 0, COMMIT, I");
    }

    /** {@code BareIdsTest} has the first user's repeat, which must go on adding nothing. */
    @Test
    @KnownIssue(name = "user-without-role-swallows-a-load", failsWith = "taken for a repeat")
    void anIdFromBeforeTheUpgradeCoversNoWriteOfAnotherUserOfThatTime() {
        CatalogState state = CatalogState.EMPTY.apply(new Command.Nothing(), 0).state();
        long anotherUser = state.version();
        // The built-in user's commit, as an earlier build logged it.
        state = state.apply(new Command.CommitTransaction(0, List.of(), "old"), 0)
                .state();
        state = state.apply(BareIds.ending(state).orElseThrow(), 0).state();
        String scope = new LoadScope("old", anotherUser, List.of("view v")).encode();
        assertThat(state.apply(new Command.CommitTransaction(0, List.of(), scope), 0)
                        .outcome()
                        .orThrow()
                        .repeat())
                .as("taken for a repeat")
                .isFalse();
    }

    private void failBeforeWriting(WireSession session) throws IOException {
        session.query(set);
        session.query("BEGIN");
        session.bind("slow", SLOW);
        session.batch("SET LOCAL statement_timeout = '100ms'");
        assertThat(session.fetchOne("slow")).isEqualTo("error 57014, E");
        session.query("ROLLBACK");
    }

    private void beginTheBlockThatFailed(WireSession session) throws IOException {
        session.query(set + "BEGIN");
        session.bind("", SLOW);
        session.batch();
        assertThat(session.query("INSERT INTO id_a VALUES (2)")).isEqualTo("INSERT 0 1, T");
    }

    /** The first only sends the block again. The second takes over, as if the reply had been lost. */
    private void repeatTheBlockThatFailedInBothSessions() throws IOException {
        second.query(set);
        for (WireSession session : List.of(first, second)) {
            assertThat(afterTheQueryThatFailed(session, 2)).endsWith("COMMIT, I");
        }
    }

    private static String afterTheQueryThatFailed(WireSession session, int value) throws IOException {
        beginWithTheQueryThatFailed(session);
        return session.query("INSERT INTO id_a VALUES (" + value + "); COMMIT");
    }

    private static void beginWithTheQueryThatFailed(WireSession session) throws IOException {
        session.query("BEGIN");
        session.bind("", SLOW);
        session.batch();
    }

    private static String block(int value) {
        return "BEGIN; INSERT INTO id_a VALUES (" + value + "); COMMIT";
    }

    private static String staged(String staging, String table) {
        return """
                BEGIN; DROP TABLE IF EXISTS %1$s; CREATE TABLE %1$s (x INTEGER); INSERT INTO %1$s VALUES (1);
                INSERT INTO %2$s SELECT x FROM %1$s; DROP TABLE %1$s; COMMIT
                """.formatted(staging, table);
    }

    private static void runAs(String user, String sql) throws SQLException {
        try (var client = new StreamingClient(CLUSTER.url(2).replace("//tideline@", "//" + user + ":p@"))) {
            client.run(sql);
        }
    }

    private static List<String> rows() throws SQLException {
        return CLUSTER.query(3, "SELECT x FROM id_a UNION ALL SELECT x FROM id_b ORDER BY x");
    }
}
