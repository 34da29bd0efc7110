package dev.tideline.dataflow.gateway;

import dev.tideline.columns.RowHash;
import dev.tideline.columns.table.Cells;
import dev.tideline.dataflow.protocol.Split;
import dev.tideline.dataflow.protocol.SplitData;
import dev.tideline.plan.source.FileSplit;
import dev.tideline.plan.source.SourceSplit;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Any node can read a foreign file, but the one that read it last has it cached. So a split's hash chooses its home, and
 * two stand-ins in the same cell, alike on every gateway.
 */
final class FilePlacement {
    private static final int CHOICES = 3;

    private FilePlacement() {}

    static List<Split> of(Query query, List<SplitData> work) {
        int count = query.nodeCount();
        BitSet usable = new BitSet();
        IntStream.range(0, count)
                .filter(node -> node == query.host().self() || ReducerPlacement.isAvailable(query, node))
                .forEach(usable::set);
        return work.stream()
                .map(each -> {
                    List<FileSplit> splits = ((SplitData.Sourced) each)
                            .splits().stream().map(FileSplit.class::cast).toList();
                    return new Split(
                            new SplitData.Sourced(splits.stream()
                                    .<SourceSplit>map(FileSplit::withoutStatistics)
                                    .toList()),
                            nodes(splits.getFirst().placeHash(), usable, count));
                })
                .toList();
    }

    private static List<Integer> nodes(long hash, BitSet usable, int count) {
        for (int cell = Cells.of(Math.floorMod(hash, count), count); ; cell = (cell + 1) % Cells.count(count)) {
            List<Integer> nodes = IntStream.range(cell * Cells.NODES_PER_CELL, Cells.end(cell, count))
                    .filter(usable::get)
                    .boxed()
                    .sorted(Comparator.comparingLong(node -> RowHash.mix(hash + node)))
                    .limit(CHOICES)
                    .toList();
            if (!nodes.isEmpty()) {
                return nodes;
            }
        }
    }
}
