package dev.tideline.algebra.term;

/** Operations on two 64-bit words, with Java's meaning: they wrap, and shifts use the low six bits. */
public enum Opcode {
    ADD,
    SUBTRACT,
    MULTIPLY,
    /** The upper word of the signed 128-bit product. */
    MULTIPLY_HIGH,
    AND,
    OR,
    XOR,
    SHIFT_LEFT,
    SHIFT_RIGHT,
    SHIFT_RIGHT_UNSIGNED,
    MAX
}
