package dev.tideline.plan.function;

import dev.tideline.columns.Type;
import java.util.List;
import java.util.stream.Stream;

/**
 * How SQL calls a function whose types are fixed.
 *
 * @param defaults the values of the last parameters, which may be left out
 */
public record SqlSignature(Type result, List<String> names, List<Type> parameters, List<Object> defaults) {
    /** In the order of a Java method: the result, the name, and the parameters. */
    public static SqlSignature sql(Type result, String name, Type... parameters) {
        return new SqlSignature(result, List.of(name), List.of(parameters), List.of());
    }

    public SqlSignature alias(String name) {
        return new SqlSignature(
                result, Stream.concat(names.stream(), Stream.of(name)).toList(), parameters, defaults);
    }

    public SqlSignature withDefaults(Object... values) {
        return new SqlSignature(result, names, parameters, List.of(values));
    }
}
