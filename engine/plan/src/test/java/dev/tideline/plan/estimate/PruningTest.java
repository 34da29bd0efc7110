package dev.tideline.plan.estimate;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tideline.columns.Column;
import dev.tideline.columns.Type;
import dev.tideline.columns.table.ColumnStatistics;
import dev.tideline.columns.table.Segment;
import dev.tideline.columns.table.SegmentList;
import dev.tideline.columns.table.Table;
import dev.tideline.columns.table.TableSnapshot;
import dev.tideline.plan.Expression;
import dev.tideline.plan.Expressions;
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

    @Test
    void severalConditionsPruneSmallPagesAndFreshOnesAlike() {
        List<Column> columns = List.of(new Column("x", Type.BIGINT, true), new Column("y", Type.BIGINT, true));
        Random random = new Random(2);
        List<Segment> segments = LongStream.range(0, 200)
                .mapToObj(id -> new Segment(
                        id,
                        id,
                        id < 170 ? random.nextInt(60) : Segment.FRESH,
                        9,
                        9,
                        List.of(someBounds(random), someBounds(random)),
                        List.of(0)))
                .toList();
        TableSnapshot table = new TableSnapshot(new Table(1, "t", columns, List.of(), 64), segments);
        for (int round = 0; round < 200; round++) {
            List<Expression> conjuncts = List.of(
                    someTest(random),
                    new Expression.Call(Function.OR, List.of(someTest(random), someTest(random)), Type.BOOLEAN));
            List<Long> expected = segments.stream()
                    .filter(each ->
                            conjuncts.stream().allMatch(test -> new ZoneMapFilter(test).passes(each.statistics()::get)))
                    .map(Segment::id)
                    .toList();

            SegmentList left =
                    Pruning.segments(table, new Plan.Scan(table.table(), List.of(0, 1)), Expressions.and(conjuncts));

            assertThat(left.stream().map(Segment::id).toList()).isEqualTo(expected);
            assertThat(left.rows()).isEqualTo(9L * expected.size());
        }
    }

    /** A few have only NULLs, or no known bounds. */
    private static ColumnStatistics someBounds(Random random) {
        long least = random.nextLong(20);
        return random.nextInt(10) == 0
                ? new ColumnStatistics(null, null, 9, random.nextBoolean() ? 9 : 0, 9)
                : new ColumnStatistics(least, least + random.nextLong(5), 9, 0, 9);
    }

    private static Expression someTest(Random random) {
        return Expressions.test(
                List.of(Function.LESS, Function.EQUAL, Function.GREATER_OR_EQUAL)
                        .get(random.nextInt(3)),
                new Expression.Reference(random.nextInt(2), Type.BIGINT),
                new Expression.Literal(random.nextLong(25), Type.BIGINT));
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
