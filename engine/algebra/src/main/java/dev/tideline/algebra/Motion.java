package dev.tideline.algebra;

/** How a value can change, in SQL's order, as more input arrives. It may also turn from NULL to a value. */
public enum Motion {
    FIXED,
    RISING,
    FALLING,
    UNKNOWN
}
