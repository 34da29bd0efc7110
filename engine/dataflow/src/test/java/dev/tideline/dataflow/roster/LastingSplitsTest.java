package dev.tideline.dataflow.roster;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tideline.columns.Column;
import dev.tideline.columns.Type;
import dev.tideline.columns.table.ColumnStatistics;
import dev.tideline.columns.table.Segment;
import dev.tideline.columns.table.SegmentList;
import dev.tideline.columns.table.Table;
import dev.tideline.columns.table.TableSnapshot;
import dev.tideline.dataflow.protocol.SplitData;
import dev.tideline.dataflow.protocol.SplitListing;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class LastingSplitsTest {
    private static final TableSnapshot SETTLED = new TableSnapshot(
            new Table(1, "t", List.of(new Column("id", Type.BIGINT, false)), List.of(0), 2),
            List.of(segment(10, 0), segment(11, 1)));

    @Test
    void onlyAChangeOfThePartitionsEndsTheirList() {
        TableSnapshot committed = SETTLED.append(List.of(segment(12, Segment.FRESH)));

        assertThat(committed.segments()).hasSize(3);
        assertThat(committed.segments().lasting()).isSameAs(SETTLED.segments());
        assertThat(committed.withDealt(List.of(segment(13, 1))).segments().lasting())
                .hasSize(3);
    }

    @Test
    void freshSplitsComeFirstUnderTheirOwnNumbersAndLeaveTheSharedOnesAlone() {
        SegmentList segments =
                SETTLED.append(List.of(segment(12, Segment.FRESH))).segments();
        ScanSplits shared = ScanSplits.byMorsel(
                segments.lasting().slices(), SplitListing.Cut.AS_ARRIVED, 3 * ScanSplits.MOST_SPLITS_PER_NODE, 0);

        ScanSplits all = shared.withFresh(segments.passing());

        SplitQueue agenda = all.agenda();
        assertThat(agenda.splits())
                .extracting(split ->
                        ((SplitData.Scan) split.work()).morsels().getFirst().segment())
                .containsExactly(12L, 10L, 11L);
        assertThat(IntStream.of(agenda.numbers()).mapToObj(all::get)).isEqualTo(agenda.splits());
        assertThat(shared.agenda().splits()).hasSize(2).isEqualTo(shared);
    }

    private static Segment segment(long id, int partition) {
        return new Segment(
                id, id, partition, 100, 1000, List.of(new ColumnStatistics(0L, 9L, 100, 0, 10)), List.of(0, 1, 2));
    }
}
