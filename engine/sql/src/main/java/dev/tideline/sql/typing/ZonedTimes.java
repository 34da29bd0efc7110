package dev.tideline.sql.typing;

import dev.tideline.columns.SqlException;
import dev.tideline.columns.SqlState;
import dev.tideline.columns.Type;
import dev.tideline.columns.text.TimeText;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * Follows the timestamps that would have a time zone in PostgreSQL, such as now(), while one statement is bound. There, a
 * quoted time that meets one is read with its offset, and otherwise without. No type here tells the two apart, so an
 * offset is refused wherever it may meet one, unless it is the session's own, which drivers add to every time.
 */
public final class ZonedTimes {
    private final SessionZone zone;

    /** Whether one is among the operands of the expression that is being bound. */
    private boolean amongOperands;

    /** Whether one has been given to a subquery's output or an aggregate, so that any later column may be one. */
    private boolean amongColumns;

    ZonedTimes(SessionZone zone) {
        this.zone = zone;
    }

    /** Passes on the type that a quoted time takes, unless its offset might count. */
    private record Guard(ZonedTimes times, TypedExpression.Untyped plain) implements Consumer<Type> {
        @Override
        public void accept(Type type) {
            plain.onTyped().accept(type);
            if (type.equals(Type.TIMESTAMP)) {
                times.checkOffset(plain.text());
            }
        }
    }

    void checkOffset(String quoted) {
        if ((amongOperands || amongColumns)
                && !TimeText.withOffset(quoted).map(zone::shows).orElse(true)) {
            throw new SqlException(
                    SqlState.NOT_SUPPORTED,
                    "The offset in '%s' is not supported beside now(), to_timestamp, a truncated date or a series of dates. Write the time in the session's time zone, or cast it to TIMESTAMP to ignore the offset."
                            .formatted(quoted));
        }
    }

    /** Binds an expression that is part of no other. */
    public TypedExpression whole(Supplier<TypedExpression> binding) {
        boolean before = amongOperands;
        amongOperands = false;
        TypedExpression term = binding.get();
        amongColumns |= amongOperands;
        amongOperands = before;
        return term;
    }

    /** Starts on an operand. What it returns is for {@link #leave}. */
    public boolean enter() {
        boolean before = amongOperands;
        amongOperands = false;
        return before;
    }

    /** A timestamp that is made from one with a zone has a zone too. */
    public TypedExpression leave(boolean before, TypedExpression operand) {
        amongOperands = before || amongOperands && operand.is(Type.Kind.TIMESTAMP);
        return operand instanceof TypedExpression.Untyped untyped && untyped.text() != null
                ? new TypedExpression.Untyped(untyped.text(), new Guard(this, untyped))
                : operand;
    }

    /** Says that the call that is being bound gives one. */
    void addZone() {
        amongOperands = true;
    }

    void addZonedColumn() {
        amongColumns = true;
    }

    void dropZone() {
        amongOperands = false;
    }

    /** The term, for where it becomes a plain timestamp whatever is near it. */
    static TypedExpression plain(TypedExpression term) {
        return term instanceof TypedExpression.Untyped untyped && untyped.onTyped() instanceof Guard guard
                ? plain(guard.plain())
                : term;
    }
}
