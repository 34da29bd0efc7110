package dev.tideline.catalog.state;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tideline.catalog.fence.Position;
import dev.tideline.columns.Column;
import dev.tideline.columns.SqlException;
import dev.tideline.columns.SqlState;
import dev.tideline.columns.Type;
import dev.tideline.columns.table.ColumnStatistics;
import dev.tideline.columns.table.Segment;
import java.util.AbstractList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** What befalls one node while it applies a command must not pass for the catalog's verdict. */
class SameOnEveryNodeTest {
    private static final Command.CreateTable CREATE =
            new Command.CreateTable("t", List.of(new Column("id", Type.BIGINT, true)), List.of(), 1);

    @Test
    void aCancelOrAShortageIsNoRefusal() {
        CatalogState state = CatalogState.EMPTY.apply(CREATE, 0).state();
        CatalogState uploading = state.apply(new Command.BeginUpload(0), 0).state();
        long upload = uploading.version();
        for (RuntimeException trouble : List.of(
                new SqlException(SqlState.CANCELLED, "canceling statement"),
                new SqlException(SqlState.RESOURCE_LIMIT, "short of memory"),
                new IllegalStateException(new OutOfMemoryError()))) {
            var segment = new Segment(Upload.segmentId(upload, 0), 0, 0, 1, 1, failingWith(trouble), List.of(0));
            var load = new Command.CommitLoad(upload, state.version(), List.of(segment), null);

            assertThatThrownBy(() -> uploading.apply(load, 0)).isSameAs(trouble);
        }
    }

    @Test
    void aNodeThatRefusesWhatOthersSaveHasForked() {
        assertThat(disagreementShows(2)).isTrue();
    }

    @Test
    void whatAnEarlierBuildLoggedKeepsItsHash() {
        assertThat(disagreementShows(1)).isFalse();
    }

    @Test
    void aRefusalThatEveryNodeRemembersIsShort() {
        Outcome outcome = CatalogState.EMPTY
                .apply(new Command.DropTable("x".repeat(100_000)), 0)
                .outcome();

        assertThat(((Outcome.Refused) outcome).message()).hasSizeLessThan(500);
    }

    private static boolean disagreementShows(int revision) {
        Member member = new Member(0, "host", 1, true).withRevision(revision);
        History right = History.EMPTY.apply(entry(new Command.Found(1, List.of(member))));
        CatalogState withTable = right.state().apply(CREATE, 0).state();
        right = right.apply(entry(new Command.Nothing()));
        History wrong = new History(withTable, right.outcomes, right.unfinished, right.lineage(), right.timeline());

        Entry create = entry(CREATE);
        return right.apply(create).lineage().contradicts(wrong.apply(create).tip());
    }

    private static Entry entry(Command command) {
        return Entry.of(command, Entry.REPEATABLE).getFirst().stamped(0, new Entry.Stamp(1, Position.EMPTY));
    }

    /** Stands in for the wait for room while a page is packed. */
    private static List<ColumnStatistics> failingWith(RuntimeException trouble) {
        return new AbstractList<>() {
            @Override
            public ColumnStatistics get(int column) {
                throw trouble;
            }

            @Override
            public int size() {
                return 1;
            }
        };
    }
}
