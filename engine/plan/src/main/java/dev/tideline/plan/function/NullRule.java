package dev.tideline.plan.function;

/** When a function gives NULL. */
public enum NullRule {
    NEVER,
    /** If, and only if, an argument is NULL. */
    STRICT,
    /** If an argument is NULL, and otherwise only if one is an infinite date or timestamp. */
    STRICT_OR_INFINITE,
    /** Only if an argument is NULL, but not always then. */
    ONLY_IF_ANY_IS,
    ONLY_IF_ALL_ARE,
    /** Even when no argument is NULL. */
    ANY_TIME
}
