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
import java.util.stream.IntStream;

/** Refuses an infinite date or timestamp, for a function that computes with it. Seals rely on a time moving by what is added to it. */
final class FiniteTime extends Evaluator {
    private final Evaluator time;
    private final Type type;

    private FiniteTime(Evaluator time, Type type) {
        this.time = time;
        this.type = type;
    }

    /** The evaluator of one of the call's arguments, with a check if it needs one. */
    static Evaluator guarding(Call call, Expression argument, Evaluator evaluator) {
        Type type = argument.type();
        return !type.isTime()
                        || !computesWithTimes(call.function())
                        || (argument instanceof Literal(Long value, Type _) && !InfiniteTimes.isInfinite(value, type))
                ? evaluator
                : new FiniteTime(evaluator, type);
    }

    private static boolean computesWithTimes(Function function) {
        return switch (function) {
            case ADD,
                    SUBTRACT,
                    ADD_MONTHS,
                    SHIFT,
                    SHIFT_IN_ZONE,
                    AGE,
                    EXTRACT,
                    TO_CHAR,
                    OTHER_TO_CHAR,
                    TIME_OF_TIMESTAMP,
                    DATE_AT_TIME -> true;
            default -> false;
        };
    }

    @Override
    Vector evaluate(ActiveRows input) {
        LongVector times = (LongVector) time.evaluate(input);
        if (InfiniteTimes.areAmong(times.values(), input.size(), type)
                && IntStream.range(0, input.size())
                        .anyMatch(row -> !times.isNull(row) && InfiniteTimes.isInfinite(times.values()[row], type))) {
            throw new SqlException(
                    SqlState.DATETIME_OVERFLOW,
                    "An infinite date or timestamp has no fields, and takes no arithmetic. Test it with isfinite first.");
        }
        return times;
    }
}
