package dev.tideline.sql.bind;

import dev.tideline.algebra.AggregateFunction;
import dev.tideline.algebra.AggregateFunction.BuiltIn;
import dev.tideline.columns.SqlException;
import dev.tideline.columns.SqlState;
import dev.tideline.columns.Type;
import dev.tideline.plan.Expression;
import dev.tideline.plan.Expression.Call;
import dev.tideline.plan.Function;
import dev.tideline.sql.typing.Coercions;
import dev.tideline.sql.typing.TypedExpression;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/**
 * A sum of BIGINTs was once a BIGINT, so a view from then may give one to what takes only integers, as in
 * {@code sum(n) & 7}. No view that is made today can: its text would be refused.
 */
final class OldViews {
    private static final Set<Function> ARITHMETIC = Set.of(
            Function.ADD,
            Function.SUBTRACT,
            Function.MULTIPLY,
            Function.DIVIDE,
            Function.MODULO,
            Function.NEGATE,
            Function.ABS);

    private OldViews() {}

    /** Calls a function or an operator. In a view, one that takes no decimals gets whole ones as BIGINTs. */
    static TypedExpression call(Binding binding, String name, List<TypedExpression> arguments) {
        if (!binding.lookups().isInView()) {
            return binding.library().call(name, arguments);
        }
        return unlessRefused(binding, name, arguments).orElseGet(() -> withIntegers(binding, name, arguments));
    }

    /** An argument that is taken as it is may always have been a decimal, and keeps its fraction. */
    private static TypedExpression withIntegers(Binding binding, String name, List<TypedExpression> written) {
        List<TypedExpression> arguments =
                new ArrayList<>(written.stream().map(OldViews::asItWas).toList());
        for (int i = 0; i < arguments.size(); i++) {
            TypedExpression integer = arguments.set(i, written.get(i));
            if (unlessRefused(binding, name, arguments).isEmpty()) {
                arguments.set(i, integer);
            }
        }
        return binding.library().call(name, arguments);
    }

    private static Optional<TypedExpression> unlessRefused(
            Binding binding, String name, List<TypedExpression> arguments) {
        try {
            return Optional.of(binding.library().call(name, List.copyOf(arguments)));
        } catch (SqlException error) {
            if (error.state() != SqlState.UNDEFINED_FUNCTION && error.state() != SqlState.NOT_SUPPORTED) {
                throw error;
            }
            return Optional.empty();
        }
    }

    /** Likewise, the argument of an aggregate. */
    static Expression argument(Binding binding, AggregateFunction function, TypedExpression argument) {
        boolean takesOnlyIntegers = function == BuiltIn.BIT_AND || function == BuiltIn.BIT_OR;
        return (takesOnlyIntegers && binding.lookups().isInView() ? asItWas(argument) : argument).value();
    }

    private static TypedExpression asItWas(TypedExpression argument) {
        return argument instanceof TypedExpression.Typed(Expression value)
                ? asInteger(value).map(TypedExpression::of).orElse(argument)
                : argument;
    }

    /** Each quotient dropped its fraction, so to round the result once would not do. */
    private static Optional<Expression> asInteger(Expression value) {
        if (!value.type().isDecimal()) {
            return Optional.of(value).filter(_ -> value.type().isInteger());
        }
        if (value.type().scale() == 0) {
            return Optional.of(Coercions.cast(value, Type.BIGINT));
        }
        if (!(value instanceof Call call && ARITHMETIC.contains(call.function()))) {
            return Optional.empty();
        }
        List<Expression> operands = call.arguments().stream()
                .flatMap(operand -> asInteger(operand).stream())
                .map(operand -> Coercions.cast(operand, Type.BIGINT))
                .toList();
        return operands.size() == call.arguments().size()
                ? Optional.of(new Call(call.function(), operands, Type.BIGINT))
                : Optional.empty();
    }
}
