package dev.tideline.operators;

import dev.tideline.columns.Batch;
import dev.tideline.columns.MemoryBudget;
import dev.tideline.columns.spill.RowBuffer;
import dev.tideline.operators.expression.Evaluator;
import dev.tideline.plan.Expression;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** Rows that are kept until some condition says that they are settled. */
public final class WaitingRows {
    private final MemoryBudget budget;
    private RowBuffer rows;

    public WaitingRows(MemoryBudget budget) {
        this.budget = budget;
        this.rows = new RowBuffer(budget);
    }

    public void add(Batch batch) {
        rows.add(batch);
    }

    public long bytes() {
        return rows.bytes();
    }

    /** See {@link Operator#peek}. */
    public Optional<List<Batch>> peek(int mostRows) {
        if (rows.hasSpilled() || rows.rows() > mostRows) {
            return Optional.empty();
        }
        List<Batch> all = new ArrayList<>();
        rows.forEach(all::add);
        return Optional.of(all);
    }

    public long rows() {
        return rows.rows();
    }

    public boolean isEmpty() {
        return rows() == 0;
    }

    public void forEach(Consumer<Batch> out) {
        rows.forEach(out);
    }

    /** Hands over the rows that meet the condition, and keeps the others. */
    public void take(Expression settled, Consumer<Batch> out) {
        if (settled.equals(Expression.FALSE)) {
            return;
        }
        Evaluator test = Evaluator.of(settled);
        RowBuffer all = rows;
        rows = new RowBuffer(budget);
        all.drain(batch -> {
            int[] chosen = new int[batch.size()];
            int count = test.select(batch, chosen);
            if (count == 0) {
                add(batch);
            } else if (count == batch.size()) {
                out.accept(batch);
            } else {
                out.accept(batch.gather(chosen, count));
                int[] others = IntStream.range(0, batch.size())
                        .filter(row -> Arrays.binarySearch(chosen, 0, count, row) < 0)
                        .toArray();
                add(batch.gather(others, others.length));
            }
        });
    }
}
