package dev.tideline.operators;

import dev.tideline.columns.Batch;
import dev.tideline.columns.MemoryBudget;
import dev.tideline.columns.Sink;
import dev.tideline.operators.group.Grouping;
import dev.tideline.operators.join.HashJoin;
import dev.tideline.operators.join.JoinParts;
import dev.tideline.operators.join.SetOperator;
import dev.tideline.operators.percentile.Percentiles;
import dev.tideline.operators.recursion.NoveltyFilter;
import dev.tideline.operators.sort.BestSoFar;
import dev.tideline.operators.state.SizeHint;
import dev.tideline.operators.window.Windowing;
import dev.tideline.plan.Expression;
import dev.tideline.plan.PercentileStep;
import dev.tideline.plan.Plan;
import dev.tideline.plan.physical.Operation;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.function.UnaryOperator;

/** Makes the operator for an operation. The gateway and the workers both get theirs here. */
public final class Operators {
    private Operators() {}

    public static Operator of(Operation.Local operation, MemoryBudget budget, Sink out) {
        return of(operation, SizeHint.NONE, budget, out);
    }

    public static Operator of(Operation.Local operation, SizeHint hint, MemoryBudget budget, Sink out) {
        return switch (operation) {
            case Operation.Filter(var step) -> taking(new Filter(step.condition(), out));
            case Operation.Project(var step) -> taking(new Projection(step.expressions(), hint, out));
            case Operation.Unnest(var step) -> taking(new Unnesting(step, out));
            case Operation.Aggregate aggregate ->
                PercentileStep.of(aggregate.step()).isPresent()
                        ? percentiles(aggregate, budget, out)
                        : grouping(aggregate, hint, budget, out);
            case Operation.Window window
            when window.inOrder() -> taking(Windowing.ofSorted(window.step(), budget, out));
            case Operation.Window(var step, var seal, var _) ->
                seal.isPresent() ? new SettledWindows(step, budget, out) : taking(new Windowing(step, budget, out));
            case Operation.Best(var step) -> taking(new BestSoFar(step.keys(), out));
            case Operation.Tile tiles -> taking(new Tiling(tiles, out));
            case Operation.Barrier _ -> taking(new Barrier(budget, out));
            case Operation.Join(var step, var _) -> {
                HashJoin join = new HashJoin(step, JoinParts.ALL, hint, budget, out);
                yield new Holding(
                        List.of(join.left(), join.right()), join::releaseUnmatched, join::flush, join::isBehind);
            }
            case Operation.CoLocatedUnion _ -> union(out);
            case Operation.NewRows(var step) -> {
                NoveltyFilter filter = new NoveltyFilter(step, budget, out);
                yield taking(filter.found(), filter.derived());
            }
            case Operation.SetOperation(var step) -> {
                SetOperator operator = new SetOperator(step, budget, out);
                yield new Holding(
                        List.of(operator.left(), operator.right()),
                        (_, settled) -> operator.release(settled),
                        operator::flush,
                        operator::isBehind);
            }
        };
    }

    private static Operator union(Sink out) {
        AtomicInteger unfinished = new AtomicInteger(2);
        Sink each = Sink.of(out::accept, () -> {
            if (unfinished.decrementAndGet() == 0) {
                out.finish();
            }
        });
        return taking(each, each);
    }

    private static Operator grouping(Operation.Aggregate aggregate, SizeHint hint, MemoryBudget budget, Sink out) {
        Plan.Grouped step = aggregate.step();
        Grouping grouping =
                new Grouping(step, aggregate.onSight() == Operation.Aggregate.OnSight.PROVED, hint, budget, out);

        return new Holding(
                List.of(Sink.of(
                        aggregate.mergesStates() ? grouping::addPartials : grouping::addRows, grouping::finish)),
                (_, settled) -> grouping.release(settled),
                grouping::flush,
                grouping::isBehind,
                grouping::peek);
    }

    private static Operator percentiles(Operation.Aggregate aggregate, MemoryBudget budget, Sink out) {
        PercentileStep step = new PercentileStep(aggregate.step());
        Operator operator =
                sorting(aggregate.seal().isPresent(), sink -> new Percentiles(step, budget, sink), budget, out);
        if (aggregate.mergesStates()) {
            return operator;
        }
        Sink in = operator.input(0);
        List<Integer> operands = step.operands();
        Sink selecting = Sink.of(rows -> in.accept(new Batch(rows.size(), rows.columns(operands))), in::finish);
        return new Holding(List.of(selecting), operator::seal, () -> {}, () -> false);
    }

    /** A step that sorts all its rows before it gives any. If it is sealed, it runs for each stretch of keys once that is settled. */
    private static Operator sorting(boolean sealed, UnaryOperator<Sink> step, MemoryBudget budget, Sink out) {
        if (!sealed) {
            return taking(step.apply(out));
        }
        WaitingRows waiting = new WaitingRows(budget);
        Consumer<Expression> release = settled -> {
            Sink stretch = step.apply(Sink.of(out::accept, () -> {}));
            waiting.take(settled, stretch::accept);
            stretch.finish();
        };
        Runnable finish = () -> {
            release.accept(Expression.TRUE);
            out.finish();
        };
        return new Holding(
                List.of(Sink.of(waiting::add, finish)), (_, settled) -> release.accept(settled), () -> {}, () -> false);
    }

    private static Operator taking(Sink... inputs) {
        return index -> inputs[index];
    }

    /** An operator that may hold rows back, and be told to let some go. */
    private record Holding(
            List<Sink> inputs,
            BiConsumer<Integer, Expression> onSeal,
            Runnable onFlush,
            BooleanSupplier behind,
            IntFunction<Optional<List<Batch>>> onPeek)
            implements Operator {
        Holding(List<Sink> inputs, BiConsumer<Integer, Expression> onSeal, Runnable onFlush, BooleanSupplier behind) {
            this(inputs, onSeal, onFlush, behind, _ -> Optional.empty());
        }

        @Override
        public Optional<List<Batch>> peek(int mostRows) {
            return onPeek.apply(mostRows);
        }

        @Override
        public Sink input(int index) {
            return inputs.get(index);
        }

        @Override
        public void seal(int input, Expression settled) {
            onSeal.accept(input, settled);
        }

        @Override
        public boolean isBehind() {
            return behind.getAsBoolean();
        }

        @Override
        public void flush() {
            onFlush.run();
        }
    }
}
