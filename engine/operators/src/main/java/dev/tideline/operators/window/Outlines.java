package dev.tideline.operators.window;

import dev.tideline.algebra.Aggregate;
import dev.tideline.algebra.state.Accumulator;
import dev.tideline.columns.Batch;
import dev.tideline.columns.Batches;
import dev.tideline.columns.LongVector;
import dev.tideline.columns.Vector;
import dev.tideline.operators.sort.ValueOrder;
import dev.tideline.operators.state.Room;
import dev.tideline.plan.Frame;
import dev.tideline.plan.Plan;
import dev.tideline.plan.Plans;
import dev.tideline.plan.WindowCall;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/**
 * An outline stands in for a stretch of a window's sorted rows, to the rows outside it. It keeps the few on which a frame
 * from outside can begin or end: those at its own two ends, and at the ends of its first and last partition and peer
 * group. Each also describes the gap before it, in further columns: how many rows that hides, how many whole peer groups,
 * and their state for each aggregate. Neighbouring outlines join into one that is no longer.
 */
public final class Outlines {
    /** An NTH_VALUE that looks further into its frame is given its whole partition. */
    static final int MOST_LEADING_ROWS = 32;

    /** Where an aggregate's state lies among an outline's columns. */
    private record Carried(WindowCall.Total total, Aggregate aggregate, List<Integer> columns) {}

    private final Plan.Window window;
    private final int width;
    private final List<Carried> carried = new ArrayList<>();
    private final List<Integer> boundColumns;

    /** How many rows are kept wherever a frame may begin. */
    private final int leadingRows;

    public Outlines(Plan.Window window) {
        this.window = window;
        this.width = Plans.width(window.input());
        this.boundColumns = Reach.boundColumns(window);
        this.leadingRows = 1 + (int) Math.min(Reach.greatestIndex(window), MOST_LEADING_ROWS - 1);
        int next = width + 2;
        for (WindowCall call : window.calls().stream().distinct().toList()) {
            if (call instanceof WindowCall.Total total
                    && !(total.frame().start() instanceof Frame.Edge.Rows
                            && total.frame().end() instanceof Frame.Edge.Rows)) {
                Aggregate aggregate = total.call().bind(window.input());
                carried.add(new Carried(
                        total,
                        aggregate,
                        Plans.positions(next, next += aggregate.stateTypes().size())));
            }
        }
    }

    /** @param sorted at least one row */
    Batch of(Batch sorted) {
        return condensed(sorted);
    }

    /** @param neighbours outlines in order, at least one */
    public Batch join(List<Batch> neighbours) {
        return condensed(Batches.concatenate(neighbours));
    }

    /** How many rows an outline stands for. */
    public long rows(Batch outline) {
        return outline.size()
                + Arrays.stream(hiddenRows(outline), 0, outline.size()).sum();
    }

    Batch keptRows(Batch outline) {
        return new Batch(outline.size(), outline.columns().subList(0, width));
    }

    long[] hiddenRows(Batch outline) {
        return ((LongVector) outline.column(width)).values();
    }

    long[] hiddenPeerGroups(Batch outline) {
        return ((LongVector) outline.column(width + 1)).values();
    }

    /** Notes the gaps of an outline whose first row has the given number. */
    void addGaps(Batch outline, long firstRow, Map<WindowCall.Total, List<WantedRows.Gap>> gaps) {
        for (int row = 0; row < outline.size(); row++) {
            for (Carried each : hiddenRows(outline)[row] > 0 ? carried : List.<Carried>of()) {
                Batch state = Batches.slice(new Batch(outline.size(), outline.columns(each.columns)), row, 1);
                gaps.computeIfAbsent(each.total, _ -> new ArrayList<>()).add(new WantedRows.Gap(firstRow + row, state));
            }
        }
    }

    /** @param rows plain rows, or those of outlines */
    private Batch condensed(Batch rows) {
        boolean hasGaps = rows.columns().size() > width;
        Partitions partitions = new Partitions(rows, window.partition(), window.order());
        int[] kept = toKeep(rows, partitions).stream().toArray();
        long[] hiddenRows = new long[kept.length];
        long[] hiddenPeerGroups = new long[kept.length];
        int[] gapOfRow = new int[rows.size()];
        int[] dropped = new int[rows.size() - kept.length];
        int[] gapOfDropped = new int[dropped.length];
        for (int gap = 1, count = 0; gap < kept.length; gap++) {
            int from = kept[gap - 1] + 1;
            int to = kept[gap] + 1;
            Arrays.fill(gapOfRow, from, to, gap);
            for (int row = from; row < to - 1; row++) {
                dropped[count] = row;
                gapOfDropped[count++] = gap;
            }
            hiddenRows[gap] = to - from - 1;
            hiddenPeerGroups[gap] = Math.max(0, count(partitions.peerStarts(), from, to) - 1);
            if (hasGaps) {
                hiddenRows[gap] += Arrays.stream(hiddenRows(rows), from, to).sum();
                hiddenPeerGroups[gap] +=
                        Arrays.stream(hiddenPeerGroups(rows), from, to).sum();
            }
        }
        List<Vector> columns =
                new ArrayList<>(keptRows(rows).gather(kept, kept.length).columns());
        columns.add(new LongVector(hiddenRows, null, kept.length));
        columns.add(new LongVector(hiddenPeerGroups, null, kept.length));
        for (Carried each : carried) {
            Accumulator states = each.aggregate.newAccumulator();
            states.ensureGroups(kept.length);
            Batch arguments =
                    new Batch(rows.size(), rows.columns(each.total.call().arguments()));
            states.add(
                    gapOfDropped,
                    dropped.length,
                    arguments.gather(dropped, dropped.length).columns());
            if (hasGaps) {
                states.merge(gapOfRow, rows.size(), rows.columns(each.columns));
            }
            columns.addAll(states.export(Room.sequence(0, kept.length), kept.length));
        }
        return new Batch(kept.length, columns);
    }

    private static int count(byte[] starts, int from, int to) {
        int count = 0;
        for (int row = from; row < to; row++) {
            count += starts[row];
        }
        return count;
    }

    private BitSet toKeep(Batch rows, Partitions partitions) {
        int size = rows.size();
        BitSet kept = new BitSet();
        kept.set(size - 1);
        kept.set(0, Math.min(size, leadingRows));
        for (byte[] starts : List.of(partitions.partitionStarts(), partitions.peerStarts())) {
            int lastStart = Partitions.startOf(starts, size - 1);
            kept.set(Partitions.endOf(starts, 0) - 1);
            kept.set(lastStart, Math.min(size, lastStart + leadingRows));
        }
        for (int column : boundColumns) {
            keepExtremes(rows.column(column), 0, Partitions.endOf(partitions.partitionStarts(), 0), kept);
            keepExtremes(rows.column(column), Partitions.startOf(partitions.partitionStarts(), size - 1), size, kept);
        }
        return kept;
    }

    /** The rows whose frames {@link Reach} furthest. Adding months can reorder times, so they need not be at the ends. */
    private static void keepExtremes(Vector bounds, int from, int to, BitSet kept) {
        for (int sign : new int[] {-1, 1}) {
            IntStream.range(from, to)
                    .filter(row -> !bounds.isNull(row))
                    .reduce((best, row) -> sign * ValueOrder.compare(bounds, row, bounds, best) > 0 ? row : best)
                    .ifPresent(kept::set);
        }
    }
}
