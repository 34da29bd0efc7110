package dev.tideline.columns;

/** A SQL type. Precision and scale are zero except for decimals. A NUMERIC has only a scale, the least that it is printed with. */
public record Type(Kind kind, int precision, int scale) {
    public enum Kind {
        BOOLEAN,
        SMALLINT,
        INTEGER,
        BIGINT,
        DECIMAL,
        DOUBLE,
        TEXT,
        DATE,
        TIMESTAMP,
        REAL,
        INTERVAL,
        /** A decimal whose scale varies by value, as that of a quotient does. See {@link Numerics}. */
        @Since(3)
        NUMERIC,
        /** A moment, as microseconds since 1970 in UTC. A {@link Zone} gives its local time. */
        @Since(5)
        TIMESTAMPTZ
    }

    /** How values are held in a {@link Vector}, and boxed outside one. Segments store the position: add at the end. */
    public enum Layout {
        /** {@link Long}: booleans as 0 and 1, dates as days and timestamps as microseconds since 1970, decimals unscaled. */
        LONG,
        /** {@link Double}. A REAL is a double that a float can hold. */
        DOUBLE,
        /** {@link java.math.BigInteger}: the unscaled value of a decimal too wide for a long, or a packed {@link Interval}. */
        WIDE,
        /** {@link String}: a text, or a packed NUMERIC. */
        TEXT
    }

    public static final int MAX_LONG_PRECISION = 18;
    public static final int MAX_PRECISION = 38;

    public static final Type BOOLEAN = new Type(Kind.BOOLEAN, 0, 0);
    public static final Type SMALLINT = new Type(Kind.SMALLINT, 0, 0);
    public static final Type INTEGER = new Type(Kind.INTEGER, 0, 0);
    public static final Type BIGINT = new Type(Kind.BIGINT, 0, 0);
    public static final Type DOUBLE = new Type(Kind.DOUBLE, 0, 0);
    public static final Type TEXT = new Type(Kind.TEXT, 0, 0);
    public static final Type DATE = new Type(Kind.DATE, 0, 0);
    public static final Type TIMESTAMP = new Type(Kind.TIMESTAMP, 0, 0);

    public static final Type TIMESTAMPTZ = new Type(Kind.TIMESTAMPTZ, 0, 0);
    public static final Type REAL = new Type(Kind.REAL, 0, 0);
    public static final Type INTERVAL = new Type(Kind.INTERVAL, 0, 0);

    public static Type decimal(int precision, int scale) {
        return new Type(Kind.DECIMAL, precision, scale);
    }

    public static Type numeric(int leastScale) {
        return new Type(Kind.NUMERIC, 0, Math.min(leastScale, Numerics.MOST_ROUNDED_SCALE));
    }

    public Layout layout() {
        return switch (kind) {
            case BOOLEAN, SMALLINT, INTEGER, BIGINT, DATE, TIMESTAMP, TIMESTAMPTZ -> Layout.LONG;
            case DECIMAL -> precision <= MAX_LONG_PRECISION ? Layout.LONG : Layout.WIDE;
            case DOUBLE, REAL -> Layout.DOUBLE;
            case INTERVAL -> Layout.WIDE;
            case TEXT, NUMERIC -> Layout.TEXT;
        };
    }

    public boolean isInteger() {
        return kind == Kind.SMALLINT || kind == Kind.INTEGER || kind == Kind.BIGINT;
    }

    /** Whether it is a date or a timestamp of either kind. */
    public boolean isTime() {
        return kind == Kind.DATE || kind == Kind.TIMESTAMP || kind == Kind.TIMESTAMPTZ;
    }

    public boolean isNumeric() {
        return kind == Kind.NUMERIC;
    }

    /** Whether it is a decimal of either kind. */
    public boolean isDecimal() {
        return kind == Kind.DECIMAL || kind == Kind.NUMERIC;
    }

    public boolean isNumber() {
        return isInteger() || isDecimal() || kind == Kind.DOUBLE;
    }

    /** The most digits that an integer or a decimal can have before its point. */
    public int wholeDigits() {
        return switch (kind) {
            case SMALLINT -> 5;
            case INTEGER -> 10;
            case BIGINT -> 19;
            case NUMERIC -> Numerics.MOST_WHOLE_DIGITS;
            default -> precision - scale;
        };
    }

    @Override
    public String toString() {
        return switch (kind) {
            case DECIMAL -> "DECIMAL(" + precision + "," + scale + ")";
            case DOUBLE -> "DOUBLE PRECISION";
            default -> kind.name();
        };
    }
}
