package dev.tideline.plan;

import java.util.function.IntUnaryOperator;

/** The stretch of its sorted partition that a row looks at. Both edges are included. */
public record Frame(Edge start, Edge end, Exclusion exclusion) {
    public static final Frame WHOLE = new Frame(new Edge.Unbounded(), new Edge.Unbounded());
    public static final Frame THROUGH_PEERS = new Frame(new Edge.Unbounded(), new Edge.Peers());

    public Frame(Edge start, Edge end) {
        this(start, end, Exclusion.NO_OTHERS);
    }

    /** The rows that are left out of the stretch. Only a total's frame has any. */
    public enum Exclusion {
        NO_OTHERS,
        CURRENT_ROW,
        /** The row and its peers. */
        GROUP,
        /** Its peers, but not the row. */
        TIES
    }

    public sealed interface Edge {
        record Unbounded() implements Edge {}

        /** The rows that sort the same as this one. */
        record Peers() implements Edge {}

        /** So many rows after this one, or before it if negative. */
        record Rows(long offset) implements Edge {}

        /** Where the only sort key reaches this row's value in another column, of the key's type. */
        record Value(int column) implements Edge {}
    }

    /** Whether it may hold rows that sort after its own. */
    boolean reachesAhead() {
        return !(end instanceof Edge.Peers || end instanceof Edge.Rows(long offset) && offset <= 0);
    }

    public Frame remap(IntUnaryOperator newColumn) {
        return new Frame(remap(start, newColumn), remap(end, newColumn), exclusion);
    }

    private static Edge remap(Edge edge, IntUnaryOperator newColumn) {
        return edge instanceof Edge.Value(int column) ? new Edge.Value(newColumn.applyAsInt(column)) : edge;
    }
}
