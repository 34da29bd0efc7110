package dev.tideline.operators.group;

import dev.tideline.algebra.AggregateFunction;
import dev.tideline.columns.Batch;
import dev.tideline.columns.Slices;
import dev.tideline.plan.Plan;
import java.util.List;

/** Cuts a grouping's batches of long texts short, since it can spill or be drained only between batches. */
public final class GroupingInput {
    private static final long MOST_TEXT_BYTES = 1 << 20;

    private final boolean copiesRepeats;

    public GroupingInput(Plan.Grouped plan) {
        copiesRepeats = plan.calls().stream().anyMatch(call -> call.function() == AggregateFunction.BuiltIn.STRING_AGG);
    }

    /** Whether it copies a text for each row, so that its states may be far larger than the batch. */
    public boolean copiesRepeats() {
        return copiesRepeats;
    }

    /** For rows, and for partial states. */
    public List<Batch> slices(Batch batch) {
        return copiesRepeats ? Slices.writtenOut(batch, MOST_TEXT_BYTES) : Slices.even(batch, MOST_TEXT_BYTES);
    }
}
