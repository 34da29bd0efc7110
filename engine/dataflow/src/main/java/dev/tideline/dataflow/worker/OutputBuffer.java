package dev.tideline.dataflow.worker;

import dev.tideline.columns.Batch;
import dev.tideline.columns.MemoryBudget;
import dev.tideline.dataflow.protocol.Job;
import dev.tideline.dataflow.protocol.OutputSpec;
import dev.tideline.dataflow.protocol.Readings;
import dev.tideline.dataflow.protocol.TaskOutput;
import dev.tideline.dataflow.shuffle.Run;
import dev.tideline.dataflow.shuffle.ShuffleStore;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.LongSupplier;

/** One driver's draft. */
final class OutputBuffer implements Draft {
    private final OutputSpec output;
    private final boolean feedsShards;
    private final ShuffleStore store;
    private final MemoryBudget budget;
    private final List<Run> parts = new ArrayList<>();
    private final BitSet splits = new BitSet();
    private final long startedAt;
    private final long mostSentStates;
    private MemoryBudget memory;
    private Collector collector;
    private Readings readings = Readings.NONE;

    /** @param mostSentStates so few for a shuffle are sent, for a relay to hold */
    OutputBuffer(Job job, ShuffleStore store, MemoryBudget budget, long now, long mostSentStates) {
        this.mostSentStates = mostSentStates;
        this.output = job.output();
        this.feedsShards = job.feedsShards();
        this.store = store;
        this.budget = budget;
        this.startedAt = now;
        startCollecting();
    }

    /** A repeated assignment can bring the same split twice, which the ledger could not see inside one piece. */
    boolean hasAny(int[] numbers) {
        for (int split : numbers) {
            if (splits.get(split)) {
                return true;
            }
        }
        return false;
    }

    /** Drops the result if it {@link #hasAny} of its splits. */
    void add(int[] numbers, AttemptOutput result) {
        if (hasAny(numbers)) {
            return;
        }
        for (int split : numbers) {
            if (splits.get(split)) {
                throw new IllegalStateException("One task has split " + split + " twice");
            }
            splits.set(split);
        }
        List<Run> stored = result.takeParts();
        if (!stored.isEmpty()) {
            store(collector.drain());
            startCollecting();
            parts.addAll(stored);
        }
        readings = readings.plus(result.gauges().after(() -> result.pourInto(collector)));
    }

    long rows() {
        return collector.rows();
    }

    boolean isLarge(long mostBytes) {
        return !parts.isEmpty() || Draft.isLarge(memory, mostBytes);
    }

    long startedAt() {
        return startedAt;
    }

    /** Rows for the gateway are sent, unless they were too many for memory. Then it fetches them, as reducers do. */
    @Override
    public TaskOutput finish(int self, LongSupplier newId) {
        TaskOutput.Content content;
        List<Batch> batches = collector.drain();
        if (parts.isEmpty()
                && (output.route() instanceof OutputSpec.Route.Send || CellStates.areFew(batches, mostSentStates))) {
            content = new TaskOutput.Sent(batches);
            memory.close();
        } else {
            store(batches);
            content =
                    parts.isEmpty() ? TaskOutput.Held.nothing(self) : store.hold(newId.getAsLong(), parts, feedsShards);
        }
        return new TaskOutput(splits.stream().toArray(), content, readings);
    }

    private void startCollecting() {
        memory = budget.child();
        collector = Collector.of(output, memory);
    }

    private void store(List<Batch> batches) {
        if (batches.stream().anyMatch(batch -> batch.size() > 0)) {
            parts.add(store.write(batches, output.route()));
        }
        memory.close();
    }
}
