package dev.tideline.catalog.state;

import static dev.tideline.catalog.state.CommandRules.require;

import dev.tideline.catalog.state.Command.ChangeReplicas;
import dev.tideline.catalog.state.Command.Merge;
import dev.tideline.catalog.state.Command.MergeSegments;
import dev.tideline.catalog.state.Command.ReplicaChange;
import dev.tideline.columns.table.Segment;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/** The rules for segments that are already saved: compaction, and changes of replicas. Each gives the tables after it. */
record SegmentRules(Tables tables, List<Member> members) {
    Tables merge(MergeSegments command) {
        Edits edits = new Edits(tables);
        for (Merge merge : command.merges()) {
            if (merge.parts().stream().allMatch(part -> edits.segment(part) != null)
                    && !anyIsDrained(merge.merged().replicas())) {
                merge(edits, command.table(), merge.parts(), merge.merged());
            }
        }
        return edits.after();
    }

    private void merge(Edits edits, long table, List<Long> parts, Segment merged) {
        long rows = 0;
        for (long part : parts) {
            Segment old = edits.segment(part);
            require(edits.table(old) == table && old.partition() == merged.partition(), "compaction mixed partitions");
            rows += old.rows();
            edits.replace(old, part == parts.getFirst() ? Optional.of(merged) : Optional.empty());
        }
        require(rows == merged.rows(), "compaction changed the row count");
    }

    Tables changeReplicas(ChangeReplicas command) {
        Edits edits = new Edits(tables);
        for (ReplicaChange change : command.changes()) {
            Segment old = edits.segment(change.segment());
            if (old == null) {
                continue;
            }
            Set<Integer> replicas = new LinkedHashSet<>(old.replicas());
            replicas.addAll(change.added());
            requireMembers(change.added());
            for (Integer node : anyIsDrained(change.added()) ? List.<Integer>of() : change.removed()) {
                if (replicas.size() > Math.max(1, change.fewest())) {
                    replicas.remove(node);
                }
            }
            edits.replace(old, Optional.of(old.withReplicas(List.copyOf(replicas))));
        }
        return edits.after();
    }

    /** Work that was planned before a drain may commit after it. A copy on such a node replaces no other. */
    private boolean anyIsDrained(List<Integer> nodes) {
        return nodes.stream()
                .anyMatch(node ->
                        node >= 0 && node < members.size() && members.get(node).duty() == Member.Duty.DRAINED);
    }

    /** Saved rows must never be put on a node that does not exist. */
    void requireMembers(List<Integer> nodes) {
        require(
                nodes.stream().allMatch(node -> node >= 0 && (node < members.size() || members.isEmpty())),
                "a replica is not a member");
    }
}
