package dev.tideline.operators;

import dev.tideline.columns.Batch;
import dev.tideline.columns.Batches;
import dev.tideline.columns.MemoryBudget;
import dev.tideline.operators.expression.Evaluator;
import dev.tideline.operators.state.Reservation;
import dev.tideline.plan.Expression;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** Rows that are kept until some condition says that they are settled. */
public final class WaitingRows {
    private final Reservation memory;
    private List<Batch> batches = new ArrayList<>();
    private long bytes;

    public WaitingRows(MemoryBudget budget) {
        this.memory = new Reservation(budget);
    }

    public void add(Batch batch) {
        if (batch.size() > 0) {
            batches.add(batch);
            memory.resize(bytes += Batches.bytes(batch));
        }
    }

    public long bytes() {
        return bytes;
    }

    /** Hands over the rows that meet the condition, and keeps the others. */
    public void take(Expression settled, Consumer<Batch> out) {
        Evaluator test = Evaluator.of(settled);
        List<Batch> all = batches;
        batches = new ArrayList<>();
        memory.resize(bytes = 0);
        for (Batch batch : all) {
            int[] rows = new int[batch.size()];
            int count = test.select(batch, rows);
            if (count == 0) {
                add(batch);
            } else if (count == batch.size()) {
                out.accept(batch);
            } else {
                out.accept(batch.gather(rows, count));
                int[] others = IntStream.range(0, batch.size())
                        .filter(row -> Arrays.binarySearch(rows, 0, count, row) < 0)
                        .toArray();
                add(batch.gather(others, others.length));
            }
        }
    }
}
