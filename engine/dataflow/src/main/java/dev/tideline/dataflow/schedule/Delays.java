package dev.tideline.dataflow.schedule;

import dev.tideline.columns.table.Segment;
import dev.tideline.dataflow.health.NodeHealth;
import dev.tideline.dataflow.protocol.Delay;
import dev.tideline.dataflow.protocol.Split;
import dev.tideline.dataflow.protocol.SplitData;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.List;

/** Tells, for whoever is watching a query, which nodes a scheduler is waiting for. */
record Delays(List<Split> splits, Ledger ledger, Collection<NodeProgress> assignees, NodeHealth health) {
    /** @param unplaced the splits that nobody has been given, since no replica would do */
    List<Delay> find(BitSet unplaced, long now) {
        Lateness lateness = Lateness.of(assignees, now);
        List<Delay> delays = new ArrayList<>();
        for (NodeProgress nodeProgress : assignees) {
            boolean down = health.isDown(nodeProgress.node);
            BitSet waiting = new BitSet();
            if (down) {
                unplaced.stream()
                        .filter(split -> splits.get(split).replicas().contains(nodeProgress.node))
                        .forEach(waiting::set);
            } else if (nodeProgress.straggling
                    || !nodeProgress.owed.isEmpty() && now - lateness.dueAt(nodeProgress) > now / 4) {
                waiting.or(nodeProgress.owed);
            }
            waiting.stream().filter(ledger::isCounted).boxed().toList().forEach(waiting::clear);
            if (!waiting.isEmpty()) {
                delays.add(new Delay(nodeProgress.node, down, partitions(waiting), others(nodeProgress, waiting)));
            }
        }
        return delays;
    }

    private List<Integer> partitions(BitSet waiting) {
        return waiting.stream()
                .mapToObj(split -> splits.get(split).work())
                .<Integer>mapMulti((work, partitions) -> {
                    if (work instanceof SplitData.Scan scan && scan.partition() != Segment.FRESH) {
                        partitions.accept(scan.partition());
                    }
                })
                .distinct()
                .sorted()
                .toList();
    }

    private List<Integer> others(NodeProgress late, BitSet waiting) {
        return assignees.stream()
                .filter(other -> other != late && other.owed.intersects(waiting))
                .map(other -> other.node)
                .toList();
    }
}
