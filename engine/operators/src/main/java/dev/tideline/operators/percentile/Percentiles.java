package dev.tideline.operators.percentile;

import dev.tideline.columns.Batch;
import dev.tideline.columns.Batches;
import dev.tideline.columns.MemoryBudget;
import dev.tideline.columns.Sink;
import dev.tideline.columns.spill.RowBuffer;
import dev.tideline.operators.sort.Changes;
import dev.tideline.operators.sort.Sorter;
import dev.tideline.plan.PercentileStep;
import dev.tideline.plan.Plan;
import dev.tideline.plan.Plans;
import java.util.List;

/**
 * Each group's percentiles. It sorts rows of keys, a value and perhaps a count of how often that occurs, and hands each
 * group to a {@link RankPicker}. The ranks depend on a group's size, so a long group waits, on disk if need be, for its end.
 */
public final class Percentiles implements Sink {
    private final List<Integer> keys;
    private final MemoryBudget budget;
    private final RankPicker picker;
    private final Sink sorter;
    private final Sink out;

    /** The last group so far, which the next batch may continue. */
    private RowBuffer open;

    private MemoryBudget openBudget;
    private Batch openKeys;
    private long openValues;

    public Percentiles(PercentileStep step, MemoryBudget budget, Sink out) {
        this.keys = Plans.positions(0, step.keyCount());
        this.budget = budget;
        this.picker = new RankPicker(step);
        this.out = out;
        Plan.Sort sort = new Plan.Sort(step.grouping().input(), step.order(), Plan.Sort.ALL);
        this.sorter = new Sorter(sort, budget, Sink.of(this::take, () -> {}));
    }

    @Override
    public void accept(Batch rows) {
        sorter.accept(rows);
    }

    @Override
    public void finish() {
        sorter.finish();
        if (open != null) {
            close();
        } else if (keys.isEmpty()) {
            picker.begin(new Batch(1, List.of()), 0, 0);
        }
        picker.give(out);
        out.finish();
    }

    private void take(Batch sorted) {
        byte[] starts = Changes.in(sorted, keys);
        if (open != null && Changes.differ(keys, openKeys, 0, sorted, 0)) {
            close();
        }
        int from = 0;
        for (int to = 1; to < sorted.size(); to++) {
            if (starts[to] == 0) {
                continue;
            }
            if (open != null) {
                keep(Batches.slice(sorted, from, to - from));
                close();
            } else {
                picker.begin(sorted, from, picker.valuesIn(sorted, from, to));
                picker.pass(sorted, from, to);
            }
            picker.giveIfMany(out);
            from = to;
        }
        keep(Batches.slice(sorted, from, sorted.size() - from));
        picker.giveIfMany(out);
    }

    private void keep(Batch rows) {
        if (open == null) {
            openBudget = budget.child();
            open = new RowBuffer(openBudget);
            openKeys = Batches.slice(rows, 0, 1);
            openValues = 0;
        }
        openValues += picker.valuesIn(rows, 0, rows.size());
        open.add(rows);
    }

    private void close() {
        picker.begin(openKeys, 0, openValues);
        open.drain(rows -> picker.pass(rows, 0, rows.size()));
        openBudget.close();
        open = null;
    }
}
