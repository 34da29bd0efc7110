package dev.tideline.catalog.state;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tideline.columns.Column;
import dev.tideline.columns.SqlState;
import dev.tideline.columns.Type;
import dev.tideline.columns.table.ColumnStatistics;
import dev.tideline.columns.table.Segment;
import dev.tideline.columns.wire.Dialects;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class BudgetTest {
    private static final long MEGABYTE = 1 << 20;

    private History history = History.EMPTY;

    @BeforeEach
    void found() {
        run(new Command.Found(
                1,
                IntStream.range(0, 5)
                        .mapToObj(node -> new Member(node, "host", node, true))
                        .toList()));
    }

    @Test
    void everyKindOfDefinitionIsBoundedByTheSmallestHeapAlikeAfterASnapshot() {
        run(new Command.SetHeap(0, 4096 * MEGABYTE));
        run(new Command.SetHeap(1, 8 * MEGABYTE));
        History empty = history;
        for (IntFunction<Command> kind : List.<IntFunction<Command>>of(
                n -> table("t" + n, 1, 65536),
                n -> table("t" + n, 1000, 1),
                n -> table("t".repeat(10_000) + n, 1, 1),
                n -> view("v" + n, 10_000),
                n -> new Command.CreateAggregate("a" + n, new byte[10_000]),
                n -> new Command.ChangeUsers(new Users.Create("u" + n, Optional.empty(), List.of())))) {
            history = empty;
            int made = 0;
            while (made < 2000 && ask(kind.apply(made)) instanceof Outcome.Saved) {
                made++;
            }
            assertThat(made).isBetween(1, 1999);
            long footprint = Footprint.definitions(history.state());
            history = History.decode(history.encode());
            assertThat(Footprint.definitions(history.state())).isEqualTo(footprint);
            assertIsTooMuch(ask(kind.apply(made)));
        }
    }

    @Test
    void aCatalogThatIsOverItsBudgetReplaysAndTakesAllButGrowth() {
        run(new Command.SetHeap(0, 8 * MEGABYTE));
        // Bare commands, as earlier builds logged them.
        IntStream.range(0, 10).forEach(n -> run(view("v" + n, 100_000)).orThrow());
        run(new Command.ChangeUsers(new Users.Create("ada", Optional.empty(), List.of())));
        long table = run(table("t", 1, 1)).orThrow().id();

        assertIsTooMuch(ask(table("u", 1, 1)));
        ask(new Command.ChangeUsers(new Users.SetPassword("ada", Optional.of("new"))))
                .orThrow();
        ask(commit(table, 1, 1)).orThrow();
        ask(new Command.DropView(List.of("v0"), false, false)).orThrow();
        ask(new Command.DropTable("t")).orThrow();
    }

    @Test
    void whatIsKeptUnderAHiddenNameCanBeDroppedToo() {
        run(new Command.SetHeap(0, 8 * MEGABYTE));
        IntStream.range(0, 10).forEach(n -> run(view("v" + n, 100_000)).orThrow());
        run(new Command.ChangeUsers(new Users.SetLimit(Limit.Kind.KEEP_HISTORY, Optional.empty(), Optional.of(3600))));
        run(new Command.KeepPast());
        List<Column> columns = List.of(new Column("k", Type.BIGINT, true), new Column("j", Type.BIGINT, true));
        long table = run(new Command.CreateTable("t", columns, List.of(0), 1))
                .orThrow()
                .id();

        for (Command drop : List.of(
                new Command.ChangeObjects(new ObjectChange.DropColumn(table, 1, false, false, 0)),
                new Command.DropTable("t"))) {
            // As earlier builds logged it, whose clients were told that nothing was dropped.
            assertIsTooMuch(ask(drop));
            askAsGateway(drop).orThrow();
        }
        assertThat(history.state().directory().isDropped(table)).isTrue();
        assertIsTooMuch(askAsGateway(table("u", 1, 1)));
    }

    private Outcome askAsGateway(Command command) {
        List<Entry> entries = Screening.entries(new Command.OnBehalf(Rights.OPERATOR, command), history.state());
        return run(Entry.COMMANDS.decode(entries.getFirst().bytes()));
    }

    @Test
    void listsOfSegmentsAreBoundedToo() {
        run(new Command.SetHeap(0, 4 * MEGABYTE));
        long table = ask(table("t", 10, 1000)).orThrow().id();
        int commits = 0;
        while (commits < 100 && ask(commit(table, 1000, 10)) instanceof Outcome.Saved) {
            commits++;
        }

        assertThat(commits).isBetween(1, 99);
        assertIsTooMuch(ask(commit(table, 1000, 10)));
        ask(new Command.DropTable("t")).orThrow();
    }

    @Test
    void loadIdsAreBoundedInLengthAndInNumber() {
        run(new Command.SetHeap(0, 8 * MEGABYTE));
        ask(commitUnder("x".repeat(4096), 1000)).orThrow();
        assertThat(history.encode().stream().mapToLong(part -> part.length).sum())
                .isLessThan(MEGABYTE / 4);

        int commits = 0;
        while (commits < 100 && ask(commitUnder("id " + commits, 1000)) instanceof Outcome.Saved) {
            commits++;
        }
        assertThat(commits).isBetween(10, 99);
        assertIsTooMuch(ask(commitUnder("one more", 1000)));
        ask(commitUnder("id 0", 1000)).orThrow();
    }

    @Test
    void oneUserCannotUseUpTheLoadIdsOfAll() {
        run(new Command.SetHeap(0, 32 * MEGABYTE));
        int commits = 0;
        while (commits < 100 && ask(commitUnder("id " + commits, 1000)) instanceof Outcome.Saved) {
            commits++;
        }
        assertThat(commits).isBetween(50, 99);
        history = History.decode(history.encode());
        assertIsTooMuch(ask(commitUnder("one more", 5000)));

        for (int id = 0; id < 10; id++) {
            assertThat(ask(commitUnder("id " + id, 2, 1000)).orThrow().repeat()).isFalse();
            assertThat(ask(commitUnder("id " + id, 1000)).orThrow().repeat()).isTrue();
        }
    }

    /** A node of 4 GB has a heap of 3,776 MB. */
    @Test
    void thereIsRoomForThousandsOfWideTablesOf800Partitions() {
        run(new Command.SetHeap(0, 3776 * MEGABYTE));
        List<Column> columns = table("t", 100, 800).columns();
        CatalogState state = history.state();
        for (int n = 0; n < 5000; n++) {
            var create = new Command.CreateTable("t" + n, columns, List.of(0), 800);
            state = state.preview(List.of(new TransactionStep.Define(create, n + 1, List.of())), Rights.OPERATOR);
        }

        Budget.of(state.members()).checkGrowth(history.state(), state, true);
    }

    @Test
    void aTransactionThatIsTooLargeNeverReachesTheLog() {
        run(new Command.SetHeap(0, 8 * MEGABYTE));
        long table = run(table("t", 100, 1000)).orThrow().id();
        for (Command command : List.of(view("v", 200_000), commit(table, 1000, 100))) {
            assertThatThrownBy(() -> Screening.entries(new Command.OnBehalf(Rights.OPERATOR, command), history.state()))
                    .isInstanceOfSatisfying(Refusal.class, refusal -> assertIsTooMuch(refusal.outcome()));
        }
    }

    @Test
    void narrowSegmentsCountForWhatTheyTakeUnpacked() {
        run(new Command.SetHeap(0, 16 * MEGABYTE));
        Command command = commit(run(table("t", 60, 1000)).orThrow().id(), 1000, 60);
        assertThat(Entry.COMMANDS.encode(command).length).isLessThan((int) MEGABYTE);
        assertThatThrownBy(() -> Screening.entries(new Command.OnBehalf(Rights.OPERATOR, command), history.state()))
                .isInstanceOf(Refusal.class);
    }

    /** A node of 512 MB has a heap of about 240 MB. */
    @Test
    void theSmallestNodesTakeALoadIntoEveryPartitionOfAVeryWideTable() {
        run(new Command.SetHeap(0, 238 * MEGABYTE));
        long table = run(table("t", 1600, 800)).orThrow().id();
        Command load = new Command.OnBehalf(Rights.OPERATOR, commit(table, 800, 1600));
        Screening.entries(load, history.state());
        run(load).orThrow();
    }

    @Test
    void abandonedPartsMakeWayForLaterOnes() {
        run(new Command.SetHeap(0, 8 * MEGABYTE));
        Command large = new Command.CreateAggregate("a", new byte[Entry.PART_BYTES]);
        for (int abandoned = 0; abandoned < 50; abandoned++) {
            history = history.apply(Entry.of(large, history.version()).getFirst());
        }

        assertThat(history.unfinished).hasSizeLessThan(10);
        run(large).orThrow();
    }

    @Test
    void whileAnUpgradeIsUnfinishedTheGatewayChecksAloneAndLogsNothingNew() {
        run(new Command.SetHeap(0, 16 * MEGABYTE));
        run(new Command.SetRevision(4, 1));
        IntStream.range(0, 2).forEach(n -> run(view("v" + n, 100_000)));

        var small = table("t", 1, 1);
        List<Entry> entries = Screening.entries(new Command.OnBehalf(Rights.OPERATOR, small), history.state());
        assertThat(Entry.COMMANDS.decode(entries.getFirst().bytes())).isEqualTo(small);
        for (Command refused : List.of(
                new Command.OnBehalf(Rights.OPERATOR, view("v2", 100_000)),
                new Command.OnBehalf(new Rights("dropped", 7, Optional.empty()), small))) {
            assertThatThrownBy(() -> Screening.entries(refused, history.state()))
                    .isInstanceOf(Refusal.class);
        }
    }

    private static void assertIsTooMuch(Outcome outcome) {
        assertThat(outcome)
                .isInstanceOfSatisfying(
                        Outcome.Refused.class,
                        refused -> assertThat(refused.state()).isEqualTo(SqlState.RESOURCE_LIMIT));
    }

    private Outcome ask(Command command) {
        return run(new Command.OnBehalf(Rights.OPERATOR, command));
    }

    private Outcome run(Command command) {
        List<Entry> entries = Entry.of(command, history.version());
        entries.forEach(entry -> history = history.apply(entry));
        return history.outcome(entries.getFirst().id()).orElseThrow();
    }

    private static Command commitUnder(String loadId, int targets) {
        return commitUnder(loadId, 1, targets);
    }

    private static Command commitUnder(String loadId, long user, int targets) {
        List<String> names =
                IntStream.range(0, targets).mapToObj(n -> "thing " + n).toList();
        return new Command.CommitTransaction(0, List.of(), loadId + "\0+" + user + "\0" + String.join("\0", names));
    }

    /** One segment for each of so many partitions. */
    private Command commit(long table, int partitions, int columns) {
        long upload = run(new Command.BeginUpload(0)).orThrow().id();
        var statistics = Collections.nCopies(columns, new ColumnStatistics(1L, 2L, 1, 0, 1));
        List<Segment> segments = IntStream.range(0, partitions)
                .mapToObj(n -> new Segment(Upload.segmentId(upload, n), n, n, 1, 1, statistics, List.of(0, 1, 2)))
                .toList();
        return new Command.CommitTransaction(upload, List.of(new TransactionStep.Append(table, segments)), null);
    }

    private static Command.CreateTable table(String name, int columns, int partitions) {
        return new Command.CreateTable(
                name,
                IntStream.range(0, columns)
                        .mapToObj(n -> new Column("column_number_" + n, Type.BIGINT, true))
                        .toList(),
                List.of(0),
                partitions);
    }

    private static Command view(String name, int characters) {
        var view = new StoredView(
                name, "x".repeat(characters), List.of(), List.of(), List.of(), Dialects.CURRENT, Optional.empty());
        return new Command.CreateView(view, false, Long.MAX_VALUE);
    }
}
