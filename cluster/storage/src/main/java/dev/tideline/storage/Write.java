package dev.tideline.storage;

import dev.tideline.catalog.Catalog;
import dev.tideline.catalog.state.Command;
import dev.tideline.catalog.state.Outcome;
import dev.tideline.columns.Batch;
import dev.tideline.columns.segment.EncodedSegment;
import dev.tideline.columns.table.Segment;
import dev.tideline.columns.table.Table;
import dev.tideline.columns.table.TableSnapshot;
import dev.tideline.storage.ingest.LoadMemory;
import dev.tideline.storage.ingest.SegmentCutter;
import dev.tideline.storage.ingest.Staging;
import java.nio.file.Path;
import java.util.List;

/**
 * One statement's rows on their way to being saved, all or none: checked, cut into segments, synced
 * on three nodes, and committed. Its methods block, and are for one thread at a time.
 */
public final class Write implements AutoCloseable {
    interface Commit {
        Command of(long upload, List<Segment> segments);
    }

    private final Table table;
    private final long tableRows;
    private final Catalog catalog;
    private final Commit commit;
    private final Staging staging;
    private final SegmentCutter cutter;
    private long rows;
    private boolean usable = true;

    Write(Table table, Catalog catalog, Commit commit, Staging staging, LoadMemory memory, Path scratch) {
        this.table = table;
        this.tableRows = table.partitionKey().isEmpty() ? committedRows(table, catalog) : 0;
        this.catalog = catalog;
        this.commit = commit;
        this.staging = staging;
        this.cutter = new SegmentCutter(table, tableRows, memory, scratch, this::stage);
    }

    /** Throws {@link BadRowException} for a value that its column does not allow. After any failure, close. */
    public void add(Batch batch) {
        requireUsable();
        usable = false;
        RowChecks.check(table, batch);
        rows += batch.size();
        cutter.add(TextLimits.fit(table, batch));
        usable = true;
    }

    /**
     * Returns once the rows are saved. Fails with 40003 if they may be, and otherwise only if they are not.
     *
     * @return how many rows were added: none if the load id had been committed before
     */
    public long commit() {
        requireUsable();
        try {
            cutter.flush();
            List<Segment> segments = staging.finish();
            Outcome.Saved saved =
                    catalog.submit(commit.of(staging.upload(), segments)).orThrow();
            return saved.repeat() ? 0 : rows;
        } finally {
            close();
        }
    }

    /** Aborts the write unless it has been committed. */
    @Override
    public void close() {
        usable = false;
        cutter.close();
        staging.close();
    }

    private void stage(int partition, long rowsBefore, EncodedSegment segment) {
        staging.add(partition, rowsBefore, tableRows + rows, segment);
    }

    private void requireUsable() {
        if (!usable) {
            throw new IllegalStateException("The write has ended or failed");
        }
    }

    private static long committedRows(Table table, Catalog catalog) {
        return catalog.local().table(table.id()).map(TableSnapshot::rows).orElse(0L);
    }
}
