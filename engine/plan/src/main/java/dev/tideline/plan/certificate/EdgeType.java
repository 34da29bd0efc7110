package dev.tideline.plan.certificate;

import dev.tideline.algebra.Motion;
import java.util.List;

/**
 * What a step holds, and how that can change as input arrives. Only rows whose presence is certain and
 * whose columns are all fixed ever leave a step.
 *
 * @param motions for a grouping, how each key and then each aggregate moves; otherwise empty
 * @param exactlyOnce whether input that came twice would change the step's rows
 */
public record EdgeType(Shape shape, List<Motion> motions, boolean exactlyOnce) {
    public enum Shape {
        /** Rows, only ever added to. */
        BAG,
        /** Distinct rows, only ever added to. */
        SET,
        /** Keys that are only ever added to, each with values that move. */
        KEYED,
        /** Anything may change until the input is complete. */
        OPAQUE
    }

    public static final EdgeType BAG = new EdgeType(Shape.BAG, List.of(), true);
    public static final EdgeType SET = new EdgeType(Shape.SET, List.of(), false);
    public static final EdgeType OPAQUE = new EdgeType(Shape.OPAQUE, List.of(), true);
}
