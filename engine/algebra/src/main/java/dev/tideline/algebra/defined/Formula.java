package dev.tideline.algebra.defined;

import java.util.List;

/** An expression over exact numbers and NULL. False and true are 0 and 1. */
public sealed interface Formula {
    /** As in SQL, NULL in gives NULL out unless said otherwise. */
    enum Operation {
        ADD,
        SUBTRACT,
        MULTIPLY,
        /** Exact, and the only operation that can fail. */
        DIVIDE,
        LESS,
        EQUAL,
        ABS,
        /** Rounds to the nearest double. */
        TO_DOUBLE,
        IS_NULL,
        /** False if either is, even if the other is NULL. The second is evaluated only if needed. */
        AND,
        /** The second if the first is true, else the third. Only that one is evaluated. */
        IF,
        /** The second is evaluated only if the first is NULL. */
        COALESCE,
        /** Ignores a NULL. */
        GREATEST,
        NULLIF
    }

    /** A number as {@link Ratio#parse} reads it, or null. */
    record Constant(String value) implements Formula {}

    record Variable(int index) implements Formula {}

    record Apply(Operation operation, List<Formula> operands) implements Formula {}

    static Formula apply(Operation operation, Formula... operands) {
        return new Apply(operation, List.of(operands));
    }
}
