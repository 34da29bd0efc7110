package dev.tideline.dataflow.layout;

import dev.tideline.columns.Batch;
import dev.tideline.columns.Batches;
import dev.tideline.columns.MemoryBudget;
import dev.tideline.columns.Sink;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiFunction;
import java.util.function.UnaryOperator;

/**
 * A keyless join on the gateway, whose rows no client is waiting for. A join keeps its left rows until its right side
 * ends, and in a chain those are the product of all below. So the lower joins hold their few input rows back instead.
 *
 * @param above the joins that this one feeds, all of whose right sides it waits for
 */
record Product(Feed left, Feed right, BiFunction<Feed, Feed, Feed> join, MemoryBudget budget, List<Gate> above)
        implements Feed {
    /** Opens when a join's right side has ended. */
    static final class Gate {
        private final List<Runnable> waiting = new ArrayList<>();
        private boolean open;

        void whenOpen(Runnable step) {
            if (open) {
                step.run();
            } else {
                waiting.add(step);
            }
        }

        void open() {
            open = true;
            waiting.forEach(Runnable::run);
            waiting.clear();
        }
    }

    @Override
    public void into(Sink sink) {
        Gate own = new Gate();
        Feed rows = left.feeding(own);
        for (Gate gate : above) {
            rows = rows.feeding(gate).through(next -> heldUntil(gate, next));
        }
        Feed opener = right.through(next -> Sink.of(next::accept, () -> {
            next.finish();
            own.open();
        }));
        join.apply(rows, opener).into(sink);
    }

    @Override
    public Feed feeding(Gate gate) {
        List<Gate> gates = new ArrayList<>(above);
        gates.add(gate);
        return new Product(left, right, join, budget, gates);
    }

    @Override
    public Feed through(UnaryOperator<Sink> operator) {
        return new Product(left, right, join.andThen(rows -> rows.through(operator)), budget, above);
    }

    private Sink heldUntil(Gate gate, Sink next) {
        return Sink.of(batch -> hold(batch, gate, next), () -> gate.whenOpen(next::finish));
    }

    private void hold(Batch batch, Gate gate, Sink next) {
        long bytes = Batches.bytes(batch);
        budget.reserve(bytes);
        gate.whenOpen(() -> {
            budget.reserve(-bytes);
            next.accept(batch);
        });
    }
}
