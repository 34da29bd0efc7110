package dev.tideline.columns;

import java.math.BigInteger;
import java.nio.ByteBuffer;

/** Held unscaled, in a long if its precision allows. */
final class DecimalType extends Type {

    DecimalType(int precision, int scale) {
        super(
                Kind.DECIMAL,
                precision,
                scale,
                precision <= MAX_LONG_PRECISION ? Layout.LONG : Layout.WIDE,
                BinaryDecimals.TYPE);
    }

    @Override
    public void parse(byte[] bytes, int from, int to, VectorBuilder out, Zone zone) {
        int start = Utf8.start(bytes, from, to);
        int end = Utf8.end(bytes, start, to);
        NumberText.parseDecimal(this, bytes, start, end, out);
    }

    @Override
    public String format(Object value, Zone zone) {
        return NumberText.formatDecimal(value.toString(), scale());
    }

    @Override
    Object decode(ByteBuffer in) {
        BigInteger unscaled =
                NumberText.parseAnyDecimal(this, BinaryDecimals.read(in).toString());
        return layout() == Layout.WIDE ? unscaled : (Object) unscaled.longValueExact();
    }

    @Override
    public void writeBinary(Vector values, int row, BinarySink out) {
        if (values instanceof LongVector longs) {
            BinaryDecimals.write(longs.values()[row], scale(), out);
        } else if (values instanceof WideVector wide
                && wide.high()[row] == wide.low()[row] >> 63
                && wide.low()[row] != Long.MIN_VALUE
                && scale() <= MAX_LONG_PRECISION) {
            BinaryDecimals.write(wide.low()[row], scale(), out);
        } else {
            BinaryDecimals.write(Numerics.number(values.get(row), this), out);
        }
    }

    @Override
    public int firstUnsound(Vector values, int rows) {
        BigInteger largest = BigInteger.TEN.pow(precision()).subtract(BigInteger.ONE);
        return layout() == Layout.WIDE
                ? SoundValues.firstThatFails(
                        values, rows, value -> ((BigInteger) value).abs().compareTo(largest) <= 0)
                : SoundValues.firstOutside(values, -largest.longValue(), largest.longValue(), rows);
    }

    @Override
    public OrderedKey key() {
        return OrderedKey.ITSELF;
    }

    @Override
    public int modifier() {
        return (precision() << 16 | scale()) + 4;
    }

    @Override
    public String toString() {
        return "DECIMAL(" + precision() + "," + scale() + ")";
    }
}
