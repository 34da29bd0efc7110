package dev.tideline.operators.expression;

import dev.tideline.columns.LongVector;
import dev.tideline.columns.Vector;
import java.util.function.LongUnaryOperator;

/** A function of the day. It remembers its results, since the calendar is slow and most tables span few days. */
final class DayMapping extends Evaluator {
    /** Over five years. */
    private static final int MOST_DAYS = 2048;

    private final Evaluator days;
    private final LongUnaryOperator function;

    /** Each remembered day beside its result, at the place that its lowest bits give. */
    private long[] known = {};

    DayMapping(Evaluator days, LongUnaryOperator function) {
        this.days = days;
        this.function = function;
    }

    @Override
    Vector evaluate(ActiveRows input) {
        LongVector source = (LongVector) days.evaluate(input);
        int size = input.size();
        int places = Math.clamp(Integer.highestOneBit(size), 2, MOST_DAYS);
        if (known.length < 2 * places) {
            known = new long[2 * places];
            // Day 0 belongs here and nowhere else, so every place now starts with a day that is not its own.
            known[0] = 1;
        }
        long[] table = known;
        long[] values = source.values();
        boolean[] nulls = source.nulls();
        long[] result = input.newLongs();
        for (int row = 0; row < size; row++) {
            long day = values[row];
            int at = (2 * (int) day) & (table.length - 1);
            if (table[at] != day && !Masks.isSet(nulls, row)) {
                table[at + 1] = function.applyAsLong(day);
                table[at] = day;
            }
            result[row] = table[at + 1];
        }
        return new LongVector(result, nulls, size);
    }
}
