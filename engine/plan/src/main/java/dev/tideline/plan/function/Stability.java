package dev.tideline.plan.function;

/** Whether two calls that are written alike give the same value. {@code now()} needs no case: it is bound to a literal. */
public enum Stability {
    IMMUTABLE,
    /** Each row draws its own value. The binder adds arguments that identify the row, so that a retry draws the same. */
    VOLATILE
}
