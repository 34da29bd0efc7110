package dev.tideline.operators.window;

import dev.tideline.columns.Batch;
import dev.tideline.columns.Batches;
import dev.tideline.columns.LongVector;
import dev.tideline.columns.MemoryBudget;
import dev.tideline.columns.RevocableMemory;
import dev.tideline.columns.Vector;
import dev.tideline.columns.spill.BlockStore;
import dev.tideline.operators.sort.Changes;
import dev.tideline.plan.Frame;
import dev.tideline.plan.Plan;
import dev.tideline.plan.SortKey;
import dev.tideline.plan.WindowCall;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.stream.LongStream;

/**
 * One partition of a window that does not fit in memory. Its sorted rows go to disk, each with its ranks, and come
 * back a page at a time. Every edge of a frame moves along the partition with the row, so each needs only a page or
 * two, however wide the frame is.
 */
final class LargePartition {
    /** About as many pages as the edges and segment trees of a few calls remember. */
    private static final int PAGES_IN_WORKING_MEMORY = 32;

    private static final int LEAST_PAGE_ROWS = 16;

    /** Works out one call for each page in turn. */
    private interface Calculation {
        Vector next(Batch page, long firstRow);
    }

    private final Plan.Window window;
    private final WantedRows wanted;
    private final List<Integer> orderColumns;
    private final int rankColumn;
    private final BlockStore store;
    private final RevocableMemory memory;
    private final PagedRows rows;
    private Batch previous;
    private long rank;
    private long denseRank;

    /** @param sample shows how wide the rows are */
    LargePartition(Plan.Window window, WantedRows wanted, Batch sample, MemoryBudget budget) {
        this.window = window;
        this.wanted = wanted;
        orderColumns = window.order().stream().map(SortKey::column).toList();
        rankColumn = window.input().columns().size();
        store = new BlockStore(budget);
        memory = budget.revocable();
        memory.resize(budget.workingBytes());
        long rowBytes = 2 * Long.BYTES + Batches.rowBytes(sample) / sample.size();
        int pageRows = Math.clamp(
                budget.workingBytes() / PAGES_IN_WORKING_MEMORY / rowBytes, LEAST_PAGE_ROWS, Batch.USUAL_ROWS);
        rows = new PagedRows(Integer.numberOfTrailingZeros(Integer.highestOneBit(pageRows)), store::write);
    }

    void add(Batch sorted) {
        int count = sorted.size();
        long[] ranks = new long[count];
        long[] denseRanks = new long[count];
        byte[] peerStarts = Changes.in(sorted, orderColumns);
        if (count > 0 && previous != null && !Changes.differ(orderColumns, previous, previous.size() - 1, sorted, 0)) {
            peerStarts[0] = 0;
        }
        for (int row = 0; row < count; row++) {
            ranks[row] = rank = peerStarts[row] == 1 ? rows.size() + row + 1 : rank;
            denseRanks[row] = denseRank += peerStarts[row];
        }
        previous = count > 0 ? sorted : previous;
        List<Vector> columns = new ArrayList<>(sorted.columns());
        columns.add(new LongVector(ranks, null, count));
        columns.add(new LongVector(denseRanks, null, count));
        rows.add(new Batch(count, columns));
    }

    long size() {
        return rows.size();
    }

    void finish(Consumer<Batch> out) {
        rows.seal();
        List<Calculation> calculations =
                window.calls().stream().map(this::calculation).toList();
        PagedRows.Reader reader = rows.reader();
        long end = Math.min(wanted.to(), rows.size());
        for (long first = Math.max(0, wanted.from()), count; first < end; first += count) {
            count = Math.min(end - first, rows.pageRows() - reader.offset(first));
            Batch page = Batches.slice(reader.page(first), reader.offset(first), (int) count);
            List<Vector> columns = new ArrayList<>(page.columns().subList(0, rankColumn));
            for (Calculation calculation : calculations) {
                columns.add(calculation.next(page, first));
            }
            out.accept(new Batch(page.size(), columns));
        }
        store.close();
        memory.resize(0);
    }

    private Calculation calculation(WindowCall call) {
        return switch (call) {
            case WindowCall.Position position ->
                switch (position.kind()) {
                    case ROW_NUMBER ->
                        (page, first) -> new LongVector(
                                LongStream.rangeClosed(first + 1, first + page.size())
                                        .toArray(),
                                null,
                                page.size());
                    case RANK -> (page, _) -> page.column(rankColumn);
                    case DENSE_RANK -> (page, _) -> page.column(rankColumn + 1);
                };
            case WindowCall.Pick pick -> {
                PagedRows.Reader reader = rows.reader();
                yield framed(pick.frame(), (starts, ends) -> Picks.from(reader, pick, starts, ends));
            }
            case WindowCall.Total total -> {
                SegmentTree tree =
                        new SegmentTree(total.call(), window.input().types(), rows, wanted.gapsOf(total), _ -> {});
                yield total.frame().exclusion() == Frame.Exclusion.NO_OTHERS
                        ? framed(total.frame(), tree::totals)
                        : holed(total.frame(), tree);
            }
        };
    }

    private Calculation holed(Frame frame, SegmentTree tree) {
        MovingEdge start = new MovingEdge(frame.start(), 0);
        MovingEdge end = new MovingEdge(frame.end(), 1);
        MovingEdge holeStart = new MovingEdge(Holes.frameOf(frame).start(), 0);
        MovingEdge holeEnd = new MovingEdge(Holes.frameOf(frame).end(), 1);
        return (page, first) -> tree.totals(
                start.next(page, first),
                end.next(page, first),
                new Holes(
                        holeStart.next(page, first),
                        holeEnd.next(page, first),
                        first,
                        frame.exclusion() == Frame.Exclusion.TIES));
    }

    private Calculation framed(Frame frame, BiFunction<long[], long[], Vector> overFrames) {
        MovingEdge start = new MovingEdge(frame.start(), 0);
        MovingEdge end = new MovingEdge(frame.end(), 1);
        return (page, first) -> overFrames.apply(start.next(page, first), end.next(page, first));
    }

    /** One edge of a frame, as {@link Partitions} defines it. */
    private final class MovingEdge {
        private final Frame.Edge edge;

        /** One for an end, zero for a start. */
        private final int past;

        private final PagedRows.Reader reader = rows.reader();
        private long at;

        MovingEdge(Frame.Edge edge, int past) {
            this.edge = edge;
            this.past = past;
        }

        long[] next(Batch page, long first) {
            long size = rows.size();
            long[] edges = new long[page.size()];
            for (int row = 0; row < edges.length; row++) {
                at = switch (edge) {
                    case Frame.Edge.Unbounded _ -> past * size;
                    case Frame.Edge.Peers _ -> peers(page, row, first);
                    case Frame.Edge.Rows(long offset) ->
                        Math.clamp(first + row + past + Math.clamp(offset, -size, size), 0L, size);
                    case Frame.Edge.Value(int column) ->
                        page.column(column).isNull(row) ? peers(page, row, first) : seek(page.column(column), row);
                };
                edges[row] = at;
            }
            return edges;
        }

        private long peers(Batch page, int row, long first) {
            long own = rankOf(page, row);
            if (past == 0) {
                return own - 1;
            }
            // If the edge is already among the peers or just past them, it need not start again from the row.
            long end = at > first + row && rankAt(at - 1) == own ? at : first + row + 1;
            while (end < rows.size() && rankAt(end) == own) {
                end++;
            }
            return end;
        }

        private long seek(Vector bounds, int row) {
            long edge = at;
            while (edge > 0 && side(edge - 1, bounds, row) >= past) {
                edge--;
            }
            while (edge < rows.size() && side(edge, bounds, row) < past) {
                edge++;
            }
            return edge;
        }

        private int side(long row, Vector bounds, int boundRow) {
            return Partitions.side(window.order().getFirst(), reader.page(row), reader.offset(row), bounds, boundRow);
        }

        private long rankAt(long row) {
            return rankOf(reader.page(row), reader.offset(row));
        }

        private long rankOf(Batch page, int row) {
            return ((LongVector) page.column(rankColumn)).values()[row];
        }
    }
}
