package dev.tideline.algebra;

import dev.tideline.algebra.defined.Definition;
import dev.tideline.algebra.defined.FoldedInOrder;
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
    private record Signature(AggregateFunction.BuiltIn function, List<Type> argumentTypes, Type resultType) {}

    private static final Map<Signature, Aggregate> BOUND = new ConcurrentHashMap<>();

    private Aggregates() {}

    /** The type that SQL gives the result. Fails with 0A000 if the arguments' types do not fit. */
    public static Type resultType(AggregateFunction function, List<Type> argumentTypes) {
        return switch (function) {
            case AggregateFunction.BuiltIn builtIn -> {
                BuiltIns.requireAccepted(builtIn, argumentTypes);
                yield ResultTypes.of(builtIn, argumentTypes);
            }
            case AggregateFunction.Percentile _ -> argumentTypes.getFirst();
            case AggregateFunction.Unfinished _ -> Type.TEXT;
            case AggregateFunction.Tried tried -> tried.givesError() ? Type.TEXT : tried.resultType();
            case AggregateFunction.Defined defined ->
                bindDefined(defined, argumentTypes).resultType();
        };
    }

    /**
     * Fails with 0A000 if the arguments' types do not fit.
     *
     * @param resultType usually {@link #resultType}. A rewrite keeps the type of the call that it replaces, so an exact
     *     sum or average may be asked for in another precision: a count made of partial counts is a SUM, but a BIGINT.
     */
    public static Aggregate bind(AggregateFunction function, List<Type> argumentTypes, Type resultType) {
        return switch (function) {
            case AggregateFunction.BuiltIn builtIn ->
                BOUND.computeIfAbsent(
                        new Signature(builtIn, List.copyOf(argumentTypes), resultType),
                        signature -> BuiltIns.bind(builtIn, signature.argumentTypes(), resultType));
            case AggregateFunction.Percentile _ ->
                new ProvedAggregate(resultType, List.of(), Set.of(), () -> {
                    throw new IllegalStateException("A percentile has no accumulator");
                });
            case AggregateFunction.Defined defined -> bindDefined(defined, argumentTypes);
            case AggregateFunction.Unfinished(AggregateFunction whole, Type ofWhole) ->
                PackedStates.of(bind(whole, argumentTypes, ofWhole));
            case AggregateFunction.Tried tried -> {
                Aggregate plain = bind(tried.function(), argumentTypes, tried.resultType());
                yield new ProvedAggregate(
                        resultType,
                        plain.stateTypes(),
                        plain.mergeable() ? Set.copyOf(Law.MERGEABLE) : Set.of(),
                        () -> new TriedAccumulator(plain.newAccumulator(), tried));
            }
        };
    }

    /**
     * Likewise, for a caller that gives each group's rows in ascending order of their arguments. An aggregate that was not
     * proved then need not keep them.
     */
    public static Aggregate bindForSortedRows(AggregateFunction function, List<Type> argumentTypes, Type resultType) {
        Aggregate usual = bind(function, argumentTypes, resultType);
        return function instanceof AggregateFunction.Defined defined && !defined.isMergeable()
                ? new ProvedAggregate(
                        usual.resultType(),
                        usual.stateTypes(),
                        Set.copyOf(defined.laws()),
                        () -> new FoldedInOrder(defined.definition(), argumentTypes))
                : usual;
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
