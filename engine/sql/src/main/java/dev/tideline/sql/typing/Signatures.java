package dev.tideline.sql.typing;

import static dev.tideline.columns.Type.BIGINT;
import static dev.tideline.columns.Type.BOOLEAN;
import static dev.tideline.columns.Type.DATE;
import static dev.tideline.columns.Type.DOUBLE;
import static dev.tideline.columns.Type.INTEGER;
import static dev.tideline.columns.Type.TEXT;

import dev.tideline.columns.SqlException;
import dev.tideline.columns.Type;
import dev.tideline.plan.Expression;
import dev.tideline.plan.Expression.Call;
import dev.tideline.plan.Expression.Literal;
import dev.tideline.plan.Function;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;

/** The functions whose argument and result types are fixed. */
final class Signatures {
    /** @param defaults the values of the last parameters, which may be left out */
    private record Signature(Function function, Type result, List<Type> parameters, List<Object> defaults) {}

    private static final Map<String, Signature> BY_NAME = new HashMap<>();

    static {
        for (String name : "sqrt cbrt exp ln log10 sin cos tan asin acos atan sinh cosh tanh".split(" ")) {
            define(name, DOUBLE, List.of(DOUBLE));
        }
        for (String name : "lower upper initcap reverse md5".split(" ")) {
            define(name, TEXT, List.of(TEXT));
        }
        for (String name : "length octet_length ascii".split(" ")) {
            define(name, INTEGER, List.of(TEXT));
        }
        for (String name : "left right repeat".split(" ")) {
            define(name, TEXT, List.of(TEXT, BIGINT));
        }
        define("power", DOUBLE, List.of(DOUBLE, DOUBLE));
        define("atan2", DOUBLE, List.of(DOUBLE, DOUBLE));
        define("substring", TEXT, List.of(TEXT, BIGINT, BIGINT), Long.MAX_VALUE);
        define("strpos", INTEGER, List.of(TEXT, TEXT));
        define("starts_with", BOOLEAN, List.of(TEXT, TEXT));
        define("replace", TEXT, List.of(TEXT, TEXT, TEXT));
        define("split_part", TEXT, List.of(TEXT, TEXT, BIGINT));
        define("ltrim", TEXT, List.of(TEXT, TEXT), " ");
        define("rtrim", TEXT, List.of(TEXT, TEXT), " ");
        define("lpad", TEXT, List.of(TEXT, BIGINT, TEXT), " ");
        define("rpad", TEXT, List.of(TEXT, BIGINT, TEXT), " ");
        define("translate", TEXT, List.of(TEXT, TEXT, TEXT));

        define("chr", TEXT, List.of(BIGINT));
        define("like", BOOLEAN, List.of(TEXT, TEXT, TEXT), "\\");
        define("regexp_like", BOOLEAN, List.of(TEXT, TEXT, TEXT), "");
        define("regexp_replace", TEXT, List.of(TEXT, TEXT, TEXT, TEXT), "");
        define("make_date", DATE, List.of(BIGINT, BIGINT, BIGINT));

        BY_NAME.put("substr", BY_NAME.get("substring"));
        BY_NAME.put("char_length", BY_NAME.get("length"));
        BY_NAME.put("character_length", BY_NAME.get("length"));
    }

    private Signatures() {}

    private static void define(String name, Type result, List<Type> parameters, Object... defaults) {
        Function function = Function.valueOf(name.toUpperCase(Locale.ROOT));
        BY_NAME.put(name, new Signature(function, result, parameters, List.of(defaults)));
    }

    static boolean has(String name) {
        return BY_NAME.containsKey(name);
    }

    static TypedExpression call(String name, TypedExpression... arguments) {
        return call(name, List.of(arguments));
    }

    static TypedExpression call(String name, List<TypedExpression> arguments) {
        Signature signature = BY_NAME.get(name);
        if (signature == null) {
            throw SqlException.notSupported("The function " + name);
        }
        if (name.equals("regexp_replace")
                && arguments.size() > 3
                && arguments.get(3) instanceof TypedExpression.Typed(Expression start)
                && start.type().isInteger()) {
            throw SqlException.notSupported("regexp_replace with a start position");
        }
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
        return TypedExpression.of(new Call(signature.function(), values, signature.result()));
    }
}
