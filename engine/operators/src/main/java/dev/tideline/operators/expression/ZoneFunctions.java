package dev.tideline.operators.expression;

import static dev.tideline.columns.Interval.DAY;
import static dev.tideline.columns.Interval.SECOND;

import dev.tideline.columns.LongVector;
import dev.tideline.columns.SqlException;
import dev.tideline.columns.SqlState;
import dev.tideline.columns.Type;
import dev.tideline.columns.Vector;
import dev.tideline.plan.Expression;
import dev.tideline.plan.Expression.Call;
import dev.tideline.plan.Expression.Literal;
import java.time.Instant;
import java.time.LocalDateTime;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.zone.ZoneOffsetTransition;
import java.time.zone.ZoneRules;
import java.util.Arrays;
import java.util.List;

/** Functions of timestamps that are the readings of a region's clocks. */
final class ZoneFunctions {
    /** A stretch is 2^36 microseconds, or about 19 hours. */
    private static final int STRETCH_BITS = 36;

    private static final int STRETCHES_REMEMBERED = 4096;

    private static final long EARLIEST = Exact.least(Type.TIMESTAMP);

    private final ZoneId zone;
    private final ZoneRules rules;

    /** Stretches with no change of the clocks near them, and their offsets. A join may ask once for each pair of rows. */
    private final int[] calmStretches = new int[STRETCHES_REMEMBERED];

    private final int[] offsetSeconds = new int[STRETCHES_REMEMBERED];

    private ZoneFunctions(ZoneId zone) {
        this.zone = zone;
        this.rules = zone.getRules();
        Arrays.fill(calmStretches, Integer.MIN_VALUE);
    }

    static Evaluator of(Call call, List<Evaluator> arguments) {
        Literal region = (Literal) call.arguments().getLast();
        ZoneFunctions clocks = new ZoneFunctions(ZoneId.of((String) region.value()));
        return switch (call.function()) {
            case TO_UTC ->
                new LongMapping(
                        arguments.getFirst(),
                        call.arguments().contains(Expression.TRUE) ? clocks::inUtcOrLast : clocks::inUtc);
            case UNAMBIGUOUS -> {
                long repeatsPassFrom =
                        call.arguments().get(1) instanceof Literal(Long from, Type _) ? from : Long.MAX_VALUE;
                yield new LongMapping(
                        arguments.getFirst(),
                        reading -> reading < repeatsPassFrom || clocks.wasSkipped(reading)
                                ? clocks.unambiguous(reading)
                                : reading);
            }
            default ->
                clocks
                .new Shift(
                        arguments.get(0),
                        arguments.get(1),
                        call.arguments().get(2).equals(Expression.TRUE));
        };
    }

    private final class Shift extends Evaluator {
        private final Evaluator time;
        private final Evaluator micros;
        private final boolean strict;

        Shift(Evaluator time, Evaluator micros, boolean strict) {
            this.strict = strict;
            this.time = time;
            this.micros = micros;
        }

        @Override
        Vector evaluate(ActiveRows input) {
            LongVector readings = (LongVector) time.evaluate(input);
            LongVector amounts = (LongVector) micros.evaluate(input);
            long[] result = new long[input.size()];
            boolean[] nulls = Masks.either(readings.nulls(), amounts.nulls(), result.length);
            long[] from = readings.values();
            long[] by = amounts.values();
            int last = -1;
            for (int row = 0; row < result.length; row++) {
                if (Masks.isSet(nulls, row)) {
                    continue;
                }
                // A join repeats one side's row for each of its partners.
                if (last >= 0 && from[row] == from[last] && by[row] == by[last]) {
                    result[row] = result[last];
                } else {
                    result[row] =
                            strict && by[row] != 0 ? shiftStrictly(from[row], by[row]) : shift(from[row], by[row]);
                    last = row;
                }
            }
            return new LongVector(result, nulls, result.length);
        }
    }

    private long inUtc(long reading) {
        return plus(reading, -offset(reading));
    }

    private long inUtcOrLast(long reading) {
        long offset = offset(reading);
        return offset < 0 && reading > Long.MAX_VALUE + offset ? Long.MAX_VALUE : reading - offset;
    }

    /** The plain sum stands if it means the right moment, even in a skipped hour. It then still equals a plain timestamp's. */
    private long shift(long reading, long micros) {
        long sum = plus(reading, micros);
        if (sum < EARLIEST) {
            throw Exact.outOfRange(Type.TIMESTAMP);
        }
        long offset = offset(reading);
        if (offset(sum) == offset) {
            return sum;
        }
        long moment = plus(sum, -offset);
        return plus(moment, rules.getOffset(instant(moment)).getTotalSeconds() * SECOND);
    }

    private long shiftStrictly(long reading, long micros) {
        long result = shift(wasSkipped(reading) ? unambiguous(reading) : reading, micros);
        return result != reading + micros || wasSkipped(result) ? unambiguous(result) : result;
    }

    private boolean wasSkipped(long reading) {
        return !isKnownToBeCalm(reading) && change(reading) instanceof ZoneOffsetTransition change && change.isGap();
    }

    private long unambiguous(long reading) {
        if (!isKnownToBeCalm(reading) && change(reading) instanceof ZoneOffsetTransition change) {
            throw new SqlException(
                    SqlState.NOT_SUPPORTED,
                    "Adding hours to a date gave %s, which the clocks of %s %s. Cast the date to TIMESTAMP for days of 24 hours, or run SET TIME ZONE 'UTC' first."
                            .formatted(clock(reading), zone, change.isGap() ? "skipped" : "showed twice"));
        }
        return reading;
    }

    /** As in PostgreSQL, a reading that was skipped or repeated means the later of the two moments that it could. */
    private long offset(long reading) {
        if (isKnownToBeCalm(reading)) {
            return offsetSeconds[slot(reading)] * SECOND;
        }
        ZoneOffset offset = change(reading) instanceof ZoneOffsetTransition change && change.isOverlap()
                ? change.getOffsetAfter()
                : rules.getOffset(clock(reading));
        return offset.getTotalSeconds() * SECOND;
    }

    private boolean isKnownToBeCalm(long reading) {
        return calmStretches[slot(reading)] == (int) (reading >> STRETCH_BITS) || learnIfCalm(reading);
    }

    /** A reading is less than a day from its moment, and so is the rest of its stretch from it. */
    private boolean learnIfCalm(long reading) {
        Instant before = instant(reading).minusSeconds(2 * DAY / SECOND);
        ZoneOffsetTransition next = rules.nextTransition(before);
        if (next != null && next.toEpochSecond() <= before.getEpochSecond() + 4 * DAY / SECOND) {
            return false;
        }
        calmStretches[slot(reading)] = (int) (reading >> STRETCH_BITS);
        offsetSeconds[slot(reading)] = rules.getOffset(before).getTotalSeconds();
        return true;
    }

    private static int slot(long reading) {
        return (int) (reading >> STRETCH_BITS) & (STRETCHES_REMEMBERED - 1);
    }

    /** Null unless the reading was skipped or repeated. */
    private ZoneOffsetTransition change(long reading) {
        return rules.getTransition(clock(reading));
    }

    private static long plus(long time, long micros) {
        try {
            return Math.addExact(time, micros);
        } catch (ArithmeticException _) {
            throw Exact.outOfRange(Type.TIMESTAMP);
        }
    }

    private static Instant instant(long micros) {
        return Instant.ofEpochSecond(Math.floorDiv(micros, SECOND));
    }

    private static LocalDateTime clock(long reading) {
        return LocalDateTime.ofInstant(instant(reading), ZoneOffset.UTC);
    }
}
