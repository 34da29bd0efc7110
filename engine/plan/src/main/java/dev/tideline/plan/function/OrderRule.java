package dev.tideline.plan.function;

/**
 * How a function follows one argument while the others are constants. One that follows it may round, or fail, and must
 * give NULL for NULL and for nothing else. The plan checker does not read this: it has a table of its own.
 */
public enum OrderRule {
    NONE,
    /** Keeps order between types that sort alike. */
    CONVERSION,
    /** Reverses order. */
    NEGATION,
    /** Keeps the order of either term, if the other is finite. */
    SUM,
    /** Keeps the order of the first term, and reverses that of the second. */
    DIFFERENCE,
    /** Follows either factor, by the sign of the other. */
    PRODUCT,
    /** Follows the dividend, by the sign of the divisor. */
    QUOTIENT,
    /** The same, but not for a NUMERIC, whose own digits decide where its quotient is rounded. */
    QUOTIENT_UNLESS_NUMERIC,
    /** Keeps the order of a number, which may be followed by how many digits to keep. */
    ROUNDED_NUMBER,
    /** Keeps the order of a time, which follows a unit. */
    ROUNDED_TIME,
    /** Keeps the order of a time, which follows a field, unless that field wraps round. */
    TIME_FIELD
}
