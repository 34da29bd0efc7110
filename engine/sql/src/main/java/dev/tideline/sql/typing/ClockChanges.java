package dev.tideline.sql.typing;

import dev.tideline.columns.Interval;
import dev.tideline.columns.Type;
import dev.tideline.plan.Expression;
import dev.tideline.plan.Expression.Call;
import dev.tideline.plan.Expression.Literal;
import dev.tideline.plan.Expression.Reference;
import dev.tideline.plan.Function;
import java.math.BigInteger;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.UnaryOperator;

/**
 * Arithmetic on a truncated date or a series of dates, in a session whose zone changes its clocks. PostgreSQL gives such a
 * timestamp the zone, and counts the hours that passed rather than those on the clock. No type here says so. Instead, each
 * step that makes a variable of one reports that, and the value stays the clock's reading. In other zones this does nothing.
 */
public final class ClockChanges {
    private final Optional<Literal> region;
    private final boolean skipsMidnights;
    private final UnaryOperator<Expression> folder;
    private final Set<Expression> zonedVariables = new HashSet<>();

    ClockChanges(SessionZone zone, UnaryOperator<Expression> folder) {
        this.region = zone.changingRegion().map(Literals::text);
        this.skipsMidnights = region.isPresent() && zone.skipsMidnights();
        this.folder = folder;
    }

    boolean areKnown() {
        return region.isPresent();
    }

    /** Says that a new variable holds values of, or made from, some expressions. One with a zone is enough to give it one. */
    public void derive(Expression variable, List<Expression> sources) {
        if (sources.stream().anyMatch(this::isZoned)) {
            addZoned(variable);
        }
    }

    /** The same for each column of a result. */
    public void deriveEach(List<? extends Expression> variables, List<TypedExpression> sources) {
        for (int index = 0; index < sources.size(); index++) {
            if (isZoned(sources.get(index))) {
                addZoned(variables.get(index));
            }
        }
    }

    public void addZoned(Expression variable) {
        zonedVariables.add(variable);
    }

    /** Whether PostgreSQL would choose the form with a zone, of a function that takes these times. It prefers that form. */
    public boolean giveZone(List<TypedExpression> times) {
        return areKnown()
                && (times.stream().noneMatch(time -> time.is(Type.Kind.TIMESTAMP))
                        || times.stream().anyMatch(this::isZoned));
    }

    private boolean isZoned(TypedExpression term) {
        return term instanceof TypedExpression.Typed(Expression value) && isZoned(value);
    }

    boolean isZoned(Expression value) {
        if (!areKnown() || !value.type().equals(Type.TIMESTAMP)) {
            return false;
        }
        return switch (value) {
            case Literal _ -> false;
            case Reference _ -> zonedVariables.contains(value);
            case Call call when call.function() == Function.CAST -> false;
            case Call call when call.function() == Function.SHIFT_IN_ZONE -> true;
            case Call call
            when call.function() == Function.DATE_TRUNC
                    && isDate(call.arguments().getLast()) -> true;
            case Call call -> call.arguments().stream().anyMatch(this::isZoned);
        };
    }

    private static boolean isDate(Expression time) {
        return time instanceof Call cast
                && cast.function() == Function.CAST
                && cast.arguments().getFirst().type().equals(Type.DATE);
    }

    /** A truncated date, which is later than midnight if the clocks skipped that. */
    Expression startOfDay(Expression truncated) {
        return skipsMidnights && isZoned(truncated) ? asShown(truncated) : truncated;
    }

    /** One of some values that share a type. If any other has a zone, it gets one too. */
    public Expression unified(Expression value, List<Expression> all) {
        return !isZoned(value) && all.stream().anyMatch(this::isZoned) ? asShown(value) : value;
    }

    /** A cast that the statement asks for must leave a trace, since it takes the zone away. {@link FixedLengths} drops it. */
    Expression withoutZone(Expression value) {
        return isZoned(value) || areKnown() && value.type().equals(Type.TIMESTAMP) && isDate(value)
                ? new Call(Function.CAST, List.of(value), Type.TIMESTAMP)
                : value;
    }

    /** Corrects a sum or a difference, as {@link Arithmetic} has just made it. */
    public Expression count(Expression result) {
        if (!areKnown() || !(result instanceof Call(Function function, List<Expression> operands, Type _))) {
            return result;
        }
        if (function == Function.SHIFT && isZoned(operands.getFirst()) && mayMeetAChange(operands.getLast())) {
            return shift(operands.getFirst(), operands.getLast());
        }
        if (function == Function.ELAPSED
                && operands.getFirst() instanceof Call difference
                && difference.arguments().stream().anyMatch(this::isZoned)) {
            return Intervals.elapsed(microsBetween(
                    difference.arguments().getLast(), difference.arguments().getFirst()));
        }
        return result;
    }

    /** Months and days are added on the clock, so from a midnight they need the zone only if that skips some. */
    public boolean mayMeetAChange(Expression interval) {
        return skipsMidnights
                || !(folder.apply(interval) instanceof Literal(Object value, Type _))
                || value instanceof BigInteger packed && Interval.unpack(packed).micros() != 0;
    }

    public Expression shift(Expression time, Expression interval) {
        return new Call(Function.SHIFT_IN_ZONE, List.of(time, interval, region.orElseThrow()), Type.TIMESTAMP);
    }

    /** Gives a time the zone. One that the clocks skipped becomes what they showed instead. */
    public Expression asShown(Expression time) {
        return shift(time, new Literal(BigInteger.ZERO, Type.INTERVAL));
    }

    Expression microsBetween(Expression from, Expression to) {
        return Intervals.whole(Function.SUBTRACT, inUtc(to), inUtc(from));
    }

    private Expression inUtc(Expression time) {
        return new Call(Function.TO_UTC, List.of(time, region.orElseThrow()), Type.TIMESTAMP);
    }
}
