package dev.tideline.server.session;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeFalse;

import dev.tideline.columns.SqlException;
import dev.tideline.columns.SqlState;
import dev.tideline.server.access.Account;
import dev.tideline.server.session.Database.Caller;
import dev.tideline.sql.Statement;
import dev.tideline.sql.Statements;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One session, before a database that can lose its reply. Whatever is acknowledged must be saved, and only once. */
class LoadIdTest implements Client {
    private final Session session =
            new Session(_ -> new FlakyTransaction(), Account.BUILT_IN, this, Map.of("tideline.load_id", "one"));
    private final Set<String> committedIds = new HashSet<>();
    private final List<String> saved = new ArrayList<>();
    private final List<String> notices = new ArrayList<>();
    private boolean readsPastTheEnd;
    private String data;
    private SqlState failure;
    private boolean cutShort;
    private boolean commitIsLost;

    @Test
    void aWriteInDoubtKeepsItsIdWhileOthersPass() throws IOException {
        fails(SqlState.OUTCOME_UNKNOWN, "COPY first", "a");
        send("COPY second", "b");
        send("COPY first", "a");
        send("COPY first", "c");
        assertThat(saved).containsExactly("a", "b", "c");
        assertThat(notices).singleElement().asString().contains("without tideline.load_id");
    }

    @Test
    void aRepeatThatTimesOutPassesItsIdToNoOther() throws IOException {
        committedIds.add("one");
        fails(SqlState.CANCELLED, "COPY first", "a");
        send("COPY second", "b");
        assertThat(saved).containsExactly("b");
    }

    @Test
    void otherDataIsNotTakenForARepeat() throws IOException {
        fails(SqlState.OUTCOME_UNKNOWN, "COPY first", "a");
        assertThatThrownBy(() -> send("COPY first", "b")).hasMessageContaining("other data");
        session.settings().set("tideline.load_id", "two");
        send("COPY first", "b");
        assertThat(saved).containsExactly("a", "b");
    }

    @Test
    void nothingIsTakenForTheRepeatOfACopyThatWasCutShort() throws IOException {
        committedIds.add("one");
        cutShort = true;
        fails(SqlState.UNREACHABLE, "COPY first", "a");
        cutShort = false;
        assertThatThrownBy(() -> send("COPY first", "b")).hasMessageContaining("cut short");
        session.settings().set("tideline.load_id", "two");
        send("COPY first", "b");
        assertThat(saved).containsExactly("b");
    }

    @Test
    void aCorrectionTakesTheIdOver() throws IOException {
        fails(SqlState.NOT_NULL_VIOLATION, "COPY first", "a");
        send("COPY first", "b");
        assertThat(committedIds).containsExactly("one");
    }

    @Test
    void aBlockInDoubtKeepsTheIdThatWasSetInsideIt() throws IOException {
        run("RESET tideline.load_id", "BEGIN", "SET tideline.load_id = 'two'");
        sendTwoAndFailToCommit(SqlState.OUTCOME_UNKNOWN);
        run("BEGIN");
        send("COPY first", "a");
        send("COPY second", "b");
        run("COMMIT");
        send("COPY first", "c");
        assertThat(saved).containsExactly("a", "b", "c");
    }

    @Test
    void aLongerOrShorterBlockIsNotTakenForARepeat() throws IOException {
        run("BEGIN");
        sendTwoAndFailToCommit(SqlState.OUTCOME_UNKNOWN);
        run("BEGIN");
        send("COPY first", "a");
        assertThatThrownBy(() -> run("COMMIT")).hasMessageContaining("other data");
        run("BEGIN");
        send("COPY first", "a");
        send("COPY second", "b");
        assertThatThrownBy(() -> send("COPY third", "c")).hasMessageContaining("other data");
        assertThat(saved).containsExactly("a", "b");
    }

    @Test
    void aBlockThatFailedHalfWayIsRepeatedWhole() throws IOException {
        run("BEGIN");
        fails(SqlState.UNREACHABLE, "COPY first", "a");
        run("ROLLBACK", "BEGIN");
        send("COPY first", "a");
        send("COPY second", "b");
        run("COMMIT");
        assertThat(saved).containsExactly("a", "b");
        assertThat(committedIds).containsExactly("one");
    }

    @Test
    void anIdIsNotSpentOnABlockThatSavesNothing() throws IOException {
        run("BEGIN", "COMMIT", "BEGIN", "SAVEPOINT s");
        send("COPY first", "a");
        run("ROLLBACK TO s", "COMMIT");
        send("COPY second", "b");
        assertThat(saved).containsExactly("b");
        assertThat(committedIds).containsExactly("one");
    }

    @Test
    void aRepeatKeepsTheIdThoughItUndoesTheWriteThatFailed() throws IOException {
        fails(SqlState.CANCELLED, "COPY first", "a");
        undoTheFirstWriteAndCommitAnother();
        assertThat(saved).containsExactly("b");
        assertThat(committedIds).containsExactly("one");
    }

    @Test
    void butNotIfThatWriteMayBeSaved() throws IOException {
        fails(SqlState.OUTCOME_UNKNOWN, "COPY first", "a");
        undoTheFirstWriteAndCommitAnother();
        send("COPY first", "a");
        assertThat(saved).containsExactly("a", "b");
    }

    @Test
    void norIfItFailsAgainAndLeavesANote() throws IOException {
        fails(SqlState.CANCELLED, "COPY first", "a");
        run("BEGIN");
        failsInASavepoint("COPY first");
        send("COPY note", "b");
        run("COMMIT");
        assertThat(committedIds).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(strings = {"fails too", "ends the block", "succeeds"})
    void theIdWaitsForTheFirstWriteThatFailedWhateverTheSecondDoes(String second) throws IOException {
        run("BEGIN");
        failsInASavepoint("COPY first");
        switch (second) {
            case "fails too" -> failsInASavepoint("COPY second");
            case "ends the block" -> fails(SqlState.CANCELLED, "COPY second", "b");
            default -> send("COPY second", "b");
        }
        run("ROLLBACK");
        send("COPY note", "c");
        assertThat(committedIds).isEmpty();
        send("COPY first", "a");
        assertThat(committedIds).containsExactly("one");
    }

    @Test
    void aRepeatHasTheIdIfItSkipsTheWriteThatTheFailedCommitHadSkipped() throws IOException {
        failToCommitWithoutTheFirstWrite();
        run("BEGIN");
        failsInASavepoint("COPY first");
        send("COPY second", "b");
        run("COMMIT");
        assertThat(committedIds).containsExactly("one");
    }

    /** A known issue: skipped while the repeat runs without the id, and failing once it has it. */
    @Test
    void soShouldOneThatSucceedsInThatWrite() throws IOException {
        failToCommitWithoutTheFirstWrite();
        run("BEGIN");
        send("COPY first", "a");
        send("COPY second", "b");
        run("COMMIT");
        assertThat(saved).containsExactly("a", "b");
        assumeFalse(committedIds.isEmpty(), "Known issue savepoint-hides-a-failure-from-a-load-id: it had no id");
        throw new AssertionError("This no longer shows. Make it an ordinary test, and remove its line in the README.");
    }

    private void failToCommitWithoutTheFirstWrite() throws IOException {
        run("BEGIN");
        failsInASavepoint("COPY first");
        send("COPY second", "b");
        failure = SqlState.UNREACHABLE;
        assertThatThrownBy(() -> run("COMMIT")).isInstanceOf(SqlException.class);
        failure = null;
    }

    @Test
    void anIdThatIsSetAfterTheFailureStays() throws IOException {
        run("BEGIN");
        failsInASavepoint("COPY first");
        run("SET tideline.load_id = 'two'", "SAVEPOINT t", "ROLLBACK TO t", "COMMIT");
        send("COPY second", "b");
        assertThat(committedIds).containsExactly("two");
    }

    private void failsInASavepoint(String text) throws IOException {
        run("SAVEPOINT s");
        fails(SqlState.CANCELLED, text, "a");
        run("ROLLBACK TO s");
    }

    private void undoTheFirstWriteAndCommitAnother() throws IOException {
        run("BEGIN", "SAVEPOINT s");
        send("COPY first", "a");
        run("ROLLBACK TO s");
        send("COPY second", "b");
        run("COMMIT");
    }

    @Test
    void aBlockHasOneId() throws IOException {
        run("BEGIN");
        send("COPY first", "a");
        run("SET tideline.load_id = 'two'");
        assertThatThrownBy(() -> send("COPY second", "b")).hasMessageContaining("one tideline.load_id");
    }

    @Test
    void aBlockThatFailedBeforeItsFirstWriteLeavesTheIdToTheNextBlock() throws IOException {
        run("BEGIN");
        session.statementFailed(SqlState.CANCELLED);
        run("ROLLBACK");
        send("COPY other", "note");
        assertThat(committedIds).isEmpty();
        run("BEGIN");
        send("COPY first", "a");
        run("COMMIT");
        assertThat(saved).containsExactly("note", "a");
        assertThat(committedIds).containsExactly("one");
    }

    @Test
    void aQueryThatFailsByItselfLeavesTheIdToTheNextWrite() throws IOException {
        session.scope();
        session.statementFailed(SqlState.CANCELLED);
        send("COPY first", "a");
        assertThat(committedIds).containsExactly("one");
    }

    @Test
    void aWriteThatFailedWhileItWasDescribedKeepsItsId() throws IOException {
        String insert = "INSERT INTO t VALUES ($1)";
        assertThatThrownBy(() -> session.describe(new Request(insert, Statements.parse(insert), List.of())))
                .isInstanceOf(SqlException.class);
        session.statementFailed(SqlState.UNREACHABLE);
        send("COPY other", "note");
        assertThat(committedIds).isEmpty();
        send(insert, "a");
        assertThat(committedIds).containsExactly("one");
    }

    @Test
    void anIdGoesOnWaitingBehindAnotherBlocksLocalOne() throws IOException {
        fails(SqlState.OUTCOME_UNKNOWN, "COPY first", "a");
        run("BEGIN", "SET LOCAL tideline.load_id = 'two'");
        send("COPY second", "b");
        run("COMMIT");
        send("COPY third", "c");
        run("BEGIN", "SET LOCAL tideline.load_id = 'three'");
        fails(SqlState.UNREACHABLE, "COPY fourth", "d");
        run("ROLLBACK");
        send("COPY first", "a");
        assertThat(saved).containsExactly("a", "b", "c");
    }

    @Test
    void aRepeatMayDifferInCommentsAndSpaces() throws IOException {
        fails(SqlState.OUTCOME_UNKNOWN, "COPY first /* trace 1 */", "a");
        send("/* trace 2 */ copy\n  first;", "a");
        assertThat(saved).containsExactly("a");
    }

    @Test
    void aWriteThatRunsWithoutTheIdIsToldSo() throws IOException {
        fails(SqlState.UNREACHABLE, "COPY first 'x'", "a");
        send("COPY first 'X'", "b");
        assertThat(saved).containsExactly("b");
        assertThat(committedIds).isEmpty();
        assertThat(notices).singleElement().asString().contains("without tideline.load_id");
    }

    @Test
    void aWriteInDoubtIsNotSavedAgainInOtherWords() throws IOException {
        fails(SqlState.OUTCOME_UNKNOWN, "COPY first 'x'", "a");
        assertThatThrownBy(() -> send("COPY first 'X'", "a")).hasMessageContaining("may be saved");
        run("SET tideline.load_id = 'one'");
        send("COPY first 'X'", "a");
        assertThat(saved).containsExactly("a");
    }

    @Test
    void aWriteInDoubtThatProvesUnsavedHoldsUpNoOther() throws IOException {
        commitIsLost = true;
        fails(SqlState.OUTCOME_UNKNOWN, "COPY first 'x'", "a");
        commitIsLost = false;
        send("COPY first 'X'", "b");
        send("COPY first 'x'", "a");
        assertThat(saved).containsExactly("b", "a");
        assertThat(committedIds).containsExactly("one");
    }

    @Test
    void aWriteStaysInDoubtWhenItsIdIsSetAgainAndTheRepeatFails() throws IOException {
        fails(SqlState.OUTCOME_UNKNOWN, "COPY first 'x'", "a");
        run("SET tideline.load_id = 'one'");
        fails(SqlState.UNREACHABLE, "COPY first 'x'", "a");
        assertThatThrownBy(() -> send("COPY first 'X'", "a")).hasMessageContaining("may be saved");

        run("SET tideline.load_id = 'two'");
        fails(SqlState.UNREACHABLE, "COPY first 'x'", "b");
        send("COPY first 'X'", "c");
        assertThat(saved).containsExactly("a", "c");
    }

    @Test
    void aBlockInDoubtIsNotSavedAgainInAnotherOrder() throws IOException {
        run("BEGIN");
        sendTwoAndFailToCommit(SqlState.OUTCOME_UNKNOWN);
        run("BEGIN");
        assertThatThrownBy(() -> send("COPY second", "b")).hasMessageContaining("may be saved");
        run("ROLLBACK", "SET tideline.load_id = ''");
        send("COPY second", "c");
        assertThat(saved).containsExactly("a", "b", "c");
    }

    @Test
    void dataWhoseEndIsMetTwiceCanBeRepeated() throws IOException {
        fails(SqlState.OUTCOME_UNKNOWN, "COPY first", "a");
        readsPastTheEnd = true;
        send("COPY first", "a");
        assertThat(saved).containsExactly("a");
    }

    @Test
    void anIdCannotSpellOutAnotherUsersScope() {
        assertThatThrownBy(() -> session.settings().set("tideline.load_id", "one\0" + "7\0table t"))
                .hasMessageContaining("zero character");
    }

    private void sendTwoAndFailToCommit(SqlState state) throws IOException {
        send("COPY first", "a");
        send("COPY second", "b");
        failure = state;
        assertThatThrownBy(() -> run("COMMIT")).isInstanceOf(SqlException.class);
        failure = null;
    }

    private void fails(SqlState state, String text, String rows) {
        failure = state;
        assertThatThrownBy(() -> send(text, rows)).isInstanceOf(SqlException.class);
        failure = null;
    }

    private void send(String text, String rows) throws IOException {
        data = rows;
        String table = text.contains("first") ? "first" : "other";
        run(new Request(text, new Statement.CopyBatches(table), List.of()));
    }

    private void run(String... statements) throws IOException {
        for (String text : statements) {
            run(new Request(text, Statements.parse(text), List.of()));
        }
    }

    private void run(Request request) throws IOException {
        try {
            session.execute(request, () -> true);
            session.endImplicitBlock();
        } catch (SqlException e) {
            session.statementFailed(e.state());
            throw e;
        }
    }

    private final class FlakyTransaction implements Transaction {
        private final List<String> written = new ArrayList<>();
        private String loadId;

        @Override
        public String write(Request request, BooleanSupplier alone, Caller caller) throws IOException {
            if (cutShort) {
                throw new SqlException(failure, "before the data ended");
            }
            InputStream in = caller.client().copyIn(1, true, null);
            written.add(new String(in.readAllBytes(), UTF_8));
            if (readsPastTheEnd) {
                assertThat(in.read()).isNegative();
            }
            if (alone.getAsBoolean()) {
                commit(caller);
            } else if (failure != null) {
                throw new SqlException(failure, "on purpose");
            }
            return "COPY 1";
        }

        @Override
        public void commit(Caller caller) {
            if (hasUnsavedChanges()
                    && (failure == null || failure == SqlState.OUTCOME_UNKNOWN && !commitIsLost)
                    && (loadId == null || committedIds.add(loadId))) {
                saved.addAll(written);
            }
            close();
            if (failure != null) {
                throw new SqlException(failure, "on purpose");
            }
        }

        @Override
        public void setLoadId(String loadId, long user) {
            this.loadId = loadId;
        }

        @Override
        public BooleanSupplier doubt() {
            return () -> committedIds.contains(loadId);
        }

        @Override
        public boolean hasUnsavedChanges() {
            return !written.isEmpty();
        }

        @Override
        public Runnable savepoint() {
            int kept = written.size();
            String idThen = loadId;
            return () -> {
                written.subList(kept, written.size()).clear();
                loadId = idThen;
            };
        }

        @Override
        public void close() {
            written.clear();
        }

        @Override
        public Signature describe(Request request, Caller caller) {
            throw new SqlException(SqlState.UNREACHABLE, "on purpose");
        }

        @Override
        public Rows read(Request request, Caller caller) {
            throw new UnsupportedOperationException();
        }
    }

    @Override
    public InputStream copyIn(int columns, boolean binary, Interruption interruption) {
        return new ByteArrayInputStream(data.getBytes(UTF_8));
    }

    @Override
    public long copyOut(Rows rows, Statement.CopyFormat format) {
        throw new UnsupportedOperationException();
    }

    @Override
    public void flushRows() {}

    @Override
    public void notice(String message) {
        notices.add(message);
    }

    @Override
    public boolean hasGone() {
        return false;
    }
}
