package dev.tideline.operators.window;

import dev.tideline.columns.Batch;
import dev.tideline.columns.Batches;
import dev.tideline.columns.LongVector;
import dev.tideline.columns.MemoryBudget;
import dev.tideline.columns.Sink;
import dev.tideline.columns.Vector;
import dev.tideline.operators.sort.Changes;
import dev.tideline.plan.Plan;
import dev.tideline.plan.WindowCall;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * Window functions for one range of the sorted rows. The {@linkplain Outlines outlines} of all before it and all after it
 * go through an ordinary {@link Windowing} with its rows, and the gaps in them are then made good.
 */
public final class RangeWindowing implements Sink {
    private final Plan.Window window;
    private final Outlines outlines;
    private final Sink windowing;
    private final Sink out;

    /** The end of the earlier rows' outline, from where their last partition begins. Null once that has ended. */
    private Batch open;

    /**
     * @param window must break its ties by every column
     * @param before an outline, or nothing; likewise {@code after}
     * @param rows how many it will be given. So many of them are {@code skipped} as mere neighbours, and the next are {@code kept}.
     */
    public RangeWindowing(
            Plan.Window window,
            List<Batch> before,
            List<Batch> after,
            long rows,
            long skipped,
            long kept,
            MemoryBudget budget,
            Sink out) {
        this.window = window;
        this.outlines = new Outlines(window);
        this.out = out;
        Map<WindowCall.Total, List<WantedRows.Gap>> gaps = new HashMap<>();
        for (Batch outline : before) {
            int start = Partitions.startOf(Changes.in(outline, window.partition()), outline.size() - 1);
            open = Batches.slice(outline, start, outline.size() - start);
            outlines.addGaps(open, 0, gaps);
        }
        long first = open == null ? 0 : open.size();
        after.forEach(outline -> outlines.addGaps(outline, first + rows, gaps));
        windowing = new Windowing(
                window,
                new WantedRows(first + skipped, first + skipped + kept, gaps),
                budget,
                Sink.of(this::give, out::finish));
        Stream.concat(Stream.ofNullable(open), after.stream())
                .map(outlines::keptRows)
                .forEach(windowing::accept);
    }

    @Override
    public void accept(Batch rows) {
        windowing.accept(rows);
    }

    @Override
    public void finish() {
        windowing.finish();
    }

    private void give(Batch rows) {
        int continuing = open == null || rows.size() == 0 || Changes.differ(window.partition(), open, 0, rows, 0)
                ? 0
                : Partitions.endOf(Changes.in(rows, window.partition()), 0);
        List<Vector> columns = new ArrayList<>(rows.columns());
        int firstCall = columns.size() - window.calls().size();
        for (int call = 0; call < window.calls().size() && continuing > 0; call++) {
            if (window.calls().get(call) instanceof WindowCall.Position position) {
                columns.set(
                        firstCall + call,
                        withHidden(position.kind(), (LongVector) columns.get(firstCall + call), continuing));
            }
        }
        open = continuing < rows.size() ? null : open;
        out.accept(new Batch(rows.size(), columns));
    }

    /** Adds what the gaps hide to the first so many positions. A rank counts only the gaps before its peer group. */
    private Vector withHidden(WindowCall.Position.Kind kind, LongVector positions, int count) {
        boolean dense = kind == WindowCall.Position.Kind.DENSE_RANK;
        long[] gaps = dense ? outlines.hiddenPeerGroups(open) : outlines.hiddenRows(open);
        long[] hiddenBefore = new long[open.size()];
        for (int row = 1; row < hiddenBefore.length; row++) {
            hiddenBefore[row] = hiddenBefore[row - 1] + gaps[row];
        }
        int last = hiddenBefore.length - 1;
        long[] values = Arrays.copyOf(positions.values(), positions.size());
        for (int row = 0; row < count; row++) {
            values[row] += hiddenBefore[dense ? last : (int) Math.min(values[row] - 1, last)];
        }
        return new LongVector(values, null, values.length);
    }
}
