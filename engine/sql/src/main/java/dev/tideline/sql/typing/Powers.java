package dev.tideline.sql.typing;

import dev.tideline.columns.Type;
import dev.tideline.plan.Expression;
import dev.tideline.plan.Expression.Call;
import dev.tideline.plan.Expression.Literal;
import dev.tideline.plan.Function;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.function.UnaryOperator;

/** The types of powers, roots and logarithms. As in PostgreSQL, those of decimals are decimals, and integers alone are doubles. */
record Powers(UnaryOperator<Expression> folder) {
    private static final Set<String> NAMES = Set.of("power", "pow", "sqrt", "exp", "ln", "log", "log10");

    /** Each use of an operand is computed afresh, so this bounds the work. */
    private static final int MOST_FACTORS = 8;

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
                    ? numeric(Function.LOG, exact(arguments))
                    : Arithmetic.apply(
                            Function.DIVIDE,
                            Signatures.call("log10", arguments.getLast()),
                            Signatures.call("log10", arguments.getFirst()));
        }
        if (!exact
                || arguments.stream().noneMatch(TypedExpression::isDecimal)
                || arguments.size() != (plainName.equals("power") ? 2 : 1)) {
            return Signatures.call(plainName, arguments);
        }
        List<Expression> values = exact(arguments);
        return plainName.equals("power")
                ? power(values)
                : numeric(Function.valueOf(plainName.toUpperCase(Locale.ROOT)), values);
    }

    /** A small power of a short decimal is a product, which is exact and much faster. */
    private TypedExpression power(List<Expression> operands) {
        Type base = operands.getFirst().type();
        if (folder.apply(operands.getLast()) instanceof Literal(Long factors, Type type)
                && type.isInteger()
                && factors > 0
                && factors <= MOST_FACTORS
                && factors * (base.wholeDigits() + base.scale()) <= Type.MAX_PRECISION) {
            return Collections.nCopies(factors.intValue(), TypedExpression.of(operands.getFirst())).stream()
                    .reduce((left, right) -> Arithmetic.apply(Function.MULTIPLY, left, right))
                    .orElseThrow();
        }
        return numeric(Function.POWER, operands);
    }

    private static TypedExpression numeric(Function function, List<Expression> operands) {
        int scale = Math.max(
                operands.getFirst().type().scale(), operands.getLast().type().scale());
        return TypedExpression.of(new Call(function, operands, Type.numeric(scale)));
    }

    private static List<Expression> exact(List<TypedExpression> arguments) {
        return arguments.stream()
                .map(term -> Coercions.typed(term, Type.decimal(1, 0)))
                .toList();
    }
}
