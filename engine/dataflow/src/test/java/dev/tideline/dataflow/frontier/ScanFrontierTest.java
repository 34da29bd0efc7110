package dev.tideline.dataflow.frontier;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tideline.columns.Column;
import dev.tideline.columns.Type;
import dev.tideline.columns.table.ColumnStatistics;
import dev.tideline.columns.table.Segment;
import dev.tideline.columns.table.Table;
import dev.tideline.columns.table.TableSnapshot;
import dev.tideline.dataflow.protocol.SplitData;
import dev.tideline.dataflow.protocol.SplitListing;
import dev.tideline.dataflow.roster.ScanSplits;
import dev.tideline.plan.Expression;
import dev.tideline.plan.Plan;
import dev.tideline.plan.Plans;
import dev.tideline.plan.estimate.Range;
import dev.tideline.plan.physical.Operation;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** With far more segments than boxes, in whatever order their splits are counted. */
class ScanFrontierTest {
    private static final int PARTITIONS = 100;
    private static final int DAYS = 200;
    private static final int SEGMENT_ROWS = 100_000;
    private static final Table TABLE = new Table(
            1,
            "t",
            List.of(new Column("key", Type.BIGINT, false), new Column("day", Type.BIGINT, true)),
            List.of(0),
            PARTITIONS);

    private final ScanSplits splits = ScanSplits.byMorsel(
            new TableSnapshot(
                            TABLE,
                            IntStream.range(0, PARTITIONS * DAYS)
                                    .mapToObj(ScanFrontierTest::segment)
                                    .toList())
                    .segments()
                    .slices(),
            SplitListing.Cut.AS_ARRIVED,
            100 * ScanSplits.MOST_SPLITS_PER_NODE,
            0);
    private final ScanFrontier scan = new ScanFrontier(
            new Operation.Scan(
                    new Plan.Scan(TABLE, List.of(0, 1)),
                    Expression.TRUE,
                    List.of(0, 1),
                    new Operation.Scan.RowRanges()),
            splits.runs());

    @Test
    void itCoversWhatIsLeftAndOnlyShrinks() {
        List<Integer> order = Plans.positions(0, splits.size());
        Collections.shuffle(order, new Random(1));
        BitSet uncounted = new BitSet();
        uncounted.set(0, splits.size());
        Frontier before = scan.of(uncounted);
        for (int left = splits.size(); left > 1; ) {
            int counted = left - left / 2;
            order.subList(left - counted, left).forEach(uncounted::clear);
            left -= counted;
            Frontier now = scan.of(uncounted);
            assertThat(now.stream()).hasSizeBetween(1, 64);
            assertThat(before.covers(now)).isTrue();
            assertThat(values(now)).isLessThan(values(before)).isGreaterThanOrEqualTo(left * (SEGMENT_ROWS / 3.0));
            Frontier simplified = now.simplified();
            assertThat(simplified.stream()).hasSizeBetween(1, 16);
            for (int split : order.subList(0, Math.min(left, 50))) {
                assertThat(simplified.covers(scan.of(only(split)))).isTrue();
            }
            before = now;
        }
    }

    @Test
    void earlyDaysAreRuledOutWhileEveryPartitionIsStillOpen() {
        BitSet later = new BitSet();
        IntStream.range(0, splits.size()).filter(split -> dayOf(split) >= 10).forEach(later::set);
        assertThat(scan.of(later).simplified().stream())
                .allMatch(box -> box.range(1).low().equals(10L));
    }

    @Test
    void oneSplitIsKnownExactly() {
        for (int split = 0; split < splits.size(); split += 997) {
            Box box = scan.of(only(split)).stream().findFirst().orElseThrow();
            assertThat(box.range(1)).isEqualTo(Range.exactly(dayOf(split)).withNullable(dayOf(split) % 7 == 0));
            assertThat(box.hashes().getFirst().partitions())
                    .isEqualTo(only(((SplitData.Scan) splits.get(split).work()).partition()));
        }
    }

    private long dayOf(int split) {
        return ((SplitData.Scan) splits.get(split).work()).morsels().getFirst().segment() / PARTITIONS;
    }

    private static double values(Frontier frontier) {
        return frontier.stream().mapToDouble(box -> box.count(1)).sum();
    }

    private static BitSet only(int number) {
        BitSet one = new BitSet();
        one.set(number);
        return one;
    }

    private static Segment segment(int id) {
        long day = id / PARTITIONS;
        return new Segment(
                id,
                0,
                id % PARTITIONS,
                SEGMENT_ROWS,
                1,
                List.of(
                        new ColumnStatistics(0L, 1_000_000L, SEGMENT_ROWS, 0, 9),
                        new ColumnStatistics(day, day, SEGMENT_ROWS, day % 7 == 0 ? 1 : 0, 1)),
                List.of(id % PARTITIONS % 9));
    }
}
