package dev.tideline.operators.window;

import dev.tideline.columns.Batch;
import dev.tideline.columns.Vector;
import dev.tideline.operators.sort.Changes;
import dev.tideline.operators.sort.ValueOrder;
import dev.tideline.plan.Frame;
import dev.tideline.plan.SortKey;
import dev.tideline.plan.WindowCall;
import java.util.List;

/** Where partitions, peers and frames begin and end in sorted rows. */
final class Partitions {
    private final Batch rows;
    private final List<SortKey> order;
    private final byte[] partitionStarts;

    /** Null until it is needed. */
    private byte[] peerStarts;

    Partitions(Batch rows, List<Integer> partition, List<SortKey> order) {
        this.rows = rows;
        this.order = order;
        this.partitionStarts = Changes.in(rows, partition);
    }

    /** As {@link Changes#in} gives them. */
    byte[] partitionStarts() {
        return partitionStarts;
    }

    /** Likewise. */
    byte[] peerStarts() {
        if (peerStarts == null) {
            peerStarts = partitionStarts.clone();
            order.forEach(key -> Changes.mark(rows.column(key.column()), peerStarts));
        }
        return peerStarts;
    }

    /** The first row of the run that has this row. */
    static int startOf(byte[] starts, int row) {
        int start = row;
        while (starts[start] == 0) {
            start--;
        }
        return start;
    }

    /** The row after the last of the run that has this row. */
    static int endOf(byte[] starts, int row) {
        int end = row + 1;
        while (starts[end] == 0) {
            end++;
        }
        return end;
    }

    long[] number(WindowCall.Position.Kind kind) {
        long[] numbers = new long[rows.size()];
        byte[] rises = kind == WindowCall.Position.Kind.ROW_NUMBER ? null : peerStarts();
        long place = 0;
        long number = 0;
        for (int row = 0; row < numbers.length; row++) {
            long samePartition = partitionStarts[row] - 1;
            place = (place & samePartition) + 1;
            if (rises == null) {
                number = place;
            } else if (kind == WindowCall.Position.Kind.RANK) {
                number += place - number & -rises[row];
            } else {
                number = (number & samePartition) + rises[row];
            }
            numbers[row] = number;
        }
        return numbers;
    }

    /** The first row of each row's frame. */
    long[] starts(Frame frame) {
        return edges(frame.start(), 0);
    }

    /** The row after the last of each row's frame. An empty frame may end before it starts. */
    long[] ends(Frame frame) {
        return edges(frame.end(), 1);
    }

    /** @param past one for an end, zero for a start */
    private long[] edges(Frame.Edge edge, int past) {
        return switch (edge) {
            case Frame.Edge.Unbounded _ -> edgesOfRuns(partitionStarts, past);
            case Frame.Edge.Peers _ -> edgesOfRuns(peerStarts(), past);
            case Frame.Edge.Rows(long offset) -> rowsAway(past + Math.clamp(offset, -rows.size(), rows.size()));
            case Frame.Edge.Value(int column) -> atValues(rows.column(column), past);
        };
    }

    /** Where each row's run starts, or ends. The flags serve as masks, since short runs would make a branch hard to guess. */
    private long[] edgesOfRuns(byte[] starts, int past) {
        long[] edges = new long[rows.size()];
        int edge = 0;
        if (past == 0) {
            for (int row = 0; row < edges.length; row++) {
                edges[row] = edge += row - edge & -starts[row];
            }
        } else {
            for (int row = edges.length; row > 0; row--) {
                edges[row - 1] = edge += row - edge & -starts[row];
            }
        }
        return edges;
    }

    private long[] rowsAway(int distance) {
        long[] edges = edgesOfRuns(partitionStarts, distance > 0 ? 1 : 0);
        for (int row = 0; row < edges.length; row++) {
            edges[row] = distance > 0
                    ? row + Math.min(distance, (int) edges[row] - row)
                    : row + Math.max(distance, (int) edges[row] - row);
        }
        return edges;
    }

    /** A row whose bound is NULL has its peers as its frame. */
    private long[] atValues(Vector bounds, int past) {
        long[] edges = edgesOfRuns(peerStarts(), past);
        for (int start = 0, end; start < edges.length; start = end) {
            end = endOf(partitionStarts, start);
            for (int row = start; row < end; row++) {
                if (!bounds.isNull(row)) {
                    edges[row] = seek(row == start ? start : (int) edges[row - 1], start, end, bounds, row, past);
                }
            }
        }
        return edges;
    }

    /** Moves an edge from where it was for the row before. Adding months can reorder times, so it may move back. */
    private int seek(int from, int start, int end, Vector bounds, int row, int past) {
        SortKey key = order.getFirst();
        int at = from;
        while (at > start && side(key, rows, at - 1, bounds, row) >= past) {
            at--;
        }
        while (at < end && side(key, rows, at, bounds, row) < past) {
            at++;
        }
        return at;
    }

    /** Whether one row's key sorts before, with or after another row's bound, as -1, 0 or 1. */
    static int side(SortKey key, Batch rows, int row, Vector bounds, int boundRow) {
        Vector keys = rows.column(key.column());
        if (keys.isNull(row)) {
            return key.nullsFirst() ? -1 : 1;
        }
        int ascending = Integer.signum(ValueOrder.compare(keys, row, bounds, boundRow));
        return key.descending() ? -ascending : ascending;
    }
}
