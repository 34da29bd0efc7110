package dev.tideline.sql.typing;

import dev.tideline.columns.Type;
import dev.tideline.plan.Expression;
import dev.tideline.plan.Expression.Call;
import dev.tideline.plan.Expression.Literal;
import dev.tideline.plan.Function;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.function.UnaryOperator;

/** The types of powers, roots and logarithms. As in PostgreSQL, those of decimals are decimals, and integers alone are doubles. */
record Powers(UnaryOperator<Expression> folder) {
    private static final Set<String> NAMES = Set.of("power", "pow", "sqrt", "ln", "log", "log10");

    /** Each use of an operand is computed afresh, so this bounds the work. */
    private static final int MOST_FACTORS = 8;

    /** No decimal's logarithm reaches 100. */
    private static final int LOGARITHM_DIGITS = 2;

    static boolean has(String name) {
        return NAMES.contains(name);
    }

    TypedExpression call(String name, List<TypedExpression> arguments) {
        boolean exact = arguments.stream()
                .allMatch(term ->
                        !(term instanceof TypedExpression.Typed(Expression value)) || Types.isExact(value.type()));
        String plainName = name.equals("pow") ? "power" : name.equals("log") ? "log10" : name;
        if (name.equals("log") && arguments.size() == 2) {
            return exact
                    ? decimal(Function.LOG, exact(arguments), Type.MAX_PRECISION)
                    : Arithmetic.apply(
                            Function.DIVIDE,
                            Signatures.call("log10", arguments.getLast()),
                            Signatures.call("log10", arguments.getFirst()));
        }
        if (!exact
                || arguments.stream().noneMatch(term -> term.is(Type.Kind.DECIMAL))
                || arguments.size() != (plainName.equals("power") ? 2 : 1)) {
            return Signatures.call(plainName, arguments);
        }
        List<Expression> values = exact(arguments);
        return switch (plainName) {
            case "power" -> power(values.getFirst(), values.getLast());
            case "sqrt" ->
                decimal(Function.SQRT, values, values.getFirst().type().wholeDigits() / 2 + 1);
            default -> decimal(name.equals("ln") ? Function.LN : Function.LOG10, values, LOGARITHM_DIGITS);
        };
    }

    private TypedExpression power(Expression base, Expression exponent) {
        if (folder.apply(exponent) instanceof Literal(Long factors, Type type)
                && type.isInteger()
                && factors > 0
                && factors <= MOST_FACTORS) {
            return Collections.nCopies(factors.intValue(), TypedExpression.of(base)).stream()
                    .reduce((left, right) -> Arithmetic.apply(Function.MULTIPLY, left, right))
                    .orElseThrow();
        }
        List<Expression> operands = List.of(base, exponent);
        TypedExpression rough = Signatures.call("power", TypedExpression.of(base), TypedExpression.of(exponent));
        if (!(folder.apply(rough.value()) instanceof Literal(Double value, Type _)) || value == 0) {
            return decimal(Function.POWER, operands, Type.MAX_PRECISION);
        }
        // A constant gets the room that it needs. Beyond any decimal it is a double, as a literal would be.
        int wholeDigits = (int) Math.floor(Math.log10(Math.abs(value)) + 1e-9) + 1;
        int scale = Math.max(scale(operands), wholeDigits < -3 ? Arithmetic.QUOTIENT_SCALE - wholeDigits : 0);
        if (wholeDigits > Type.MAX_PRECISION || scale > Type.MAX_PRECISION) {
            return rough;
        }
        Type type = Types.decimal(Math.max(0, wholeDigits), Math.min(scale, Type.MAX_PRECISION - wholeDigits));
        return TypedExpression.of(new Call(Function.POWER, operands, type));
    }

    private static TypedExpression decimal(Function function, List<Expression> operands, int wholeDigits) {
        int scale = Math.min(scale(operands), Math.max(Arithmetic.QUOTIENT_SCALE, Type.MAX_PRECISION - wholeDigits));
        return TypedExpression.of(new Call(function, operands, Types.decimal(wholeDigits, scale)));
    }

    private static int scale(List<Expression> operands) {
        return operands.stream().mapToInt(Arithmetic::firmScale).reduce(Arithmetic.QUOTIENT_SCALE, Math::max);
    }

    private static List<Expression> exact(List<TypedExpression> arguments) {
        return arguments.stream()
                .map(term -> Coercions.typed(term, Type.decimal(1, 0)))
                .toList();
    }
}
