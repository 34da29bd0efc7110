package dev.tideline.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.management.ThreadMXBean;
import dev.tideline.columns.Cancellation;
import dev.tideline.columns.SqlException;
import dev.tideline.columns.table.Snapshot;
import dev.tideline.operators.expression.Evaluator;
import dev.tideline.plan.Plan;
import dev.tideline.plan.estimate.Estimates;
import java.lang.management.ManagementFactory;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A timeout that falls in these loops must be noticed, and a fuzzer's short one mostly falls before them. */
class StoppablePlanningTest {
    private static final ThreadMXBean THREADS = ManagementFactory.getPlatformMXBean(ThreadMXBean.class);

    private long allocatedAtLastCheck;
    private long mostBetweenChecks;

    @Test
    void groupingSetsOfManyKeysAllocateLittleBetweenChecks() {
        Statement.Query query =
                (Statement.Query) Statements.parse("SELECT 1 FROM (VALUES (1), (2)) v (x) GROUP BY %s, CUBE (%s)"
                        .formatted(keys("*", 200), keys("+", 12)));
        // Loading classes allocates too.
        plan(query);
        allocatedAtLastCheck = THREADS.getCurrentThreadAllocatedBytes();
        Cancellation.run(this::noteCheck, () -> plan(query));
        assertThat(mostBetweenChecks).isBetween(1L, 10L << 20);
    }

    @Test
    void followingAColumnThroughJoinsCanBeStopped() {
        Plan joins = plan((Statement.Query) Statements.parse("SELECT 1 FROM (VALUES (1)) a, (VALUES (2)) b"));
        while (!(joins instanceof Plan.Join)) {
            joins = joins.inputs().getFirst();
        }
        Plan join = joins;
        Estimates estimates = new Estimates(new Snapshot(0, Map.of()));
        // What it remembers, it does not work out again.
        estimates.domain(join, 0);
        assertThatThrownBy(() -> Cancellation.run(Cancellation.when(() -> true), () -> estimates.domain(join, 0)))
                .isInstanceOf(SqlException.class);
    }

    private void noteCheck() {
        long allocated = THREADS.getCurrentThreadAllocatedBytes();
        mostBetweenChecks = Math.max(mostBetweenChecks, allocated - allocatedAtLastCheck);
        allocatedAtLastCheck = allocated;
    }

    private static String keys(String operator, int count) {
        return IntStream.range(2, count + 2)
                .mapToObj(n -> "x " + operator + " " + n)
                .collect(Collectors.joining(", "));
    }

    private static Plan plan(Statement.Query query) {
        return new Planner(Evaluator::fold)
                .plan(query, new Planner.Context(_ -> Optional.empty(), List.of(), Instant.EPOCH));
    }
}
