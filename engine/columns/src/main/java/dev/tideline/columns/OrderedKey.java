package dev.tideline.columns;

import java.util.function.UnaryOperator;

/** What is compared, hashed and sorted in a value's place. Values that SQL holds equal have the same key. */
public sealed interface OrderedKey {
    OrderedKey ITSELF = new Itself();

    record Itself() implements OrderedKey {}

    /** The type has no equality. */
    record None() implements OrderedKey {}

    /** For a type with equal values that print differently, as a day and 24 hours do. */
    record Derived(Type type, UnaryOperator<Object> function) implements OrderedKey {}
}
