package dev.tideline.server.session;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tideline.columns.SqlException;
import dev.tideline.columns.SqlState;
import dev.tideline.server.access.Account;
import dev.tideline.sql.Statement;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** One session, before a database that can lose its reply. Whatever is acknowledged must be saved, and only once. */
class LoadIdTest implements Database, Client {
    private final Session session = new Session(this, Account.BUILT_IN, this, Map.of("tideline.load_id", "one"));
    private final Set<String> committedIds = new HashSet<>();
    private final List<String> saved = new ArrayList<>();
    private String data;
    private SqlState failure;
    private boolean cutShort;

    @Test
    void aWriteInDoubtKeepsItsIdWhileOthersPass() throws IOException {
        fails(SqlState.OUTCOME_UNKNOWN, "COPY first", "a");
        send("COPY second", "b");
        send("COPY first", "a");
        send("COPY first", "c");
        assertThat(saved).containsExactly("a", "b", "c");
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

    private void fails(SqlState state, String text, String rows) {
        failure = state;
        assertThatThrownBy(() -> send(text, rows)).isInstanceOf(SqlException.class);
        failure = null;
    }

    private void send(String text, String rows) throws IOException {
        data = rows;
        session.execute(new Request(text, new Statement.CopyBatches("any"), List.of()));
    }

    @Override
    public String write(Request request, Optional<String> loadId, Caller caller) throws IOException {
        if (cutShort) {
            throw new SqlException(failure, "before the data ended");
        }
        String rows = new String(caller.client().copyIn(1, true, null).readAllBytes(), UTF_8);
        if ((failure == null || failure == SqlState.OUTCOME_UNKNOWN)
                && loadId.map(committedIds::add).orElse(true)) {
            saved.add(rows);
        }
        if (failure != null) {
            throw new SqlException(failure, "on purpose");
        }
        return "COPY 1";
    }

    @Override
    public InputStream copyIn(int columns, boolean binary, Interruption interruption) {
        return new ByteArrayInputStream(data.getBytes(UTF_8));
    }

    @Override
    public Signature describe(Request request, Caller caller) {
        throw new UnsupportedOperationException();
    }

    @Override
    public Rows read(Request request, Caller caller) {
        throw new UnsupportedOperationException();
    }

    @Override
    public long copyOut(Rows rows, Statement.CopyFormat format) {
        throw new UnsupportedOperationException();
    }

    @Override
    public void flushRows() {}

    @Override
    public void notice(String message) {}

    @Override
    public boolean hasGone() {
        return false;
    }
}
