package dev.tideline.operators.window;

import dev.tideline.columns.Batch;
import dev.tideline.operators.sort.Changes;
import dev.tideline.plan.Frame;
import dev.tideline.plan.Plan;
import dev.tideline.plan.WindowCall;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * How far a window's frames reach from their rows. An edge that lies so many rows away, or at some value, may fall on any
 * row of a neighbouring range, so that range's {@linkplain Outlines outline} will not do in place of its rows.
 */
public final class Reach {
    private final Plan.Window window;
    private final List<Integer> boundColumns;
    private final boolean needsWholePartitions;

    public Reach(Plan.Window window) {
        this.window = window;
        this.boundColumns = boundColumns(window);
        this.needsWholePartitions = greatestIndex(window) >= Outlines.MOST_LEADING_ROWS;
    }

    /**
     * Whether the rows of one outline need those of another.
     *
     * @param direction 1 if the other comes later, and -1 if earlier
     * @param rowsBetween how many lie between the two
     */
    public boolean needs(Batch own, Batch other, int direction, long rowsBetween) {
        int nearest = direction > 0 ? 0 : other.size() - 1;
        int[] samePartition = IntStream.range(0, own.size())
                .filter(row -> !Changes.differ(window.partition(), own, row, other, nearest))
                .toArray();
        if (samePartition.length == 0) {
            return false;
        }
        if (needsWholePartitions
                || edges(window)
                        .anyMatch(edge -> edge instanceof Frame.Edge.Rows(long offset)
                                && (direction > 0 ? offset > rowsBetween : offset < -rowsBetween))) {
            return true;
        }
        return boundColumns.stream()
                .map(own::column)
                .anyMatch(bounds -> IntStream.of(samePartition)
                        .anyMatch(row -> !bounds.isNull(row)
                                && direction * Partitions.side(window.order().getFirst(), other, nearest, bounds, row)
                                        <= 0));
    }

    /** The columns that hold the values at which frames begin or end. */
    static List<Integer> boundColumns(Plan.Window window) {
        return edges(window)
                .filter(Frame.Edge.Value.class::isInstance)
                .map(edge -> ((Frame.Edge.Value) edge).column())
                .distinct()
                .toList();
    }

    /** How many rows into its frame any call looks. */
    static long greatestIndex(Plan.Window window) {
        return window.calls().stream()
                .mapToLong(call -> call instanceof WindowCall.Pick pick ? pick.index() : 0)
                .reduce(0, Math::max);
    }

    private static Stream<Frame.Edge> edges(Plan.Window window) {
        return window.calls().stream().flatMap(call -> switch (call) {
            case WindowCall.Position _ -> Stream.empty();
            case WindowCall.Pick pick ->
                Stream.of(pick.frame().start(), pick.frame().end());
            case WindowCall.Total total ->
                Stream.of(total.frame().start(), total.frame().end());
        });
    }
}
