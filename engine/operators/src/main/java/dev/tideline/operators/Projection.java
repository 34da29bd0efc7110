package dev.tideline.operators;

import dev.tideline.columns.Batch;
import dev.tideline.columns.Batches;
import dev.tideline.columns.Scratchpad;
import dev.tideline.columns.Sink;
import dev.tideline.columns.Vector;
import dev.tideline.operators.expression.BatchTooLargeException;
import dev.tideline.operators.expression.Evaluator;
import dev.tideline.operators.state.SizeHint;
import dev.tideline.plan.Expression;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/** Computes new columns from each row. */
public final class Projection implements Sink {
    /** Later steps copy the batch, a grouping into states of several words each, and every core does so at once. */
    private static final int COPIES = 8;

    private final List<Evaluator> expressions;
    private final Sink out;

    /** Falls if the values prove long or many. */
    private int mostRows = Integer.MAX_VALUE;

    public Projection(List<Expression> expressions, Sink out) {
        this(expressions, SizeHint.NONE, out);
    }

    Projection(List<Expression> expressions, SizeHint hint, Sink out) {
        this.expressions = IntStream.range(0, expressions.size())
                .mapToObj(column -> Evaluator.of(expressions.get(column), hint.part(column)))
                .toList();
        this.out = out;
    }

    @Override
    public void accept(Batch batch) {
        int from = 0;
        do {
            int count = Math.min(mostRows, batch.size() - from);
            try (Scratchpad scratchpad = Scratchpad.openFor(out)) {
                Batch projected;
                try {
                    projected = project(Batches.slice(batch, from, count), scratchpad);
                } catch (BatchTooLargeException _) {
                    mostRows = count / 2;
                    continue;
                }
                out.accept(projected);
            }
            from += count;
        } while (from < batch.size());
    }

    @Override
    public void finish() {
        out.finish();
    }

    private Batch project(Batch batch, Scratchpad scratchpad) {
        List<Vector> columns = new ArrayList<>(expressions.size());
        long bytes = 0;
        for (Evaluator expression : expressions) {
            columns.add(out.keepsBatches() ? expression.evaluate(batch) : expression.evaluate(batch, scratchpad));
            bytes += expression.newBytes(columns.getLast());
            BatchTooLargeException.check(COPIES * bytes, batch.size());
        }
        return new Batch(batch.size(), columns);
    }
}
