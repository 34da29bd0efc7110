package dev.tideline.operators.spill;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tideline.algebra.AggregateFunction.BuiltIn;
import dev.tideline.columns.Batch;
import dev.tideline.columns.Column;
import dev.tideline.columns.LongVector;
import dev.tideline.columns.MemoryBudget;
import dev.tideline.columns.RowHash;
import dev.tideline.columns.Sink;
import dev.tideline.columns.SqlException;
import dev.tideline.columns.Type;
import dev.tideline.columns.spill.SpillLostException;
import dev.tideline.operators.group.Grouping;
import dev.tideline.operators.join.HashJoin;
import dev.tideline.operators.join.SetOperator;
import dev.tideline.operators.samples.FakeDisk;
import dev.tideline.operators.samples.RandomRows;
import dev.tideline.operators.sort.Sorter;
import dev.tideline.operators.window.Windowing;
import dev.tideline.plan.AggregateCall;
import dev.tideline.plan.Expression;
import dev.tideline.plan.Frame;
import dev.tideline.plan.JoinKind;
import dev.tideline.plan.Plan;
import dev.tideline.plan.SortKey;
import dev.tideline.plan.WindowCall;
import java.util.List;
import java.util.function.LongUnaryOperator;
import java.util.stream.LongStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;

/** Each operator, with state many times a whole pool and one key holding half the rows. */
class SpillingAtSizeTest {
    private static final long POOL_BYTES = 2 << 20;
    private static final int ROWS = 1 << 20;
    private static final int BATCH_ROWS = 1024;
    private static final Plan INPUT = RandomRows.input(List.of(Type.BIGINT, Type.BIGINT));
    private static final Column RESULT = new Column("r", Type.BIGINT, true);
    private static final AggregateCall SUM = new AggregateCall(BuiltIn.SUM, List.of(1), RESULT);
    private static final List<SortKey> BY_ROW = List.of(new SortKey(1, true, false));
    private static final LongUnaryOperator SKEWED = row -> row % 2 == 0 ? 1 : row * 1001;

    enum Step {
        GROUPING,
        FULL_JOIN,
        SEMI_JOIN,
        EXCEPT_ALL,
        SORT,
        WINDOW
    }

    @Property
    void theAnswerIsTheSameAndThePoolIsNotExceeded(@ForAll Step step) {
        Digest expected = new Digest(new MemoryBudget(1L << 30), step == Step.SORT);
        run(step, ROWS, expected);
        FakeDisk disk = new FakeDisk();
        Digest spilled = new Digest(new MemoryBudget(POOL_BYTES).spillingTo(disk, POOL_BYTES / 2), step == Step.SORT);
        run(step, ROWS, spilled);

        assertThat(expected.peakBytes).isGreaterThan(5 * POOL_BYTES);
        assertThat(spilled.sum).isEqualTo(expected.sum);
        assertThat(spilled.peakBytes).isLessThanOrEqualTo(POOL_BYTES);
        assertThat(spilled.budget.usedBytes()).isZero();
        assertThat(disk.openFiles).isZero();
        assertThat(disk.readBytes).as("no quadratic rereading").isLessThan(8 * 2 * 16L * ROWS);
    }

    @Property
    void aDamagedBlockIsLostWorkAndAFullDiskIsALimit(@ForAll Step step) {
        FakeDisk disk = new FakeDisk();
        disk.isDamaged = true;
        try (MemoryBudget budget = disk.budget(100_000)) {
            assertThatThrownBy(() -> run(step, 20_000, new Digest(budget, false)))
                    .isInstanceOf(SpillLostException.class);
        }
        assertThat(disk.openFiles).isZero();

        disk.isFull = true;
        MemoryBudget small = new MemoryBudget(POOL_BYTES).spillingTo(disk, POOL_BYTES / 2);
        assertThatThrownBy(() -> run(step, ROWS, new Digest(small, false)))
                .isInstanceOf(SqlException.class)
                .hasMessageContaining("the disk is full");
    }

    private static void run(Step step, int rows, Digest out) {
        MemoryBudget budget = out.budget;
        switch (step) {
            case GROUPING -> {
                Grouping grouping =
                        new Grouping(new Plan.Aggregate(INPUT, List.of(0), List.of(SUM)), false, budget, out);
                feed(rows, SKEWED, out, Sink.of(grouping::addRows, grouping::finish));
            }
            case FULL_JOIN, SEMI_JOIN -> {
                JoinKind kind = step == Step.FULL_JOIN ? JoinKind.FULL : JoinKind.SEMI;
                List<Plan.Join.Key> keys = List.of(new Plan.Join.Key(0, 0, false));
                HashJoin join = new HashJoin(new Plan.Join(kind, INPUT, INPUT, keys, Expression.TRUE), budget, out);
                feed(rows, SKEWED, out, join.right());
                feed(rows, row -> row < 2 ? 1 : row * 3003, out, join.left());
            }
            case EXCEPT_ALL -> {
                SetOperator except = new SetOperator(
                        new Plan.SetOperation(Plan.SetOperation.Kind.EXCEPT, INPUT, INPUT), budget, out);
                feed(rows, SKEWED, out, except.left());
                feed(rows / 2, SKEWED, out, except.right());
            }
            case SORT -> {
                List<SortKey> keys = List.of(new SortKey(0, false, false), BY_ROW.getFirst());
                feed(rows, SKEWED, out, new Sorter(new Plan.Sort(INPUT, keys, Plan.Sort.ALL), budget, out));
            }
            case WINDOW -> {
                Frame wide = new Frame(new Frame.Edge.Rows(-100_000), new Frame.Edge.Rows(1));
                List<WindowCall> calls = List.of(
                        new WindowCall.Position(WindowCall.Position.Kind.RANK, RESULT),
                        new WindowCall.Pick(1, 0, wide, RESULT),
                        new WindowCall.Total(SUM, wide));
                feed(
                        rows,
                        SKEWED,
                        out,
                        new Windowing(new Plan.Window(INPUT, List.of(0), BY_ROW, List.of(), calls), budget, out));
            }
        }
    }

    private static void feed(int rows, LongUnaryOperator key, Digest watcher, Sink in) {
        for (int from = 0; from < rows; from += BATCH_ROWS) {
            long[] numbers = LongStream.range(from, from + BATCH_ROWS).toArray();
            long[] keys = LongStream.of(numbers).map(key).toArray();
            in.accept(new Batch(
                    BATCH_ROWS,
                    List.of(new LongVector(keys, null, BATCH_ROWS), new LongVector(numbers, null, BATCH_ROWS))));
            watcher.look();
        }
        in.finish();
    }

    private static final class Digest implements Sink {
        final MemoryBudget budget;
        final boolean ordered;
        long sum;
        long peakBytes;

        Digest(MemoryBudget budget, boolean ordered) {
            this.budget = budget;
            this.ordered = ordered;
        }

        void look() {
            peakBytes = Math.max(peakBytes, budget.usedBytes());
        }

        @Override
        public void accept(Batch batch) {
            look();
            for (long hash : RowHash.of(batch.columns(), batch.size())) {
                sum = (ordered ? 31 * sum : sum) + hash;
            }
        }

        @Override
        public void finish() {}
    }
}
