package dev.tideline.operators.expression;

import dev.tideline.columns.InfiniteTimes;
import dev.tideline.columns.LongVector;
import dev.tideline.columns.SqlException;
import dev.tideline.columns.SqlState;
import dev.tideline.columns.Type;
import dev.tideline.columns.Vector;
import dev.tideline.plan.Expression;
import dev.tideline.plan.Expression.Call;
import dev.tideline.plan.Expression.Literal;
import dev.tideline.plan.Function;
import dev.tideline.plan.Monotonic;
import dev.tideline.plan.function.NullRule;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Keeps infinite dates and timestamps from the functions that compute with times. As in PostgreSQL, one that is moved stays
 * infinite, and its text and its fields that wrap round are NULL. Any other result would be an infinite number or interval, and fails.
 */
final class InfiniteArguments {
    private InfiniteArguments() {}

    /** @param kernel makes the call's evaluator from those of its arguments, which then give no infinite time that it computes with */
    static Evaluator around(
            Call call, List<Evaluator> arguments, java.util.function.Function<List<Evaluator>, Evaluator> kernel) {
        if (!computesWithTimes(call.function())) {
            return kernel.apply(arguments);
        }
        boolean moves = call.type().isTime();
        boolean givesNull = call.function() == Function.OTHER_TO_CHAR
                || (call.function().declaration().nullRule() == NullRule.STRICT_OR_INFINITE
                        && Monotonic.of(call).isEmpty());
        List<Evaluator> finite = new ArrayList<>(arguments);
        for (int index = 0; index < finite.size(); index++) {
            Expression argument = call.arguments().get(index);
            Type type = argument.type();
            if (type.isTime()
                    && !(argument instanceof Literal(Long value, Type _) && !InfiniteTimes.isInfinite(value, type))) {
                finite.set(index, new Finite(arguments.get(index), type, moves || givesNull));
            }
        }
        Evaluator whole = kernel.apply(finite);
        return moves && finite.getFirst() instanceof Finite time
                ? new Restoring(whole, time, arguments.subList(1, arguments.size()), InfiniteTimes.of(call.type()))
                : whole;
    }

    private static boolean computesWithTimes(Function function) {
        return switch (function) {
            case ADD, SUBTRACT, ADD_MONTHS, SHIFT, SHIFT_IN_ZONE, AGE, DATE_AT_TIME, OTHER_TO_CHAR -> true;
            default -> function.declaration().nullRule() == NullRule.STRICT_OR_INFINITE;
        };
    }

    /** Gives NULL for an infinite time, or else fails. */
    private static final class Finite extends Evaluator {
        private final Evaluator time;
        private final Type type;
        private final boolean hides;

        /** The latest times as they were, if some were hidden. */
        private @Nullable LongVector unhidden;

        Finite(Evaluator time, Type type, boolean hides) {
            this.time = time;
            this.type = type;
            this.hides = hides;
        }

        @Override
        Vector evaluate(ActiveRows input) {
            LongVector times = (LongVector) time.evaluate(input);
            unhidden = null;
            if (!InfiniteTimes.areAmong(times.values(), input.size(), type)) {
                return times;
            }
            long[] values = new long[input.size()];
            boolean[] nulls = new boolean[input.size()];
            for (int row = 0; row < values.length; row++) {
                if (isInfinite(times, row) && !hides) {
                    throw new SqlException(
                            SqlState.DATETIME_OVERFLOW,
                            "An infinite date or timestamp has no year, no epoch and no distance from another. Test it with isfinite first.");
                }
                nulls[row] = times.isNull(row) || isInfinite(times, row);
                values[row] = nulls[row] ? 0 : times.values()[row];
            }
            unhidden = times;
            return new LongVector(values, nulls, values.length);
        }

        boolean isInfinite(LongVector times, int row) {
            return !times.isNull(row) && InfiniteTimes.isInfinite(times.values()[row], type);
        }
    }

    /** Puts back the infinities that were hidden from a function which moves times. */
    private static final class Restoring extends Evaluator {
        private final Evaluator moved;
        private final Finite time;
        private final List<Evaluator> others;
        private final long infinity;

        Restoring(Evaluator moved, Finite time, List<Evaluator> others, long infinity) {
            this.moved = moved;
            this.time = time;
            this.others = others;
            this.infinity = infinity;
        }

        @Override
        Vector evaluate(ActiveRows input) {
            LongVector results = (LongVector) moved.evaluate(input);
            LongVector times = time.unhidden;
            if (times == null) {
                return results;
            }
            boolean[] lacksOther = null;
            for (Vector other : evaluateAll(others, input)) {
                lacksOther = Masks.either(lacksOther, other.nulls(), input.size());
            }
            long[] values = new long[input.size()];
            boolean[] nulls = new boolean[input.size()];
            for (int row = 0; row < values.length; row++) {
                boolean stays = time.isInfinite(times, row) && !Masks.isSet(lacksOther, row);
                values[row] = stays ? Long.signum(times.values()[row]) * infinity : results.values()[row];
                nulls[row] = !stays && results.isNull(row);
            }
            return new LongVector(values, nulls, values.length);
        }
    }
}
