package dev.tideline.operators.percentile;

import dev.tideline.columns.Batch;
import dev.tideline.columns.LongVector;
import dev.tideline.columns.Sink;
import dev.tideline.columns.Vector;
import dev.tideline.operators.sort.RangeBounds;
import dev.tideline.operators.state.Room;
import dev.tideline.plan.PercentileStep;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Passes on the values within a percentile's {@link Brackets}, and only counts the others. They leave as copies of the
 * nearest edge before them, which keeps the rank of every value in a bracket. So do values that equal an edge.
 *
 * <p>It takes keys, a value and perhaps a count, and always gives a count.
 */
public final class Narrowing implements Sink {
    private final int width;
    private final Batch edges;
    private final RangeBounds places;
    private final Sink out;

    /** For each slot, one if its rows are passed on. */
    private final int[] passes;

    private final long[] totals;
    private int[] chosen = Room.NO_INTS;

    /** @param edges as {@link Brackets#edges} gave them */
    public Narrowing(PercentileStep step, Batch edges, Sink out) {
        this.width = step.keyCount() + 1;
        this.edges = new Batch(edges.size(), edges.columns().subList(0, width));
        this.places = new RangeBounds(step.order(), edges);
        this.out = out;
        totals = new long[2 * edges.size() + 1];
        passes = new int[totals.length];
        passes[0] = 1;
        long[] ruledOut = ((LongVector) edges.column(width)).values();
        for (int edge = 0; edge < edges.size(); edge++) {
            passes[2 * edge + 2] = 1 - (int) ruledOut[edge];
        }
    }

    @Override
    public void accept(Batch rows) {
        int[] slots = places.slotsOf(rows);
        long[] counts = rows.columns().size() > width ? ((LongVector) rows.column(width)).values() : null;
        chosen = Room.ensure(chosen, rows.size());
        int count = 0;
        for (int row = 0; row < rows.size(); row++) {
            int slot = slots[row];
            totals[slot] += counts == null ? 1 : counts[row];
            chosen[count] = row;
            count += passes[slot];
        }
        if (count > 0) {
            Batch kept = rows.gather(chosen, count);
            out.accept(counts == null ? withCounts(kept, ones(count)) : kept);
        }
    }

    @Override
    public void finish() {
        int[] used = new int[edges.size()];
        long[] counts = new long[edges.size()];
        int count = 0;
        for (int edge = 0; edge < edges.size(); edge++) {
            used[count] = edge;
            counts[count] = totals[2 * edge + 1] + (passes[2 * edge + 2] == 1 ? 0 : totals[2 * edge + 2]);
            count += counts[count] > 0 ? 1 : 0;
        }
        if (count > 0) {
            out.accept(withCounts(edges.gather(used, count), counts));
        }
        out.finish();
    }

    private static long[] ones(int count) {
        long[] ones = new long[count];
        Arrays.fill(ones, 1);
        return ones;
    }

    private static Batch withCounts(Batch rows, long[] counts) {
        List<Vector> columns = new ArrayList<>(rows.columns());
        columns.add(new LongVector(counts, null, rows.size()));
        return new Batch(rows.size(), columns);
    }
}
