package dev.tideline.sql.typing;

import dev.tideline.columns.SqlException;
import dev.tideline.columns.Type;
import dev.tideline.plan.Expression;
import dev.tideline.plan.Expression.Call;
import dev.tideline.plan.Expression.Literal;
import dev.tideline.plan.Function;
import dev.tideline.plan.function.SqlSignature;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Binds calls of the functions that declare their SQL names and types. */
final class Signatures {
    private static final Map<String, Function> BY_NAME = new HashMap<>();

    static {
        for (Function function : Function.values()) {
            for (String name :
                    function.declaration().signature().map(SqlSignature::names).orElse(List.of())) {
                BY_NAME.put(name, function);
            }
        }
    }

    private Signatures() {}

    static boolean has(String name) {
        return BY_NAME.containsKey(name);
    }

    static TypedExpression call(String name, TypedExpression... arguments) {
        return call(name, List.of(arguments));
    }

    static TypedExpression call(String name, List<TypedExpression> arguments) {
        Function function = BY_NAME.get(name);
        if (function == null) {
            throw SqlException.notSupported("The function " + name);
        }
        if (name.equals("regexp_replace")
                && arguments.size() > 3
                && arguments.get(3) instanceof TypedExpression.Typed(Expression start)
                && start.type().isInteger()) {
            throw SqlException.notSupported("regexp_replace with a start position");
        }
        SqlSignature signature = function.declaration().signature().orElseThrow();
        int required = signature.parameters().size() - signature.defaults().size();
        if (arguments.size() < required
                || arguments.size() > signature.parameters().size()) {
            throw Coercions.undefined(name, arguments);
        }
        List<Expression> values = new ArrayList<>();
        for (Type type : signature.parameters()) {
            int index = values.size();
            values.add(
                    index < arguments.size()
                            ? Coercions.implicit(arguments.get(index), type)
                                    .orElseThrow(() -> Coercions.undefined(name, arguments))
                            : new Literal(signature.defaults().get(index - required), type));
        }
        return TypedExpression.of(new Call(function, values, signature.result()));
    }
}
