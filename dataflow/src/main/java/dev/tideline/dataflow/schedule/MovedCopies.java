package dev.tideline.dataflow.schedule;

import dev.tideline.columns.table.Snapshot;
import dev.tideline.columns.table.TableSnapshot;
import dev.tideline.dataflow.protocol.Job;
import dev.tideline.dataflow.protocol.Unit;
import dev.tideline.dataflow.protocol.Work;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/** Repair may have copied a segment elsewhere since the query took its snapshot. */
final class MovedCopies {
    private final Optional<TableSnapshot> table;

    MovedCopies(Job job, Snapshot latest) {
        this.table = job.source() instanceof Job.Source.Table source
                ? Optional.ofNullable(latest.tables().get(source.scan().table().name()))
                : Optional.empty();
    }

    /** The unit, with every node that has had any of its segments. One that lacks some will say so. */
    Unit widen(Unit unit) {
        Set<Integer> nodes = new LinkedHashSet<>(unit.replicas());
        if (unit.work() instanceof Work.Scan scan) {
            scan.morsels()
                    .forEach(morsel -> table.flatMap(now -> now.segment(scan.partition(), morsel.segment()))
                            .ifPresent(segment -> nodes.addAll(segment.replicas())));
        }
        return new Unit(unit.work(), List.copyOf(nodes));
    }
}
