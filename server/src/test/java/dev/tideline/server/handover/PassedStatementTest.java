package dev.tideline.server.handover;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tideline.catalog.Catalog;
import dev.tideline.catalog.copy.Bookmark;
import dev.tideline.catalog.copy.LocalCatalog;
import dev.tideline.columns.SqlException;
import dev.tideline.columns.SqlState;
import dev.tideline.server.access.Account;
import dev.tideline.server.handover.HandoverMessage.AllowCommit;
import dev.tideline.server.handover.HandoverMessage.CancelWrite;
import dev.tideline.server.handover.HandoverMessage.CopyData;
import dev.tideline.server.handover.HandoverMessage.RunEvent;
import dev.tideline.server.handover.HandoverMessage.RunFailed;
import dev.tideline.server.handover.HandoverMessage.RunLost;
import dev.tideline.server.handover.HandoverMessage.RunNews;
import dev.tideline.server.handover.HandoverMessage.RunPrepared;
import dev.tideline.server.handover.HandoverMessage.RunWantsData;
import dev.tideline.server.handover.HandoverMessage.RunWritten;
import dev.tideline.server.handover.HandoverMessage.StartSession;
import dev.tideline.server.handover.HandoverMessage.TellPace;
import dev.tideline.server.session.Client;
import dev.tideline.server.session.Database.Caller;
import dev.tideline.server.session.LoadIdStage;
import dev.tideline.server.session.Request;
import dev.tideline.sql.Statements;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** A slow gateway's write, whose simulated helpers fail on either side of the leave to commit. */
@Timeout(60)
class PassedStatementTest {
    private static final List<Integer> HELPERS = List.of(1, 2);
    private static final String INSERT = "INSERT INTO t VALUES (1)";
    private static final String ADDRESS = "192.0.2.1";
    private static final String COPY = "COPY t FROM STDIN";

    private final OwnPace pace = new OwnPace(1);
    private final Helpers helpers = new Helpers(0, pace);
    private final RemoteRuns runs = new RemoteRuns(this::send, 1 << 24);
    private final List<Integer> asked = new ArrayList<>();
    private InputStream clientsData = new ByteArrayInputStream("1\n".getBytes(UTF_8));
    private final Caller caller =
            Caller.standingIn(Account.BUILT_IN.from(ADDRESS), List.of(), "id", doingNothing(Client.class));

    private Runnable onStart = () -> tell(new RunPrepared());
    private Runnable onData = () -> tell(new RunPrepared());
    private Runnable onLeave = () -> tell(new RunWritten("there", LoadIdStage.TAKEN));
    private Runnable onCancel = () -> {};
    private boolean isAlone = true;
    private String toldAddress = "";
    private int leaves;
    private long run;
    private long events;

    @Test
    void theSessionLearnsWhatBecameOfItsLoadId() throws IOException {
        assertThat(write(INSERT)).isEqualTo("there");
        assertThat(caller.shownLoadId()).isEmpty();
    }

    @Test
    void theHelperLearnsTheClientsAddressForTheAuditTrail() throws IOException {
        write(INSERT);
        assertThat(toldAddress).isEqualTo(ADDRESS);
    }

    @Test
    void aHelperThatIsLostBeforeItMayCommitLeavesTheWriteToTheNextAndThenToTheGateway() throws IOException {
        for (Runnable mishap : List.<Runnable>of(() -> tell(new RunLost()), this::fallSilent)) {
            onStart = mishap;
            assertThat(write(INSERT)).isEqualTo("here");
            assertThat(asked).containsExactlyInAnyOrderElementsOf(HELPERS);
        }
        assertThat(leaves).isZero();
        assertThat(caller.shownLoadId()).isEqualTo("id");
    }

    @Test
    void oneThatIsLostAfterwardsLeavesItInDoubtAndNobodyRepeatsIt() {
        for (Runnable mishap : List.<Runnable>of(() -> tell(new RunLost()), this::fallSilent)) {
            onLeave = mishap;
            assertFails(SqlState.OUTCOME_UNKNOWN);
            assertThat(asked).hasSize(1);
        }
    }

    @Test
    void aCancelAfterTheLeaveCountsOnlyOnTheHelpersWord() throws IOException {
        onLeave = caller.interruption()::cancel;
        onCancel = () -> tell(new RunFailed(SqlState.CANCELLED, "", 0));
        assertFails(SqlState.CANCELLED);

        caller.interruption().forgetCancel();
        onCancel = () -> tell(new RunWritten("there", LoadIdStage.TAKEN));
        assertThat(write(INSERT)).isEqualTo("there");
    }

    @Test
    void aCopyThatComesBackHasAllItsData() throws IOException {
        onStart = () -> tell(new RunWantsData(1, false));
        onData = () -> tell(new RunLost());
        assertThat(write(COPY)).isEqualTo("here with 2 bytes");
        assertThat(asked).hasSize(2);

        clientsData = new ByteArrayInputStream(new byte[PassedStatement.MAX_COPY_BYTES + 1]);
        assertThat(write(COPY)).isEqualTo("here with " + (PassedStatement.MAX_COPY_BYTES + 1) + " bytes");
    }

    @Test
    void aWriteThatOthersFollowStays() throws IOException {
        isAlone = false;
        assertThat(write(INSERT)).isEqualTo("here");
        onStart = () -> tell(new RunWantsData(1, false));
        assertThat(write(COPY)).isEqualTo("here with 2 bytes");
        assertThat(leaves).isZero();
    }

    private void assertFails(SqlState state) {
        assertThatThrownBy(() -> write(INSERT))
                .isInstanceOfSatisfying(
                        SqlException.class, error -> assertThat(error.state()).isEqualTo(state));
    }

    private String write(String text) throws IOException {
        while (!pace.isSlow()) {
            pace.woke(TimeUnit.SECONDS.toNanos(1), 0);
        }
        asked.clear();
        helpers.chooseFrom(HELPERS);
        HELPERS.forEach(helper -> helpers.heard(helper, new TellPace(0, false, true)));
        var node = new HandoverNode(
                doingNothing(Catalog.class),
                this::send,
                pace,
                helpers,
                new KeptSnapshots(0, new LocalCatalog(Bookmark.NONE), _ -> () -> {}, 0),
                new SnapshotClaims(0, _ -> () -> {}),
                _ -> () -> {},
                new AtomicLong(1 << 24),
                Path.of("unused"));
        return new PassedStatement(node, runs, caller)
                .write(
                        new Request(text, Statements.parse(text), List.of()),
                        () -> isAlone,
                        Instant.EPOCH,
                        own -> own.data().isEmpty()
                                ? "here"
                                : "here with " + own.data().get().readAllBytes().length + " bytes");
    }

    private boolean send(int node, HandoverMessage message) {
        switch (HandoverMessage.CODEC.decode(HandoverMessage.CODEC.encode(message))) {
            case StartSession start -> {
                asked.add(node);
                toldAddress = start.address();
                run = start.run();
                events = 0;
                onStart.run();
            }
            case CopyData _ -> onData.run();
            case AllowCommit _ -> {
                leaves++;
                onLeave.run();
            }
            case CancelWrite _ -> onCancel.run();
            default -> {}
        }
        return true;
    }

    private void tell(RunEvent event) {
        runs.receive(asked.getLast(), new RunNews(run, events++, event));
    }

    private void fallSilent() {
        for (int round = 0; round < 300; round++) {
            helpers.beginRound(Set.of(asked.getLast()), other -> {
                if (other != asked.getLast()) {
                    helpers.heard(other, new TellPace(0, false, true));
                }
            });
        }
    }

    private <T> T doingNothing(Class<T> type) {
        return type.cast(Proxy.newProxyInstance(
                type.getClassLoader(),
                new Class<?>[] {type},
                (_, method, _) -> method.getName().equals("copyIn") ? clientsData : false));
    }
}
