package dev.tideline.columns.table;

import dev.tideline.columns.Batch;
import dev.tideline.columns.Column;
import dev.tideline.columns.Interval;
import dev.tideline.columns.LongVector;
import dev.tideline.columns.Numerics;
import dev.tideline.columns.SqlState;
import dev.tideline.columns.Type;
import dev.tideline.columns.Vector;
import dev.tideline.columns.WideVector;
import java.math.BigInteger;

/** The last gate before rows are saved: queries trust that stored values fit their columns. */
public final class RowChecks {
    private RowChecks() {}

    /** The rows as they are to be stored. Throws {@link BadRowException} for a value that its column does not allow. */
    public static Batch admit(Table table, Batch batch) {
        check(table, batch);
        return TextLimits.fit(table, batch);
    }

    /** Throws for the earliest bad row. */
    private static void check(Table table, Batch batch) {
        if (batch.columns().size() != table.columns().size()) {
            throw new IllegalArgumentException("The batch does not have the columns of " + table.name());
        }
        BadRowException earliest = null;
        for (int index = 0; index < table.columns().size(); index++) {
            Column column = table.columns().get(index);
            Vector values = batch.column(index);
            int limit = earliest == null ? batch.size() : earliest.row();
            int outOfRange = firstOutOfRange(column.type(), values, limit);
            int missing = column.nullable() ? limit : firstNull(values, limit);
            if (missing < outOfRange) {
                String message = "null value in column \"%s\" of relation \"%s\" violates not-null constraint"
                        .formatted(column.name(), table.name());
                earliest = new BadRowException(SqlState.NOT_NULL_VIOLATION, message, missing, index);
            } else if (outOfRange < limit) {
                String message =
                        "value out of range for column \"%s\" of type %s".formatted(column.name(), column.type());
                earliest = new BadRowException(SqlState.OVERFLOW, message, outOfRange, index);
            }
        }
        if (earliest != null) {
            throw earliest;
        }
    }

    private static int firstNull(Vector values, int limit) {
        boolean[] nulls = values.nulls();
        for (int row = 0; nulls != null && row < limit; row++) {
            if (nulls[row]) {
                return row;
            }
        }
        return limit;
    }

    private static int firstOutOfRange(Type type, Vector values, int limit) {
        return switch (type.kind()) {
            case BOOLEAN -> firstOutside((LongVector) values, 0, 1, limit);
            case SMALLINT -> firstOutside((LongVector) values, Short.MIN_VALUE, Short.MAX_VALUE, limit);
            case INTEGER, DATE -> firstOutside((LongVector) values, Integer.MIN_VALUE, Integer.MAX_VALUE, limit);
            case DECIMAL -> {
                BigInteger largest = BigInteger.TEN.pow(type.precision()).subtract(BigInteger.ONE);
                yield type.layout() == Type.Layout.WIDE
                        ? firstBeyond((WideVector) values, largest, limit)
                        : firstOutside((LongVector) values, -largest.longValue(), largest.longValue(), limit);
            }
            case REAL, INTERVAL, NUMERIC -> firstMalformed(values, limit);
            case BIGINT, DOUBLE, TEXT, TIMESTAMP, TIMESTAMPTZ -> limit;
        };
    }

    /** A loader sends these as bits, so nothing has parsed them. */
    private static int firstMalformed(Vector values, int limit) {
        for (int row = 0; row < limit; row++) {
            boolean sound = switch (values.get(row)) {
                case null -> true;
                case Double number -> number.equals((double) number.floatValue());
                case String packed -> Numerics.isPacked(packed);
                case Object packed -> packed.equals(Interval.unpack(packed).pack());
            };
            if (!sound) {
                return row;
            }
        }
        return limit;
    }

    private static int firstOutside(LongVector vector, long least, long greatest, int limit) {
        long[] values = vector.values();
        for (int row = 0; row < limit; row++) {
            if ((values[row] < least || values[row] > greatest) && !vector.isNull(row)) {
                return row;
            }
        }
        return limit;
    }

    private static int firstBeyond(WideVector vector, BigInteger largest, int limit) {
        for (int row = 0; row < limit; row++) {
            if (!vector.isNull(row) && vector.get(row).abs().compareTo(largest) > 0) {
                return row;
            }
        }
        return limit;
    }
}
