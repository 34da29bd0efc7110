package dev.tideline.algebra;

import dev.tideline.columns.Interval;
import dev.tideline.columns.Numerics;
import dev.tideline.columns.Type;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.List;
import java.util.Random;

/** Random values that crowd around the edges of their types. */
final class Samples {
    static final List<Type> TYPES = List.of(
            Type.BOOLEAN,
            Type.INTEGER,
            Type.BIGINT,
            Type.decimal(18, 2),
            Type.decimal(38, 5),
            Type.numeric(2),
            Type.DOUBLE,
            Type.TEXT,
            Type.TIMESTAMP,
            Type.REAL,
            Type.INTERVAL);

    private static final double[] EDGE_DOUBLES = {
        0,
        Double.MIN_VALUE,
        Double.MIN_NORMAL,
        Double.MAX_VALUE,
        0x1p-24,
        0x1p40,
        0x1p53,
        0x1p-53,
        1,
        0.1,
        1e300,
        1e-300
    };
    private static final List<String> TEXTS = List.of("", "a", "ab", "b", "é", "\uFFFD", "\uD83D\uDE9A");

    private final Random random;
    /** Fixed for a run, so that some runs stay on the fast paths and others never reach them. */
    private final int wildness;

    Samples(Random random) {
        this.random = random;
        this.wildness = random.nextInt(4);
    }

    Object value(Type type) {
        if (random.nextInt(8) == 0) {
            return null;
        }
        return switch (type.kind()) {
            case BOOLEAN -> (long) random.nextInt(2);
            case SMALLINT -> integer(BigInteger.ONE.shiftLeft(15), true).longValueExact();
            case INTEGER, DATE -> integer(BigInteger.ONE.shiftLeft(31), true).longValueExact();
            case BIGINT, TIMESTAMP, TIMESTAMPTZ ->
                integer(BigInteger.ONE.shiftLeft(63), true).longValueExact();
            case DECIMAL -> {
                BigInteger unscaled = integer(BigInteger.TEN.pow(type.precision()), false);
                yield type.layout() == Type.Layout.LONG ? (Object) unscaled.longValueExact() : unscaled;
            }
            case NUMERIC ->
                Numerics.pack(new BigDecimal(
                        integer(BigInteger.TEN.pow(40), false), random.nextInt(-20 * wildness, 3 + 30 * wildness)));
            case DOUBLE -> random.nextBoolean() ? magnitude() : -magnitude();
            case REAL -> (double) (float) random.nextGaussian();
            case INTERVAL -> new Interval(random.nextInt(-2, 3), random.nextInt(-40, 40), random.nextInt()).pack();
            case TIME -> random.nextLong(Interval.DAY + 1);
            case UUID -> integer(BigInteger.ONE.shiftLeft(127), true);
            case JSON,
                    JSONB,
                    GEOMETRY,
                    GEOGRAPHY,
                    BPCHAR,
                    ENUM,
                    ARRAY,
                    RECORD,
                    BYTEA,
                    OID,
                    REGCLASS,
                    REGTYPE,
                    REGPROC,
                    REGNAMESPACE,
                    REGROLE,
                    CHAR,
                    INT2VECTOR,
                    OIDVECTOR,
                    PLACED_ELEMENT -> throw new IllegalArgumentException("Aggregates take " + type + " for a text");
            case TEXT -> TEXTS.get(random.nextInt(TEXTS.size()));
        };
    }

    private BigInteger integer(BigInteger limit, boolean twosComplement) {
        BigInteger magnitude = switch (random.nextInt(wildness + 1)) {
            case 0 -> BigInteger.valueOf(random.nextInt(5));
            case 1 -> new BigInteger(random.nextInt(limit.bitLength()), random);
            default -> limit.subtract(BigInteger.valueOf(1 + random.nextInt(2)));
        };
        if (random.nextBoolean()) {
            return magnitude;
        }
        return twosComplement ? magnitude.not() : magnitude.negate();
    }

    private double magnitude() {
        double edge = EDGE_DOUBLES[random.nextInt(EDGE_DOUBLES.length)];
        return switch (random.nextInt(1 + 3 * wildness)) {
            case 0 -> Math.scalb(1 + random.nextDouble(), random.nextInt(-24, 40));
            case 1, 2 -> Math.scalb(1.0, random.nextInt(-26, 42)); // Sums of these land on rounding ties.
            case 3 -> Math.nextDown(0x1p40);
            case 4, 5 -> edge;
            case 6 -> Math.nextDown(edge);
            case 7, 8 -> Double.longBitsToDouble(random.nextLong());
            default -> random.nextBoolean() ? Double.POSITIVE_INFINITY : Double.longBitsToDouble(-1L);
        };
    }
}
