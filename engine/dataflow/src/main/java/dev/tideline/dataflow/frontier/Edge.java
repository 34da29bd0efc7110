package dev.tideline.dataflow.frontier;

import java.util.function.Supplier;

/**
 * What is known of one input of a step.
 *
 * @param pending the rows that can still arrive
 * @param everything gives the frontier as it was before anything ran, which covers all the input's rows
 */
public record Edge(Frontier pending, Supplier<Frontier> everything) {
    Frontier all() {
        return everything.get();
    }
}
