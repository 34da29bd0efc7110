package dev.tideline.columns;

import java.nio.ByteBuffer;

/** DOUBLE PRECISION, and REAL, which is held as a double too. */
final class FloatType extends Type {

    FloatType(Kind kind, PostgresType postgres) {
        super(kind, Layout.DOUBLE, postgres);
    }

    @Override
    public void parse(byte[] bytes, int from, int to, VectorBuilder out, Zone zone) {
        int start = Utf8.start(bytes, from, to);
        int end = Utf8.end(bytes, start, to);
        out.addDouble(isReal() ? DoubleText.parseReal(bytes, start, end) : DoubleText.parse(bytes, start, end));
    }

    @Override
    public String format(Object value, Zone zone) {
        return DoubleText.format((double) value, isReal());
    }

    @Override
    Object decode(ByteBuffer in) {
        return isReal() ? (double) in.getFloat() : in.getDouble();
    }

    @Override
    public void writeBinary(Vector values, int row, BinarySink out) {
        double value = ((DoubleVector) values).values()[row];
        if (isReal()) {
            out.int32(Float.BYTES).int32(Float.floatToRawIntBits((float) value));
        } else {
            out.int32(Double.BYTES).int64(Double.doubleToRawLongBits(value));
        }
    }

    @Override
    public int firstUnsound(Vector values, int rows) {
        return isReal()
                ? SoundValues.firstThatFails(
                        values, rows, value -> value.equals((double) ((Double) value).floatValue()))
                : rows;
    }

    @Override
    public OrderedKey key() {
        return OrderedKey.ITSELF;
    }

    @Override
    public String toString() {
        return isReal() ? "REAL" : "DOUBLE PRECISION";
    }

    private boolean isReal() {
        return kind() == Kind.REAL;
    }
}
