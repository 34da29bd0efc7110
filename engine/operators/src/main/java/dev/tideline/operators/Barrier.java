package dev.tideline.operators;

import dev.tideline.columns.Batch;
import dev.tideline.columns.MemoryBudget;
import dev.tideline.columns.Sink;
import dev.tideline.columns.spill.RowBuffer;

/** Holds every row back until the last has come. */
final class Barrier implements Sink {
    private final RowBuffer held;
    private final Sink out;

    Barrier(MemoryBudget budget, Sink out) {
        this.held = new RowBuffer(budget);
        this.out = out;
    }

    @Override
    public void accept(Batch batch) {
        held.add(batch);
    }

    @Override
    public void finish() {
        held.drain(out::accept);
        out.finish();
    }
}
