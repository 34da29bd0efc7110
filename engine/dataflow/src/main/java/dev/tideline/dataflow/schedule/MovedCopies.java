package dev.tideline.dataflow.schedule;

import dev.tideline.columns.table.Segment;
import dev.tideline.columns.table.Snapshot;
import dev.tideline.columns.table.Table;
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
import java.util.function.IntPredicate;

/** Repair may have copied a segment elsewhere since the query took its snapshot. */
final class MovedCopies {
    private final List<TableSnapshot> tables = new ArrayList<>();

    MovedCopies(Job job, Snapshot latest) {
        for (PlanFragment node : job.fragment().subtree()) {
            if (node.operation() instanceof Operation.Scan read) {
                latest.tables().values().stream()
                        .filter(table -> mayBe(table.table(), read.scan().table()))
                        .forEach(tables::add);
            }
        }
    }

    /** By id, since it may have been renamed. A stand-in does not say for which it stands, but no two tables share a segment's id. */
    private static boolean mayBe(Table table, Table read) {
        return (read.id() & Table.STAND_IN_BIT) == 0
                ? table.id() == read.id()
                : table.partitions() == read.partitions()
                        && table.partitionKey().equals(read.partitionKey());
    }

    /**
     * The split, with every node that has had any of its segments. One that lacks some will say so, and will send for those
     * that no table lists any more. If all are down, the gateway does that.
     */
    Split widen(Split split, IntPredicate isDown, int gateway) {
        Set<Integer> nodes = new LinkedHashSet<>(split.replicas());
        if (split.work() instanceof SplitData.Scan scan) {
            boolean anyIsUnlisted = false;
            for (SplitData.Morsel morsel : scan.allMorsels()) {
                List<Segment> listed = tables.stream()
                        .flatMap(table -> table.segment(scan.partition(), morsel.segment()).stream())
                        .toList();
                listed.forEach(segment -> nodes.addAll(segment.replicas()));
                anyIsUnlisted |= listed.isEmpty();
            }
            if (anyIsUnlisted && nodes.stream().allMatch(isDown::test)) {
                nodes.add(gateway);
            }
        }
        return new Split(split.work(), List.copyOf(nodes));
    }
}
