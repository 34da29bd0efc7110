package dev.tideline.operators.percentile;

import dev.tideline.columns.Batch;
import dev.tideline.columns.LongVector;
import dev.tideline.columns.Sink;
import dev.tideline.operators.sort.RangeBounds;
import dev.tideline.plan.PercentileStep;
import java.util.List;

/** Counts the values in each slot among the bounds of some {@link Brackets}, and at the end gives rows of a slot and its count. */
public final class SlotCounter implements Sink {
    private final int countColumn;
    private final RangeBounds places;
    private final long[] totals;
    private final Sink out;

    public SlotCounter(PercentileStep step, Batch bounds, Sink out) {
        this.countColumn = step.keyCount() + 1;
        this.places = new RangeBounds(step.order(), bounds);
        this.totals = new long[2 * bounds.size() + 1];
        this.out = out;
    }

    /** @param rows keys, a value and perhaps a count */
    @Override
    public void accept(Batch rows) {
        int[] slots = places.slotsOf(rows);
        long[] counts = rows.columns().size() > countColumn ? ((LongVector) rows.column(countColumn)).values() : null;
        for (int row = 0; row < rows.size(); row++) {
            totals[slots[row]] += counts == null ? 1 : counts[row];
        }
    }

    @Override
    public void finish() {
        long[] slots = new long[totals.length];
        int count = 0;
        for (int slot = 0; slot < totals.length; slot++) {
            slots[count] = slot;
            totals[count] = totals[slot];
            count += totals[count] > 0 ? 1 : 0;
        }
        if (count > 0) {
            out.accept(
                    new Batch(count, List.of(new LongVector(slots, null, count), new LongVector(totals, null, count))));
        }
        out.finish();
    }
}
