package dev.tideline.server.session;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tideline.columns.Cancellation;
import dev.tideline.columns.SqlException;
import dev.tideline.columns.SqlState;
import dev.tideline.server.access.Account;
import dev.tideline.server.session.Database.Caller;
import dev.tideline.sql.Statements;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.Test;

/** A write begins on a node that is well, which then turns slow. */
class DepartureTest {
    private static final String INSERT = "INSERT INTO t VALUES (1)";
    private static final String COPY = "COPY t FROM STDIN";

    private interface OwnWrite {
        void run(Caller caller) throws IOException;
    }

    private final List<String> events = new ArrayList<>();
    private OwnWrite own = _ -> {};
    private boolean isSlow;

    @Test
    void aWriteThatWaitsIsAbandonedAndBeginsAgainElsewhere() throws IOException {
        own = _ -> turnSlowAndWait();
        run(INSERT);
        assertThat(events).containsExactly("abandoned", "there");
    }

    @Test
    void aCopyTakesAlongWhatWasReadAndWhatWasNot() throws IOException {
        for (int read : List.of(0, 2, 100)) {
            own = caller -> {
                var _ = data(caller, "1\n2\n").readNBytes(read);
                turnSlowAndWait();
            };
            run(COPY);
            assertThat(events).containsExactly("abandoned", "there with 1\n2\n");
        }
    }

    @Test
    void aCopyThatHasReadTooMuchStays() throws IOException {
        own = caller -> {
            var _ = data(caller, "x".repeat(StandIn.MAX_COPY_BYTES)).readAllBytes();
            turnSlowAndWait();
        };
        run(COPY);
        assertThat(events).containsExactly("here");
    }

    @Test
    void aWriteThatIsSavedStays() throws IOException {
        own = caller -> {
            caller.untoldCommit().markSaved();
            turnSlowAndWait();
        };
        run(INSERT);
        assertThat(events).containsExactly("here");
    }

    @Test
    void aWriteInABlockStays() throws IOException {
        own = _ -> turnSlowAndWait();
        run("BEGIN", INSERT);
        assertThat(events).containsExactly("here");
    }

    @Test
    void aWriteInDoubtIsNeverRepeated() {
        own = _ -> {
            assertThatThrownBy(this::turnSlowAndWait).isInstanceOf(SqlException.class);
            throw new SqlException(SqlState.OUTCOME_UNKNOWN, "in doubt");
        };
        assertThatThrownBy(() -> run(INSERT)).hasMessage("in doubt");
        assertThat(events).isEmpty();
    }

    @Test
    void norIsOneThatItsUserHasCancelled() {
        own = caller -> {
            caller.interruption().cancel();
            turnSlowAndWait();
        };
        assertThatThrownBy(() -> run(INSERT)).hasMessageContaining("user request");
        assertThat(events).doesNotContain("there");
    }

    private void turnSlowAndWait() {
        Cancellation.checkBeforeWaiting();
        isSlow = true;
        Cancellation.checkBeforeWaiting();
    }

    private static InputStream data(Caller caller, String text) {
        return caller.interruption().departure().keeping(new ByteArrayInputStream(text.getBytes(UTF_8)));
    }

    private void run(String... texts) throws IOException {
        isSlow = false;
        events.clear();
        Database database = fake(Database.class, (_, method, _) -> switch (method.getName()) {
            case "begin" -> transaction();
            case "standIn" -> isSlow ? Optional.of(new Helper()) : Optional.empty();
            default -> null;
        });
        var session = new Session(database, Account.BUILT_IN, new UnattendedClient(() -> false), Map.of());
        for (String text : texts) {
            session.interruption()
                    .run(() -> session.execute(new Request(text, Statements.parse(text), List.of()), () -> true));
        }
    }

    private Transaction transaction() {
        return fake(Transaction.class, (_, method, arguments) -> switch (method.getName()) {
            case "write" -> {
                own.run((Caller) arguments[2]);
                events.add("here");
                yield "";
            }
            case "close" -> events.add("abandoned");
            default -> false;
        });
    }

    private static <T> T fake(Class<T> type, InvocationHandler handler) {
        return type.cast(Proxy.newProxyInstance(type.getClassLoader(), new Class<?>[] {type}, handler));
    }

    private final class Helper implements StandIn {
        @Override
        public Optional<Signature> describe(Request request) {
            return Optional.empty();
        }

        @Override
        public boolean takesOver(Request request, long ageNanos) {
            return true;
        }

        @Override
        public String write(Request request, BooleanSupplier alone, Instant now, Here here) throws IOException {
            InputStream data = request.data().orElse(null);
            events.add(data == null ? "there" : "there with " + new String(data.readAllBytes(), UTF_8));
            return "";
        }
    }
}
