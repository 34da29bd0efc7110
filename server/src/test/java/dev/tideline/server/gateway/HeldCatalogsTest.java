package dev.tideline.server.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.abort;

import dev.tideline.catalog.state.CatalogState;
import dev.tideline.catalog.state.Command;
import dev.tideline.catalog.state.Member;
import dev.tideline.catalog.state.Upload;
import dev.tideline.columns.Column;
import dev.tideline.columns.SqlException;
import dev.tideline.columns.SqlState;
import dev.tideline.columns.Type;
import dev.tideline.columns.table.ColumnStatistics;
import dev.tideline.columns.table.Segment;
import dev.tideline.columns.table.SegmentPage;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class HeldCatalogsTest {
    private static final int PARTITIONS = 200;
    private static final long MOST_BYTES = 64 << 10;

    private CatalogState state = CatalogState.EMPTY;

    /** As the acceptance tests' mark for a known issue: skipped while the limit is passed, and failing once it is kept. */
    @Test
    void pagesOfSegmentsThatWereReplacedCountAgainstTheLimit() {
        run(new Command.Found(
                1,
                IntStream.range(0, 5)
                        .mapToObj(node -> new Member(node, "seed", node, true))
                        .toList()));
        long table =
                run(new Command.CreateTable("t", List.of(new Column("n", Type.BIGINT, true)), List.of(), PARTITIONS));
        HeldCatalogs held = new HeldCatalogs(MOST_BYTES);
        Set<SegmentPage> kept = Collections.newSetFromMap(new IdentityHashMap<>());
        for (int load = 0; load < 100; load++) {
            addToEachPartition(table);
            try {
                held.hold(1, state);
            } catch (SqlException refused) {
                assertThat(refused.state()).isEqualTo(SqlState.RESOURCE_LIMIT);
                throw new AssertionError(
                        "This no longer shows. Make it an ordinary test, and remove its line in the README.");
            }
            state.table(table).orElseThrow().pages().forEach(kept::add);
        }
        state.table(table).orElseThrow().pages().forEach(kept::remove);
        assertThat(kept.stream().mapToLong(page -> page.encoded().length).sum()).isGreaterThan(10 * MOST_BYTES);
        abort("Known issue idle-sessions-fill-a-gateway: old snapshots keep ten times the limit");
    }

    private void addToEachPartition(long table) {
        long upload = run(new Command.BeginUpload(0));
        List<ColumnStatistics> statistics = List.of(ColumnStatistics.EMPTY);
        List<Segment> segments = IntStream.range(0, PARTITIONS)
                .mapToObj(p -> new Segment(Upload.segmentId(upload, p), p, p, 1, 1, statistics, List.of(0, 1, 2)))
                .toList();
        run(new Command.CommitLoad(upload, table, segments, null));
    }

    private long run(Command command) {
        CatalogState.Step step = state.apply(command, 0);
        state = step.state();
        return step.outcome().orThrow().id();
    }
}
