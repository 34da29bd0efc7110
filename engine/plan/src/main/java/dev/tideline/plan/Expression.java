package dev.tideline.plan;

import dev.tideline.columns.Type;
import java.util.List;

/** A deterministic scalar expression over one row. Every conversion is an explicit CAST. */
public sealed interface Expression {
    Literal TRUE = new Literal(1L, Type.BOOLEAN);
    Literal FALSE = new Literal(0L, Type.BOOLEAN);

    Type type();

    record Reference(int column, Type type) implements Expression {}

    /** A constant, boxed as {@link Type.Layout} describes, or null. */
    record Literal(Object value, Type type) implements Expression {}

    record Call(Function function, List<Expression> arguments, Type type) implements Expression {}
}
