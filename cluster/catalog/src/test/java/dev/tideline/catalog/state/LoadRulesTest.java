package dev.tideline.catalog.state;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tideline.columns.Column;
import dev.tideline.columns.Type;
import dev.tideline.columns.table.ColumnStatistics;
import dev.tideline.columns.table.DeletedRows;
import dev.tideline.columns.table.RowChecksum;
import dev.tideline.columns.table.Segment;
import dev.tideline.columns.wire.Versions;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BiFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** How long the catalog keeps load ids, how many, and what it makes of those from earlier releases. */
class LoadRulesTest {
    private static final int PACKED_AND_LOOSE = SavedLoads.ITEMS_PER_PACK + 10;

    private History history = History.EMPTY;

    @BeforeEach
    void found() {
        run(new Command.Found(
                1,
                IntStream.range(0, 5)
                        .mapToObj(node -> new Member(node, "host", node, true))
                        .toList()));
        for (String name : List.of("t", "u")) {
            run(new Command.CreateTable(name, List.of(new Column("n", Type.BIGINT, true)), List.of(), 1));
        }
    }

    @Test
    void idsKeepTheirChecksumsThroughASnapshot() {
        IntStream.range(0, PACKED_AND_LOOSE).forEach(n -> send(load("id " + n, 1, "t", n)));
        history = History.decode(history.encode());
        for (int n = 0; n < PACKED_AND_LOOSE; n++) {
            assertThat(send(load("id " + n, 2, "t", n))).isEqualTo("repeat");
            assertThat(send(load("id " + n, 1, "t", n + 1))).isEqualTo("23505");
            assertThat(send(load("id " + n, 1, "u", n))).isEqualTo("55000");
        }
    }

    @Test
    void packsThatAreJoinedKeepEveryIdAndTable() {
        int count = LoadPack.MOST_ITEMS + PACKED_AND_LOOSE;
        SavedLoads loads = SavedLoads.EMPTY;
        for (int n = 0; n < count; n++) {
            loads = loads.plus("id " + n / 3, n % 3, new RowChecksum(1, n, 0), 1, n, Versions.REVISION)
                    .taking("new " + n, -n, 1, n);
        }
        assertThat(loads.smallPacks()).hasSize(3);
        for (int n = 0; n < count; n++) {
            SavedLoads.NameLookup saved = loads.lookUp("id " + n / 3);
            assertThat(saved.inTable(n % 3)).contains(LoadPack.brief(new SavedLoads.Sums(n, 0)));
            assertThat(saved.inTable(3)).isEmpty();
            assertThat(loads.fingerprintOf("new " + n)).contains((long) -n);
            assertThat(loads.fingerprintOf("id " + n)).isEmpty();
            assertThat(loads.lookUp("other " + n).inTable(n % 3)).isEmpty();
        }
    }

    @Test
    void aRepeatSucceedsOnlyUntilItsTableLosesARow() {
        Segment earlier = addRow(idOf("t"), Optional.empty());
        Segment later = addRow(idOf("t"), Optional.empty());
        delete(earlier);
        assertThat(send(load("id", 1, "t", 0))).isEqualTo("saved");
        assertThat(send(load("id", 1, "t", 0))).isEqualTo("repeat");

        delete(later);
        assertThat(send(load("next", 1, "t", 0))).isEqualTo("saved");
        history = History.decode(history.encode());

        assertThat(send(load("id", 1, "t", 0))).isEqualTo("23505");
        assertThat(send(load("next", 1, "t", 0))).isEqualTo("repeat");
    }

    /** A node whose snapshot is of an earlier release cannot know of the deletes before it. */
    @Test
    void deletesAreNotCountedBeforeATablesFirstId() {
        delete(addRow(idOf("t"), Optional.of(logged("old", "t"))));

        assertThat(history.state().tables.byId().get(idOf("t")).removals()).isZero();
    }

    /** A node of 4 GB has a heap of 3,776 MB. */
    @Test
    void oneUserHasRoomForFiftyWritesASecond() {
        run(new Command.SetHeap(0, 3776L << 20));
        int packs = (int) (50 * Duration.ofDays(8).toSeconds() / LoadPack.MOST_ITEMS) + 1;
        LoadPack full =
                new LoadPack(new LoadPack.Head(Map.of(1L, LoadPack.MOST_ITEMS), 0), new byte[16 * LoadPack.MOST_ITEMS]);
        CatalogState state = history.state();
        CatalogState loaded = new CatalogState(
                state.identity(),
                state.version(),
                state.clockMillis(),
                state.members(),
                state.tables,
                state.aggregates(),
                state.uploads(),
                state.loads,
                new SavedLoads(List.of(), Collections.nCopies(packs, full), Recent.empty()),
                state.views,
                state.users(),
                state.registry,
                state.settled,
                state.sources(),
                state.audited());
        assertThat(verdict(loaded.apply(load("one more", 1, "t", 0), 0).outcome()))
                .isEqualTo("saved");
    }

    @Test
    void commitsThatShareAnEntryStandOrFallAlone() {
        Outcome outcome = run(new Command.Together(List.of(
                load("a", 1, "t", 1),
                load("a", 1, "t", 2),
                load("a", 1, "t", 1),
                new Command.DropTable("u"),
                load("b", 1, "t", 1))));
        history = History.decode(history.encode());
        assertThat(((Outcome.Each) outcome).outcomes().stream().map(LoadRulesTest::verdict))
                .containsExactly("saved", "23505", "repeat", "XX000", "saved");
        assertThat(history.state().table("u")).isPresent();
        assertThat(send(load("b", 1, "t", 1))).isEqualTo("repeat");
    }

    @Test
    void theyLastSevenDaysAndAreForgottenInTheEnd() {
        IntStream.range(0, PACKED_AND_LOOSE).forEach(n -> send(load("id " + n, 1, "t", n)));
        for (int n : List.of(0, PACKED_AND_LOOSE - 1)) {
            Command again = load("id " + n, 1, "t", n);
            assertThat(verdict(history.state()
                            .apply(again, Duration.ofDays(7).toMillis())
                            .outcome()))
                    .isEqualTo("repeat");
            assertThat(verdict(history.state()
                            .apply(again, Duration.ofDays(9).toMillis())
                            .outcome()))
                    .isEqualTo("saved");
        }
    }

    /** Logs from before revision 6 keep their verdicts. Since then an id counts for under a quarter as much. */
    @ParameterizedTest
    @CsvSource({"5, 16, true", "6, 4, true", "13, 4, false"})
    void oneUserCannotUseUpTheRoomOfAll(int revision, int heapMegabytes, boolean isReplayed) {
        BiFunction<String, Long, Command> load = (id, user) -> isReplayed
                ? new Command.OnBehalf(
                        Rights.OPERATOR,
                        replayed(
                                List.of(),
                                new Load(
                                        id,
                                        user,
                                        Map.of("t", new RowChecksum(1, 0, 0)),
                                        false,
                                        false,
                                        0,
                                        Optional.empty())))
                : load(id, user, "t", 0);
        run(new Command.SetRevision(1, revision));
        run(new Command.SetHeap(0, heapMegabytes << 20));
        int commits = 0;
        while (commits < 30_000 && send(load.apply("id " + commits, 1L)).equals("saved")) {
            commits++;
        }
        history = History.decode(history.encode());
        assertThat(commits).isGreaterThan(10_000);
        assertThat(send(load.apply("one more", 1L))).isEqualTo("53200");
        assertThat(send(load.apply("id 0", 1L))).isEqualTo("repeat");
        for (int n = 0; n < 1000; n++) {
            assertThat(send(load.apply("another's " + n, 2L))).isEqualTo("saved");
        }
    }

    @Test
    void anIdWithoutAChecksumIsRefusedWhoeverSavedIt() {
        long veteran = run(new Command.ChangeUsers(new Users.Create("veteran", Optional.empty(), List.of())))
                .orThrow()
                .version();
        Command asLogged = new Command.CommitTransaction(0, List.of(), "old\0+" + veteran + "\0table t");
        assertThat(verdict(run(asLogged))).isEqualTo("saved");
        assertThat(verdict(run(asLogged))).isEqualTo("repeat");

        assertThat(send(load("old", veteran, "t", 0))).isEqualTo("23505");
        assertThat(send(load("old", 0, "t", 0))).isEqualTo("23505");

        Rights admin = new Rights("tideline", 0, Optional.empty(), true, List.of());
        run(new Command.OnBehalf(admin, new Command.ChangeUsers(new Users.Drop(List.of("veteran"), false))))
                .orThrow();
        assertThat(send(load("old", 0, "t", 0))).as("once its user is dropped").isEqualTo("23505");
        assertThat(send(load("old", 0, "u", 0))).isEqualTo("saved");
    }

    @Test
    void anIdWithoutAChecksumFollowsItsTableThroughRenames() {
        run(new Command.CommitTransaction(0, List.of(), "old\0+0\0table t")).orThrow();
        long table = history.state().table("t").orElseThrow().table().id();
        for (String name : List.of("second", "third")) {
            run(new Command.ChangeObjects(new ObjectChange.Rename(table, name))).orThrow();
            history = History.decode(history.encode());
            assertThat(send(load("old", 0, name, 0))).isEqualTo("23505");
        }
        run(new Command.CreateTable("t", List.of(new Column("n", Type.BIGINT, true)), List.of(), 1))
                .orThrow();
        assertThat(send(load("old", 0, "t", 0))).as("another table").isEqualTo("saved");
    }

    /** Its own rules, by which its log is replayed, took a user of the same name for another. */
    @Test
    void anEarlierReleaseHadItselfForgottenTheIdsOfTheUsersThatItDropped() {
        for (int life = 0; life < 2; life++) {
            long user = run(new Command.ChangeUsers(new Users.Create("veteran", Optional.empty(), List.of())))
                    .orThrow()
                    .version();
            Command asLogged = new Command.CommitTransaction(0, List.of(), "old\0+" + user + "\0table t");
            assertThat(verdict(run(asLogged))).isEqualTo("saved");
            assertThat(verdict(run(asLogged))).isEqualTo("repeat");
            assertThat(send(load("old", 0, "t", 0))).isEqualTo("23505");
            run(new Command.ChangeUsers(new Users.Drop(List.of("veteran"), false)))
                    .orThrow();
        }
    }

    @ParameterizedTest
    @CsvSource({"false, 0", "true, 0", "true, 5000"})
    void anOldIdOutlastsAUserThatItsReleaseDropped(boolean madeInABlock, int laterIds) {
        long user = madeInABlock ? Upload.objectId(history.version(), 7) : history.version();
        for (int id = 0; id <= laterIds; id++) {
            run(new Command.CommitTransaction(0, List.of(), "old " + id + "\0+" + user + "\0table t"))
                    .orThrow();
        }

        assertThat(send(load("old 0", 0, "t", 0))).isEqualTo("23505");
        assertThat(send(load("old 0", 0, "u", 0))).isEqualTo("saved");
        assertThat(send(load("new", 0, "t", 0))).isEqualTo("saved");
    }

    @ParameterizedTest
    @CsvSource({"0", "5000"})
    void anIdThatATableKeptStopsEveryLaterCommit(int laterIds) {
        for (int n = 0; n <= laterIds; n++) {
            assertThat(verdict(run(replayed(List.of(), logged("old " + n, "t")))))
                    .isEqualTo("saved");
        }
        assertThat(verdict(run(replayed(List.of(), logged("old 0", "t"))))).isEqualTo("repeat");
        history = History.decode(history.encode());

        assertThat(history.state().isLoadIdTaken("old 0")).isTrue();
        assertThat(history.state().isLoadIdTaken("new")).isFalse();
        assertThat(send(load("old 0", 0, "t", 5))).isEqualTo("23505");
        assertThat(send(load("old 0", 0, "t", 6))).isEqualTo("23505");
        assertThat(send(load("old 0", 0, "u", 5))).isEqualTo("55000");
        assertThat(send(load("new", 0, "t", 5))).isEqualTo("saved");
    }

    @Test
    void soDoesOneThatWroteNoRowsBesideADrop() {
        List<TransactionStep> steps = List.of(
                new TransactionStep.Append(idOf("t"), List.of()),
                new TransactionStep.Define(new Command.DropTable("u"), 0, List.of()));
        run(replayed(steps, logged("old", Map.of(), new Load.Removals(List.of("u"), false, true))))
                .orThrow();

        assertThat(send(load("old", 0, "t", 0))).isEqualTo("55000");
    }

    @Test
    void aFirstChangeThatTheLastReleaseSparedIsSavedInItsLog() {
        long table = history.state().table("t").orElseThrow().table().id();
        addRow(table, Optional.of(logged("id", "t")));

        var rename = new TransactionStep.Define(
                new Command.ChangeObjects(new ObjectChange.RenameColumn(table, 0, "m")), 0, List.of());
        var removals = new Load.Removals(List.of("t\0column n"), false, true);
        var change = replayed(List.of(rename), logged("id", Map.of(), removals));

        assertThat(verdict(run(change))).isEqualTo("saved");
    }

    @ParameterizedTest
    @CsvSource({"old, 23505", "other, saved"})
    void anIdThatLeftNoMarksKeepsItsTableFromALoneDrop(String id, String expected) {
        long table = history.state().table("t").orElseThrow().table().id();
        Load logged = new Load("old", 0, Map.of("t", new RowChecksum(1, 5, -5, 0)), false, false, 0, Optional.empty());
        addRow(table, Optional.of(logged));
        addRow(table, Optional.empty());

        var drop = new TransactionStep.Define(new Command.DropTable("t"), 0, List.of());
        var removals = new Load.Removals(List.of("t"), false, true);
        var repeat = replayed(List.of(drop), logged(id, Map.of(), removals));

        assertThat(verdict(run(repeat))).isEqualTo(expected);
    }

    private Segment addRow(long table, Optional<Load> load) {
        long upload = run(new Command.BeginUpload(0)).orThrow().id();
        var segment =
                new Segment(Upload.segmentId(upload, 0), 1, 0, 1, 1, List.of(ColumnStatistics.EMPTY), List.of(0, 1, 2));
        run(new Command.CommitTransaction(
                        upload,
                        List.of(new TransactionStep.Append(table, List.of(segment))),
                        null,
                        0,
                        load,
                        Optional.empty()))
                .orThrow();
        return segment;
    }

    private void delete(Segment segment) {
        var step = new TransactionStep.Delete(idOf("t"), List.of(DeletedRows.allOf(segment)));
        run(new Command.CommitTransaction(0, List.of(step), null)).orThrow();
    }

    private long idOf(String table) {
        return history.state().table(table).orElseThrow().table().id();
    }

    private Command load(String id, long user, String table, long rows) {
        var target = new LoadClaim.Target(idOf(table), table, new RowChecksum(1, rows, -rows), List.of(), 0);
        var claim = new LoadClaim(id, user, List.of(target), false);
        return new Command.OnBehalf(
                Rights.OPERATOR, new Command.CommitTransaction(0, List.of(), 0, Optional.of(claim)));
    }

    /** As 0171020f logged it. */
    private static Load logged(String id, String table) {
        return new Load(
                id,
                0,
                Map.of(table, new RowChecksum(1, 5, -5)),
                true,
                true,
                0,
                Optional.of(new Load.Removals(List.of(), false, true)));
    }

    private static Load logged(String id, Map<String, RowChecksum> rows, Load.Removals removals) {
        return new Load(id, 0, rows, true, true, 7, Optional.of(removals));
    }

    private static Command replayed(List<TransactionStep> steps, Load load) {
        return new Command.CommitTransaction(0, steps, null, 0, Optional.of(load), Optional.empty());
    }

    /** As a gateway does. */
    private String send(Command command) {
        try {
            Screening.entries(command, history.state());
            return verdict(run(command));
        } catch (Refusal refusal) {
            return verdict(refusal.outcome());
        }
    }

    private static String verdict(Outcome outcome) {
        if (outcome instanceof Outcome.Refused refused) {
            return refused.state().code();
        }
        return outcome.orThrow().repeat() ? "repeat" : "saved";
    }

    private Outcome run(Command command) {
        Entry entry = Entry.of(command, history.version()).getFirst();
        history = history.apply(entry);
        return history.outcome(entry.id()).orElseThrow();
    }
}
