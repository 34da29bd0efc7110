package dev.tideline.catalog.state;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tideline.columns.Column;
import dev.tideline.columns.SqlState;
import dev.tideline.columns.Type;
import dev.tideline.columns.table.ColumnStatistics;
import dev.tideline.columns.table.Segment;
import dev.tideline.columns.table.TableSnapshot;
import dev.tideline.columns.wire.Dialects;
import dev.tideline.columns.wire.MalformedException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.BiFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class HistoryTest {
    private History history = History.EMPTY;
    private long clockMillis;

    private Outcome apply(List<Entry> entries) {
        entries.forEach(entry -> history = history.apply(entry.stamped(clockMillis, null)));
        return history.outcome(entries.getFirst().id()).orElse(null);
    }

    private List<Entry> entries(Command command) {
        return Entry.of(command, history.version());
    }

    private Outcome run(Command command) {
        return apply(entries(command));
    }

    private static Command.CreateTable table(String name) {
        return new Command.CreateTable(name, List.of(new Column("id", Type.BIGINT, true)), List.of(), 1);
    }

    private long create(String name) {
        return run(table(name)).orThrow().id();
    }

    private long begin() {
        return run(new Command.BeginUpload(0)).orThrow().id();
    }

    private static List<Segment> segments(long upload, int count) {
        var statistics = List.of(new ColumnStatistics(1L, 2L, 1, 0, 1));
        return IntStream.range(0, count)
                .mapToObj(i -> new Segment(Upload.segmentId(upload, i), i, 0, 1, 1, statistics, List.of(0, 1, 2)))
                .toList();
    }

    private Command.CommitLoad load(long table, int count, String loadId) {
        long upload = begin();
        return new Command.CommitLoad(upload, table, segments(upload, count), loadId);
    }

    private TableSnapshot snapshot(String name) {
        return history.state().snapshot().tables().get(name);
    }

    @Test
    void whatWouldTripEveryNodeForEverIsRefused() {
        assertThatThrownBy(() -> new Entry("id", 0, 0, 1, null, 0, null)).isInstanceOf(MalformedException.class);
        List<Column> columns = table("t").columns();
        for (Command command : List.of(
                new Command.CreateTable("t", List.of(new Column("id", null, true)), List.of(), 1),
                new Command.CreateTable("t", columns, List.of(1), 1),
                new Command.CreateTable("t", columns, List.of(), Integer.MAX_VALUE),
                new Command.CreateAggregate("a", null))) {
            assertThat(run(command)).isInstanceOf(Outcome.Refused.class);
        }
    }

    @Test
    void anUnreadableCommandIsKeptOutOfTheLogAndNeverSkipped() {
        Entry garbage = new Entry("id", 0, 0, 1, new byte[] {1, 2, 3}, 0, null);
        assertThatThrownBy(() -> history.requireReadable(garbage)).isInstanceOf(MalformedException.class);
        assertThatThrownBy(() -> history.apply(garbage)).isInstanceOf(MalformedException.class);

        List<Entry> parts = entries(table("x".repeat(Entry.PART_BYTES)));
        assertThatThrownBy(() -> history.requireReadable(parts.getLast())).isInstanceOf(MalformedException.class);
        history = history.apply(parts.getFirst());
        history.requireReadable(parts.getLast());
        history = history.apply(parts.getLast());
        history.requireReadable(parts.getLast());
    }

    @Test
    void aViewNeverOutlivesWhatItNamesOrDependsOnItself() {
        var columns = List.of(new Column("x", Type.INTEGER, true));
        BiFunction<String, String, StoredView> view = (name, over) ->
                new StoredView(name, "", columns, List.of(over), List.of(), Dialects.CURRENT, Optional.empty());
        run(new Command.CreateTable("base", columns, List.of(), 1)).orThrow();
        long checked = run(new Command.CreateView(view.apply("low", "base"), false, history.version()))
                .orThrow()
                .version();
        run(new Command.CreateView(view.apply("high", "low"), false, checked)).orThrow();
        history = History.decode(history.encode());

        assertThat(run(new Command.CreateView(view.apply("low", "high"), true, checked)))
                .extracting("state")
                .isEqualTo(SqlState.CIRCULAR_DEFINITION);
        run(new Command.DropTable(List.of("base"), false, true)).orThrow();
        assertThat(run(new Command.CreateView(view.apply("late", "base"), false, checked)))
                .extracting("state")
                .isEqualTo(SqlState.CONCURRENT_CHANGE);
        assertThat(history.state().views()).isEmpty();
    }

    @Test
    void aRetryGetsTheFirstOutcomeAndChangesNothing() {
        List<Entry> create = entries(table("t"));
        Outcome first = apply(create);
        run(new Command.DropTable("t")).orThrow();

        assertThat(apply(create)).isEqualTo(first);
        assertThat(snapshot("t")).isNull();
    }

    @Test
    void aRetryTooLateToBeRecognisedIsNotApplied() {
        List<Entry> create = entries(table("t"));
        apply(create);
        run(new Command.DropTable("t")).orThrow();
        for (int i = 0; i <= History.REMEMBERED_VERSIONS; i++) {
            apply(create);
        }
        assertThat(apply(create)).isNull();
        assertThat(snapshot("t")).isNull();
    }

    @Test
    void aLargeCommandAppearsWithItsLastPartThroughRepeatsAndAnImage() {
        Command.CommitLoad load = load(create("t"), 40_000, null);
        List<Entry> parts = entries(load);
        assertThat(parts).hasSizeGreaterThan(2);
        for (Entry part : parts.subList(0, parts.size() - 1)) {
            assertThat(apply(List.of(part, parts.getFirst(), part))).isNull();
            assertThat(snapshot("t").segments()).isEmpty();
            history = History.decode(history.encode());
        }
        apply(List.of(parts.getLast())).orThrow();
        apply(parts).orThrow();
        assertThat(snapshot("t").segments()).isEqualTo(load.segments());
    }

    @Test
    void anAbortedUploadNeverCommitsAndACommittedOneIsNotAborted() {
        long table = create("t");
        Command.CommitLoad aborted = load(table, 1, null);
        Command.CommitLoad committed = load(table, 2, null);
        CatalogState stale = history.state();

        assertThat(run(new Command.AbortUpload(aborted.upload())).orThrow().repeat())
                .isFalse();
        assertThat(run(aborted)).isInstanceOf(Outcome.Refused.class);
        run(committed).orThrow();
        assertThat(run(new Command.AbortUpload(committed.upload())).orThrow().repeat())
                .isTrue();

        assertThat(snapshot("t").segments()).isEqualTo(committed.segments());
        assertThat(history.state().hasEnded(aborted.upload())).isTrue();
        assertThat(stale.hasEnded(aborted.upload())).isFalse();
        assertThat(stale.hasEnded(begin())).isFalse();
    }

    @Test
    void aLoadIdCommitsOnceForAWeekAndIsForgottenLater() {
        long table = create("t");
        run(load(table, 1, "monday")).orThrow();
        history = History.decode(history.encode());

        clockMillis = Duration.ofDays(7).toMillis();
        assertThat(run(load(table, 1, "monday")).orThrow().repeat()).isTrue();
        assertThat(snapshot("t").segments()).hasSize(1);
        assertThat(history.state().uploads()).isEmpty();

        clockMillis = Duration.ofDays(30).toMillis();
        assertThat(run(load(table, 1, "monday")).orThrow().repeat()).isFalse();
    }

    @Test
    void aLoadIntoADroppedTableDoesNotLandInItsNamesake() {
        Command.CommitLoad load = load(create("t"), 1, "id");
        run(new Command.DropTable("t")).orThrow();
        create("t");

        assertThat(run(load))
                .isInstanceOfSatisfying(
                        Outcome.Refused.class,
                        refused -> assertThat(refused.state()).isEqualTo(SqlState.UNDEFINED_TABLE));
        assertThat(snapshot("t").segments()).isEmpty();
        assertThat(history.state().hasLoad("id")).isFalse();
    }

    @Test
    void aRefusedCreateAndLoadLeavesNoTable() {
        long upload = begin();
        run(new Command.AbortUpload(upload)).orThrow();
        assertThat(run(new Command.CreateAndLoad(upload, table("t"), segments(upload, 1), null)))
                .isInstanceOf(Outcome.Refused.class);
        assertThat(snapshot("t")).isNull();
    }

    @Test
    void aCommitLeavesOtherTablesAndEarlierSnapshotsAlone() {
        long busy = create("busy");
        run(load(create("quiet"), 3, null)).orThrow();
        run(load(busy, 3, null)).orThrow();
        TableSnapshot quiet = snapshot("quiet");
        TableSnapshot earlier = snapshot("busy");

        run(load(busy, 2, null)).orThrow();

        assertThat(snapshot("quiet")).isSameAs(quiet);
        assertThat(earlier.segments()).hasSize(3);
        assertThat(snapshot("busy").segments())
                .hasSize(5)
                .startsWith(earlier.segments().toArray(Segment[]::new));
    }
}
