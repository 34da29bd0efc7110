package dev.tideline.plan;

import dev.tideline.columns.Cancellation;
import dev.tideline.columns.Numerics;
import dev.tideline.columns.Type;
import java.util.List;

/** A deterministic scalar expression over one row. Every conversion is an explicit CAST. */
public sealed interface Expression {
    Literal TRUE = new Literal(1L, Type.BOOLEAN);
    Literal FALSE = new Literal(0L, Type.BOOLEAN);

    Type type();

    record Reference(int column, Type type) implements Expression {}

    /** A constant, boxed as {@link Type.Layout} describes, or null. */
    record Literal(Object value, Type type) implements Expression {
        /** The sign of a finite number, or NaN for anything else. */
        public double sign() {
            if (value instanceof String packed && type.isNumeric()) {
                return Numerics.unpack(packed).signum();
            }
            return value instanceof Number number && Double.isFinite(number.doubleValue())
                    ? Math.signum(number.doubleValue())
                    : Double.NaN;
        }
    }

    record Call(Function function, List<Expression> arguments, Type type) implements Expression {
        /** Arguments may be shared, so a walk can take exponential time. Every walk comes through here. */
        @Override
        public List<Expression> arguments() {
            Cancellation.check();
            return arguments;
        }

        @Override
        public boolean equals(Object other) {
            return this == other
                    || other instanceof Call call
                            && function == call.function
                            && type.equals(call.type)
                            && arguments().equals(call.arguments);
        }

        @Override
        public int hashCode() {
            return 31 * (31 * function.hashCode() + arguments().hashCode()) + type.hashCode();
        }
    }
}
