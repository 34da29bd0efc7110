package dev.tideline.sql.typing;

import dev.tideline.columns.Cancellation;
import dev.tideline.columns.Type;
import dev.tideline.plan.Expression;
import dev.tideline.plan.Expression.Call;
import dev.tideline.plan.Expression.Literal;
import dev.tideline.plan.Expression.Reference;
import dev.tideline.plan.Function;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Which timestamps would have the session's zone in PostgreSQL, as a truncated date and a series of dates do. No type here
 * says so. Instead, each step that makes a variable reports what it is made of. It finds none unless that zone changes its clocks.
 */
public final class ZonedValues {
    /** Each includes those before it. */
    enum Kind {
        PLAIN,
        ZONED,
        /** Hours have been added to it, so in an hour that the clocks repeat it may mean either pass. */
        SHIFTED
    }

    private final boolean clocksChange;
    private final Map<Expression, Kind> variables = new HashMap<>();

    ZonedValues(boolean clocksChange) {
        this.clocksChange = clocksChange;
    }

    /** Says that a new variable holds values of, or made from, some expressions. */
    public void derive(Expression variable, List<Expression> sources) {
        add(variable, kindOfAny(sources));
    }

    /** The same for each column of a result. */
    public void deriveEach(List<? extends Expression> columns, List<TypedExpression> sources) {
        for (int index = 0; index < sources.size(); index++) {
            add(columns.get(index), kind(sources.get(index)));
        }
    }

    /** Likewise for a recursion's columns, to which its step may add hours. */
    public void deriveFromSeed(List<Expression> columns, List<TypedExpression> seed) {
        for (int index = 0; index < seed.size(); index++) {
            add(columns.get(index), kind(seed.get(index)) == Kind.PLAIN ? Kind.PLAIN : Kind.SHIFTED);
        }
    }

    public void addZoned(Expression variable) {
        add(variable, Kind.ZONED);
    }

    private void add(Expression variable, Kind kind) {
        if (kind != Kind.PLAIN) {
            variables.merge(variable, kind, (one, other) -> one.compareTo(other) > 0 ? one : other);
        }
    }

    /** Whether PostgreSQL would choose the form with a zone, of a function that takes these times. It prefers that form. */
    public boolean giveZone(List<TypedExpression> times) {
        return clocksChange
                && (times.stream().noneMatch(time -> time.is(Type.Kind.TIMESTAMP))
                        || times.stream().anyMatch(time -> kind(time) != Kind.PLAIN));
    }

    /** A cast that the statement asks for must leave a trace, since it takes the zone away. {@link FixedLengths} drops it. */
    Expression withoutZone(Expression cast) {
        return isZoned(cast) || clocksChange && cast.type().equals(Type.TIMESTAMP) && isDate(cast)
                ? new Call(Function.CAST, List.of(cast), Type.TIMESTAMP)
                : cast;
    }

    public boolean isZoned(Expression value) {
        return kind(value) != Kind.PLAIN;
    }

    Kind kind(Expression value) {
        if (!clocksChange || !value.type().equals(Type.TIMESTAMP)) {
            return Kind.PLAIN;
        }
        Cancellation.check();
        return switch (value) {
            case Literal _ -> Kind.PLAIN;
            case Reference _ -> variables.getOrDefault(value, Kind.PLAIN);
            case Call call ->
                switch (call.function()) {
                    case CAST, TO_UTC -> Kind.PLAIN;
                    case UNAMBIGUOUS -> Kind.ZONED;
                    case SHIFT_IN_ZONE -> addsNothing(call) ? zonedAtLeast(call) : Kind.SHIFTED;
                    case DATE_TRUNC -> isDate(call.arguments().getLast()) ? Kind.ZONED : kindOfAny(call.arguments());
                    default -> kindOfAny(call.arguments());
                };
        };
    }

    private Kind zonedAtLeast(Call call) {
        return kindOfAny(call.arguments()) == Kind.SHIFTED ? Kind.SHIFTED : Kind.ZONED;
    }

    /** Such a shift is there only to say that its value has the zone. */
    static boolean addsNothing(Call shift) {
        return shift.arguments().get(1).equals(Literals.bigint(0));
    }

    private Kind kind(TypedExpression term) {
        return term instanceof TypedExpression.Typed(Expression value) ? kind(value) : Kind.PLAIN;
    }

    private Kind kindOfAny(List<Expression> values) {
        return values.stream().map(this::kind).max(Comparator.naturalOrder()).orElse(Kind.PLAIN);
    }

    private static boolean isDate(Expression time) {
        return time instanceof Call cast
                && cast.function() == Function.CAST
                && cast.arguments().getFirst().type().equals(Type.DATE);
    }
}
