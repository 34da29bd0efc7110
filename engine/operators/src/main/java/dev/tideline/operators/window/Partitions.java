package dev.tideline.operators.window;

import dev.tideline.columns.Batch;
import dev.tideline.columns.Vector;
import dev.tideline.operators.sort.ValueOrder;
import dev.tideline.plan.Frame;
import dev.tideline.plan.SortKey;
import dev.tideline.plan.WindowCall;
import java.util.BitSet;
import java.util.List;

/** Where partitions, peers and frames begin and end in sorted rows. */
final class Partitions {
    private final Batch rows;
    private final List<SortKey> order;
    private final BitSet partitionStarts = new BitSet();
    private final BitSet peerStarts = new BitSet();

    Partitions(Batch rows, List<Integer> partition, List<SortKey> order) {
        this.rows = rows;
        this.order = order;
        partitionStarts.set(0);
        partitionStarts.set(rows.size());
        partition.forEach(column -> markChanges(rows.column(column), partitionStarts));
        peerStarts.or(partitionStarts);
        order.forEach(key -> markChanges(rows.column(key.column()), peerStarts));
    }

    private static void markChanges(Vector column, BitSet changes) {
        for (int row = 1; row < column.size(); row++) {
            if (differ(column, row, column, row - 1)) {
                changes.set(row);
            }
        }
    }

    /** Whether two rows are told apart by any of these columns. */
    static boolean differ(List<Integer> columns, Batch left, int leftRow, Batch right, int rightRow) {
        for (int column : columns) {
            if (differ(left.column(column), leftRow, right.column(column), rightRow)) {
                return true;
            }
        }
        return false;
    }

    private static boolean differ(Vector left, int leftRow, Vector right, int rightRow) {
        boolean isNull = left.isNull(leftRow);
        return isNull != right.isNull(rightRow) || !isNull && ValueOrder.compare(left, leftRow, right, rightRow) != 0;
    }

    /** Includes the number of rows, as if another began there. */
    BitSet partitionStarts() {
        return partitionStarts;
    }

    /** Likewise. */
    BitSet peerStarts() {
        return peerStarts;
    }

    long[] number(WindowCall.Position.Kind kind) {
        long[] numbers = new long[rows.size()];
        int start = 0;
        for (int row = 0; row < numbers.length; row++) {
            start = partitionStarts.get(row) ? row : start;
            if (row > start && kind != WindowCall.Position.Kind.ROW_NUMBER && !peerStarts.get(row)) {
                numbers[row] = numbers[row - 1];
            } else {
                numbers[row] = row > start && kind == WindowCall.Position.Kind.DENSE_RANK
                        ? numbers[row - 1] + 1
                        : row - start + 1;
            }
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
        long[] edges = new long[rows.size()];
        int start = 0;
        int end = 0;
        int peerEdge = 0;
        for (int row = 0; row < edges.length; row++) {
            if (row == end) {
                start = row;
                end = partitionStarts.nextSetBit(row + 1);
            }
            if (peerStarts.get(row)) {
                peerEdge = peerStarts.nextSetBit(row + past);
            }
            edges[row] = switch (edge) {
                case Frame.Edge.Unbounded _ -> past == 0 ? start : end;
                case Frame.Edge.Peers _ -> peerEdge;
                case Frame.Edge.Rows(long offset) ->
                    Math.clamp((long) row + past + Math.clamp(offset, -edges.length, edges.length), start, end);
                case Frame.Edge.Value(int column) ->
                    rows.column(column).isNull(row)
                            ? peerEdge
                            : seek(row == start ? start : (int) edges[row - 1], start, end, column, row, past);
            };
        }
        return edges;
    }

    /** Moves an edge from where it was for the row before. Adding months can reorder times, so it may move back. */
    private int seek(int from, int start, int end, int boundColumn, int row, int past) {
        int at = from;
        while (at > start && side(at - 1, boundColumn, row) >= past) {
            at--;
        }
        while (at < end && side(at, boundColumn, row) < past) {
            at++;
        }
        return at;
    }

    private int side(int row, int boundColumn, int boundRow) {
        return side(order.getFirst(), rows, row, rows.column(boundColumn), boundRow);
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
