package dev.tideline.dataflow.schedule;

import dev.tideline.columns.table.Segment;
import dev.tideline.columns.table.Snapshot;
import dev.tideline.columns.table.TableSnapshot;
import dev.tideline.dataflow.protocol.Job;
import dev.tideline.dataflow.protocol.Unit;
import dev.tideline.dataflow.protocol.Work;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Repair may have copied a segment elsewhere since the query took its snapshot. */
final class MovedCopies {
    private final Map<Long, List<Integer>> replicas = new HashMap<>();

    MovedCopies(Job job, Snapshot latest) {
        if (job.source() instanceof Job.Source.Table source) {
            TableSnapshot table = latest.tables().get(source.scan().table().name());
            for (Segment segment : table == null ? List.<Segment>of() : table.segments()) {
                replicas.put(segment.id(), segment.replicas());
            }
        }
    }

    /** The unit, with every node that has had any of its segments. One that lacks some will say so. */
    Unit widen(Unit unit) {
        Set<Integer> nodes = new LinkedHashSet<>(unit.replicas());
        if (unit.work() instanceof Work.Scan scan) {
            scan.morsels().forEach(morsel -> nodes.addAll(replicas.getOrDefault(morsel.segment(), List.of())));
        }
        return new Unit(unit.work(), List.copyOf(nodes));
    }
}
