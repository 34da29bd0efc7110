package dev.tideline.plan.estimate;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tideline.columns.Batch;
import dev.tideline.columns.Type;
import dev.tideline.columns.table.Table;
import dev.tideline.plan.Expression;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.function.IntPredicate;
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
