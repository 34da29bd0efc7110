package dev.tideline.dataflow.execution;

import dev.tideline.columns.kept.Fingerprint;
import dev.tideline.columns.table.Cells;
import dev.tideline.columns.wire.Codec;
import dev.tideline.dataflow.gateway.Query;
import dev.tideline.dataflow.protocol.Split;
import dev.tideline.dataflow.protocol.SplitData;
import dev.tideline.plan.physical.Distribution;
import dev.tideline.plan.physical.Operation;
import dev.tideline.plan.physical.OutputForm;
import dev.tideline.plan.physical.PhysicalNode;
import dev.tideline.plan.source.ScanInput;
import java.util.List;
import java.util.Optional;

/**
 * Says what a broadcast's rows follow from, if that is one scan of a small table: its steps, and the very files and deleted
 * rows that it reads. All nodes agree on it. journal/decisions/coordination/small-tables-stay-on-the-nodes.md has the figures.
 */
record BroadcastOrigins(Query query, TableSplits tables) {
    private static final int MOST_SPLITS = 1024;
    private static final Codec<Origin> ORIGINS = Codec.of(Origin.class);

    /** All that a worker would be told, but for the numbers of the plan's nodes. */
    record Origin(List<Operation> steps, List<SplitData> splits) {}

    /** Empty unless the rows may be taken from an earlier query. Within one cell, gathering them again costs little. */
    Optional<Fingerprint> of(PhysicalNode broadcast) {
        if (Cells.count(query.nodeCount()) == 1
                || !query.options().reuse()
                || query.options().measured()
                || !((Operation.Exchange) broadcast.operation()).to().equals(Distribution.REPLICATED)
                || !(broadcast.input().operation() instanceof Operation.Exchange gather)
                || !gather.form().equals(OutputForm.Rows.ALL)
                || broadcast.input().isSorted()
                || broadcast.input().subtree().stream()
                        .anyMatch(node -> tables.plan().shared().contains(node.id()))) {
            return Optional.empty();
        }
        PhysicalNode top = broadcast.input().input();
        if (!top.subtree().stream().allMatch(this::isPlain)) {
            return Optional.empty();
        }
        List<Split> splits = tables.of(WorkerStages.fragment(top));
        if (splits.size() > MOST_SPLITS) {
            return Optional.empty();
        }
        Origin origin = new Origin(
                top.subtree().stream().map(PhysicalNode::operation).toList(),
                splits.stream().map(Split::work).toList());
        return Optional.of(Fingerprint.of(ORIGINS.encode(origin)));
    }

    private boolean isPlain(PhysicalNode node) {
        return node.operation() instanceof Operation.Project
                || node.operation() instanceof Operation.Filter
                || (node.operation() instanceof Operation.Scan scan
                        && scan.cut() instanceof Operation.Scan.RowRanges
                        && tables.plan().scans().get(node.id()) instanceof ScanInput.Segments stored
                        && stored.segments().size() <= MOST_SPLITS);
    }
}
