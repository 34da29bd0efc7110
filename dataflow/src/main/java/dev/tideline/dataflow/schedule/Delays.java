package dev.tideline.dataflow.schedule;

import dev.tideline.dataflow.protocol.Delay;
import dev.tideline.dataflow.protocol.Unit;
import dev.tideline.dataflow.protocol.Work;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.List;

/** Tells, for whoever is watching a query, which nodes a scheduler is waiting for. */
record Delays(List<Unit> units, Ledger ledger, Collection<Assignee> assignees, Suspicion suspicion) {
    /** @param unplaced the units that nobody has been given, since no replica would do */
    List<Delay> find(BitSet unplaced, long now) {
        Pace pace = Pace.of(assignees, now);
        List<Delay> delays = new ArrayList<>();
        for (Assignee assignee : assignees) {
            boolean down = suspicion.isDown(assignee.node);
            BitSet waiting = new BitSet();
            if (down) {
                unplaced.stream()
                        .filter(unit -> units.get(unit).replicas().contains(assignee.node))
                        .forEach(waiting::set);
            } else if (assignee.straggling || !assignee.owed.isEmpty() && now - pace.dueAt(assignee) > now / 4) {
                waiting.or(assignee.owed);
            }
            waiting.stream().filter(ledger::isCounted).boxed().toList().forEach(waiting::clear);
            if (!waiting.isEmpty()) {
                delays.add(new Delay(assignee.node, down, partitions(waiting), others(assignee, waiting)));
            }
        }
        return delays;
    }

    private List<Integer> partitions(BitSet waiting) {
        return waiting.stream()
                .mapToObj(unit -> units.get(unit).work())
                .<Integer>mapMulti((work, partitions) -> {
                    if (work instanceof Work.Scan scan) {
                        partitions.accept(scan.partition());
                    }
                })
                .distinct()
                .sorted()
                .toList();
    }

    private List<Integer> others(Assignee late, BitSet waiting) {
        return assignees.stream()
                .filter(other -> other != late && other.owed.intersects(waiting))
                .map(other -> other.node)
                .toList();
    }
}
