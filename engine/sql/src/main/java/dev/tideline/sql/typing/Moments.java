package dev.tideline.sql.typing;

import dev.tideline.columns.DateStyle;
import dev.tideline.columns.Interval;
import dev.tideline.columns.Type;
import dev.tideline.columns.Zone;
import dev.tideline.plan.Expression;
import dev.tideline.plan.Expression.Call;
import dev.tideline.plan.Expression.Literal;
import dev.tideline.plan.Function;
import java.util.List;
import java.util.Optional;

/**
 * Builds the operations on a TIMESTAMPTZ in one zone. In UTC they are plain casts, which keep order and cost nothing.
 *
 * @param zone a text that names it
 */
record Moments(Expression zone) {
    static final Moments IN_UTC = new Moments(Literals.text(Zone.UTC.id()));

    static Moments inSession() {
        return new Moments(Literals.text(SessionZone.get().id()));
    }

    /** The last argument of a function that prints these values. */
    static Expression zoneFor(List<Expression> values) {
        if (values.stream().anyMatch(value -> value.type().element().equals(Type.TIMESTAMPTZ))) {
            return Literals.text(SessionZone.get().styledId());
        }
        return values.stream().anyMatch(value -> value.type().element().isTime())
                ? Literals.text(Zone.UTC.with(SessionZone.style()).styledId())
                : IN_UTC.zone();
    }

    /** Empty unless this is a cast between a text and times which the usual DateStyle would do otherwise. */
    static Optional<Expression> castInStyle(Expression value, Type type) {
        boolean shows =
                type.element().equals(Type.TEXT) && value.type().element().isTime();
        boolean reads =
                value.type().element().equals(Type.TEXT) && type.element().isTime();
        if ((shows && !SessionZone.style().showsIso())
                || (reads && !SessionZone.style().equals(DateStyle.USUAL))) {
            if (type.isArray() && value.type().isArray()) {
                return Optional.of(Coercions.cast(Coercions.cast(value, Type.TEXT), type));
            }
            Expression zone = zoneFor(List.of(shows ? value : new Literal(null, type)));
            return Optional.of(new Call(Function.CAST_IN_ZONE, List.of(value, zone), type));
        }
        return Optional.empty();
    }

    /** Converts a TIMESTAMPTZ to a date, a timestamp or a text, or one of those to a TIMESTAMPTZ. Likewise for arrays. */
    Expression cast(Expression value, Type type) {
        if (isUtc()) {
            return new Call(Function.CAST, List.of(value), type);
        }
        if (type.isArray() && value.type().isArray()) {
            return SessionZone.during(
                    SessionZone.get().with(DateStyle.USUAL),
                    () -> Coercions.cast(Coercions.cast(value, Type.TEXT), type));
        }
        if (!type.isTime() || !value.type().isTime()) {
            return new Call(Function.CAST_IN_ZONE, List.of(value, zone), type);
        }
        return type.equals(Type.TIMESTAMPTZ)
                ? new Call(Function.TO_MOMENT, List.of(Coercions.cast(value, Type.TIMESTAMP), zone), type)
                : Coercions.cast(new Call(Function.TO_LOCAL, List.of(value, zone), Type.TIMESTAMP), type);
    }

    /** A conversion that cannot fail may be a join's key. */
    static Expression onlyCompared(Expression moment) {
        return moment instanceof Call call && call.function() == Function.TO_MOMENT
                ? new Call(Function.SATURATING_TO_MOMENT, call.arguments(), call.type())
                : moment;
    }

    Expression toLocal(Expression moment) {
        return cast(moment, Type.TIMESTAMP);
    }

    Expression toMoment(Expression local) {
        return cast(local, Type.TIMESTAMPTZ);
    }

    Expression shift(Expression moment, Expression interval) {
        return isUtc()
                ? toMoment(new Call(Function.SHIFT, List.of(toLocal(moment), interval), Type.TIMESTAMP))
                : new Call(Function.SHIFT_IN_ZONE, List.of(moment, interval, zone), Type.TIMESTAMPTZ);
    }

    /** A unit below a day keeps the moment's offset, so the two passes of a repeated hour stay apart. */
    Expression truncate(String unit, Expression moment) {
        long step = switch (unit) {
            case "microsecond" -> 1;
            case "millisecond" -> 1000;
            case "second" -> Interval.SECOND;
            case "minute" -> Interval.MINUTE;
            case "hour" -> Interval.HOUR;
            default -> 0;
        };
        return step == 0 || isUtc()
                ? toMoment(new Call(Function.DATE_TRUNC, List.of(Literals.text(unit), toLocal(moment)), Type.TIMESTAMP))
                : new Call(Function.TRUNCATE_IN_ZONE, List.of(moment, Literals.bigint(step), zone), Type.TIMESTAMPTZ);
    }

    /** The seconds by which the zone was ahead of UTC. */
    Expression offset(Expression moment) {
        Expression micros = Intervals.whole(Function.SUBTRACT, toLocal(moment), IN_UTC.toLocal(moment));
        return Intervals.whole(Function.DIVIDE, micros, Interval.SECOND);
    }

    private boolean isUtc() {
        return zone instanceof Literal(String name, Type _)
                && Zone.find(name).filter(Zone::isUtc).isPresent();
    }
}
