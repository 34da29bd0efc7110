package dev.tideline.plan;

import dev.tideline.algebra.Aggregate;
import dev.tideline.algebra.AggregateFunction;
import dev.tideline.algebra.AggregateFunction.BuiltIn;
import dev.tideline.algebra.Aggregates;
import dev.tideline.columns.Column;
import dev.tideline.columns.Type;
import java.util.List;
import java.util.Locale;
import java.util.stream.Collectors;

/**
 * One aggregate over input columns. DISTINCT and FILTER never get this far: they are lowered to a
 * grouping below and to NULL arguments.
 */
public record AggregateCall(AggregateFunction function, List<Integer> arguments, Column result) {
    public Aggregate bind(Plan input) {
        return bind(input.types());
    }

    public Aggregate bind(List<Type> inputTypes) {
        return Aggregates.bind(function, arguments.stream().map(inputTypes::get).toList(), result.type());
    }

    /** Whether it keeps the one row whose last argument is the greatest. */
    public boolean keepsGreatest() {
        return function == BuiltIn.MAX || function == BuiltIn.BOOL_OR || function == BuiltIn.ARG_MAX;
    }

    /** Whether it keeps the one row whose last argument is the least, or the greatest. */
    public boolean isExtreme() {
        return keepsGreatest()
                || function == BuiltIn.MIN
                || function == BuiltIn.BOOL_AND
                || function == BuiltIn.ARG_MIN;
    }

    public boolean isTruth() {
        return function == BuiltIn.BOOL_OR || function == BuiltIn.BOOL_AND;
    }

    /** The call as SQL, for people. */
    public String print(List<Column> input) {
        String names =
                arguments.stream().map(argument -> input.get(argument).name()).collect(Collectors.joining(", "));
        return print(function, arguments.isEmpty() ? "*" : names);
    }

    public static String print(AggregateFunction function, String arguments) {
        return function instanceof AggregateFunction.Percentile percentile
                ? "%s(%s) of %s%s"
                        .formatted(function, percentile.fraction(), arguments, percentile.descending() ? " DESC" : "")
                : function.toString().toLowerCase(Locale.ROOT) + "(" + arguments + ")";
    }
}
