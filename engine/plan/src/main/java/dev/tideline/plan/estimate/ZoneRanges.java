package dev.tideline.plan.estimate;

import dev.tideline.columns.Type;
import dev.tideline.columns.Zone;
import dev.tideline.columns.ZoneConversion;
import dev.tideline.plan.Expression;
import dev.tideline.plan.Expression.Call;
import dev.tideline.plan.Expression.Literal;
import dev.tideline.plan.Function;
import java.util.Optional;
import java.util.Set;
import java.util.function.LongUnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Bounds on the functions of a time zone. They do not keep order, so their values at the ends of a range prove nothing.
 * These bounds allow for the changes of the clocks near each end, and are what lets a local day be sealed.
 */
public final class ZoneRanges {
    private static final long SAFE = Ranges.SAFE_DAYS * Ranges.MICROSECONDS_PER_DAY;
    private static final Set<Function> BOUNDED =
            Set.of(Function.TO_LOCAL, Function.TO_MOMENT, Function.SATURATING_TO_MOMENT, Function.TRUNCATE_IN_ZONE);

    private ZoneRanges() {}

    /** The time that an expression converts, if the expression's range follows that time's closely. */
    public static Optional<Expression> convertedTime(Expression expression) {
        return expression instanceof Call call
                        && BOUNDED.contains(call.function())
                        && zoneOf(call).isPresent()
                ? Optional.of(call.arguments().getFirst())
                : Optional.empty();
    }

    static Range of(Call call, Range time) {
        if (!(zoneOf(call).orElse(null) instanceof Zone zone)) {
            return Range.ANY.withMayFail(true);
        }
        if (call.function() == Function.TRUNCATE_IN_ZONE) {
            long step = (long) ((Literal) call.arguments().get(1)).value();
            return bounded(time, low -> low - step + 1, high -> high);
        }
        ZoneConversion conversion = call.function() == Function.TO_LOCAL ? zone.localTimes() : zone.moments();
        Range converted = bounded(time, conversion::leastFrom, conversion::greatestUpTo);
        return call.function() == Function.SATURATING_TO_MOMENT ? converted.withMayFail(time.mayFail()) : converted;
    }

    private static Optional<Zone> zoneOf(Call call) {
        return call.arguments().getLast() instanceof Literal(String name, Type _) ? Zone.find(name) : Optional.empty();
    }

    private static Range bounded(Range time, LongUnaryOperator least, LongUnaryOperator greatest) {
        if (!time.hasValues()) {
            return time;
        }
        Long low = at(time.low(), least);
        Long high = at(time.high(), greatest);
        return new Range(low, high, true, time.nullable(), time.mayFail() || low == null || high == null);
    }

    private static @Nullable Long at(@Nullable Object end, LongUnaryOperator bound) {
        return end instanceof Long time && -SAFE < time && time < SAFE ? bound.applyAsLong(time) : null;
    }
}
