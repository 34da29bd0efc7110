package dev.tideline.sql.typing;

import dev.tideline.columns.Numerics;
import dev.tideline.columns.PaddedTextType;
import dev.tideline.columns.Type;
import dev.tideline.columns.Type.Kind;
import java.util.Optional;
import java.util.Set;

/** Which types mix, and what they become. */
public final class Types {
    /** With no more digits after the point than this, a DECIMAL has room before it for any amount or count. */
    static final int SAFE_SCALE = 16;

    private Types() {}

    static boolean isExact(Type type) {
        return type.isInteger() || type.isDecimal();
    }

    static boolean isNumber(Type type) {
        return isExact(type) || type.layout() == Type.Layout.DOUBLE;
    }

    static boolean isText(Type type) {
        return type.equals(Type.TEXT) || type.equals(Type.CHAR) || type.kind() == Kind.BPCHAR;
    }

    /** Whether one is a kind of OID, and the other is that or an integer. */
    static boolean isOidCast(Type from, Type to) {
        return from.isObjectId() ? to.isObjectId() || to.isInteger() : to.isObjectId() && from.isInteger();
    }

    static Type decimal(int wholeDigits, int scale) {
        return Type.decimal(Math.clamp(wholeDigits + scale, 1, Type.MAX_PRECISION), scale);
    }

    /** A type that keeps every digit: a NUMERIC if an operand is one, or if a DECIMAL would be short of room. */
    static Type exact(int wholeDigits, int scale) {
        boolean cramped = wholeDigits + scale > Type.MAX_PRECISION && scale > SAFE_SCALE;
        return cramped || wholeDigits >= Numerics.MOST_WHOLE_DIGITS ? Type.numeric(scale) : decimal(wholeDigits, scale);
    }

    /** A table that is read AS OF an earlier commit has its enums as they were then. */
    private static boolean isLaterForm(Type later, Type earlier) {
        return later.enumLabels()
                .flatMap(now -> earlier.enumLabels()
                        .filter(then -> then.oid() == now.oid()
                                && Set.copyOf(now.labels()).containsAll(then.labels())))
                .isPresent();
    }

    /** The type that values of both can be converted to, if there is one. */
    public static Optional<Type> common(Type left, Type right) {
        if (left.equals(right)) {
            return Optional.of(left);
        }
        if (left.asArray().isArray() && right.asArray().isArray()) {
            return commonElement(left.asArray().element(), right.asArray().element())
                    .map(Type::arrayOf);
        }
        if (isOidCast(left, right)) {
            return Optional.of(Type.OID);
        }
        if (isLaterForm(left, right) || isLaterForm(right, left)) {
            return Optional.of(isLaterForm(left, right) ? left : right);
        }
        if (left.isPlace() && right.isPlace()) {
            return Optional.of(Type.GEOGRAPHY);
        }
        if (left.kind() == Kind.BPCHAR && right.kind() == Kind.BPCHAR) {
            return Optional.of(PaddedTextType.MIXED);
        }
        // Clients are told that an enum is a text, so that is how they send one.
        if (Set.of(left, right).contains(Type.TEXT) && (left.kind() == Kind.ENUM || right.kind() == Kind.ENUM)) {
            return Optional.of(left.kind() == Kind.ENUM ? left : right);
        }
        if (isText(left) && isText(right)) {
            return Optional.of(Type.TEXT);
        }
        if (Set.of(left, right).equals(Set.of(Type.TIME, Type.INTERVAL))) {
            return Optional.of(Type.INTERVAL);
        }
        if (left.isTime() && right.isTime()) {
            return Optional.of(
                    left.kind() == Kind.TIMESTAMPTZ || right.kind() == Kind.TIMESTAMPTZ
                            ? Type.TIMESTAMPTZ
                            : Type.TIMESTAMP);
        }
        if (!isNumber(left) || !isNumber(right)) {
            return Optional.empty();
        }
        if (!isExact(left) || !isExact(right)) {
            return Optional.of(left.equals(Type.DOUBLE) || right.equals(Type.DOUBLE) ? Type.DOUBLE : Type.REAL);
        }
        if (left.isInteger() && right.isInteger()) {
            return Optional.of(left.wholeDigits() > right.wholeDigits() ? left : right);
        }
        return Optional.of(
                exact(Math.max(left.wholeDigits(), right.wholeDigits()), Math.max(left.scale(), right.scale())));
    }

    /** The same for the elements of an array, which is printed as one value. So a decimal is not given another's zeros. */
    static Optional<Type> commonElement(Type left, Type right) {
        return isExact(left) && isExact(right) && left.scale() != right.scale()
                ? Optional.of(Type.numeric(Math.min(left.scale(), right.scale())))
                : common(left, right);
    }
}
