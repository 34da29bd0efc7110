package dev.tideline.algebra;

import dev.tideline.algebra.defined.Definition;
import dev.tideline.algebra.defined.MergedInOrder;
import dev.tideline.algebra.defined.MergedOnArrival;
import dev.tideline.columns.SqlException;
import dev.tideline.columns.Type;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;

/** Finds the aggregate that a function and its argument types name. */
public final class Aggregates {
    private record Signature(AggregateFunction.BuiltIn function, List<Type> argumentTypes) {}

    private static final Map<Signature, Aggregate> BOUND = new ConcurrentHashMap<>();

    private Aggregates() {}

    /** Fails with 0A000 if the types do not fit. */
    public static Aggregate bind(AggregateFunction function, List<Type> argumentTypes) {
        return switch (function) {
            case AggregateFunction.BuiltIn builtIn ->
                BOUND.computeIfAbsent(
                        new Signature(builtIn, List.copyOf(argumentTypes)),
                        signature -> BuiltIns.bind(builtIn, signature.argumentTypes()));
            case AggregateFunction.Defined defined -> bindDefined(defined, argumentTypes);
        };
    }

    private static Aggregate bindDefined(AggregateFunction.Defined function, List<Type> argumentTypes) {
        Definition definition = function.definition();
        if (!definition.accepts(argumentTypes)) {
            throw notSupported(function, argumentTypes);
        }
        return new ProvedAggregate(
                definition.resultType(),
                List.of(Type.TEXT),
                Set.copyOf(function.laws()),
                () -> function.isMergeable()
                        ? new MergedOnArrival(definition, argumentTypes)
                        : new MergedInOrder(definition, argumentTypes));
    }

    static SqlException notSupported(AggregateFunction function, List<Type> types) {
        return SqlException.notSupported(
                types.stream().map(Type::toString).collect(Collectors.joining(", ", function + "(", ")")));
    }
}
