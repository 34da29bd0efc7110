package dev.tideline.plan;

import dev.tideline.algebra.AggregateFunction;
import dev.tideline.columns.Column;
import java.util.List;
import java.util.Locale;
import java.util.stream.Collectors;

/**
 * One aggregate over input columns. DISTINCT and FILTER never get this far: they are lowered to a
 * grouping below and to NULL arguments.
 */
public record AggregateCall(AggregateFunction function, List<Integer> arguments, Column result) {
    /** False for an analyst's aggregate whose laws are not proved. Its rows must all meet in one place. */
    public boolean isMergeable() {
        return !(function instanceof AggregateFunction.Defined defined) || defined.isMergeable();
    }

    /** The call as SQL, for people. */
    public String print(List<Column> input) {
        String names =
                arguments.stream().map(argument -> input.get(argument).name()).collect(Collectors.joining(", "));
        return function.toString().toLowerCase(Locale.ROOT) + "(" + (arguments.isEmpty() ? "*" : names) + ")";
    }
}
