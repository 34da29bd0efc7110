package dev.tideline.sql.typing;

import dev.tideline.columns.Type;
import dev.tideline.plan.Expression;
import dev.tideline.plan.Expression.Call;
import dev.tideline.plan.Function;
import java.util.List;

/**
 * {@code fixed_decimal(a, '/', b)} is arithmetic that rounds to a DECIMAL where an operator would give a NUMERIC, and
 * {@code fixed_decimal(a)} rounds a NUMERIC so. Views from before NUMERIC are translated into these.
 */
public final class FixedDecimals {
    public static final String NAME = "fixed_decimal";

    private static final int QUOTIENT_SCALE = 20;
    private static final int MEAN_SCALE = 18;

    private FixedDecimals() {}

    static TypedExpression call(List<TypedExpression> arguments) {
        if (arguments.size() == 1) {
            return rounded(arguments.getFirst());
        }
        if (arguments.size() != 3 || !(arguments.get(1) instanceof TypedExpression.Untyped operator)) {
            throw Coercions.undefined(NAME, arguments);
        }
        Function function = switch (operator.text()) {
            case "+" -> Function.ADD;
            case "-" -> Function.SUBTRACT;
            case "*" -> Function.MULTIPLY;
            case "/" -> Function.DIVIDE;
            case null, default -> throw Coercions.undefined(NAME, arguments);
        };
        TypedExpression result =
                Arithmetic.apply(function, rounded(arguments.getFirst()), rounded(arguments.getLast()));
        return result.value() instanceof Call call && call.type().isDecimal()
                ? TypedExpression.of(new Call(function, call.arguments(), resultOf(call)))
                : result;
    }

    /** The type of an average, a variance or a deviation, by the first letters of its name. */
    public static Type ofMean(String function, Type argument) {
        Type exact = fixed(argument);
        boolean isSquare = function.startsWith("var");
        int wholeDigits = (isSquare ? 2 : 1) * exact.wholeDigits() + (function.equals("avg") ? 0 : 1);
        int wantedScale = isSquare ? Math.min(2 * exact.scale(), Type.MAX_PRECISION - wholeDigits) : 0;
        return Types.decimal(Math.max(1, wholeDigits), Math.max(Math.max(MEAN_SCALE, exact.scale()), wantedScale));
    }

    private static TypedExpression rounded(TypedExpression term) {
        return term instanceof TypedExpression.Typed(Expression value)
                ? TypedExpression.of(Coercions.cast(value, fixed(value.type())))
                : term;
    }

    private static Type fixed(Type type) {
        return type.isNumeric()
                ? Type.decimal(Type.MAX_PRECISION, Math.clamp(type.scale(), Types.SAFE_SCALE, Type.MAX_PRECISION))
                : type;
    }

    private static Type resultOf(Call call) {
        Expression left = call.arguments().getFirst();
        Expression right = call.arguments().getLast();
        int leftWhole = Arithmetic.wholeDigits(left);
        int rightWhole = Arithmetic.wholeDigits(right);
        int scale = Math.max(left.type().scale(), right.type().scale());
        return switch (call.function()) {
            case MULTIPLY ->
                fit(leftWhole + rightWhole, left.type().scale() + right.type().scale());
            case DIVIDE -> fit(leftWhole + right.type().scale(), Math.max(scale, QUOTIENT_SCALE));
            default -> fit(Math.max(leftWhole, rightWhole) + 1, scale);
        };
    }

    private static Type fit(int wholeDigits, int scale) {
        return Types.decimal(
                wholeDigits, Math.min(scale, Math.max(Type.MAX_PRECISION - wholeDigits, Types.SAFE_SCALE)));
    }
}
