package dev.tideline.dataflow.worker;

import dev.tideline.columns.Batch;
import dev.tideline.columns.MemoryBudget;
import dev.tideline.columns.Sink;
import dev.tideline.columns.piles.PileDealer;
import dev.tideline.operators.group.GroupingInput;
import dev.tideline.operators.group.PartialGrouping;
import dev.tideline.plan.Plan;

/** Merges rows into partial states, and hands those to a dealer whenever they outgrow the processor's cache. */
final class StatesDealer implements Sink {
    private static final long MOST_BYTES = 8 << 20;

    private final PileDealer dealer;
    private final MemoryBudget memory;
    private final GroupingInput input;
    private final PartialGrouping groups;

    StatesDealer(Plan.Grouped grouping, PileDealer dealer, MemoryBudget budget) {
        this.dealer = dealer;
        this.memory = budget.child();
        this.input = new GroupingInput(grouping);
        this.groups = PartialGrouping.beforeShuffle(grouping, memory);
    }

    @Override
    public void accept(Batch rows) {
        for (Batch slice : input.slices(rows)) {
            groups.addRows(slice);
            if (memory.usedBytes() > Math.min(MOST_BYTES, memory.workingBytes() / 2)) {
                groups.drain().forEach(dealer::accept);
            }
        }
    }

    @Override
    public void finish() {
        groups.drain().forEach(dealer::accept);
        dealer.finish();
    }
}
