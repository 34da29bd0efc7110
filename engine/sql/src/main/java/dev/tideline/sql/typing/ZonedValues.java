package dev.tideline.sql.typing;

import dev.tideline.columns.Cancellation;
import dev.tideline.columns.Interval;
import dev.tideline.columns.Type;
import dev.tideline.plan.Expression;
import dev.tideline.plan.Expression.Call;
import dev.tideline.plan.Expression.Literal;
import dev.tideline.plan.Expression.Reference;
import dev.tideline.plan.Function;
import java.time.ZoneId;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * Which timestamps would have the session's zone in PostgreSQL, as a truncated date and a series of dates do. No type here
 * says so. Instead, each step that makes a variable reports what it is made of. It finds none unless that zone changes its clocks.
 */
public final class ZonedValues {
    /** Each includes those before it. */
    enum Kind {
        PLAIN,
        ZONED,
        /** Hours have been added to it, but only {@link QuietHours}. In any other hour it is a plain value that was mixed in. */
        QUIET,
        /** Hours have been added to it, so in an hour that the clocks repeat it may mean either pass. */
        SHIFTED
    }

    private final boolean clocksChange;
    private final Optional<QuietHours> quietHours;
    private final Map<Expression, Kind> variables = new HashMap<>();
    private final Map<Expression, Boolean> holdsOnlyMidnights = new HashMap<>();

    /** @param region the session's, if its clocks change */
    ZonedValues(Optional<String> region) {
        this.clocksChange = region.isPresent();
        this.quietHours = region.map(ZoneId::of).map(QuietHours::new);
    }

    /** Says that a new variable holds values of, or made from, some expressions. */
    public void derive(Expression variable, List<Expression> sources) {
        add(variable, kindOfAny(sources), !sources.isEmpty() && sources.stream().allMatch(this::isMidnight));
    }

    /** The same for each column of a result. */
    public void deriveEach(List<? extends Expression> columns, List<TypedExpression> sources) {
        for (int index = 0; index < sources.size(); index++) {
            derive(
                    columns.get(index),
                    sources.get(index) instanceof TypedExpression.Typed(Expression value) ? List.of(value) : List.of());
        }
    }

    /** Likewise for a recursion's columns, to which its step may add hours. */
    public void deriveFromSeed(List<Expression> columns, List<TypedExpression> seed) {
        for (int index = 0; index < seed.size(); index++) {
            add(columns.get(index), kind(seed.get(index)) == Kind.PLAIN ? Kind.PLAIN : Kind.SHIFTED, false);
        }
    }

    /** The values of a series, which must be derived from its start too. */
    public void addSeries(Expression variable, Interval step) {
        add(variable, Kind.ZONED, step.micros() == 0);
    }

    private void add(Expression variable, Kind kind, boolean isMidnight) {
        if (clocksChange) {
            holdsOnlyMidnights.merge(variable, isMidnight, Boolean::logicalAnd);
        }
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
                    case SHIFT_IN_ZONE -> addsNothing(call) ? zonedAtLeast(call) : kindOfSum(call);
                    case DATE_TRUNC -> isDate(call.arguments().getLast()) ? Kind.ZONED : kindOfAny(call.arguments());
                    default -> kindOfAny(call.arguments());
                };
        };
    }

    private Kind zonedAtLeast(Call call) {
        Kind kind = kindOfAny(call.arguments());
        return kind == Kind.PLAIN ? Kind.ZONED : kind;
    }

    private Kind kindOfSum(Call shift) {
        return shift.arguments().get(1) instanceof Literal(Long micros, Type _)
                        && isMidnight(shift.arguments().getFirst())
                        && quietHours.orElseThrow().include(micros)
                ? Kind.QUIET
                : Kind.SHIFTED;
    }

    /** False if in doubt. */
    private boolean isMidnight(Expression value) {
        if (!clocksChange || !value.type().equals(Type.TIMESTAMP)) {
            return value.type().equals(Type.DATE);
        }
        return switch (value) {
            case Literal literal -> literal.value() instanceof Long micros && micros % Interval.DAY == 0;
            case Reference _ -> holdsOnlyMidnights.getOrDefault(value, false);
            case Call call ->
                switch (call.function()) {
                    case CAST, DATE_TRUNC -> isMidnight(call.arguments().getLast());
                    // Hours are added to a value with the zone by SHIFT_IN_ZONE alone.
                    case SHIFT ->
                        isMidnight(call.arguments().getFirst())
                                && isZoned(call.arguments().getFirst());
                    default -> false;
                };
        };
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
