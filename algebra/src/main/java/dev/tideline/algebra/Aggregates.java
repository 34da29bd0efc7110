package dev.tideline.algebra;

import dev.tideline.columns.Type;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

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
        };
    }
}
