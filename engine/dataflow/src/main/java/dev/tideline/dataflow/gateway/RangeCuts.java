package dev.tideline.dataflow.gateway;

import dev.tideline.columns.Batch;
import dev.tideline.columns.Batches;
import dev.tideline.columns.LongVector;
import dev.tideline.columns.Vector;
import dev.tideline.dataflow.protocol.SplitData;
import dev.tideline.dataflow.protocol.SplitData.Buckets;
import dev.tideline.operators.sort.RowOrder;
import dev.tideline.operators.window.Outlines;
import dev.tideline.operators.window.Reach;
import dev.tideline.plan.Plan;
import dev.tideline.plan.SortKey;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;

/** Groups the ranges of a complete shuffle into splits. There are several times as many ranges, of about equal size. */
final class RangeCuts {
    /** Where frames are wide, splits are made larger, until most of their work is not other splits' rows. */
    private static final int MOST_FETCHED_PER_KEPT = 3;

    private final int ranges;
    private final long rows;
    private final int splits;
    private final int slices;

    RangeCuts(Query query, int ranges, long rows, long bytes) {
        int cores =
                ReducerPlacement.inCluster(query, rows).size() * query.host().cores();
        // Sorting takes as much memory again.
        long needed = Math.ceilDiv(2 * bytes, query.sizes().memory().mostReducerBytes());
        long wanted = needed > cores
                ? Math.ceilDiv(needed, cores) * cores
                : Math.clamp(rows / query.sizes().leastReducerRows(), Math.max(1, needed), cores);
        this.ranges = ranges;
        this.rows = rows;
        this.splits = (int) Math.min(wanted, ranges);
        this.slices = (int) Math.ceilDiv(needed, splits) + 1;
    }

    boolean isOneSplit() {
        return splits == 1;
    }

    /** By the sample alone. */
    List<Buckets> evenly() {
        return IntStream.range(0, splits)
                .mapToObj(split -> buckets(split * ranges / splits, (split + 1) * ranges / splits, rows / splits))
                .toList();
    }

    /** @param counts rows of a mark and how many rows have it. Ranges that the limit leaves out are in no split. */
    List<SplitData.Ranges> forLimit(Plan.Limit limit, List<Batch> counts) {
        if (isOneSplit()) {
            return whole(Math.min(limit.offset(), rows), limit.count());
        }
        long[] starts = new long[ranges + 1];
        for (Batch batch : counts) {
            for (int row = 0; row < batch.size(); row++) {
                starts[rangeOf(batch.column(0), row) + 1] =
                        (long) batch.column(1).get(row);
            }
        }
        accumulate(starts);
        long first = Math.min(limit.offset(), rows);
        long end = first + Math.min(limit.count(), rows - first);
        int from = 0;
        while (from < ranges && starts[from + 1] <= first) {
            from++;
        }
        int last = from;
        while (starts[last] < end) {
            last++;
        }
        List<SplitData.Ranges> work = new ArrayList<>();
        for (int lowest = from, to; from < last; from = to) {
            to = endOfShare(starts, lowest, from, last);
            long skipped = Math.max(0, first - starts[from]);
            long count = starts[to] - starts[from];
            work.add(new SplitData.Ranges(
                    buckets(from, to, count),
                    count,
                    skipped,
                    Math.min(end, starts[to]) - starts[from] - skipped,
                    List.of(),
                    List.of()));
        }
        return work;
    }

    /** @param marked the rows of each range's outline, in order, with its mark */
    List<SplitData.Ranges> forWindow(Plan.Window window, List<Batch> marked) {
        if (isOneSplit()) {
            return whole(0, rows);
        }
        Outlines outlines = new Outlines(window);
        Reach reach = new Reach(window);
        List<List<Batch>> each = byRange(marked);
        long[] starts = new long[ranges + 1];
        List<List<Batch>> before = new ArrayList<>(List.of(List.of()));
        List<List<Batch>> after = new ArrayList<>(List.of(List.of()));
        for (int range = 0; range < ranges; range++) {
            starts[range + 1] =
                    each.get(range).stream().mapToLong(outlines::rows).sum();
            before.add(joined(outlines, List.of(before.getLast(), each.get(range))));
            after.add(joined(outlines, List.of(each.get(ranges - 1 - range), after.getLast())));
        }
        accumulate(starts);
        List<SplitData.Ranges> work = new ArrayList<>();
        for (int from = 0, to = endOfShare(starts, 0, 0, ranges); starts[from] < rows; ) {
            Batch own = joined(outlines, each.subList(from, to)).getFirst();
            int first = from;
            while (first > 0 && needs(reach, own, each.get(first - 1), -1, starts[from] - starts[first])) {
                first--;
            }
            int end = to;
            while (end < ranges && needs(reach, own, each.get(end), 1, starts[end] - starts[to])) {
                end++;
            }
            long kept = starts[to] - starts[from];
            long fetched = starts[end] - starts[first];
            if (fetched > MOST_FETCHED_PER_KEPT * kept && to < ranges) {
                to = Math.min(ranges, 2 * to - from);
                continue;
            }
            work.add(new SplitData.Ranges(
                    buckets(first, end, fetched),
                    fetched,
                    starts[from] - starts[first],
                    kept,
                    before.get(first),
                    after.get(ranges - end)));
            from = to;
            to = endOfShare(starts, 0, from, ranges);
        }
        return work;
    }

    private static boolean needs(Reach reach, Batch own, List<Batch> neighbour, int direction, long rowsBetween) {
        return neighbour.isEmpty() || reach.needs(own, neighbour.getFirst(), direction, rowsBetween);
    }

    /** For each range, its outline, or nothing if it has no rows. */
    private List<List<Batch>> byRange(List<Batch> marked) {
        List<List<Batch>> outlines = new ArrayList<>(Collections.nCopies(ranges, List.of()));
        Batch arrived = Batches.concatenate(marked);
        // The parts of two large pieces may alternate. The sort is stable.
        List<SortKey> byMark = List.of(new SortKey(arrived.columns().size() - 1, false, false));
        Batch all = arrived.gather(RowOrder.of(arrived, byMark, arrived.size()), arrived.size());
        Vector marks = all.columns().getLast();
        Batch unmarked =
                new Batch(all.size(), all.columns().subList(0, all.columns().size() - 1));
        for (int from = 0, to = 0; from < all.size(); from = to) {
            while (to < all.size() && rangeOf(marks, to) == rangeOf(marks, from)) {
                to++;
            }
            outlines.set(rangeOf(marks, from), List.of(Batches.slice(unmarked, from, to - from)));
        }
        return outlines;
    }

    private static List<Batch> joined(Outlines outlines, List<List<Batch>> neighbours) {
        List<Batch> all = neighbours.stream().flatMap(List::stream).toList();
        return all.size() < 2 ? all : List.of(outlines.join(all));
    }

    /** Where a split ends, when the ranges from the lowest up to the last are shared evenly. It has rows, if any are left. */
    private int endOfShare(long[] starts, int lowest, int from, int last) {
        long all = starts[last] - starts[lowest];
        long share = Math.max(1, Math.ceilDiv(all, splits));
        long end = starts[lowest] + ((starts[from] - starts[lowest]) / share + 1) * share;
        int to = from;
        while (to < last && starts[to] < end) {
            to++;
        }
        return to;
    }

    /** Turns each range's count, which lies just after it, into the number of rows before each. */
    private void accumulate(long[] starts) {
        for (int range = 1; range < starts.length; range++) {
            starts[range] += starts[range - 1];
        }
        if (starts[ranges] != rows) {
            throw new IllegalStateException("%d rows were shuffled, but %d surveyed".formatted(rows, starts[ranges]));
        }
    }

    private List<SplitData.Ranges> whole(long skipped, long kept) {
        return List.of(new SplitData.Ranges(buckets(0, ranges, rows), rows, skipped, kept, List.of(), List.of()));
    }

    private int rangeOf(Vector marks, int row) {
        return (int) ((LongVector) marks).values()[row] / (Buckets.MARKS / ranges);
    }

    private Buckets buckets(int from, int to, long count) {
        int width = Buckets.MARKS / ranges * Buckets.MARK_WIDTH;
        return new Buckets(from * width, to * width, SplitData.Share.WHOLE, Reducers.WEIGHT_PER_ROW * count, slices);
    }
}
