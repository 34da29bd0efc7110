package dev.tideline.algebra.fold;

import dev.tideline.algebra.term.Term;
import dev.tideline.columns.Type;
import java.util.List;

/** Turns a value into words that sort as the value does. */
public enum Key {
    /** A long that is neither the least nor the greatest, which leaves a word free to mean "no rows". */
    NARROW,
    LONG,
    /** All NaNs become one, above infinity. Negative zero goes below zero, so that ties have one winner. */
    DOUBLE,
    /** A decimal of up to 38 digits, high word first. */
    WIDE;

    private static final Term INFINITY = Term.of(Double.doubleToLongBits(Double.POSITIVE_INFINITY));
    private static final Term NAN = Term.of(Double.doubleToLongBits(Double.NaN));

    public static Key of(Type type) {
        return switch (type.kind()) {
            case BOOLEAN, SMALLINT, INTEGER, DATE -> NARROW;
            case BIGINT, TIMESTAMP, TIMESTAMPTZ, TIME, OID -> LONG;
            case DECIMAL -> type.layout() == Type.Layout.LONG ? NARROW : WIDE;
            case DOUBLE, REAL -> DOUBLE;
            case INTERVAL -> WIDE;
            case TEXT,
                    NUMERIC,
                    UUID,
                    BYTEA,
                    JSON,
                    JSONB,
                    GEOMETRY,
                    GEOGRAPHY,
                    BPCHAR,
                    ENUM,
                    ARRAY,
                    RECORD,
                    REGCLASS,
                    REGTYPE,
                    REGPROC,
                    REGNAMESPACE,
                    REGROLE,
                    CHAR,
                    INT2VECTOR,
                    OIDVECTOR,
                    PLACED_ELEMENT ->
                throw new IllegalArgumentException(type + " does not fit in words that leave one free");
        };
    }

    public int words() {
        return this == WIDE ? 2 : 1;
    }

    /** The key of the value that starts at the given input word. */
    List<Term> lift(int input) {
        Term first = new Term.Input(input, this == DOUBLE);
        return switch (this) {
            case NARROW, LONG -> List.of(first);
            case WIDE -> List.of(first, new Term.Input(input + 1, false).xor(Term.of(Long.MIN_VALUE)));
            case DOUBLE -> {
                Term ordered = first.xor(first.sign().shiftRightUnsigned(1));
                yield List.of(INFINITY.ifLess(first.and(Long.MAX_VALUE), NAN, ordered));
            }
        };
    }
}
