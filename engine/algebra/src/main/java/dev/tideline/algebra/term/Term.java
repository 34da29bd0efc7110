package dev.tideline.algebra.term;

import java.util.List;
import java.util.stream.IntStream;

/** A 64-bit word computed from others. It cannot fail or loop, so a solver can decide claims about it. */
public sealed interface Term {
    record Constant(long value) implements Term {
        public static final Term ZERO = new Constant(0);
        public static final Term ONE = new Constant(1);
    }

    /** A word of the first state in a merge. */
    record Left(int word) implements Term {}

    /** A word of the second state in a merge. */
    record Right(int word) implements Term {}

    /** A word of the row being lifted. Doubles are read as their bits. */
    record Input(int word, boolean isDouble) implements Term {}

    record Apply(Opcode operator, Term left, Term right) implements Term {}

    /** {@code left < right ? then : otherwise}, comparing as signed numbers. */
    record IfLess(Term left, Term right, Term then, Term otherwise) implements Term {}

    static Term of(long value) {
        return new Constant(value);
    }

    static List<Term> lefts(int words) {
        return IntStream.range(0, words).<Term>mapToObj(Left::new).toList();
    }

    static List<Term> rights(int words) {
        return IntStream.range(0, words).<Term>mapToObj(Right::new).toList();
    }

    static List<Term> inputs(int words) {
        return IntStream.range(0, words)
                .<Term>mapToObj(word -> new Input(word, false))
                .toList();
    }

    default Term ifLess(Term other, Term then, Term otherwise) {
        return new IfLess(this, other, then, otherwise);
    }

    /** Like {@link #ifLess}, but comparing as unsigned numbers. */
    default Term ifBelow(Term other, Term then, Term otherwise) {
        return plus(of(Long.MIN_VALUE)).ifLess(other.plus(of(Long.MIN_VALUE)), then, otherwise);
    }

    default Term plus(Term other) {
        return new Apply(Opcode.ADD, this, other);
    }

    default Term minus(Term other) {
        return new Apply(Opcode.SUBTRACT, this, other);
    }

    default Term times(Term other) {
        return new Apply(Opcode.MULTIPLY, this, other);
    }

    default Term timesHigh(Term other) {
        return new Apply(Opcode.MULTIPLY_HIGH, this, other);
    }

    default Term and(Term other) {
        return new Apply(Opcode.AND, this, other);
    }

    default Term and(long mask) {
        return and(of(mask));
    }

    default Term or(Term other) {
        return new Apply(Opcode.OR, this, other);
    }

    default Term xor(Term other) {
        return new Apply(Opcode.XOR, this, other);
    }

    default Term not() {
        return xor(of(-1));
    }

    default Term shiftLeft(Term bits) {
        return new Apply(Opcode.SHIFT_LEFT, this, bits);
    }

    default Term shiftRight(Term bits) {
        return new Apply(Opcode.SHIFT_RIGHT, this, bits);
    }

    default Term shiftRightUnsigned(int bits) {
        return new Apply(Opcode.SHIFT_RIGHT_UNSIGNED, this, of(bits));
    }

    /** All ones if this word is negative, else zero. */
    default Term sign() {
        return shiftRight(of(63));
    }

    default Term max(Term other) {
        return new Apply(Opcode.MAX, this, other);
    }
}
