package dev.tideline.columns.table;

import dev.tideline.columns.wire.MalformedException;
import dev.tideline.columns.wire.WireReader;
import dev.tideline.columns.wire.WireWriter;
import java.math.BigInteger;
import java.util.List;
import java.util.Objects;

/**
 * Packs one column's statistics for a run of segments. Neighbours are alike, so each is written as its difference
 * from the one before, after a byte that says what form the two bounds take and which counts follow. Before that byte
 * comes {@link #STORAGE} and two more numbers, if the text's size or the features differ.
 */
public final class StatisticsFormat {
    private static final int SAME = 0;
    private static final int UNKNOWN = 1;
    private static final int LONG = 2;
    private static final int DOUBLE = 3;
    private static final int TEXT = 4;
    private static final int WIDE = 5;

    /** No bound has this form. */
    private static final int STORAGE = 7;

    private static final int FORM_BITS = 3;
    private static final int FORM_MASK = (1 << FORM_BITS) - 1;
    private static final int OTHER_ROWS = 1 << 6;
    private static final int OTHER_NULLS = 1 << 7;

    private StatisticsFormat() {}

    /** Takes each segment's statistics, and its number of rows. */
    static byte[] pack(List<ColumnStatistics> all, int[] rows) {
        WireWriter out = new WireWriter();
        for (int index = 0; index < rows.length; index++) {
            write(out, all.get(index), index == 0 ? ColumnStatistics.EMPTY : all.get(index - 1), rows[index]);
        }
        return out.toBytes();
    }

    /** Takes each segment's number of rows. */
    static ColumnStatistics[] unpack(WireReader in, int[] rows) {
        ColumnStatistics[] all = new ColumnStatistics[rows.length];
        ColumnStatistics before = ColumnStatistics.EMPTY;
        for (int index = 0; index < all.length; index++) {
            all[index] = before = read(in, before, rows[index]);
        }
        return all;
    }

    public static void write(WireWriter out, ColumnStatistics own, ColumnStatistics before, int rows) {
        if (own.textBytes() != before.textBytes() || own.features() != before.features()) {
            out.writeByte(STORAGE);
            out.writeSigned(own.textBytes() - before.textBytes());
            out.writeUnsigned(own.features());
        }
        int low = form(own.minimum(), before.minimum());
        int high = form(own.maximum(), before.maximum());
        out.writeByte(low
                | high << FORM_BITS
                | (own.rows() == rows ? 0 : OTHER_ROWS)
                | (own.nulls() == before.nulls() ? 0 : OTHER_NULLS));
        write(out, low, own.minimum(), before.minimum());
        write(out, high, own.maximum(), before.maximum());
        if (own.rows() != rows) {
            out.writeSigned(own.rows());
        }
        if (own.nulls() != before.nulls()) {
            out.writeSigned(own.nulls() - before.nulls());
        }
        out.writeSigned(own.distinctHint() - before.distinctHint());
    }

    public static ColumnStatistics read(WireReader in, ColumnStatistics before, int rows) {
        int flags = in.readByte();
        long textBytes = before.textBytes();
        int features = before.features();
        if (flags == STORAGE) {
            textBytes += in.readSigned();
            features = (int) in.readUnsigned();
            flags = in.readByte();
        }
        return new ColumnStatistics(
                read(in, flags & FORM_MASK, before.minimum()),
                read(in, flags >> FORM_BITS & FORM_MASK, before.maximum()),
                (flags & OTHER_ROWS) == 0 ? rows : in.readSigned(),
                before.nulls() + ((flags & OTHER_NULLS) == 0 ? 0 : in.readSigned()),
                before.distinctHint() + in.readSigned(),
                textBytes,
                features);
    }

    private static int form(Object bound, Object before) {
        return Objects.equals(bound, before)
                ? SAME
                : switch (bound) {
                    case null -> UNKNOWN;
                    case Long _ -> LONG;
                    case Double _ -> DOUBLE;
                    case String _ -> TEXT;
                    case BigInteger _ -> WIDE;
                    default -> throw new IllegalArgumentException("Not a SQL value: " + bound.getClass());
                };
    }

    private static void write(WireWriter out, int form, Object bound, Object before) {
        switch (form) {
            case LONG -> out.writeSigned((Long) bound - (before instanceof Long base ? base : 0));
            case DOUBLE -> out.writeFixed(Double.doubleToRawLongBits((Double) bound));
            case TEXT -> out.writeString((String) bound);
            case WIDE -> out.writeSizedBytes(((BigInteger) bound).toByteArray());
            default -> {}
        }
    }

    private static Object read(WireReader in, int form, Object before) {
        return switch (form) {
            case SAME -> before;
            case UNKNOWN -> null;
            case LONG -> Long.valueOf(in.readSigned() + (before instanceof Long base ? base : 0));
            case DOUBLE -> Double.valueOf(Double.longBitsToDouble(in.readFixed()));
            case TEXT -> in.readString();
            case WIDE -> wide(in.readSizedBytes());
            default -> throw new MalformedException("A bound has no form " + form);
        };
    }

    private static BigInteger wide(byte[] bytes) {
        if (bytes.length == 0) {
            throw new MalformedException("A number has no digits");
        }
        return new BigInteger(bytes);
    }
}
