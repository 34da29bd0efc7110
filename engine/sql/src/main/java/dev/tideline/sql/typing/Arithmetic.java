package dev.tideline.sql.typing;

import dev.tideline.columns.Numerics;
import dev.tideline.columns.SqlException;
import dev.tideline.columns.Type;
import dev.tideline.columns.Type.Kind;
import dev.tideline.plan.Expression;
import dev.tideline.plan.Expression.Call;
import dev.tideline.plan.Expression.Literal;
import dev.tideline.plan.Function;
import java.math.BigDecimal;
import java.util.List;
import java.util.Locale;

/** The types of + - * / and %. */
public final class Arithmetic {
    private Arithmetic() {}

    public static TypedExpression apply(Function function, TypedExpression left, TypedExpression right) {
        boolean additive = function == Function.ADD || function == Function.SUBTRACT;
        if (left.is(Kind.TIME) || right.is(Kind.TIME)) {
            return apply(function, Intervals.insteadOfTime(left), Intervals.insteadOfTime(right));
        }
        if (Intervals.is(left) || Intervals.is(right)) {
            return Intervals.apply(function, left, right);
        }
        if (additive && (isTime(left) || isTime(right))) {
            return function == Function.ADD && !isTime(left)
                    ? onTime(function, right, left)
                    : onTime(function, left, right);
        }
        Expression first = Coercions.typed(
                left, right instanceof TypedExpression.Typed ? right.value().type() : Type.INTEGER);
        Expression second = Coercions.typed(right, first.type());
        Type type = Types.common(first.type(), second.type())
                .filter(Types::isNumber)
                .orElseThrow(() -> undefined(function, left, right));
        if (type.equals(Type.REAL)) {
            return onReals(function, first, second);
        }
        if (type.isDecimal()) {
            return TypedExpression.of(
                    new Call(function, List.of(first, second), decimalResult(function, first, second)));
        }
        return TypedExpression.of(
                new Call(function, List.of(Coercions.cast(first, type), Coercions.cast(second, type)), type));
    }

    /** Unary minus or plus. */
    public static TypedExpression sign(boolean negative, TypedExpression operand) {
        if (Intervals.is(operand)) {
            return negative ? operand.map(Intervals::negate) : operand;
        }
        if (operand.is(Kind.REAL)) {
            return Coercions.throughDouble(operand, value -> sign(negative, value));
        }
        Expression value = Coercions.typed(operand, Type.INTEGER);
        if (!Types.isNumber(value.type())) {
            throw Coercions.undefined(negative ? "operator -" : "operator +", List.of(operand));
        }
        return TypedExpression.of(negative ? new Call(Function.NEGATE, List.of(value), value.type()) : value);
    }

    /** A double holds enough digits that rounding its result again gives the right REAL. Any other operand makes the result a double. */
    private static TypedExpression onReals(Function function, Expression first, Expression second) {
        if (function == Function.MODULO) {
            throw undefined(function, TypedExpression.of(first), TypedExpression.of(second));
        }
        Expression result = new Call(
                function,
                List.of(Coercions.cast(first, Type.DOUBLE), Coercions.cast(second, Type.DOUBLE)),
                Type.DOUBLE);
        return TypedExpression.of(first.type().equals(second.type()) ? Coercions.cast(result, Type.REAL) : result);
    }

    public static boolean isTime(TypedExpression term) {
        return term instanceof TypedExpression.Typed(Expression value)
                && value.type().isTime();
    }

    private static TypedExpression onTime(Function function, TypedExpression time, TypedExpression other) {
        if (function == Function.SUBTRACT && (isTime(other) || other instanceof TypedExpression.Untyped)) {
            List<Expression> both =
                    Coercions.tryToUnify(List.of(time, other)).orElseThrow(() -> undefined(function, time, other));
            return both.getFirst().type().equals(Type.DATE)
                    ? TypedExpression.of(new Call(function, both, Type.INTEGER))
                    : TypedExpression.of(Intervals.elapsed(new Call(function, both, Type.BIGINT)));
        }
        if (!time.is(Kind.DATE) && other instanceof TypedExpression.Untyped) {
            return Intervals.apply(function, time, other);
        }
        Expression days = Coercions.typed(other, Type.INTEGER);
        if (!time.is(Kind.DATE) || !days.type().isInteger()) {
            throw undefined(function, time, other);
        }
        return TypedExpression.of(new Call(function, List.of(time.value(), days), Type.DATE));
    }

    private static Type decimalResult(Function function, Expression left, Expression right) {
        int leftWhole = wholeDigits(left);
        int rightWhole = wholeDigits(right);
        int scale = Math.max(left.type().scale(), right.type().scale());
        return switch (function) {
            case MULTIPLY -> product(leftWhole + rightWhole, left.type(), right.type());
            case DIVIDE -> Type.numeric(Math.max(Numerics.QUOTIENT_SCALE, scale));
            case MODULO ->
                left.type().isNumeric() || right.type().isNumeric()
                        ? Type.numeric(scale)
                        : Types.decimal(Math.min(leftWhole, rightWhole), scale);
            default -> Types.exact(Math.max(leftWhole, rightWhole) + 1, scale);
        };
    }

    /** A NUMERIC keeps all its digits anyway, so it is printed with no more zeros than a quotient or its factors. */
    private static Type product(int wholeDigits, Type left, Type right) {
        Type type = Types.exact(wholeDigits, left.scale() + right.scale());
        int mostPadding = Math.max(Numerics.QUOTIENT_SCALE, Math.max(left.scale(), right.scale()));
        return type.isNumeric() ? Type.numeric(Math.min(type.scale(), mostPadding)) : type;
    }

    /** A small literal keeps a result narrow, and so in a long. */
    static int wholeDigits(Expression operand) {
        return operand instanceof Literal(Long value, Type type) && type.isInteger()
                ? BigDecimal.valueOf(value).precision()
                : operand.type().wholeDigits();
    }

    static SqlException undefined(Function function, TypedExpression left, TypedExpression right) {
        return Coercions.undefined("operator " + function.name().toLowerCase(Locale.ROOT), List.of(left, right));
    }
}
