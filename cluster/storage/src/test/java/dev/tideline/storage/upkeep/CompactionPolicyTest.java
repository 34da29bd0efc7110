package dev.tideline.storage.upkeep;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tideline.columns.table.ColumnStatistics;
import dev.tideline.columns.table.Segment;
import dev.tideline.storage.placement.Shards;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class CompactionPolicyTest {
    private final List<Segment> partition = new ArrayList<>();
    private long nextId;
    private long rewrittenRows;

    @Test
    void equalSlicesBecomeOneSegment() {
        for (int slice = 0; slice < 16; slice++) {
            partition.add(segment(7800, 0, 1, 2));
        }
        settle(CompactionPolicy.AT_REST);
        assertThat(partition).extracting(Segment::rows).containsExactly(16 * 7800);
    }

    @Test
    void aTrickleThatRestsAfterEveryWriteRewritesEachRowOnlyAFewTimes() {
        for (int write = 0; write < 5000; write++) {
            partition.add(segment(1000, 0, 1, 2));
            settle(CompactionPolicy.AT_REST);
            assertThat(partition).hasSizeLessThan(16).allMatch(segment -> segment.rows() <= Shards.STRETCH_ROWS);
        }
        assertThat(rewrittenRows).isLessThan(12L * 5000 * 1000);
    }

    @Test
    void aTableThatNeverRestsStaysInBounds() {
        for (int write = 0; write < 5000; write++) {
            partition.add(segment(100, 0, 1, 2));
            settle(CompactionPolicy.WHILE_LOADING);
            assertThat(partition).hasSizeLessThan(64);
        }
        assertThat(rewrittenRows).isLessThan(6L * 5000 * 100);
    }

    @Test
    void aLargeSegmentIsNotRewrittenForASmallOne() {
        partition.addAll(List.of(segment(500_000, 0, 1, 2), segment(10, 0, 1, 2)));
        settle(CompactionPolicy.AT_REST);
        assertThat(rewrittenRows).isZero();
    }

    @Test
    void aRunNeedsANodeThatIsUpAndHoldsAllOfIt() {
        List<Segment> segments = List.of(segment(10, 0, 1, 2), segment(10, 2, 3, 4));
        assertThat(CompactionPolicy.AT_REST.runs(segments, 1 << 30, _ -> true))
                .singleElement()
                .returns(List.of(2), CompactionPolicy.Run::holders);
        assertThat(CompactionPolicy.AT_REST.runs(segments, 1 << 30, node -> node != 2))
                .isEmpty();
    }

    private void settle(CompactionPolicy policy) {
        for (var runs = runs(policy); !runs.isEmpty(); runs = runs(policy)) {
            for (CompactionPolicy.Run run : runs) {
                int rows = run.segments().stream().mapToInt(Segment::rows).sum();
                partition.set(partition.indexOf(run.segments().getFirst()), segment(rows, 0, 1, 2));
                partition.removeAll(run.segments());
                rewrittenRows += rows;
            }
        }
    }

    private List<CompactionPolicy.Run> runs(CompactionPolicy policy) {
        return policy.runs(List.copyOf(partition), 1 << 30, _ -> true);
    }

    private Segment segment(int rows, Integer... replicas) {
        return new Segment(nextId++, 0, 0, rows, rows, List.of(ColumnStatistics.EMPTY), List.of(replicas));
    }
}
