package dev.tideline.dataflow.worker;

import dev.tideline.columns.Batch;
import dev.tideline.columns.Batches;
import dev.tideline.columns.MemoryBudget;
import dev.tideline.columns.Sink;
import dev.tideline.operators.group.PartialGrouping;
import dev.tideline.operators.state.Reservation;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** Takes the rows of one step of a {@link PartitionPass}, and deals them into piles whenever it has gathered enough. */
final class PassOutput implements Sink {
    /** So many stay in the processor's cache while they are dealt, and leave a fair batch in each pile. */
    private static final long MOST_GATHERED_BYTES = 8 << 20;

    private final KeyPiles piles;
    private final Optional<PartialGrouping> groups;
    private final List<Batch> gathered = new ArrayList<>();
    private final MemoryBudget memory;
    private final Reservation gatheredMemory;
    private final long mostBytes;
    private long gatheredBytes;

    PassOutput(PassInput input, KeyPiles piles, MemoryBudget budget) {
        this.piles = piles;
        this.memory = budget.child();
        this.groups = input.grouping().map(grouping -> PartialGrouping.beforeShuffle(grouping, memory));
        this.gatheredMemory = new Reservation(budget);
        this.mostBytes = Math.min(MOST_GATHERED_BYTES, budget.workingBytes() / 2);
    }

    @Override
    public void accept(Batch rows) {
        if (groups.isPresent()) {
            groups.get().addRows(rows);
        } else {
            gather(rows);
        }
        if (gatheredBytes + memory.usedBytes() > mostBytes) {
            finish();
        }
    }

    @Override
    public void finish() {
        groups.ifPresent(states -> states.drain().forEach(this::gather));
        if (!gathered.isEmpty()) {
            piles.add(gathered);
            gathered.clear();
            gatheredBytes = 0;
            gatheredMemory.resize(0);
        }
    }

    private void gather(Batch rows) {
        gathered.add(rows);
        gatheredBytes += Batches.bytes(rows);
        // Dealing them takes as much again.
        gatheredMemory.resize(2 * gatheredBytes);
    }
}
