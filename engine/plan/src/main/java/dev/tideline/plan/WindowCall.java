package dev.tideline.plan;

import dev.tideline.columns.Column;
import java.util.List;
import java.util.function.IntUnaryOperator;

/** A value that a {@link Plan.Window} works out for each row from the other rows of its partition. */
public sealed interface WindowCall {
    Column result();

    record Position(Kind kind, Column result) implements WindowCall {
        public enum Kind {
            ROW_NUMBER,
            RANK,
            DENSE_RANK
        }
    }

    /** A column's value in one row of the frame, counting from zero, or NULL if there is no such row. */
    record Pick(int column, long index, Frame frame, Column result) implements WindowCall {
        public static final long LAST = -1;
    }

    record Total(AggregateCall call, Frame frame) implements WindowCall {
        @Override
        public Column result() {
            return call.result();
        }
    }

    /** Whether its values can depend on the order among rows that sort the same. */
    default boolean tellsPeersApart() {
        return switch (this) {
            case Position position -> position.kind() == Position.Kind.ROW_NUMBER;
            case Pick _ -> true;
            case Total total ->
                total.frame.start() instanceof Frame.Edge.Rows || total.frame.end() instanceof Frame.Edge.Rows;
        };
    }

    /** Whether a row's value can depend on rows that sort after it. */
    default boolean looksAhead() {
        return switch (this) {
            case Position _ -> false;
            case Pick pick -> pick.frame.reachesAhead();
            case Total total -> total.frame.reachesAhead();
        };
    }

    /** Renumbers the input columns. */
    default WindowCall remap(IntUnaryOperator newColumn) {
        return switch (this) {
            case Position _ -> this;
            case Pick pick ->
                new Pick(newColumn.applyAsInt(pick.column), pick.index, pick.frame.remap(newColumn), pick.result);
            case Total(AggregateCall call, Frame frame) -> {
                List<Integer> arguments =
                        call.arguments().stream().map(newColumn::applyAsInt).toList();
                yield new Total(new AggregateCall(call.function(), arguments, call.result()), frame.remap(newColumn));
            }
        };
    }
}
