package dev.tideline.storage.ingest;

import dev.tideline.columns.Batch;
import dev.tideline.columns.Batches;
import dev.tideline.columns.table.DeletedRows;
import dev.tideline.columns.table.RowSet;
import dev.tideline.columns.table.Segment;
import dev.tideline.columns.table.Table;
import dev.tideline.storage.trail.PartRuns;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.ObjIntConsumer;
import java.util.stream.IntStream;

/** The order in which some rows stand by partition. Those of one partition stay as they arrived. */
public final class PartitionOrder {
    /** Where each partition's rows begin, and then the end. */
    private final int[] starts;

    private final int[] rows;

    PartitionOrder(int[] partitionOfRow, int partitions) {
        starts = new int[partitions + 1];
        for (int partition : partitionOfRow) {
            starts[partition + 1]++;
        }
        for (int partition = 0; partition < partitions; partition++) {
            starts[partition + 1] += starts[partition];
        }
        int[] next = starts.clone();
        rows = new int[partitionOfRow.length];
        for (int row = 0; row < rows.length; row++) {
            rows[next[partitionOfRow[row]]++] = row;
        }
    }

    /** The rows as a fresh segment has them. The table must have a key. */
    public static Batch sorted(Table table, List<Batch> batches) {
        Batch all = Batches.concatenateFindingFew(batches);
        return all.size() == 1
                ? all
                : all.gather(new PartitionOrder(table.partitionsOf(all), table.partitions()).rows, all.size());
    }

    /** Likewise, for the rows of fresh segments, one after another. Notes where each one's went. */
    public static Batch merged(Table table, List<Batch> batches, List<Segment> parts, PartRuns runs) {
        Batch all = Batches.concatenateFindingFew(batches);
        int[] order = new PartitionOrder(table.partitionsOf(all), table.partitions()).rows;
        int[] partOfRow = new int[all.size()];
        for (int part = 0, first = 0;
                part < parts.size();
                first += parts.get(part++).rows()) {
            Arrays.fill(partOfRow, first, first + parts.get(part).rows(), part);
        }
        for (int from = 0, to = 1; to <= order.length; to++) {
            if (to == order.length || partOfRow[order[to]] != partOfRow[order[from]]) {
                runs.add(partOfRow[order[from]], to - from);
                from = to;
            }
        }
        return all.gather(order, all.size());
    }

    /**
     * Where some rows lie in the segments that a {@link SegmentCutter} has made of them all. Empty if a segment has no other rows,
     * or if that depends on when it ran out of memory, or on the table's count of rows.
     *
     * @param segments in the order in which they were cut
     */
    public static Optional<List<DeletedRows>> placesOf(Table table, Batch all, BitSet some, List<Segment> segments) {
        boolean hasKey = !table.partitionKey().isEmpty();
        if (segments.stream().mapToLong(Segment::rows).sum() != all.size()
                || (segments.size() > 1 && (!hasKey || segments.stream().anyMatch(Segment::isFresh)))) {
            return Optional.empty();
        }
        int[] order =
                new PartitionOrder(hasKey ? table.partitionsOf(all) : new int[all.size()], table.partitions()).rows;
        List<DeletedRows> places = new ArrayList<>();
        int next = 0;
        for (Segment segment : segments.stream()
                .sorted(Comparator.comparingInt(Segment::partition))
                .toList()) {
            int first = next;
            next += segment.rows();
            RowSet found = RowSet.of(IntStream.range(0, segment.rows()).filter(row -> some.get(order[first + row])));
            if (found.count() == segment.rows()) {
                return Optional.empty();
            }
            if (found.count() > 0) {
                places.add(new DeletedRows(segment.id(), found));
            }
        }
        return Optional.of(places);
    }

    /** Gives out the rows in batches of one partition each. */
    void forEachRun(Batch all, ObjIntConsumer<Batch> runOfPartition) {
        for (int partition = 0; partition + 1 < starts.length; partition++) {
            for (int from = starts[partition]; from < starts[partition + 1]; from += Batch.USUAL_ROWS) {
                int[] run = Arrays.copyOfRange(rows, from, Math.min(from + Batch.USUAL_ROWS, starts[partition + 1]));
                runOfPartition.accept(all.gather(run, run.length), partition);
            }
        }
    }
}
