package dev.tideline.sql.typing;

import dev.tideline.columns.Type;
import dev.tideline.columns.Type.Kind;
import java.util.Optional;

/** Which types mix, and what they become. */
public final class Types {
    /** A decimal that would need more than 38 digits gives up fraction digits, but keeps this many. */
    static final int SAFE_SCALE = 16;

    private Types() {}

    static boolean isExact(Type type) {
        return type.isInteger() || type.kind() == Kind.DECIMAL;
    }

    static boolean isNumber(Type type) {
        return isExact(type) || type.layout() == Type.Layout.DOUBLE;
    }

    static boolean isTime(Type type) {
        return type.kind() == Kind.DATE || type.kind() == Kind.TIMESTAMP;
    }

    /** The most digits that an exact number can have before its point. */
    static int wholeDigits(Type type) {
        return switch (type.kind()) {
            case SMALLINT -> 5;
            case INTEGER -> 10;
            case BIGINT -> 19;
            default -> type.precision() - type.scale();
        };
    }

    static Type decimal(int wholeDigits, int scale) {
        return Type.decimal(Math.clamp(wholeDigits + scale, 1, Type.MAX_PRECISION), scale);
    }

    /** The type that values of both can be converted to, if there is one. */
    public static Optional<Type> common(Type left, Type right) {
        if (left.equals(right)) {
            return Optional.of(left);
        }
        if (isTime(left) && isTime(right)) {
            return Optional.of(Type.TIMESTAMP);
        }
        if (!isNumber(left) || !isNumber(right)) {
            return Optional.empty();
        }
        if (!isExact(left) || !isExact(right)) {
            return Optional.of(left.equals(Type.DOUBLE) || right.equals(Type.DOUBLE) ? Type.DOUBLE : Type.REAL);
        }
        if (left.isInteger() && right.isInteger()) {
            return Optional.of(wholeDigits(left) > wholeDigits(right) ? left : right);
        }
        return Optional.of(
                decimal(Math.max(wholeDigits(left), wholeDigits(right)), Math.max(left.scale(), right.scale())));
    }
}
