package dev.tideline.catalog.copy;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tideline.catalog.state.CatalogState;
import dev.tideline.catalog.state.Insertion;
import dev.tideline.columns.table.ColumnStatistics;
import dev.tideline.columns.table.Segment;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class RecentInsertionsTest {
    @Test
    void anInsertIsKeptWholeInAFractionOfItsMemory() {
        List<ColumnStatistics> statistics = LongStream.range(0, 6)
                .mapToObj(value -> new ColumnStatistics(1000 * value, 1000 * value, 1, 0, 1))
                .toList();
        Segment segment = new Segment(1, 2, 3, 1, 5, statistics, List.of(0));
        RecentInsertions recent = new RecentInsertions();
        recent.add(List.of(new Insertion(7, 1, 1, List.of(segment))), CatalogState.EMPTY);

        List<Segment> kept = recent.between(7, 0, 1).orElseThrow();
        assertThat(kept).containsExactly(segment);
        assertThat(kept.getFirst().statisticsBytes()).isLessThan(segment.statisticsBytes() / 4);

        recent.add(List.of(new Insertion(7, 2, 1, List.of(segment))), CatalogState.EMPTY);
        recent.forgetFirst(1);
        assertThat(recent.between(7, 0, 2)).isEmpty();
        assertThat(recent.between(7, 1, 2)).contains(List.of(segment));
    }
}
