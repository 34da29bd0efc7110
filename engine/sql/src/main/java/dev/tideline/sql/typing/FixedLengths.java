package dev.tideline.sql.typing;

import dev.tideline.columns.Interval;
import dev.tideline.columns.Type;
import dev.tideline.plan.Expression;
import dev.tideline.plan.Expression.Call;
import dev.tideline.plan.Expression.Literal;
import dev.tideline.plan.Function;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * An interval without months is just a number of microseconds. Saying so lets scans prune by
 * {@code time + INTERVAL '1 day'}, and keeps {@code later - earlier > INTERVAL '1 hour'} on plain longs.
 */
public final class FixedLengths {
    private FixedLengths() {}

    /** Takes an expression whose constants are folded. */
    public static Expression lower(Expression expression) {
        if (!(expression instanceof Call original) || original.arguments().isEmpty()) {
            return expression;
        }
        List<Expression> arguments = new ArrayList<>(original.arguments());
        arguments.replaceAll(FixedLengths::lower);
        Expression first = arguments.getFirst();
        Expression last = arguments.getLast();
        Optional<Expression> lowered = switch (original.function()) {
            case CAST ->
                passedThroughUtc(first)
                        .filter(_ -> original.type().isTime())
                        .map(time -> Coercions.cast(time, original.type()));
            case SHIFT_IN_ZONE -> shiftInZone(first, arguments.get(1), new Moments(last));
            case SHIFT -> micros(last).map(micros -> new Call(Function.ADD, List.of(first, micros), Type.TIMESTAMP));
            case INTERVAL_FIELD ->
                switch ((String) ((Literal) first).value()) {
                    case "span", "epoch" -> micros(last);
                    case "all months" -> elapsed(last).map(micros -> Intervals.whole(Function.MULTIPLY, micros, 0));
                    case "day" -> elapsed(last).map(micros -> Intervals.whole(Function.DIVIDE, micros, Interval.DAY));
                    case "all microseconds" ->
                        elapsed(last).map(micros -> Intervals.whole(Function.MODULO, micros, Interval.DAY));
                    default -> Optional.empty();
                };
            default -> Optional.empty();
        };
        return lowered.orElse(new Call(original.function(), arguments, original.type()));
    }

    /** A date or a timestamp loses nothing by becoming a moment in UTC, so a cast back can start from it. */
    private static Optional<Expression> passedThroughUtc(Expression moment) {
        return moment instanceof Call cast
                        && cast.function() == Function.CAST
                        && cast.type().equals(Type.TIMESTAMPTZ)
                ? Optional.of(cast.arguments().getFirst())
                        .filter(time -> time.type().isTime())
                : Optional.empty();
    }

    /** In a zone only hours have a fixed length. Days have one on its clocks. */
    private static Optional<Expression> shiftInZone(Expression moment, Expression interval, Moments zone) {
        if (!(interval instanceof Literal(BigInteger packed, Type _))
                || Interval.unpack(packed).months() != 0) {
            return Optional.empty();
        }
        Interval by = Interval.unpack(packed);
        Expression afterDays = by.days() == 0
                ? moment
                : zone.toMoment(plus(zone.toLocal(moment), new Interval(0, by.days(), 0).span()));
        return Optional.of(plus(afterDays, by.micros()));
    }

    private static Expression plus(Expression time, long micros) {
        return micros == 0 ? time : new Call(Function.ADD, List.of(time, Literals.bigint(micros)), time.type());
    }

    private static Optional<Expression> elapsed(Expression interval) {
        return interval instanceof Call call && call.function() == Function.ELAPSED
                ? Optional.of(call.arguments().getFirst())
                : Optional.empty();
    }

    private static Optional<Expression> micros(Expression interval) {
        if (interval instanceof Literal(BigInteger packed, Type _)
                && Interval.unpack(packed).months() == 0) {
            return Optional.of(Literals.bigint(Interval.unpack(packed).span()));
        }
        if (!(interval instanceof Call(Function function, List<Expression> arguments, Type _))) {
            return Optional.empty();
        }
        return switch (function) {
            case INTERVAL_NEGATE ->
                micros(arguments.getFirst()).map(micros -> new Call(Function.NEGATE, List.of(micros), Type.BIGINT));
            case INTERVAL_MULTIPLY ->
                micros(arguments.getFirst())
                        .flatMap(micros -> integer(arguments.getLast())
                                .map(times -> Intervals.whole(Function.MULTIPLY, micros, times)));
            default -> elapsed(interval);
        };
    }

    static Optional<Expression> integer(Expression factor) {
        return factor instanceof Call cast
                        && cast.function() == Function.CAST
                        && cast.arguments().getFirst().type().isInteger()
                ? Optional.of(Coercions.cast(cast.arguments().getFirst(), Type.BIGINT))
                : Optional.empty();
    }
}
