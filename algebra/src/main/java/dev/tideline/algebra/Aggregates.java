package dev.tideline.algebra;

import dev.tideline.columns.SqlException;
import dev.tideline.columns.Type;
import java.util.List;

/** Finds the aggregate that a function and its argument types name. */
public final class Aggregates {
    private Aggregates() {}

    public static Aggregate bind(AggregateFunction function, List<Type> argumentTypes) {
        throw SqlException.notSupported(function + " of " + argumentTypes);
    }
}
