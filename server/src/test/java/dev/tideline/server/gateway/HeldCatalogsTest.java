package dev.tideline.server.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;
import static org.assertj.core.api.Assertions.assertThatNoException;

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
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class HeldCatalogsTest {
    private static final int PARTITIONS = 200;
    private static final long MOST_BYTES = 64 << 10;

    private final HeldCatalogs held = new HeldCatalogs(MOST_BYTES);
    private CatalogState state = CatalogState.EMPTY;

    @BeforeEach
    void found() {
        run(new Command.Found(
                1,
                IntStream.range(0, 5)
                        .mapToObj(node -> new Member(node, "seed", node, true))
                        .toList()));
    }

    @Test
    void pagesOfSegmentsThatWereReplacedCountAgainstTheLimit() {
        long table = create("t");
        List<HeldCatalogs.Hold> holds = new ArrayList<>();
        assertThatExceptionOfType(SqlException.class)
                .isThrownBy(() -> {
                    for (int load = 0; load < 100; load++) {
                        addToPartitions(table, PARTITIONS);
                        holds.add(held.hold(1, state));
                    }
                })
                .matches(refusal -> refusal.state() == SqlState.RESOURCE_LIMIT);
        assertThat(holds).hasSizeBetween(2, 5);

        held.hold(2, state);
        holds.forEach(HeldCatalogs.Hold::close);
        held.hold(1, state);
    }

    @Test
    void pagesThatSnapshotsShareDoNot() {
        long still = create("still");
        long growing = create("growing");
        addToPartitions(still, PARTITIONS);
        addToPartitions(growing, PARTITIONS);
        assertThatNoException().isThrownBy(() -> {
            for (int load = 0; load < 20; load++) {
                addToPartitions(growing, 1);
                held.hold(1, state);
            }
        });
    }

    private long create(String name) {
        return run(new Command.CreateTable(name, List.of(new Column("n", Type.BIGINT, true)), List.of(), PARTITIONS));
    }

    private void addToPartitions(long table, int count) {
        long upload = run(new Command.BeginUpload(0));
        List<ColumnStatistics> statistics = List.of(ColumnStatistics.EMPTY);
        List<Segment> segments = IntStream.range(0, count)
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
