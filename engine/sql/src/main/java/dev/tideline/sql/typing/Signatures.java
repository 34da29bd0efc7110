package dev.tideline.sql.typing;

import dev.tideline.columns.PaddedTextType;
import dev.tideline.columns.SqlException;
import dev.tideline.columns.Type;
import dev.tideline.plan.Expression;
import dev.tideline.plan.Expression.Call;
import dev.tideline.plan.Expression.Literal;
import dev.tideline.plan.Function;
import dev.tideline.plan.function.SqlSignature;
import dev.tideline.plan.function.SqlSignature.Trait;
import dev.tideline.plan.function.TypeRule;
import dev.tideline.plan.function.TypeRule.Exactly;
import dev.tideline.plan.function.TypeRule.Generic;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;

/** Binds calls of the functions and operators that declare their SQL names and types. */
final class Signatures {
    private record Overload(Function function, SqlSignature signature) {
        TypeRule parameter(int index) {
            return signature
                    .parameters()
                    .get(Math.min(index, signature.parameters().size() - 1));
        }

        boolean has(Trait trait) {
            return signature.traits().contains(trait);
        }
    }

    private static final Map<String, List<Overload>> BY_NAME = new HashMap<>();

    static {
        for (Function function : Function.values()) {
            for (SqlSignature signature : function.declaration().signatures()) {
                signature
                        .names()
                        .forEach(name -> BY_NAME.computeIfAbsent(name, _ -> new ArrayList<>())
                                .add(new Overload(function, signature)));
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
        if (!has(name)) {
            throw SqlException.notSupported("The function " + name);
        }
        if (name.equals("regexp_replace")
                && arguments.size() > 3
                && arguments.get(3) instanceof TypedExpression.Typed(Expression start)
                && start.type().isInteger()) {
            throw SqlException.notSupported("regexp_replace with a start position");
        }
        return find(name, arguments).orElseThrow(() -> Coercions.undefined(name, arguments));
    }

    /**
     * The call of the overload that the most arguments suit exactly. After that, as in PostgreSQL, a quoted literal would
     * rather be a text. After that the one that is declared first wins.
     */
    static Optional<TypedExpression> find(String name, List<TypedExpression> arguments) {
        Overload best = null;
        int bestFit = -1;
        for (Overload overload : BY_NAME.getOrDefault(name, List.of())) {
            int fit = name.equals("||") && guessesAnArray(overload, arguments) ? -1 : fit(overload, arguments);
            if (fit > bestFit) {
                best = overload;
                bestFit = fit;
            }
        }
        return Optional.ofNullable(best).map(chosen -> bind(chosen, arguments));
    }

    /** Beside anything but an array, a quoted literal that is joined on is no array either. */
    private static boolean guessesAnArray(Overload overload, List<TypedExpression> arguments) {
        return overload.signature().result() == Generic.ARRAY
                && arguments.stream().noneMatch(argument -> argument.is(Type.Kind.ARRAY));
    }

    /** Negative if the arguments do not suit it. It gives no argument a type. */
    private static int fit(Overload overload, List<TypedExpression> arguments) {
        int declared = overload.signature().parameters().size();
        boolean variadic = overload.has(Trait.VARIADIC);
        if (arguments.size()
                        < declared
                                - (variadic
                                        ? 1
                                        : overload.signature().defaults().size())
                || (!variadic && arguments.size() > declared)
                || elementType(overload, arguments).isEmpty()) {
            return -1;
        }
        int fit = 0;
        for (int index = 0; index < arguments.size(); index++) {
            if (overload.parameter(index) instanceof Exactly(Type wanted)) {
                if (!(arguments.get(index) instanceof TypedExpression.Typed(Expression value))) {
                    fit += wanted.equals(Type.TEXT) ? 1 : 0;
                } else if (Types.common(value.type(), wanted).equals(Optional.of(wanted))) {
                    fit += value.type().equals(wanted) ? arguments.size() : 0;
                } else {
                    return -1;
                }
            }
        }
        return fit;
    }

    /** What its elements and arrays have in common, which is TEXT if none has a type. Empty if they have nothing in common. */
    private static Optional<Type> elementType(Overload overload, List<TypedExpression> arguments) {
        Optional<Type> common = Optional.of(Type.TEXT);
        boolean isFirst = true;
        for (int index = 0; index < arguments.size(); index++) {
            TypeRule rule = overload.parameter(index);
            if ((rule == Generic.ARRAY || rule == Generic.ELEMENT)
                    && arguments.get(index) instanceof TypedExpression.Typed(Expression value)) {
                if (value.type().isArray() != (rule == Generic.ARRAY)) {
                    return Optional.empty();
                }
                Type own = value.type().element();
                common = isFirst ? Optional.of(own) : common.flatMap(known -> Types.commonElement(known, own));
                isFirst = false;
            }
        }
        return common;
    }

    private static TypedExpression bind(Overload overload, List<TypedExpression> arguments) {
        SqlSignature signature = overload.signature();
        // A quoted text has its own spaces, and not the padding of the others.
        Type guess = elementType(overload, arguments)
                .map(common -> common.kind() == Type.Kind.BPCHAR ? PaddedTextType.MIXED : common)
                .orElseThrow();
        List<TypedExpression> typed = IntStream.range(0, arguments.size())
                .mapToObj(index -> TypedExpression.of(
                        Coercions.typed(arguments.get(index), resolve(overload.parameter(index), guess))))
                .toList();
        // A quoted decimal may have more digits than the others.
        Type element = elementType(overload, typed).orElseThrow();
        List<Expression> values = new ArrayList<>();
        for (TypedExpression term : typed) {
            TypeRule rule = overload.parameter(values.size());
            values.add(rule == Generic.ANY ? term.value() : Coercions.cast(term.value(), resolve(rule, element)));
        }
        int required = signature.parameters().size() - signature.defaults().size();
        while (!overload.has(Trait.VARIADIC)
                && values.size() < signature.parameters().size()) {
            values.add(new Literal(
                    signature.defaults().get(values.size() - required),
                    resolve(overload.parameter(values.size()), element)));
        }
        if (overload.has(Trait.SWAPPED)) {
            Collections.reverse(values);
        }
        if (overload.has(Trait.IN_ZONE)) {
            values.add(Moments.zoneFor(values));
        }
        return TypedExpression.of(new Call(overload.function(), values, resolve(signature.result(), element)));
    }

    private static Type resolve(TypeRule rule, Type element) {
        return switch (rule) {
            case Exactly exactly -> exactly.type();
            case Generic.ELEMENT -> element;
            case Generic.ARRAY -> Type.arrayOf(element);
            case Generic.ANY -> Type.TEXT;
        };
    }
}
