package dev.tideline.plan.function;

/** Which values make a function raise an error. An argument's own error does not count, nor does a limit on size. */
public enum FailureRule {
    NEVER,
    /** Any might. The planner may still rule it out for a function whose bounds it works out. */
    POSSIBLY,
    /** For these two, the last argument is an integer. */
    IF_LAST_IS_NEGATIVE,
    IF_LAST_IS_ZERO,
    /** A call whose only argument is a double cannot fail. */
    UNLESS_ONE_DOUBLE,
    /** A call whose pattern is a literal of fixed-width fields, from the year down, cannot fail. */
    UNLESS_SORTABLE_PATTERN,
    /** A JSONB never makes it fail. A JSON can, by an escape that no text can hold. */
    IF_FIRST_IS_JSON,
    /** The second argument is a pattern, and the third its escape: at most one character, which must not end it. */
    IF_BADLY_ESCAPED
}
