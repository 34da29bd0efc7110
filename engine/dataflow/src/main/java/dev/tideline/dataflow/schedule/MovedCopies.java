package dev.tideline.dataflow.schedule;

import dev.tideline.columns.table.Snapshot;
import dev.tideline.columns.table.TableSnapshot;
import dev.tideline.dataflow.protocol.Job;
import dev.tideline.dataflow.protocol.Split;
import dev.tideline.dataflow.protocol.SplitData;
import dev.tideline.plan.physical.Operation;
import dev.tideline.plan.physical.PlanFragment;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/** Repair may have copied a segment elsewhere since the query took its snapshot. */
final class MovedCopies {
    private final List<TableSnapshot> tables = new ArrayList<>();

    MovedCopies(Job job, Snapshot latest) {
        for (PlanFragment node : job.fragment().subtree()) {
            if (node.operation() instanceof Operation.Scan read
                    && latest.tables().get(read.scan().table().name()) instanceof TableSnapshot table) {
                tables.add(table);
            }
        }
    }

    /** The split, with every node that has had any of its segments. One that lacks some will say so. */
    Split widen(Split split) {
        Set<Integer> nodes = new LinkedHashSet<>(split.replicas());
        if (split.work() instanceof SplitData.Scan scan) {
            for (TableSnapshot table : tables) {
                scan.allMorsels()
                        .forEach(morsel -> table.segment(scan.partition(), morsel.segment())
                                .ifPresent(segment -> nodes.addAll(segment.replicas())));
            }
        }
        return new Split(split.work(), List.copyOf(nodes));
    }
}
