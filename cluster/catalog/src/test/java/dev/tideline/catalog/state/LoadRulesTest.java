package dev.tideline.catalog.state;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tideline.columns.Column;
import dev.tideline.columns.Type;
import dev.tideline.columns.table.ColumnStatistics;
import dev.tideline.columns.table.RowChecksum;
import dev.tideline.columns.table.Segment;
import dev.tideline.columns.wire.Versions;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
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
            assertThat(send(load("id " + n, 1, "u", n))).isEqualTo("saved");
        }
    }

    @Test
    void packsThatAreJoinedKeepEveryIdAndTable() {
        int count = LoadPack.MOST_ITEMS + PACKED_AND_LOOSE;
        SavedLoads loads = SavedLoads.EMPTY;
        for (int n = 0; n < count; n++) {
            loads = loads.plus("id " + n / 3, n % 3, new RowChecksum(1, n, 0), 1, n, Versions.REVISION);
        }
        assertThat(loads.smallPacks()).hasSize(2);
        for (int n = 0; n < count; n++) {
            SavedLoads.NameLookup saved = loads.lookUp("id " + n / 3);
            assertThat(saved.inTable(n % 3)).contains(LoadPack.brief(new SavedLoads.Sums(n, 0)));
            assertThat(saved.inTable(3)).isEmpty();
            assertThat(loads.lookUp("other " + n).inTable(n % 3)).isEmpty();
        }
    }

    @Test
    void anIdIsDatedBetweenItsPackAndTheOneBefore() {
        int count = LoadPack.MOST_ITEMS + PACKED_AND_LOOSE;
        SavedLoads loads = SavedLoads.EMPTY;
        for (int n = 0; n < count; n++) {
            loads = loads.plus("id " + n, 1, new RowChecksum(1, n, 0), 1, n, Versions.REVISION);
        }
        for (long n = 0; n < count; n++) {
            SavedLoads.Dated dated = loads.dated("id " + n, 1).orElseThrow();
            assertThat(n).isBetween(dated.earliestMillis(), dated.latestMillis());
            assertThat(dated.latestMillis() - dated.earliestMillis()).isLessThan(LoadPack.MOST_ITEMS);
        }
    }

    @Test
    void aSnapshotKeepsWhenATableLostRows() {
        CatalogDraft draft = new CatalogDraft(history.state(), history.version() + 1, 9);
        long table = history.state().table("t").orElseThrow().table().id();
        draft.tables = draft.tables.with(draft.tables.byId().get(table).withLossAt(7));

        CatalogState copy = PortableCatalog.decode(PortableCatalog.encode(draft.state(), content -> content));

        assertThat(copy.tables.byId().get(table).losses()).isEqualTo(new RowLosses(7, 7));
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
                state.registry);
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
    @CsvSource({"5, 16", "6, 4"})
    void oneUserCannotUseUpTheRoomOfAll(int revision, int heapMegabytes) {
        run(new Command.SetRevision(1, revision));
        run(new Command.SetHeap(0, heapMegabytes << 20));
        int commits = 0;
        while (commits < 30_000 && send(load("id " + commits, 1, "t", 0)).equals("saved")) {
            commits++;
        }
        history = History.decode(history.encode());
        assertThat(commits).isGreaterThan(10_000);
        assertThat(send(load("one more", 1, "t", 0))).isEqualTo("53200");
        assertThat(send(load("id 0", 1, "t", 0))).isEqualTo("repeat");
        for (int n = 0; n < 1000; n++) {
            assertThat(send(load("another's " + n, 2, "t", 0))).isEqualTo("saved");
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
        assertThat(send(load("old", veteran, "u", 0))).isEqualTo("saved");

        Rights admin = new Rights("tideline", 0, Optional.empty(), true, List.of());
        run(new Command.OnBehalf(admin, new Command.ChangeUsers(new Users.Drop(List.of("veteran"), false))))
                .orThrow();
        assertThat(send(load("old", 0, "t", 0))).as("once its user is dropped").isEqualTo("23505");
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

    @Test
    void anIdWithTheSumsOfStoredRowsStillKnowsItsRepeat() {
        Load logged = new Load("old", 0, Map.of("t", new RowChecksum(1, 5, -5, 0)), false, false, 0, Optional.empty());
        run(new Command.CommitTransaction(0, List.of(), null, 0, Optional.of(logged)))
                .orThrow();

        assertThat(send(load("old", 0, "t", 5))).isEqualTo("repeat");
        assertThat(send(load("old", 0, "t", 6))).isEqualTo("23505");
    }

    @ParameterizedTest
    @CsvSource({"false, 23505", "true, saved"})
    void aFirstChangeThatRevisionElevenRefusedStaysRefusedInItsLog(boolean sparesFirstChanges, String expected) {
        long table = history.state().table("t").orElseThrow().table().id();
        addRow(table, Optional.of(new Load("id", 0, Map.of("t", new RowChecksum(1, 5, -5)))));

        var rename = new TransactionStep.Define(
                new Command.ChangeObjects(new ObjectChange.RenameColumn(table, 0, "m")), 0, List.of());
        var removals = new Load.Removals(List.of(Load.Removals.column("t", "n")), false, sparesFirstChanges);
        var change = new Command.CommitTransaction(
                0, List.of(rename), null, 0, Optional.of(new Load("id", 0, Map.of(), 7, removals)));

        assertThat(verdict(run(change))).isEqualTo(expected);
    }

    @ParameterizedTest
    @CsvSource({"old, 12, 23505", "other, 12, saved", "old, 11, saved"})
    void anIdThatLeftNoMarksKeepsItsTableFromALoneDrop(String id, int revision, String expected) {
        long table = history.state().table("t").orElseThrow().table().id();
        Load logged = new Load("old", 0, Map.of("t", new RowChecksum(1, 5, -5, 0)), false, false, 0, Optional.empty());
        addRow(table, Optional.of(logged));
        addRow(table, Optional.empty());

        var drop = new TransactionStep.Define(new Command.DropTable("t"), 0, List.of());
        var removals = new Load.Removals(List.of("t"), false, revision >= 12);
        var repeat = new Command.CommitTransaction(
                0, List.of(drop), null, 0, Optional.of(new Load(id, 0, Map.of(), 7, removals)));

        assertThat(verdict(run(repeat))).isEqualTo(expected);
    }

    private void addRow(long table, Optional<Load> load) {
        long upload = run(new Command.BeginUpload(0)).orThrow().id();
        var segment =
                new Segment(Upload.segmentId(upload, 0), 1, 0, 1, 1, List.of(ColumnStatistics.EMPTY), List.of(0, 1, 2));
        run(new Command.CommitTransaction(
                        upload, List.of(new TransactionStep.Append(table, List.of(segment))), null, 0, load))
                .orThrow();
    }

    private static Command load(String id, long user, String table, long rows) {
        Load load = new Load(id, user, Map.of(table, new RowChecksum(1, rows, -rows)));
        return new Command.OnBehalf(
                Rights.OPERATOR, new Command.CommitTransaction(0, List.of(), null, 0, Optional.of(load)));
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
