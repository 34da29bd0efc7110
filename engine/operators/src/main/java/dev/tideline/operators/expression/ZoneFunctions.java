package dev.tideline.operators.expression;

import static dev.tideline.columns.Interval.DAY;
import static dev.tideline.columns.Interval.SECOND;

import dev.tideline.columns.Interval;
import dev.tideline.columns.SqlException;
import dev.tideline.columns.SqlState;
import dev.tideline.columns.Type;
import dev.tideline.plan.Expression.Call;
import dev.tideline.plan.Expression.Literal;
import dev.tideline.plan.Function;
import java.time.Instant;
import java.time.LocalDateTime;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.zone.ZoneOffsetTransition;

/** Functions of timestamps that are the readings of a clock in some region. */
final class ZoneFunctions {
    private final ZoneId zone;

    private ZoneFunctions(ZoneId zone) {
        this.zone = zone;
    }

    static RowByRow.Body of(Call call) {
        Literal region = (Literal) call.arguments().getLast();
        return new ZoneFunctions(ZoneId.of((String) region.value())).body(call.function());
    }

    private RowByRow.Body body(Function function) {
        return values -> {
            try {
                return function == Function.TO_UTC
                        ? toUtc((long) values[0])
                        : shift((long) values[0], Interval.unpack(values[1]));
            } catch (ArithmeticException _) {
                throw Interval.outOfRange();
            }
        };
    }

    /** Months and then days pass on the clock, and the rest in fact. */
    private long shift(long time, Interval by) {
        long afterMonths = fromUtc(toUtc(TimeFunctions.addMonths(fromUtc(toUtc(time)), by.months())));
        long afterDays = Math.addExact(afterMonths, Math.multiplyExact(by.days(), DAY));
        long moment = Math.addExact(toUtc(afterDays), by.micros());
        long reading = Exact.checked(fromUtc(moment), Type.TIMESTAMP);
        // Whatever came next would take this reading for the later of its two moments.
        if (toUtc(reading) != moment) {
            throw new SqlException(
                    SqlState.NOT_SUPPORTED,
                    "Adding hours to a date gave %s, which the clocks of %s showed twice. Cast the date to TIMESTAMP, or run SET TIME ZONE 'UTC' first."
                            .formatted(clock(reading), zone));
        }
        return reading;
    }

    /** As in PostgreSQL, a reading that was skipped or repeated is the later of the moments that it could mean. */
    private long toUtc(long reading) {
        LocalDateTime clock = clock(reading);
        ZoneOffsetTransition change = zone.getRules().getTransition(clock);
        ZoneOffset offset = change != null && change.isOverlap()
                ? change.getOffsetAfter()
                : zone.getRules().getOffset(clock);
        return Math.subtractExact(reading, offset.getTotalSeconds() * SECOND);
    }

    private long fromUtc(long moment) {
        ZoneOffset offset = zone.getRules().getOffset(Instant.ofEpochSecond(Math.floorDiv(moment, SECOND)));
        return Math.addExact(moment, offset.getTotalSeconds() * SECOND);
    }

    private static LocalDateTime clock(long reading) {
        return LocalDateTime.ofEpochSecond(Math.floorDiv(reading, SECOND), 0, ZoneOffset.UTC);
    }
}
