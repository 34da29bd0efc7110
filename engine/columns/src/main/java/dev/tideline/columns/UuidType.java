package dev.tideline.columns;

import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.util.HexFormat;

/** Its 128 bits with the first one flipped, so that it sorts as a signed number. */
final class UuidType extends Type {
    private static final int DIGITS = 32;

    UuidType() {
        super(Kind.UUID, Layout.WIDE, new PostgresType(2950, 2951, "uuid", "uuid", 16, 'U'));
    }

    @Override
    public void parse(byte[] bytes, int from, int to, VectorBuilder out, Zone zone) {
        boolean braces = to - from > 1 && bytes[from] == '{' && bytes[to - 1] == '}';
        int at = braces ? from + 1 : from;
        int end = braces ? to - 1 : to;
        long high = 0;
        long low = 0;
        int digits = 0;
        for (; digits < DIGITS && at < end && HexFormat.isHexDigit(bytes[at]); digits++) {
            high = high << 4 | low >>> 60;
            low = low << 4 | HexFormat.fromHexDigit(bytes[at++]);
            // A hyphen may follow any group of four.
            at += digits % 4 == 3 && digits < DIGITS - 1 && at < end && bytes[at] == '-' ? 1 : 0;
        }
        if (digits < DIGITS || at < end) {
            throw Utf8.invalid(SqlState.INVALID_TEXT, "uuid", Utf8.excerpt(bytes, from, to));
        }
        out.addWide(high ^ Long.MIN_VALUE, low);
    }

    @Override
    public String format(Object value, Zone zone) {
        BigInteger bits = (BigInteger) value;
        return new java.util.UUID(bits.shiftRight(Long.SIZE).longValue() ^ Long.MIN_VALUE, bits.longValue()).toString();
    }

    @Override
    Object decode(ByteBuffer in) {
        return WideVector.join(in.getLong() ^ Long.MIN_VALUE, in.getLong());
    }

    @Override
    public void writeBinary(Vector values, int row, BinarySink out) {
        WideVector wide = (WideVector) values;
        out.int32(postgres().bytes()).int64(wide.high()[row] ^ Long.MIN_VALUE).int64(wide.low()[row]);
    }

    @Override
    public int firstUnsound(Vector values, int rows) {
        return rows;
    }

    @Override
    public OrderedKey key() {
        return OrderedKey.ITSELF;
    }
}
