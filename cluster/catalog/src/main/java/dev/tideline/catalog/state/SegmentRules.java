package dev.tideline.catalog.state;

import static dev.tideline.catalog.state.Refusal.require;

import dev.tideline.catalog.state.Command.ChangeReplicas;
import dev.tideline.catalog.state.Command.Merge;
import dev.tideline.catalog.state.Command.MergeSegments;
import dev.tideline.catalog.state.Command.ReplicaChange;
import dev.tideline.columns.SqlState;
import dev.tideline.columns.table.Segment;
import java.util.ArrayList;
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

        List<Segment> listed = new ArrayList<>();
        for (long part : parts) {
            Segment old = edits.segment(part);
            require(edits.table(old) == table && old.partition() == merged.partition(), "compaction mixed partitions");
            listed.add(old);
            edits.replace(old, part == parts.getFirst() ? Optional.of(merged) : Optional.empty());
        }
        requireSameLiveRows(listed, List.of(merged));
    }

    /**
     * For whatever puts new segments in the place of listed ones. The successors' masks were made from the parts', which
     * only grow. So if the counts agree, no row has been deleted since, and none comes back. The upload stays open, for
     * another try with larger masks.
     */
    static void requireSameLiveRows(List<Segment> parts, List<Segment> successors) {
        long before = parts.stream().mapToLong(Segment::liveRows).sum();
        long after = successors.stream().mapToLong(Segment::liveRows).sum();
        if (after > before && parts.stream().anyMatch(part -> part.mask().isPresent())) {
            throw new Refusal(SqlState.CONCURRENT_CHANGE, "rows were deleted while they were being rewritten");
        }
        require(after == before, "compaction changed the row count");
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
    boolean anyIsDrained(List<Integer> nodes) {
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
