package dev.tideline.operators.expression;

import dev.tideline.columns.InfiniteTimes;
import dev.tideline.columns.Interval;
import dev.tideline.columns.Type;
import dev.tideline.columns.Zone;
import dev.tideline.columns.text.ValueText;
import dev.tideline.plan.Expression.Call;
import dev.tideline.plan.Expression.Literal;
import dev.tideline.plan.function.Implementation.ZoneKernel;
import java.util.List;
import java.util.function.LongUnaryOperator;

/** The functions whose last argument names a time zone. */
final class ZoneFunctions {
    /** The name may come from a column. This is the last row's. */
    private String name = Zone.UTC.id();

    private Zone named = Zone.USUAL;

    private ZoneFunctions() {}

    static Evaluator of(ZoneKernel kernel, Call call, List<Evaluator> arguments) {
        boolean mapsLongs = kernel != ZoneKernel.SHIFT && kernel != ZoneKernel.CAST;
        if (mapsLongs
                && call.arguments().getLast() instanceof Literal(String constant, Type _)
                && Zone.find(constant).orElse(null) instanceof Zone zone) {
            return new LongMapping(arguments.getFirst(), mapping(kernel, call, zone));
        }
        ZoneFunctions zones = new ZoneFunctions();
        return new RowByRow(
                call.type(),
                arguments,
                values -> apply(kernel, call, values, zones.named((String) values[values.length - 1], kernel)));
    }

    private static Object apply(ZoneKernel kernel, Call call, Object[] values, Zone zone) {
        return switch (kernel) {
            case SHIFT -> shift((long) values[0], Interval.unpack(values[1]), zone);
            case CAST ->
                call.type().equals(Type.TEXT)
                        ? call.arguments().getFirst().type().format(values[0], zone)
                        : ValueText.parse(call.type(), (String) values[0], zone);
            case TO_LOCAL, TO_MOMENT, SATURATING_TO_MOMENT, TRUNCATE ->
                mapping(kernel, call, zone).applyAsLong((long) values[0]);
        };
    }

    private static LongUnaryOperator mapping(ZoneKernel kernel, Call call, Zone zone) {
        LongUnaryOperator finite = finiteMapping(kernel, call, zone);
        // A time that saturates stays finite.
        return time -> Math.abs(time) == InfiniteTimes.MICROS
                ? time
                : Math.min(finite.applyAsLong(time), InfiniteTimes.MICROS - 1);
    }

    private static LongUnaryOperator finiteMapping(ZoneKernel kernel, Call call, Zone zone) {
        if (kernel == ZoneKernel.TO_MOMENT || kernel == ZoneKernel.SATURATING_TO_MOMENT) {
            return zone.moments().remembering(kernel == ZoneKernel.SATURATING_TO_MOMENT);
        }
        LongUnaryOperator toLocal = zone.localTimes().remembering(false);
        if (kernel == ZoneKernel.TO_LOCAL) {
            return toLocal;
        }
        long step = (long) ((Literal) call.arguments().get(1)).value();
        return moment -> Exact.checked(moment - Math.floorMod(toLocal.applyAsLong(moment), step), Type.TIMESTAMPTZ);
    }

    /** As in PostgreSQL, the months lead to a moment before the days are added. */
    private static long shift(long start, Interval by, Zone zone) {
        try {
            long moment = start;
            if (by.months() != 0) {
                moment = zone.toMoment(TimeFunctions.addMonths(zone.toLocal(moment), by.months()));
            }
            if (by.days() != 0) {
                moment =
                        zone.toMoment(Math.addExact(zone.toLocal(moment), Math.multiplyExact(Interval.DAY, by.days())));
            }
            return Exact.checked(Math.addExact(moment, by.micros()), Type.TIMESTAMPTZ);
        } catch (ArithmeticException _) {
            throw Exact.outOfRange(Type.TIMESTAMPTZ);
        }
    }

    private Zone named(String wanted, ZoneKernel kernel) {
        if (!wanted.equals(name)) {
            named = kernel == ZoneKernel.CAST ? Zone.ofId(wanted) : Zone.named(wanted);
            name = wanted;
        }
        return named;
    }
}
