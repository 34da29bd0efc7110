package dev.tideline.dataflow.gateway;

import dev.tideline.columns.table.RowChanges;
import dev.tideline.columns.table.RowChecksum;
import dev.tideline.columns.table.Segment;
import dev.tideline.dataflow.protocol.TaskOutput;
import dev.tideline.plan.physical.FileAccess;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/**
 * The segments of the attempts that the ledger has accepted, in one run of a query. They are given out all at once, at
 * its end, so those of a run that starts over are never committed.
 */
public final class WrittenSegments implements OutputConsumer {

    private record Placed(int stretch, int split, Segment segment) {}

    private final Query query;
    private final List<Placed> segments = new ArrayList<>();
    private final List<FileAccess.Unpublished> files = new ArrayList<>();
    private final RowChanges changes = new RowChanges();
    private RowChecksum checksum = RowChecksum.EMPTY;
    private int openStages;

    public WrittenSegments(Query query, int stages) {
        this.query = query;
        this.openStages = stages;
    }

    @Override
    public void accept(Pass pass, TaskOutput piece, int[] counted) {
        TaskOutput.Written written = (TaskOutput.Written) piece.content();
        checksum = checksum.plus(written.checksum());
        files.addAll(written.files());
        changes.add(written.changes());
        for (TaskOutput.Written.Stored stored : written.segments()) {
            segments.add(new Placed(stored.stretch(), counted[0], stored.segment()));
        }
    }

    /** Compaction merges neighbours, so they go in the order of their rows, and not in that in which tasks ended. */
    @Override
    public void finish() {
        if (--openStages == 0) {
            query.later(() -> {
                query.results()
                        .wrote(
                                segments.stream()
                                        .sorted(Comparator.comparingInt(Placed::stretch)
                                                .thenComparingInt(Placed::split))
                                        .map(Placed::segment)
                                        .toList(),
                                checksum,
                                changes.totals(),
                                files);
                query.client().finish();
            });
        }
    }
}
