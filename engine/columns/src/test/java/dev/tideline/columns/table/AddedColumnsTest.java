package dev.tideline.columns.table;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tideline.columns.Column;
import dev.tideline.columns.Type;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class AddedColumnsTest {
    /** Nodes compare pages by their bytes, and a log replays to the pages that it made when it was written. */
    @ParameterizedTest
    @ValueSource(ints = {1, 23, 300})
    void pagesAreAsIfTheTableHadAlwaysHadThem(int count) {
        List<Column> columns = IntStream.range(0, 4)
                .mapToObj(n -> new Column("c" + n, n < 2 ? Type.INTEGER : Type.decimal(12, 2), true))
                .toList();
        Table narrow = new Table(1, "t", columns.subList(0, 1), List.of(), 1);
        Table wide = narrow.withColumns(columns.subList(0, 2), new Alteration.Added(1, 7L))
                .withColumns(columns.subList(0, 3), new Alteration.Widened(2, 1))
                .withColumns(columns, new Alteration.Widened(3, 0));
        List<Segment> segments = LongStream.range(0, count)
                .mapToObj(n -> new Segment(
                        n + 1,
                        n,
                        0,
                        10,
                        99,
                        List.of(new ColumnStatistics(n, n + 5, 10, n % 3, 4)),
                        List.of(0, 1, 2),
                        Optional.of(new Mask(RowSet.first(2), n)).filter(_ -> n % 200 == 5)))
                .toList();
        TableSnapshot altered = new TableSnapshot(narrow, segments).as(wide);
        TableSnapshot expected = new TableSnapshot(wide, List.of()).append(segments);
        assertThat(altered.pages().map(SegmentPage::digest).toList())
                .isEqualTo(expected.pages().map(SegmentPage::digest).toList());
        assertThat(altered.segments(0)).isEqualTo(expected.segments(0));
        for (int column = 0; column < columns.size(); column++) {
            assertThat(altered.statistics(column)).isEqualTo(expected.statistics(column));
        }
    }
}
