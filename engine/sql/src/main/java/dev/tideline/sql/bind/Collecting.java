package dev.tideline.sql.bind;

import dev.tideline.algebra.AggregateFunction.BuiltIn;
import dev.tideline.columns.SqlException;
import dev.tideline.columns.SqlState;
import dev.tideline.columns.Type;
import dev.tideline.plan.Expression;
import dev.tideline.plan.Expression.Call;
import dev.tideline.plan.Expression.Literal;
import dev.tideline.plan.Function;
import dev.tideline.sql.tree.ExpressionNode.FunctionCall;
import dev.tideline.sql.typing.ArrayTerms;
import dev.tideline.sql.typing.Coercions;
import dev.tideline.sql.typing.Literals;
import dev.tideline.sql.typing.TypedExpression;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/**
 * {@code array_agg}, and the aggregates that make JSON. Joining arrays is joining what they are packed into, so each is a
 * {@code string_agg} of arrays of one element, and has the laws that are proved of that.
 */
final class Collecting {
    private static final Set<String> NAMES =
            Set.of("array_agg", "json_agg", "jsonb_agg", "json_object_agg", "jsonb_object_agg");

    private Collecting() {}

    static boolean has(String name) {
        return NAMES.contains(name);
    }

    static boolean takesRows(String name) {
        return name.equals("json_agg") || name.equals("jsonb_agg");
    }

    /** Empty if it is another aggregate. */
    static Optional<Compound> read(
            FunctionCall call, Scope scope, SubqueryGuard guard, List<WindowStep.Key> windowOrder) {
        String name = call.name();
        if (!has(name) || !call.withinGroup().isEmpty()) {
            return Optional.empty();
        }
        boolean makesObject = name.contains("object");
        if (call.arguments().size() != (makesObject ? 2 : 1)) {
            throw new SqlException(
                    SqlState.UNDEFINED_FUNCTION, "%s takes %d argument(s)".formatted(name, makesObject ? 2 : 1));
        }
        ExpressionBinder binder = new ExpressionBinder(scope, guard);
        Type json = name.startsWith("jsonb") ? Type.JSONB : Type.JSON;
        Optional<Expression> row = takesRows(name)
                ? WholeRows.asJson(call.arguments().getFirst(), json, scope, binder::term)
                : Optional.empty();
        List<TypedExpression> arguments = row.map(whole -> List.of(TypedExpression.of(whole)))
                .orElseGet(() -> call.arguments().stream().map(binder::term).toList());
        Expression order = StringAggregate.order(
                call,
                scope,
                windowOrder,
                arguments.stream().map(TypedExpression::value).toList());
        if (name.equals("array_agg")) {
            return Optional.of(new Compound(List.of(collect(arguments.getFirst(), order, call)), List::getFirst));
        }
        // A JSON has no equality, but DISTINCT has put the arguments' keys into the order, so its text will do.
        String prefix = name.substring(0, name.indexOf('_'));
        TypedExpression part = scope.binding()
                .library()
                .call(makesObject ? prefix + "_build_object" : "to_" + prefix, arguments)
                .map(value -> json.equals(Type.JSON) ? Coercions.cast(value, Type.TEXT) : value);
        String separator =
                !makesObject && (row.isPresent() || arguments.getFirst().is(Type.Kind.ARRAY)) ? ", \n " : ", ";
        Function finish = makesObject ? Function.JSON_MERGE : Function.JSON_LIST;
        return Optional.of(new Compound(
                List.of(collect(part, order, call)),
                results -> new Call(finish, List.of(results.getFirst(), Literals.text(separator)), json)));
    }

    private static Measure collect(TypedExpression element, Expression order, FunctionCall call) {
        Expression array = ArrayTerms.of(List.of(TypedExpression.of(element.value())));
        return new Measure(BuiltIn.STRING_AGG, List.of(array, new Literal("", array.type()), order), call.distinct());
    }
}
