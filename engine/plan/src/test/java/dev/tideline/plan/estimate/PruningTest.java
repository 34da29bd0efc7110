package dev.tideline.plan.estimate;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tideline.columns.Column;
import dev.tideline.columns.Type;
import dev.tideline.columns.table.ColumnStatistics;
import dev.tideline.columns.table.Segment;
import dev.tideline.columns.table.Table;
import dev.tideline.columns.table.TableSnapshot;
import dev.tideline.plan.Expression;
import dev.tideline.plan.Function;
import dev.tideline.plan.Plan;
import java.util.List;
import java.util.Random;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class PruningTest {
    @Test
    void fullPagesKeepJustTheSegmentsThatMayMatch() {
        checkSegmentsIn(1);
    }

    @Test
    void soDoManyPagesOfOneSegment() {
        checkSegmentsIn(300);
    }

    @Test
    void andPagesOfAFew() {
        checkSegmentsIn(70);
    }

    private static void checkSegmentsIn(int partitions) {
        Table definition = new Table(1, "t", List.of(new Column("x", Type.BIGINT, false)), List.of(), partitions);
        Random random = new Random(1);
        for (long span : new long[] {50, 1L << 40}) {
            List<Segment> segments = LongStream.range(0, 300)
                    .mapToObj(id -> {
                        long least = random.nextLong(span);
                        var bounds = new ColumnStatistics(least, least + random.nextLong(span / 4), 9, 0, 9);
                        return new Segment(id, id, (int) id % partitions, 9, 9, List.of(bounds), List.of(0));
                    })
                    .toList();
            TableSnapshot table = new TableSnapshot(definition, segments);
            for (int round = 0; round < 100; round++) {
                long value = round % 2 == 0 ? random.nextLong(span) : most(segments.get(round));
                check(table, Function.LESS, value, segments.stream().filter(each -> least(each) < value));
                check(table, Function.LESS_OR_EQUAL, value, segments.stream().filter(each -> least(each) <= value));
                check(table, Function.GREATER, value, segments.stream().filter(each -> most(each) > value));
                check(
                        table,
                        Function.EQUAL,
                        value,
                        segments.stream().filter(each -> least(each) <= value && value <= most(each)));
            }
        }
    }

    private static void check(TableSnapshot table, Function function, long value, Stream<Segment> expected) {
        Expression condition = new Expression.Call(
                function,
                List.of(new Expression.Reference(0, Type.BIGINT), new Expression.Literal(value, Type.BIGINT)),
                Type.BOOLEAN);
        assertThat(Pruning.segments(table, new Plan.Scan(table.table(), List.of(0)), condition).stream()
                        .map(Segment::id)
                        .toList())
                .isEqualTo(expected.map(Segment::id).toList());
    }

    private static long least(Segment segment) {
        return (Long) segment.statistics().getFirst().minimum();
    }

    private static long most(Segment segment) {
        return (Long) segment.statistics().getFirst().maximum();
    }
}
