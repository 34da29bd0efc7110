package dev.tideline.plan.estimate;

import dev.tideline.plan.Expression;
import dev.tideline.plan.Expression.Call;
import dev.tideline.plan.Function;
import java.util.Optional;

/** Where a time lies once a region's clocks have had their say. It proves that such a sum cannot overflow. */
final class ZoneRanges {
    /** No two offsets from UTC are this far apart. */
    private static final long SLACK = 2 * Ranges.MICROSECONDS_PER_DAY;

    private static final long SAFE = Ranges.SAFE_DAYS * Ranges.MICROSECONDS_PER_DAY;

    private ZoneRanges() {}

    /** Empty unless the call is known not to fail. */
    static Optional<Range> of(Call call, Range[] arguments, boolean nullable, boolean mayFail) {
        boolean shifts = call.function() == Function.SHIFT_IN_ZONE;
        boolean isStrict = shifts && call.arguments().get(2).equals(Expression.TRUE);
        Range time = arguments[0];
        Range micros = shifts ? arguments[1] : Range.exactly(0L);
        if (isStrict || !isSafe(time) || !isSafe(micros)) {
            return Optional.empty();
        }
        long low = (Long) time.low() + (Long) micros.low() - SLACK;
        long high = (Long) time.high() + (Long) micros.high() + SLACK;
        return Optional.of(new Range(low, high, true, nullable, mayFail)).filter(ZoneRanges::isSafe);
    }

    private static boolean isSafe(Range range) {
        return range.low() instanceof Long low && range.high() instanceof Long high && -SAFE < low && high < SAFE;
    }
}
