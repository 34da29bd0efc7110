package dev.tideline.operators;

import dev.tideline.columns.Batch;
import dev.tideline.columns.Scratchpad;
import dev.tideline.columns.Sink;
import dev.tideline.operators.expression.Evaluator;
import dev.tideline.plan.Expression;

/** Passes on the rows for which a condition is TRUE. */
public final class Filter implements Sink {
    private final Evaluator condition;
    private final Sink out;
    private int[] rows = new int[0];

    public Filter(Expression condition, Sink out) {
        this.condition = Evaluator.of(condition);
        this.out = out;
    }

    @Override
    public void accept(Batch batch) {
        if (rows.length < batch.size()) {
            rows = new int[batch.size()];
        }
        int count = condition.select(batch, rows);
        if (count > 0) {
            try (Scratchpad scratchpad = Scratchpad.openFor(out)) {
                out.accept(count == batch.size() ? batch : scratchpad.gather(batch, rows, count));
            }
        }
    }

    @Override
    public void finish() {
        out.finish();
    }
}
