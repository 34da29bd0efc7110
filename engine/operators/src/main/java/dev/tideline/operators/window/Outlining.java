package dev.tideline.operators.window;

import dev.tideline.columns.Batch;
import dev.tideline.columns.Batches;
import dev.tideline.columns.LongVector;
import dev.tideline.columns.MemoryBudget;
import dev.tideline.columns.Sink;
import dev.tideline.columns.Type;
import dev.tideline.columns.Vector;
import dev.tideline.operators.sort.Sorter;
import dev.tideline.plan.Plan;
import dev.tideline.plan.Plans;
import dev.tideline.plan.SortKey;
import java.util.ArrayList;
import java.util.List;

/** Sorts rows that are marked with their ranges in a last column, and gives each range's {@linkplain Outlines outline}, marked likewise. */
public final class Outlining implements Sink {
    private final Outlines outlines;
    private final int width;
    private final Sink sorter;
    private final Sink out;

    /** Of the range at hand, so far. Null before its first rows. */
    private Batch outline;

    private long mark;

    public Outlining(Plan.Window window, MemoryBudget budget, Sink out) {
        this.outlines = new Outlines(window);
        this.width = Plans.width(window.input());
        this.out = out;
        List<SortKey> keys = new ArrayList<>(window.sortKeys());
        keys.addFirst(new SortKey(width, false, false));
        this.sorter =
                new Sorter(new Plan.Sort(window.input(), keys, Plan.Sort.ALL), budget, Sink.of(this::take, () -> {}));
    }

    @Override
    public void accept(Batch marked) {
        sorter.accept(marked);
    }

    @Override
    public void finish() {
        sorter.finish();
        give();
        out.finish();
    }

    private void take(Batch sorted) {
        long[] marks = ((LongVector) sorted.column(width)).values();
        Batch rows = outlines.keptRows(sorted);
        for (int from = 0, to = 0; from < sorted.size(); from = to) {
            while (to < sorted.size() && marks[to] == marks[from]) {
                to++;
            }
            if (marks[from] != mark) {
                give();
                mark = marks[from];
            }
            Batch more = outlines.of(Batches.slice(rows, from, to - from));
            outline = outline == null ? more : outlines.join(List.of(outline, more));
        }
    }

    private void give() {
        if (outline != null) {
            List<Vector> columns = new ArrayList<>(outline.columns());
            columns.add(Batches.constant(Type.BIGINT, mark, outline.size()));
            out.accept(new Batch(outline.size(), columns));
            outline = null;
        }
    }
}
