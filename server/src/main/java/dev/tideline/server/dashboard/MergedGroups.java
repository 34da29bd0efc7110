package dev.tideline.server.dashboard;

import dev.tideline.columns.Batch;
import dev.tideline.columns.Batches;
import dev.tideline.columns.MemoryBudget;
import dev.tideline.columns.Sink;
import dev.tideline.operators.group.Grouping;
import dev.tideline.operators.group.PartialGrouping;
import dev.tideline.plan.Plan;
import dev.tideline.plan.subscribe.Rollup;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** A {@link Rollup}'s states as of one commit, and the rows that they finalize to. */
public record MergedGroups(List<Batch> states, List<Batch> rows) {
    /**
     * Empty if they are too many or too large. In a plan each row has a copy of its texts, so a text that groups share counts for each.
     *
     * @param more gives what a plan of the rollup's states does, and then null
     */
    public static Optional<MergedGroups> of(
            Rollup rollup,
            List<Batch> earlier,
            Supplier<@Nullable Batch> more,
            MemoryBudget memory,
            int maxGroups,
            long maxBytes) {
        try (MemoryBudget query = memory.forQuery(new Object());
                MemoryBudget budget = query.pinned()) {
            PartialGrouping merging = new PartialGrouping(rollup.groups(), budget);
            earlier.forEach(merging::addPartials);
            for (Batch states = more.get(); states != null; states = more.get()) {
                merging.addPartials(rollup.unpacked(states));
                if (merging.size() > maxGroups || budget.usedBytes() > maxBytes) {
                    return Optional.empty();
                }
            }
            List<Batch> states = merging.drain();
            List<Batch> rows = new ArrayList<>();
            Grouping finishing = new Grouping(rollup.groups(), false, budget, Sink.of(rows::add, () -> {}));
            states.forEach(finishing::addPartials);
            finishing.finish();
            return Optional.of(new MergedGroups(states, rows)).filter(_ -> Batches.writtenOutBytes(rows) <= maxBytes);
        }
    }

    /** What stands for a grouping with these rows in a plan. */
    public static Plan.Rows asPlan(Plan.Aggregate groups, List<Batch> rows) {
        return new Plan.Rows(
                groups.columns(),
                rows.stream()
                        .flatMap(batch -> IntStream.range(0, batch.size()).mapToObj(batch::row))
                        .toList());
    }

    long rowBytes() {
        return rows.stream().mapToLong(Batches::bytes).sum();
    }

    public long stateBytes() {
        return states.stream().mapToLong(Batches::bytes).sum();
    }
}
