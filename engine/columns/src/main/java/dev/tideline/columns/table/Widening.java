package dev.tideline.columns.table;

import dev.tideline.columns.Column;
import dev.tideline.columns.DoubleVector;
import dev.tideline.columns.LongVector;
import dev.tideline.columns.Type;
import dev.tideline.columns.Vector;
import dev.tideline.columns.VectorBuilder;
import java.math.BigInteger;
import org.jspecify.annotations.Nullable;

/** A change of type that is exact for every value, and so never fails, keeps order, and turns bounds into bounds. */
public record Widening(Type from, Type to) {
    /** Whether the second column holds every value of the first as it is. */
    public static boolean holdsAllOf(Column old, Column wider) {
        return new Widening(old.type(), wider.type()).isPossible()
                && wider.placeLimit().allowsAllOf(old.placeLimit())
                && wider.fractionDigits() >= old.fractionDigits()
                && (wider.longest() <= 0 || (old.longest() > 0 && wider.longest() >= old.longest()));
    }

    public boolean isPossible() {
        if (from.equals(to)) {
            return true;
        }
        if (to.equals(Type.DOUBLE)) {
            return from.equals(Type.REAL) || from.equals(Type.SMALLINT) || from.equals(Type.INTEGER);
        }
        boolean keepsKind = to.isInteger() && from.isInteger();
        boolean makesDecimal = to.kind() == Type.Kind.DECIMAL && (from.isInteger() || from.kind() == Type.Kind.DECIMAL);
        return (keepsKind || makesDecimal) && to.wholeDigits() >= from.wholeDigits() && to.scale() >= from.scale();
    }

    /** Whether stored values, and so their hashes, are the same under both types. */
    public boolean keepsBits() {
        return from.layout() == to.layout() && from.scale() == to.scale();
    }

    @Nullable
    Object apply(@Nullable Object value) {
        if (value == null || keepsBits()) {
            return value;
        }
        if (to.layout() == Type.Layout.DOUBLE) {
            return ((Number) value).doubleValue();
        }
        BigInteger digits = value instanceof Long small ? BigInteger.valueOf(small) : (BigInteger) value;
        BigInteger scaled = digits.multiply(factor());
        return to.layout() == Type.Layout.WIDE ? scaled : (Object) scaled.longValueExact();
    }

    Vector apply(Vector values) {
        if (keepsBits()) {
            return values;
        }
        if (values instanceof LongVector(long[] narrow, boolean[] nulls, int size) && to.layout() != Type.Layout.WIDE) {
            return to.layout() == Type.Layout.DOUBLE
                    ? new DoubleVector(doubles(narrow, size), nulls, size)
                    : new LongVector(scaled(narrow, size), nulls, size);
        }
        VectorBuilder wide = new VectorBuilder(to);
        for (int row = 0; row < values.size(); row++) {
            wide.add(apply(values.get(row)));
        }
        return wide.build();
    }

    /** The values that these were made from. Each must have been one of the narrower type. */
    public Vector undo(Vector values) {
        VectorBuilder narrow = new VectorBuilder(from);
        for (int row = 0; row < values.size(); row++) {
            narrow.add(narrowed(values.get(row)));
        }
        return narrow.build();
    }

    private @Nullable Object narrowed(@Nullable Object value) {
        if (value == null || keepsBits()) {
            return value;
        }
        if (value instanceof Double whole) {
            return whole.longValue();
        }
        BigInteger scaled = value instanceof Long small ? BigInteger.valueOf(small) : (BigInteger) value;
        BigInteger digits = scaled.divide(factor());
        return from.layout() == Type.Layout.WIDE ? digits : (Object) digits.longValueExact();
    }

    private BigInteger factor() {
        return BigInteger.TEN.pow(to.scale() - from.scale());
    }

    private long[] scaled(long[] values, int size) {
        long factor = factor().longValueExact();
        long[] scaled = new long[size];
        for (int row = 0; row < size; row++) {
            scaled[row] = values[row] * factor;
        }
        return scaled;
    }

    private static double[] doubles(long[] values, int size) {
        double[] doubles = new double[size];
        for (int row = 0; row < size; row++) {
            doubles[row] = (double) values[row];
        }
        return doubles;
    }
}
