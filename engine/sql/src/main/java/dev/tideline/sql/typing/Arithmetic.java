package dev.tideline.sql.typing;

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
    /** Quotients have the digits of averages, so that one ratio is one value however it is written. */
    static final int QUOTIENT_SCALE = 18;

    /** No count of rows comes near a power of ten beyond this, so no average is compared with such a quotient. */
    private static final int MOST_USUAL_SHIFT = 12;

    private static final int TINY_DIGITS = 10;

    /** All 36 digits would come from rounding, and would leave two before the point for whatever is added to them. */
    private static final int PRODUCT_OF_QUOTIENTS_SCALE = 22;

    private Arithmetic() {}

    public static TypedExpression apply(Function function, TypedExpression left, TypedExpression right) {
        boolean additive = function == Function.ADD || function == Function.SUBTRACT;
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
        if (type.kind() == Kind.DECIMAL) {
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

    static boolean isTime(TypedExpression term) {
        return term.is(Kind.DATE) || term.is(Kind.TIMESTAMP);
    }

    private static TypedExpression onTime(Function function, TypedExpression time, TypedExpression other) {
        if (function == Function.SUBTRACT && (isTime(other) || other instanceof TypedExpression.Untyped)) {
            List<Expression> both =
                    Coercions.tryToUnify(List.of(time, other)).orElseThrow(() -> undefined(function, time, other));
            return both.getFirst().type().equals(Type.DATE)
                    ? TypedExpression.of(new Call(function, both, Type.INTEGER))
                    : TypedExpression.of(Intervals.elapsed(new Call(function, both, Type.BIGINT)));
        }
        if (time.is(Kind.TIMESTAMP) && other instanceof TypedExpression.Untyped) {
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
            case MULTIPLY -> product(left, right);
            case DIVIDE -> quotient(left, right);
            case MODULO -> Types.decimal(Math.min(leftWhole, rightWhole), scale);
            default -> fit(Math.max(leftWhole, rightWhole) + 1, scale, Math.max(firmScale(left), firmScale(right)));
        };
    }

    private static Type product(Expression left, Expression right) {
        int scale = left.type().scale() + right.type().scale();
        int needed = scale - trailingZeros(left) - trailingZeros(right);
        if (Math.min(left.type().scale(), right.type().scale()) >= QUOTIENT_SCALE
                && !(left instanceof Literal || right instanceof Literal)) {
            int longer = Math.max(left.type().scale(), right.type().scale());
            scale = Math.max(longer, PRODUCT_OF_QUOTIENTS_SCALE);
        }
        int least = needed <= QUOTIENT_SCALE ? Math.max(needed, Types.SAFE_SCALE) : Types.SAFE_SCALE;
        return fit(wholeDigits(left) + wholeDigits(right), scale, least);
    }

    private static Type quotient(Expression dividend, Expression divisor) {
        int whole = wholeDigits(dividend) + divisor.type().scale();
        int scale = Math.max(
                QUOTIENT_SCALE, Math.max(dividend.type().scale(), divisor.type().scale()));
        int shift = magnitude(divisor) - Math.min(0, magnitude(dividend));
        if (shift > MOST_USUAL_SHIFT) {
            // Its constants show that it is tiny, so its digits start further from the point.
            whole = divisor instanceof Literal ? Math.max(0, wholeDigits(dividend) - magnitude(divisor)) : whole;
            scale = Math.max(scale, shift + TINY_DIGITS);
        }
        return fit(whole, scale, QUOTIENT_SCALE);
    }

    /** The power of ten of a constant's first digit. Zero for anything else. */
    private static int magnitude(Expression operand) {
        return operand instanceof Literal(Number unscaled, Type type) && unscaled.doubleValue() != 0
                ? new BigDecimal(unscaled.toString()).precision() - 1 - type.scale()
                : 0;
    }

    /** Makes room for the whole digits by giving up some after the point, but keeps the least scale. */
    private static Type fit(int wholeDigits, int scale, int leastScale) {
        return Types.decimal(wholeDigits, Math.min(scale, Math.max(Type.MAX_PRECISION - wholeDigits, leastScale)));
    }

    /**
     * The digits after the point that a sum must keep. That is all of them, except in a product of quotients or averages,
     * whose further digits come from rounding and would leave no room before the point.
     */
    static int firmScale(Expression operand) {
        int scale = operand.type().scale();
        if (scale <= QUOTIENT_SCALE || !(operand instanceof Call call)) {
            return scale;
        }
        boolean chooses = call.function() == Function.CASE || call.function() == Function.COALESCE;
        int inherited = call.arguments().stream()
                .mapToInt(argument -> firmScale(chooses ? beforeWidening(argument) : argument))
                .max()
                .orElse(0);
        return switch (call.function()) {
            case DIVIDE, POWER, SQRT, LN, LOG10, LOG, CASE, COALESCE -> Math.clamp(inherited, QUOTIENT_SCALE, scale);
            case ADD, SUBTRACT, MULTIPLY, NEGATE, ABS ->
                inherited >= QUOTIENT_SCALE ? Math.min(inherited, scale) : scale;
            default -> scale;
        };
    }

    /** A branch gains only zeros when it takes the type of the others. */
    private static Expression beforeWidening(Expression branch) {
        return switch (branch) {
            case Literal(Object value, Type _) when value == null -> Literals.UNKNOWN;
            case Call(Function function, List<Expression> arguments, Type _)
            when function == Function.CAST && Types.isExact(arguments.getFirst().type()) -> arguments.getFirst();
            default -> branch;
        };
    }

    /** Multiplying by 100.0 takes three digits fewer after the point than the scales say. */
    private static int trailingZeros(Expression factor) {
        return factor instanceof Literal(Long unscaled, Type _)
                ? -BigDecimal.valueOf(unscaled).stripTrailingZeros().scale()
                : 0;
    }

    /** A small literal keeps a result narrow, and so in a long. */
    private static int wholeDigits(Expression operand) {
        return operand instanceof Literal(Long value, Type type) && type.isInteger()
                ? BigDecimal.valueOf(value).precision()
                : operand.type().wholeDigits();
    }

    static SqlException undefined(Function function, TypedExpression left, TypedExpression right) {
        return Coercions.undefined("operator " + function.name().toLowerCase(Locale.ROOT), List.of(left, right));
    }
}
