package dev.tideline.operators.percentile;

import dev.tideline.algebra.AggregateFunction.Percentile;
import dev.tideline.columns.Batch;
import dev.tideline.columns.LongVector;
import dev.tideline.columns.Vector;
import dev.tideline.operators.sort.Changes;
import dev.tideline.operators.sort.RangeBounds;
import dev.tideline.plan.PercentileStep;
import dev.tideline.plan.Plans;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Works out between which bounds a percentile can lie. The bounds come from a sample of keys and values, and cut their
 * order into {@linkplain RangeBounds#slotsOf slots}, whose rows are then counted exactly. So a poor sample only leaves more
 * rows in the brackets, and cannot change the answer.
 */
public final class Brackets {
    /** A rank is worked out in doubles, and rounded either way. */
    private static final int SLACK = 2;

    private final PercentileStep step;
    private final Batch bounds;

    /** @param sample keys and values, and any other columns after them */
    public Brackets(PercentileStep step, Batch sample, int ranges) {
        int width = step.keyCount() + 1;
        Batch chosen = RangeBounds.choose(
                step.order(), new Batch(sample.size(), sample.columns().subList(0, width)), ranges);
        byte[] differs = Changes.in(chosen, Plans.positions(0, width));
        int[] distinct = IntStream.range(0, chosen.size())
                .filter(bound -> differs[bound] == 1)
                .toArray();
        this.step = step;
        this.bounds = chosen.gather(distinct, distinct.length);
    }

    /** In order, and all different. */
    public Batch bounds() {
        return bounds;
    }

    public int slots() {
        return 2 * bounds.size() + 1;
    }

    /**
     * The bounds that a {@link Narrowing} needs, with one more column: whether the rows from there to the next can be
     * ruled out.
     *
     * @param counts how many values each slot has
     */
    public Batch edges(long[] counts) {
        // A slot between the bounds of two groups may hold whole groups of which nothing is known.
        boolean[] wanted = new boolean[slots()];
        Arrays.fill(wanted, true);
        byte[] groupStarts = Changes.in(bounds, Plans.positions(0, step.keyCount()));
        Vector values = bounds.column(step.keyCount());
        for (int from = 0, to = 1; from < bounds.size(); from = to++) {
            while (groupStarts[to] == 0 && !values.isNull(to)) {
                to++;
            }
            ruleOut(2 * from + 1, 2 * to, counts, wanted);
        }
        int[] kept = IntStream.range(0, bounds.size())
                .filter(bound -> wanted[2 * bound] || wanted[2 * bound + 1] || wanted[2 * bound + 2])
                .toArray();
        long[] ruledOut = Arrays.stream(kept)
                .mapToLong(bound -> wanted[2 * bound + 2] ? 0 : 1)
                .toArray();
        List<Vector> columns = new ArrayList<>(bounds.gather(kept, kept.length).columns());
        columns.add(new LongVector(ruledOut, null, kept.length));
        return new Batch(kept.length, columns);
    }

    /**
     * These slots lie wholly within one group. Of the slot on either side, any number of values may be the group's too, so
     * each rank is known only to within those two counts.
     */
    private void ruleOut(int from, int to, long[] counts, boolean[] wanted) {
        long inside = Arrays.stream(counts, from, to).sum();
        long before = counts[from - 1];
        long after = counts[to];
        Arrays.fill(wanted, from, to, false);
        for (Percentile percentile : step.percentiles()) {
            double least = percentile.rank(before + inside) - before - SLACK;
            double greatest = percentile.rank(inside + after) + SLACK;
            long passed = 0;
            for (int slot = from; slot < to; passed += counts[slot++]) {
                wanted[slot] |= passed <= greatest && passed + counts[slot] > least;
            }
        }
    }
}
