package dev.tideline.plan.function;

import dev.tideline.columns.Type;

/** The type of a function's parameter, or of its result. */
public sealed interface TypeRule {
    record Exactly(Type type) implements TypeRule {}

    enum Generic implements TypeRule {
        /** In one call, all of these have one type. */
        ELEMENT,
        /** An array of that type. */
        ARRAY,
        /** Whatever type the argument has. */
        ANY
    }

    static TypeRule the(Type type) {
        return new Exactly(type);
    }
}
