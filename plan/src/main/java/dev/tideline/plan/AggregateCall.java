package dev.tideline.plan;

import dev.tideline.algebra.AggregateFunction;
import dev.tideline.columns.Column;
import java.util.List;

/**
 * One aggregate over input columns. DISTINCT and FILTER never get this far: they are lowered to a
 * grouping below and to NULL arguments.
 */
public record AggregateCall(AggregateFunction function, List<Integer> arguments, Column result) {}
