package dev.tideline.operators.window;

import dev.tideline.algebra.AggregateFunction.BuiltIn;
import dev.tideline.algebra.state.Accumulator;
import dev.tideline.columns.Batch;
import dev.tideline.columns.LongVector;
import dev.tideline.columns.Tentative;
import dev.tideline.columns.Type;
import dev.tideline.columns.Vector;
import dev.tideline.columns.WideVector;
import dev.tideline.plan.AggregateCall;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;

/**
 * COUNT, and SUM of exact numbers, over any stretches of rows. Unlike most aggregates they can be undone, so a stretch is
 * the difference of two running totals, and needs no {@link SegmentTree}.
 */
final class PrefixSums {
    /** While the sizes of all terms add up to less, no total can overflow. */
    private static final double SAFE_TOTAL = 0x1p62;

    /** What the rows that were left out just before this one add. */
    private record Addend(int nextRow, long value) {}

    private PrefixSums() {}

    /** Empty for any other aggregate, or if the numbers are too large. */
    static Optional<Vector> totals(
            AggregateCall call, List<Type> types, Batch rows, List<WantedRows.Gap> gaps, long[] starts, long[] ends) {
        Vector argument =
                call.arguments().isEmpty() ? null : rows.column(call.arguments().getFirst());
        boolean sums = call.function() == BuiltIn.SUM && argument instanceof LongVector;
        if (!sums && call.function() != BuiltIn.COUNT) {
            return Optional.empty();
        }
        List<Addend> addends;
        try {
            addends = Tentative.value(() -> addends(call, types, gaps, rows.size()))
                    .orElse(null);
        } catch (ArithmeticException _) {
            addends = null;
        }
        if (addends == null) {
            // A gap's own total is out of range, and yet each frame's may not be.
            return Optional.empty();
        }
        boolean[] nulls = argument == null ? null : argument.nulls();
        if (!sums) {
            return Optional.of(
                    new LongVector(over(counts(nulls, rows.size()), addends, starts, ends), null, starts.length));
        }
        LongVector terms = (LongVector) argument;
        if (mayOverflow(terms, addends)) {
            return Optional.empty();
        }
        long[] totals = over(sums(terms), addends, starts, ends);
        boolean[] empty = withoutTerms(terms, addends, starts, ends);
        return Optional.of(
                call.result().type().layout() == Type.Layout.LONG
                        ? new LongVector(totals, empty, totals.length)
                        : new WideVector(signs(totals), totals, empty, totals.length));
    }

    private static List<Addend> addends(AggregateCall call, List<Type> types, List<WantedRows.Gap> gaps, int rows) {
        List<Addend> addends = new ArrayList<>();
        int[] onlyGroup = {0};
        for (WantedRows.Gap gap : gaps) {
            Accumulator state = call.bind(types).newAccumulator();
            state.ensureGroups(1);
            state.merge(onlyGroup, 1, gap.state().columns());
            Vector total = state.finish(onlyGroup, 1);
            if (gap.nextRow() < rows && !total.isNull(0)) {
                long value = total instanceof WideVector wide ? wide.get(0).longValueExact() : (long) total.get(0);
                addends.add(new Addend((int) gap.nextRow(), value));
            }
        }
        return addends;
    }

    private static boolean mayOverflow(LongVector terms, List<Addend> addends) {
        long greatest = 0;
        for (int row = 0; row < terms.size(); row++) {
            greatest |= terms.isNull(row) ? 0 : terms.values()[row] ^ terms.values()[row] >> 63;
        }
        double hidden = addends.stream()
                .mapToDouble(gap -> Math.abs((double) gap.value))
                .sum();
        return (greatest + 1.0) * terms.size() + hidden >= SAFE_TOTAL;
    }

    /** Null if every stretch has some. */
    private static boolean[] withoutTerms(LongVector terms, List<Addend> addends, long[] starts, long[] ends) {
        long[] counts = terms.nulls() == null
                ? null
                : over(
                        counts(terms.nulls(), terms.size()),
                        addends.stream().map(gap -> new Addend(gap.nextRow, 1)).toList(),
                        starts,
                        ends);
        boolean[] empty = new boolean[starts.length];
        boolean any = false;
        for (int stretch = 0; stretch < empty.length; stretch++) {
            any |= empty[stretch] = counts == null ? starts[stretch] >= ends[stretch] : counts[stretch] == 0;
        }
        return any ? empty : null;
    }

    /** For each row, and for the end, how many rows before it are not NULL. */
    private static long[] counts(boolean[] nulls, int rows) {
        long[] before = new long[rows + 1];
        for (int row = 0; row < rows; row++) {
            before[row + 1] = before[row] + (nulls != null && nulls[row] ? 0 : 1);
        }
        return before;
    }

    private static long[] sums(LongVector terms) {
        long[] before = new long[terms.size() + 1];
        long sum = 0;
        for (int row = 0; row < terms.size(); row++) {
            before[row + 1] = sum += terms.isNull(row) ? 0 : terms.values()[row];
        }
        return before;
    }

    /** A gap is in every stretch that has the rows on both its sides. */
    private static long[] over(long[] before, List<Addend> addends, long[] starts, long[] ends) {
        long[] atStarts = addends.isEmpty() ? before : withGaps(before.clone(), addends, 0);
        long[] atEnds = addends.isEmpty() ? before : withGaps(before, addends, 1);
        long[] totals = new long[starts.length];
        for (int stretch = 0; stretch < totals.length; stretch++) {
            int start = (int) starts[stretch];
            int end = (int) ends[stretch];
            totals[stretch] = start < end ? atEnds[end] - atStarts[start] : 0;
        }
        return totals;
    }

    private static long[] withGaps(long[] before, List<Addend> addends, int past) {
        for (Addend gap : addends) {
            for (int row = gap.nextRow + past; row < before.length; row++) {
                before[row] += gap.value;
            }
        }
        return before;
    }

    private static long[] signs(long[] values) {
        long[] signs = new long[values.length];
        Arrays.setAll(signs, row -> values[row] >> 63);
        return signs;
    }
}
