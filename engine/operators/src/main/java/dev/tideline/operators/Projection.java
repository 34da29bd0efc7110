package dev.tideline.operators;

import dev.tideline.columns.Batch;
import dev.tideline.columns.Sink;
import dev.tideline.columns.Vector;
import dev.tideline.operators.expression.Evaluator;
import dev.tideline.plan.Expression;
import java.util.ArrayList;
import java.util.List;

/** Computes new columns from each row. */
public final class Projection implements Sink {
    private final List<Evaluator> expressions;
    private final Sink out;

    public Projection(List<Expression> expressions, Sink out) {
        this.expressions = expressions.stream().map(Evaluator::of).toList();
        this.out = out;
    }

    @Override
    public void accept(Batch batch) {
        List<Vector> columns = new ArrayList<>(expressions.size());
        for (Evaluator expression : expressions) {
            columns.add(expression.evaluate(batch));
        }
        out.accept(new Batch(batch.size(), columns));
    }

    @Override
    public void finish() {
        out.finish();
    }
}
