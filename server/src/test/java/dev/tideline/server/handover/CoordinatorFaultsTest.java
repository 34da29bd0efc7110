package dev.tideline.server.handover;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tideline.catalog.Catalog;
import dev.tideline.catalog.copy.Bookmark;
import dev.tideline.catalog.copy.LocalCatalog;
import dev.tideline.columns.Batch;
import dev.tideline.columns.Column;
import dev.tideline.columns.SqlException;
import dev.tideline.columns.Type;
import dev.tideline.columns.Zone;
import dev.tideline.server.access.Account;
import dev.tideline.server.handover.HandoverMessage.AllowBytes;
import dev.tideline.server.handover.HandoverMessage.RunEvent;
import dev.tideline.server.handover.HandoverMessage.RunFinal;
import dev.tideline.server.handover.HandoverMessage.RunLost;
import dev.tideline.server.handover.HandoverMessage.RunNews;
import dev.tideline.server.handover.HandoverMessage.RunOpened;
import dev.tideline.server.handover.HandoverMessage.RunRows;
import dev.tideline.server.handover.HandoverMessage.StartRun;
import dev.tideline.server.handover.HandoverMessage.TellPace;
import dev.tideline.server.resume.ReadBasis;
import dev.tideline.server.resume.Recurrence;
import dev.tideline.server.session.Client;
import dev.tideline.server.session.Database.Caller;
import dev.tideline.server.session.Interruption;
import dev.tideline.server.session.RowEncoding;
import dev.tideline.server.session.Rows;
import dev.tideline.server.wire.EncodedRows;
import dev.tideline.server.wire.RowPages;
import dev.tideline.sql.Statement;
import java.io.InputStream;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A slow gateway among simulated coordinators, of which two in turn fail after every number of messages. */
@Timeout(120)
class CoordinatorFaultsTest {
    private static final List<Column> COLUMNS = List.of(new Column("k", Type.BIGINT, false));
    private static final RowEncoding TEXT = new RowEncoding(List.of(), "UTC");
    private static final List<Long> TABLE = LongStream.range(0, 12).boxed().toList();
    private static final int ROWS_PER_BATCH = 3;
    private static final int LIMIT = 9;

    /** The opening, the batches and the end. */
    private static final int MESSAGES = TABLE.size() / ROWS_PER_BATCH + 2;

    enum Mishap {
        DIES,
        FALLS_SILENT,
        SLOWS,
        LOSES_A_MESSAGE
    }

    @TempDir
    Path folder;

    @Test
    void noRowComesTwiceOrNotAtAll() {
        for (Recurrence recurrence : Recurrence.values()) {
            for (Mishap mishap : Mishap.values()) {
                // One that might give other rows stays on a node that still gives some.
                if (recurrence.isSure() || mishap == Mishap.DIES || mishap == Mishap.LOSES_A_MESSAGE) {
                    failEverywhere(recurrence, mishap);
                }
            }
        }
    }

    @Test
    void aReadThatHasOutlivedTwoCoordinatorsIsGivenToNoFourth() {
        World world = new World(Recurrence.SAME_ROWS, Mishap.DIES, List.of(2, 2, 2));
        assertThatThrownBy(world::read).isInstanceOf(SqlException.class).hasMessageContaining("3 nodes in turn");
        assertThat(world.started).isEqualTo(3);
    }

    /** As on a starved machine, where every node is in trouble now and then. */
    @ParameterizedTest
    @EnumSource(names = {"SLOWS", "FALLS_SILENT"})
    void aReadEndsThoughEachCoordinatorInTurnFaltersForAMoment(Mishap mishap) {
        World world = new World(Recurrence.SAME_ROWS, mishap, Collections.nCopies(100, 2));
        world.recovers = true;
        assertThat(world.read()).containsExactlyInAnyOrderElementsOf(TABLE);
        assertThat(world.started).isEqualTo(3);
    }

    private void failEverywhere(Recurrence recurrence, Mishap mishap) {
        for (int first = 0; first < MESSAGES - 1; first++) {
            for (int second = 0; second < MESSAGES - 1; second++) {
                World world = new World(recurrence, mishap, List.of(first, second));
                var rows = assertThat(world.read()).as("%s, %s at %d and %d", recurrence, mishap, first, second);
                switch (recurrence) {
                    case SAME_ROWS, MAYBE_SAME_ROWS -> rows.containsExactlyInAnyOrderElementsOf(TABLE);
                    case SAME_COUNT ->
                        rows.hasSize(LIMIT).doesNotHaveDuplicates().isSubsetOf(TABLE);
                    case MAYBE_SAME_START -> rows.isEqualTo(TABLE);
                }
                assertThat(world.started).isEqualTo(3);
                assertThat(world.runs.isEmpty()).isTrue();
            }
        }
    }

    /** Its time passes whenever the gateway would wait. Messages arrive at once. */
    private final class World implements Client {
        private final Recurrence recurrence;
        private final Mishap mishap;
        private final List<Integer> messagesBeforeMishap;
        private final Random random = new Random(1);
        private final Map<Integer, Mishap> stricken = new HashMap<>();
        private final OwnPace pace = new OwnPace(1);
        private final Helpers helpers = new Helpers(0, pace);
        private final RemoteRuns runs = new RemoteRuns(this::send, 1 << 24);
        private int started;
        private boolean recovers;
        private int roundsUntilRecovery;
        private Runnable recovery = () -> {};

        World(Recurrence recurrence, Mishap mishap, List<Integer> messagesBeforeMishap) {
            this.recurrence = recurrence;
            this.mishap = mishap;
            this.messagesBeforeMishap = messagesBeforeMishap;
            for (int sleep = 0; sleep < 10; sleep++) {
                pace.woke(TimeUnit.MILLISECONDS.toNanos(80), 0);
            }
            helpers.chooseFrom(List.of(1, 2, 3, 4));
            passRound();
        }

        List<Long> read() {
            Catalog catalog = (Catalog) Proxy.newProxyInstance(
                    getClass().getClassLoader(),
                    new Class<?>[] {Catalog.class},
                    (_, method, _) -> method.getName().equals("self")
                            ? (Object) 0
                            : (Object) method.getName().equals("isUp"));
            var kept = new KeptSnapshots(0, new LocalCatalog(Bookmark.NONE), _ -> () -> {}, 0);
            var claims = new SnapshotClaims(0, _ -> () -> {});
            var node = new HandoverNode(
                    catalog, this::send, pace, helpers, kept, claims, _ -> () -> {}, new AtomicLong(), folder);
            var read = new MovableRead(
                    node,
                    runs,
                    new PortableStatement("", 0, List.of(), "", List.of(), TEXT, "", Optional.empty()),
                    ReadBasis.fresh(Instant.EPOCH, Instant.EPOCH).at(1),
                    Caller.standingIn(Account.BUILT_IN, List.of(), "", this));
            List<Long> keys = new ArrayList<>();
            try (Rows rows = read.open(_ -> {
                throw new AssertionError("The slow gateway ran it itself");
            })) {
                rows.deliver(Long.MAX_VALUE, encoded -> {
                    Batch batch = EncodedRows.decode(encoded, COLUMNS, Zone.UTC);
                    for (int row = 0; row < batch.size(); row++) {
                        keys.add((Long) batch.row(row).getFirst());
                    }
                });
            }
            return keys;
        }

        private boolean send(int node, HandoverMessage message) {
            if (message instanceof StartRun start) {
                coordinate(node, start);
            } else if (message instanceof AllowBytes allow && stricken.get(node) == Mishap.LOSES_A_MESSAGE) {
                runs.receive(node, new RunNews(allow.run(), -1, new RunLost()));
            }
            return true;
        }

        private void coordinate(int node, StartRun start) {
            int failsAt = started < messagesBeforeMishap.size() ? messagesBeforeMishap.get(started) : -1;
            started++;
            if (recovers) {
                stricken.keySet().forEach(other -> helpers.heard(other, new TellPace(0, false, true)));
                stricken.clear();
            }
            List<RunEvent> events = events(start);
            for (int number = 0; number < events.size(); number++) {
                if (number != failsAt) {
                    runs.receive(node, new RunNews(start.run(), number, events.get(number)));
                    continue;
                }
                stricken.put(node, mishap);
                roundsUntilRecovery = 20;
                recovery = () -> {
                    stricken.clear();
                    for (int rest = failsAt; rest < events.size(); rest++) {
                        runs.receive(node, new RunNews(start.run(), rest, events.get(rest)));
                    }
                };
                if (mishap == Mishap.DIES) {
                    helpers.lost(node);
                    runs.lost(node);
                }
                if (mishap != Mishap.LOSES_A_MESSAGE) {
                    return;
                }
            }
        }

        private List<RunEvent> events(StartRun start) {
            List<Long> keys = new ArrayList<>(TABLE);
            if (recurrence != Recurrence.MAYBE_SAME_START) {
                Collections.shuffle(keys, random);
            }
            List<RunEvent> events = new ArrayList<>(List.of(new RunOpened(COLUMNS, start.ticket(), recurrence)));
            RowPages pages = new RowPages(COLUMNS, TEXT, new Statement.Empty(), page -> events.add(new RunRows(page)));
            for (int from = 0;
                    from < (recurrence == Recurrence.SAME_COUNT ? LIMIT : keys.size());
                    from += ROWS_PER_BATCH) {
                pages.write(Batch.ofRows(
                        List.of(Type.BIGINT),
                        keys.subList(from, from + ROWS_PER_BATCH).stream()
                                .map(List::of)
                                .toList()));
                pages.flush();
            }
            events.add(new RunFinal());
            return events;
        }

        private void passRound() {
            if (recovers && --roundsUntilRecovery == 0) {
                recovery.run();
            }
            runs.renewAll();
            helpers.beginRound(runs.coordinators(0), node -> {
                if (stricken.get(node) != Mishap.DIES && stricken.get(node) != Mishap.FALLS_SILENT) {
                    helpers.heard(node, new TellPace(0, stricken.get(node) == Mishap.SLOWS, true));
                }
            });
        }

        @Override
        public void flushRows() {
            for (int round = 0; round < 6; round++) {
                passRound();
            }
        }

        @Override
        public void notice(String message) {}

        @Override
        public boolean hasGone() {
            return false;
        }

        @Override
        public InputStream copyIn(int columns, boolean binary, Interruption interruption) {
            throw new UnsupportedOperationException();
        }

        @Override
        public long copyOut(Rows rows, Statement.CopyFormat format) {
            throw new UnsupportedOperationException();
        }
    }
}
