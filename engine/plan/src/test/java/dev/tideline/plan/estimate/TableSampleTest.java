package dev.tideline.plan.estimate;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tideline.columns.Batch;
import dev.tideline.columns.Column;
import dev.tideline.columns.LongVector;
import dev.tideline.columns.Type;
import dev.tideline.columns.table.Table;
import dev.tideline.plan.Expression;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.function.IntPredicate;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class TableSampleTest {
    private static final int ROWS = 10_000;

    @Test
    void aPauseHidesNoRowsFromACheapCondition() {
        assertThat(rowsTried(batch -> batch == 1)).isEqualTo(ROWS);
    }

    @Test
    void aDearConditionIsTriedOnFewerRows() {
        assertThat(rowsTried(_ -> true)).isBetween(1, ROWS / 2);
    }

    @Test
    void twoSkewedKeysAreNotTakenForAFewPairs() {
        SplittableRandom random = new SplittableRandom(1);
        long[] customers =
                LongStream.generate(() -> skewed(random, 200_000)).limit(300).toArray();
        long[] depots =
                LongStream.generate(() -> skewed(random, 50_000)).limit(300).toArray();

        assertThat(pairs(customers, depots, 20_000_000)).isGreaterThan(5_000_000);
    }

    @Test
    void keysThatGoTogetherAreCountedTogether() {
        long[] orders = new SplittableRandom(1).longs(ROWS, 0, 100_000).toArray();
        long[] customers = LongStream.of(orders).map(order -> order % 30_011).toArray();
        long[] days = LongStream.of(orders).map(order -> order % 1_801).toArray();

        assertThat(pairs(customers, days, 1_200_000)).isBetween(70_000.0, 150_000.0);
    }

    private static long skewed(SplittableRandom random, int values) {
        return (long) Math.pow(values, random.nextDouble());
    }

    private static double pairs(long[] first, long[] second, long tableRows) {
        List<Column> columns = List.of(new Column("a", Type.BIGINT, false), new Column("b", Type.BIGINT, false));
        Batch rows = new Batch(
                first.length,
                List.of(new LongVector(first, null, first.length), new LongVector(second, null, first.length)));
        Table table = new Table(1, "events", columns, List.of(), 1);
        return new TableSample(table, List.of(0, 1), rows, tableRows, (_, _, _) -> 0)
                .where(Expression.TRUE)
                .orElseThrow()
                .distinct(List.of(0, 1));
    }

    private static int rowsTried(IntPredicate isSlow) {
        AtomicInteger batches = new AtomicInteger();
        TableSample.Selector firstHundred = (_, _, found) -> {
            if (isSlow.test(batches.getAndIncrement())) {
                LockSupport.parkNanos(Duration.ofMillis(100).toNanos());
            }
            Arrays.setAll(found, row -> row);
            return 100;
        };
        Table table = new Table(1, "items", List.of(), List.of(), 1);
        return new TableSample(table, List.of(), new Batch(ROWS, List.of()), ROWS, firstHundred)
                .where(new Expression.Literal(false, Type.BOOLEAN))
                .orElseThrow()
                .tested();
    }
}
