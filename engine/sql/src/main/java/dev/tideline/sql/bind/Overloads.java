package dev.tideline.sql.bind;

import dev.tideline.columns.SqlException;
import dev.tideline.columns.SqlState;
import dev.tideline.columns.Type;
import dev.tideline.sql.tree.ExpressionNode;
import dev.tideline.sql.tree.ExpressionNode.FunctionCall;
import dev.tideline.sql.tree.ExpressionNode.NamedArgument;
import dev.tideline.sql.typing.Coercions;
import dev.tideline.sql.typing.TypedExpression;
import dev.tideline.sql.typing.Types;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.stream.IntStream;

/**
 * Chooses among the users' functions of one name, by PostgreSQL's rules. Each is scored by itself, so the winner also wins
 * among fewer, and a view needs to remember only those that it chose.
 */
final class Overloads {
    /**
     * A function that suits a call.
     *
     * @param places for each argument, the position of its parameter
     */
    record Choice(SqlFunction function, List<Integer> places) {
        Type typeFor(int argument) {
            return function.head().parameters().get(places.get(argument)).type();
        }
    }

    private static final Set<Type> PREFERRED = Set.of(Type.DOUBLE, Type.TIMESTAMPTZ, Type.TEXT);

    private Overloads() {}

    static Choice choose(FunctionCall call, List<TypedExpression> arguments, List<SqlFunction> functions) {
        Comparator<Choice> byFit = Comparator.<Choice>comparingLong(
                        choice -> count(choice, arguments, Overloads::isExact))
                .thenComparingLong(choice -> count(
                        choice,
                        arguments,
                        (term, type) -> term instanceof TypedExpression.Typed
                                && !isExact(term, type)
                                && PREFERRED.contains(type)))
                .thenComparingLong(choice -> count(
                        choice,
                        arguments,
                        (term, type) -> term instanceof TypedExpression.Untyped && type.equals(Type.TEXT)))
                .thenComparingLong(choice -> count(
                        choice,
                        arguments,
                        (term, type) -> term instanceof TypedExpression.Untyped && PREFERRED.contains(type)));
        List<Choice> bestFirst = functions.stream()
                .flatMap(function -> placed(call, function).stream())
                .filter(choice -> count(choice, arguments, Overloads::suits) == arguments.size())
                .sorted(byFit.reversed())
                .toList();
        if (bestFirst.isEmpty()) {
            throw Coercions.undefined("function " + call.written(), arguments);
        }
        if (bestFirst.size() > 1 && byFit.compare(bestFirst.get(0), bestFirst.get(1)) == 0) {
            throw new SqlException(
                    SqlState.AMBIGUOUS_FUNCTION,
                    "The call suits both %s and %s. An explicit cast may help."
                            .formatted(
                                    bestFirst.get(0).function().key(),
                                    bestFirst.get(1).function().key()));
        }
        return bestFirst.getFirst();
    }

    static boolean isExact(TypedExpression term, Type type) {
        return term instanceof TypedExpression.Typed
                && term.value().type().postgres().oid() == type.postgres().oid();
    }

    private static boolean suits(TypedExpression term, Type type) {
        return term instanceof TypedExpression.Untyped
                || Types.common(term.value().type(), type)
                        .filter(common ->
                                common.postgres().oid() == type.postgres().oid())
                        .isPresent();
    }

    private static long count(Choice choice, List<TypedExpression> arguments, BiPredicate<TypedExpression, Type> test) {
        return IntStream.range(0, arguments.size())
                .filter(at -> test.test(arguments.get(at), choice.typeFor(at)))
                .count();
    }

    /** Empty unless each parameter gets one argument, or has a default. */
    private static Optional<Choice> placed(FunctionCall call, SqlFunction function) {
        List<SqlFunction.Parameter> parameters = function.head().parameters();
        List<String> names =
                parameters.stream().map(SqlFunction.Parameter::name).toList();
        List<Integer> places = new ArrayList<>();
        boolean anyNamed = false;
        for (ExpressionNode argument : call.arguments()) {
            if (anyNamed && !(argument instanceof NamedArgument)) {
                throw Syntax.syntaxError("positional argument cannot follow named argument");
            }
            anyNamed = argument instanceof NamedArgument;
            int place = argument instanceof NamedArgument named ? names.indexOf(named.name()) : places.size();
            if (place < 0 || place >= parameters.size() || places.contains(place)) {
                return Optional.empty();
            }
            places.add(place);
        }
        return IntStream.range(0, parameters.size())
                        .allMatch(place -> places.contains(place)
                                || parameters.get(place).otherwise().isPresent())
                ? Optional.of(new Choice(function, places))
                : Optional.empty();
    }
}
