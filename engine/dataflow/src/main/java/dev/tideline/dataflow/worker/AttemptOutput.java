package dev.tideline.dataflow.worker;

import dev.tideline.columns.Batch;
import dev.tideline.columns.Batches;
import dev.tideline.columns.MemoryBudget;
import dev.tideline.dataflow.measure.Gauges;
import dev.tideline.plan.physical.OutputForm;
import java.util.ArrayList;
import java.util.List;

/**
 * One attempt's rows, kept apart until it has succeeded. A join can make a great many of them from one
 * morsel, so beyond a size they are combined as they come, if the output's form makes that worthwhile.
 */
final class AttemptOutput {
    private final OutputForm form;
    private final MemoryBudget budget;
    private final Gauges gauges;
    private final long mostLooseBytes;
    private final List<Batch> loose = new ArrayList<>();
    private long looseBytes;
    private Collector combined;

    AttemptOutput(OutputForm form, MemoryBudget budget, Gauges gauges, long mostLooseBytes) {
        this.gauges = gauges;
        this.form = form;
        this.budget = budget;
        boolean shrinks = !(form instanceof OutputForm.Rows(long limit) && limit > Batch.USUAL_ROWS);
        this.mostLooseBytes = shrinks ? mostLooseBytes : Long.MAX_VALUE;
    }

    void add(Batch rows) {
        if (combined != null) {
            combined.add(rows);
            return;
        }
        long bytes = Batches.bytes(rows);
        budget.reserve(bytes);
        loose.add(rows);
        looseBytes += bytes;
        long copyBytes = Collector.Rows.COPIES * looseBytes;
        if (looseBytes + copyBytes > budget.limitBytes() && form.equals(OutputForm.Rows.ALL)) {
            // These rows can never leave. Failing now spares the queries that would meanwhile find the budget empty.
            budget.reserve(copyBytes);
        }
        if (looseBytes > mostLooseBytes) {
            combined = Collector.of(form, budget);
            loose.forEach(combined::add);
            loose.clear();
            budget.reserve(-looseBytes);
        }
    }

    Gauges gauges() {
        return gauges;
    }

    void discard() {
        loose.clear();
        combined = null;
    }

    void pourInto(Collector collector) {
        if (collector instanceof Collector.Rows && combined == null) {
            // It keeps these very batches, and charges for them itself.
            budget.reserve(-looseBytes);
        }
        loose.forEach(collector::add);
        if (combined != null) {
            combined.drain().forEach(collector::merge);
        }
    }
}
