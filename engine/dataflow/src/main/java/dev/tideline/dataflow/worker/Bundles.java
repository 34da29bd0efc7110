package dev.tideline.dataflow.worker;

import dev.tideline.columns.RowHash;
import dev.tideline.columns.table.Segment;
import dev.tideline.dataflow.protocol.SplitData;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.ToIntFunction;

/**
 * Joins small splits of a scan into tasks, since a task costs as much as filtering a stripe does, and has one kept state. The
 * cuts follow from the splits' own data. So a repeated job makes the same bundles, and a new segment changes only its own.
 */
final class Bundles {

    /**
     * The same stripe of other partitions has about the same dates, so few bundles straddle a query's. Small segments are soon
     * rewritten, and should not take large ones' states with them. A task that waits for one disk holds up no other.
     */
    private record Kind(int fromRow, boolean isSmall, int disk) {}

    private Bundles() {}

    /**
     * In the order of their first splits. None has over twice the usual number.
     *
     * @param maxSplitRows larger splits are worth tasks of their own
     */
    static List<Task> of(List<Task> tasks, int usualSplits, int maxSplitRows, ToIntFunction<SplitData.Morsel> diskOf) {
        if (usualSplits <= 1) {
            return tasks;
        }
        List<List<Task>> bundles = new ArrayList<>();
        Map<Kind, List<Task>> open = new LinkedHashMap<>();
        BitSet seen = new BitSet();
        for (Task task : tasks) {
            // A split that was dealt again may be in a portion twice, which the ledger could not see inside one task.
            if (seen.get(task.split())) {
                continue;
            }
            seen.set(task.split());
            if (!(task.work() instanceof SplitData.Scan scan) || !mayJoin(scan) || scan.weight() > maxSplitRows) {
                bundles.add(List.of(task));
                continue;
            }
            SplitData.Morsel morsel = scan.morsels().getFirst();
            Kind kind = new Kind(morsel.fromRow(), scan.weight() < maxSplitRows / 2, diskOf.applyAsInt(morsel));
            List<Task> bundle = open.computeIfAbsent(kind, _ -> new ArrayList<>());
            if (bundle.isEmpty()) {
                bundles.add(bundle);
            }
            bundle.add(task);
            boolean marksEnd = Math.floorMod(RowHash.mix(morsel.checksum() + morsel.segment()), usualSplits / 2) == 0;
            if ((marksEnd && bundle.size() > usualSplits / 2) || bundle.size() == 2 * usualSplits) {
                open.remove(kind);
            }
        }
        return bundles.stream().map(Task::of).toList();
    }

    private static boolean mayJoin(SplitData.Scan scan) {
        return scan.partition() != Segment.FRESH
                && !scan.morsels().isEmpty()
                && scan.partners().isEmpty();
    }
}
