package dev.tideline.dataflow.worker;

import dev.tideline.columns.Batch;
import dev.tideline.columns.MemoryBudget;
import dev.tideline.dataflow.protocol.Output;
import dev.tideline.dataflow.protocol.Piece;
import dev.tideline.dataflow.protocol.Readings;
import java.util.BitSet;
import java.util.List;

/** A piece in the making. A unit enters it whole or not at all. */
final class Draft {
    private final Output output;
    private final MemoryBudget memory;
    private final Collector collector;
    private final BitSet units = new BitSet();
    private final long startedAt;
    private Readings readings = Readings.NONE;

    Draft(Output output, MemoryBudget budget, long now) {
        this.output = output;
        this.memory = budget.child();
        this.collector = Collector.of(output, memory);
        this.startedAt = now;
    }

    /** A repeated assignment can bring the same unit twice, which the ledger could not see inside one piece. */
    void add(int unit, Harvest result) {
        if (!units.get(unit)) {
            units.set(unit);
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

    Piece finish(Shelf shelf) {
        List<Batch> batches = collector.drain();
        Piece.Content content = switch (output.route()) {
            case Output.Route.Send _ -> new Piece.Sent(batches);
            case Output.Route.Hold(var keys) -> shelf.hold(batches, keys);
        };
        memory.close();
        return new Piece(units.stream().toArray(), content, readings);
    }
}
