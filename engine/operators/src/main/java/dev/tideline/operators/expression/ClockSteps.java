package dev.tideline.operators.expression;

import dev.tideline.columns.InfiniteTimes;
import dev.tideline.columns.LongVector;
import dev.tideline.columns.Vector;

/** Counts a timestamp's whole steps of one length, such as its hours, a vector at a time. */
final class ClockSteps extends Evaluator {
    private static final long NO_PERIOD = 0;

    private final Evaluator time;
    private final long step;
    private final long period;

    private ClockSteps(Evaluator time, long step, long period) {
        this.time = time;
        this.step = step;
        this.period = period;
    }

    /** The time, rounded down to a whole step. An infinite one stays as it is. */
    static Evaluator roundingDown(Evaluator time, long step) {
        return new ClockSteps(time, step, NO_PERIOD);
    }

    /** How many whole steps have passed since the period, which is a multiple of the step, began. */
    static Evaluator within(Evaluator time, long step, long period) {
        return new ClockSteps(time, step, period);
    }

    @Override
    Vector evaluate(ActiveRows input) {
        LongVector source = (LongVector) time.evaluate(input);
        int size = input.size();
        long[] values = source.values();
        long[] result = input.newLongs();
        LongArithmetic.floorDivide(values, step, result, size);
        if (period == NO_PERIOD) {
            for (int row = 0; row < size; row++) {
                result[row] = Math.abs(values[row]) == InfiniteTimes.MICROS ? values[row] : result[row] * step;
            }
        } else {
            long[] periods = input.newLongs();
            long stepsPerPeriod = period / step;
            LongArithmetic.floorDivide(result, stepsPerPeriod, periods, size);
            for (int row = 0; row < size; row++) {
                result[row] -= periods[row] * stepsPerPeriod;
            }
        }
        return new LongVector(result, source.nulls(), size);
    }
}
