package dev.tideline.sql.typing;

import dev.tideline.columns.PaddedTextType;
import dev.tideline.columns.Type;
import dev.tideline.columns.text.ValueText;
import dev.tideline.plan.Expression;
import dev.tideline.plan.Expression.Literal;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;

/** What an expression in a query stands for.  */
public sealed interface TypedExpression {
    record Typed(Expression expression) implements TypedExpression {}

    /**
     * A quoted literal, a NULL or a parameter, which takes the type that its surroundings ask for.
     *
     * @param onTyped told which type that was
     * @param isParameter whether it came with this run, and so is read in the session's zone
     */
    record Untyped(String text, Consumer<Type> onTyped, boolean isParameter) implements TypedExpression {
        public Untyped(String text) {
            this(text, _ -> {}, false);
        }

        /** A decimal keeps all its digits, whatever the scale asked for, and the elements of an array of CHAR their spaces. */
        public Literal as(Type wanted) {
            Type type = wanted.isArray() && wanted.element().kind() == Type.Kind.BPCHAR
                    ? Type.arrayOf(PaddedTextType.MIXED)
                    : wanted;
            onTyped.accept(type);
            if (text != null && type.isDecimal()) {
                return Literals.decimal(text);
            }
            if (text != null && type.element().isDecimal()) {
                return Literals.decimals(text);
            }
            return new Literal(
                    text == null ? null : ValueText.parse(type, text, SessionZone.forText(type, isParameter)), type);
        }
    }

    static TypedExpression of(Expression expression) {
        return new Typed(expression);
    }

    /** The term as a value, where nothing asks for a type. */
    default Expression value() {
        return switch (this) {
            case Typed typed -> typed.expression();
            case Untyped untyped -> untyped.as(Type.TEXT);
        };
    }

    /** Gives a parameter that has no type the one that PostgreSQL would. Any other term is left as it is. */
    default TypedExpression parameterAs(Type type) {
        return this instanceof Untyped untyped && untyped.isParameter() ? of(untyped.as(type)) : this;
    }

    default boolean is(Type.Kind kind) {
        return this instanceof Typed typed && typed.expression().type().kind() == kind;
    }

    default boolean isDecimal() {
        return is(Type.Kind.DECIMAL) || is(Type.Kind.NUMERIC);
    }

    default TypedExpression map(UnaryOperator<Expression> change) {
        return switch (this) {
            case Typed typed -> new Typed(change.apply(typed.expression()));
            case Untyped _ -> this;
        };
    }

    default String typeName() {
        return switch (this) {
            case Typed typed -> typed.expression().type().toString();
            case Untyped _ -> "unknown";
        };
    }
}
