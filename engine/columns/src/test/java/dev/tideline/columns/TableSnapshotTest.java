package dev.tideline.columns;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tideline.columns.table.ColumnStatistics;
import dev.tideline.columns.table.Segment;
import dev.tideline.columns.table.SegmentPage;
import dev.tideline.columns.table.Table;
import dev.tideline.columns.table.TableSnapshot;
import dev.tideline.columns.wire.UnknownTagException;
import java.lang.ref.WeakReference;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class TableSnapshotTest {
    private static final Table TABLE = new Table(1, "t", List.of(), List.of(), 3);
    private static final List<List<Object>> BOUNDS = List.of(
            List.of(Long.MIN_VALUE, -1L, 0L, 1L << 50, Long.MAX_VALUE),
            List.of(Double.NEGATIVE_INFINITY, -1.5, 0.0, Double.MIN_VALUE, Double.NaN),
            List.of("", "a", "ab", "é", "😀"),
            List.of(BigInteger.TEN.pow(37).negate(), BigInteger.ZERO, BigInteger.ONE, BigInteger.TEN.pow(37)));

    private final Random random = new Random(1);

    @Test
    void packedPagesBehaveAsAPlainListThroughAppendsAndReplacements() {
        List<Segment> model = new ArrayList<>();
        TableSnapshot table = new TableSnapshot(TABLE, List.of());
        for (int step = 0; step < 150; step++) {
            List<Segment> added = Stream.generate(() -> segment(random.nextInt(3)))
                    .limit(step % 50 == 7 ? 500 : random.nextInt(8))
                    .toList();
            model.addAll(added);
            Map<Integer, Map<Long, Optional<Segment>>> changes = new HashMap<>();
            for (int index = model.size() - 1; index >= 0; index -= 1 + random.nextInt(step % 60 == 59 ? 2 : 400)) {
                Segment old = model.remove(index);
                Optional<Segment> successor =
                        Optional.of(segment(old.partition())).filter(_ -> random.nextBoolean());
                model.addAll(index, successor.stream().toList());
                changes.computeIfAbsent(old.partition(), _ -> new HashMap<>()).put(old.id(), successor);
            }
            table = table.append(added).replace(changes);
            if (step % 10 == 0) {
                table = TableSnapshot.of(
                        TABLE,
                        table.pages()
                                .map(page -> SegmentPage.decode(page.encoded()))
                                .toList(),
                        table.arrivals());
            }
            assertThat(table.segments().equals(model)).isTrue();
            assertThat(table.rows())
                    .isEqualTo(model.stream().mapToLong(Segment::rows).sum());
            for (int column = 0; column < BOUNDS.size(); column++) {
                int own = column;
                assertThat(table.statistics(column))
                        .isEqualTo(model.stream()
                                .map(segment -> segment.statistics().get(own))
                                .reduce(ColumnStatistics.EMPTY, ColumnStatistics::merge));
            }
        }
        assertThat(table.pages().count()).isLessThan(model.size() / 32 + 15);
    }

    @Test
    void aCommitSharesAllButTheLastPagesOfThePartitionsThatItTouches() {
        TableSnapshot before = new TableSnapshot(
                TABLE,
                Stream.generate(() -> segment(random.nextInt(3))).limit(3000).toList());
        TableSnapshot after = before.append(List.of(segment(1)));
        assertThat(after.pages(0)).isSameAs(before.pages(0));
        assertThat(after.pages(1))
                .containsAll(before.pages(1).subList(0, before.pages(1).size() - 1));
        assertThat(after.pages().map(SegmentPage::digest)).doesNotHaveDuplicates();
    }

    @Test
    void segmentsThatAreHeldDoNotHoldTheStatisticsThatWereAskedOfThem() {
        List<Segment> added = List.of(segment(0), segment(0));
        List<Segment> held = new TableSnapshot(TABLE, added).segments(0);
        var unpacked = new WeakReference<>(held.getLast().statistics().get(2));
        System.gc();
        assertThat(unpacked.get()).isNull();
        assertThat(held).isEqualTo(added);
    }

    @Test
    void aPageWithASectionThatThisBuildDoesNotKnowIsRefused() {
        var segment = new Segment(1, 1, 0, 9, 9, List.of(ColumnStatistics.EMPTY), List.of(0));
        byte[] page =
                new TableSnapshot(TABLE, List.of(segment)).pages(0).getFirst().encoded();
        assertThatThrownBy(() -> SegmentPage.decode(Arrays.copyOf(page, page.length + 1)))
                .isInstanceOf(UnknownTagException.class);
    }

    private Segment segment(int partition) {
        int rows = 1 + random.nextInt(1000);
        List<ColumnStatistics> statistics = BOUNDS.stream()
                .map(values -> {
                    int low = random.nextInt(values.size());
                    return random.nextInt(9) == 0
                            ? new ColumnStatistics(null, null, rows, rows, 0)
                            : new ColumnStatistics(
                                    values.get(low),
                                    values.get(random.nextInt(low, values.size())),
                                    rows,
                                    random.nextInt(rows),
                                    random.nextInt(99));
                })
                .toList();
        return new Segment(
                random.nextLong(),
                random.nextLong(),
                partition,
                rows,
                random.nextInt(1 << 30),
                statistics,
                List.of(random.nextInt(2), 999, 5));
    }
}
