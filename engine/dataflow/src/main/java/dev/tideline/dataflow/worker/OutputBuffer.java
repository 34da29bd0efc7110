package dev.tideline.dataflow.worker;

import dev.tideline.columns.Batch;
import dev.tideline.columns.MemoryBudget;
import dev.tideline.dataflow.protocol.OutputSpec;
import dev.tideline.dataflow.protocol.Readings;
import dev.tideline.dataflow.protocol.TaskOutput;
import java.util.BitSet;
import java.util.List;

/** A piece in the making. A split enters it whole or not at all. */
final class OutputBuffer {
    private final OutputSpec output;
    private final MemoryBudget memory;
    private final Collector collector;
    private final BitSet splits = new BitSet();
    private final long startedAt;
    private Readings readings = Readings.NONE;

    OutputBuffer(OutputSpec output, MemoryBudget budget, long now) {
        this.output = output;
        this.memory = budget.child();
        this.collector = Collector.of(output, memory);
        this.startedAt = now;
    }

    /** A repeated assignment can bring the same split twice, which the ledger could not see inside one piece. */
    void add(int split, AttemptOutput result) {
        if (!splits.get(split)) {
            splits.set(split);
            readings = readings.plus(result.gauges().after(() -> result.pourInto(collector)));
        }
    }

    long rows() {
        return collector.rows();
    }

    /** The limit is lower while the node is short of memory. */
    boolean isLarge(long mostBytes) {
        return memory.usedBytes() > (memory.isTight() ? mostBytes / 4 : mostBytes);
    }

    long startedAt() {
        return startedAt;
    }

    TaskOutput finish(ShuffleStore shuffleStore) {
        List<Batch> batches = collector.drain();
        TaskOutput.Content content = switch (output.route()) {
            case OutputSpec.Route.Send _ -> new TaskOutput.Sent(batches);
            case OutputSpec.Route.Hold(var keys) -> shuffleStore.hold(batches, keys);
        };
        memory.close();
        return new TaskOutput(splits.stream().toArray(), content, readings);
    }
}
