package dev.tideline.dataflow.schedule;

import dev.tideline.columns.table.Snapshot;
import dev.tideline.columns.table.TableSnapshot;
import dev.tideline.dataflow.protocol.Job;
import dev.tideline.dataflow.protocol.Split;
import dev.tideline.dataflow.protocol.SplitData;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;

/** Repair may have copied a segment elsewhere since the query took its snapshot. */
final class MovedCopies {
    private final List<TableSnapshot> tables = new ArrayList<>();

    MovedCopies(Job job, Snapshot latest) {
        if (job.source() instanceof Job.Source.Table source) {
            Stream.concat(
                            Stream.of(source),
                            source.neighbours().values().stream().map(Job.Neighbour::table))
                    .map(read -> latest.tables().get(read.scan().table().name()))
                    .filter(Objects::nonNull)
                    .forEach(tables::add);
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
