package dev.tideline.columns.chunk;

import dev.tideline.columns.LongVector;
import dev.tideline.columns.wire.WireWriter;

/** Longs, in units of their greatest common divisor: timestamps in whole seconds save 20 bits each. */
public final class LongChunk extends OrderedChunk {
    private final long unit;

    LongChunk(NullMask nulls, long unit, PackedLongs numbers) {
        super(nulls, numbers);
        this.unit = unit;
    }

    static void write(WireWriter out, LongVector vector) {
        long unit = commonDivisor(vector);
        out.writeUnsigned(unit);
        PackedLongs.write(out, inUnits(vector, unit), vector.nulls(), vector.size());
    }

    static long[] inUnits(LongVector vector, long unit) {
        long[] numbers = vector.values();
        if (unit > 1) {
            numbers = new long[vector.size()];
            for (int row = 0; row < numbers.length; row++) {
                numbers[row] = vector.values()[row] / unit;
            }
        }
        return numbers;
    }

    @Override
    public LongVector read(Slice slice) {
        return new LongVector(gather(slice, slice.newLongs()), nulls.gather(slice), slice.size());
    }

    /** The slice's values, valid until the slice is next used. Those of NULL rows are arbitrary. */
    public long[] peek(Slice slice) {
        return gather(slice, slice.scratch);
    }

    @Override
    int compare(long number, Object value) {
        return Long.compare(number * unit, (Long) value);
    }

    private long[] gather(Slice slice, long[] values) {
        numbers.gather(slice, values);
        if (unit != 1) {
            for (int i = 0; i < slice.size(); i++) {
                values[i] *= unit;
            }
        }
        return values;
    }

    static long commonDivisor(LongVector vector) {
        long divisor = 0;
        for (int row = 0; row < vector.size() && Math.abs(divisor) != 1; row++) {
            long other = vector.isNull(row) ? 0 : vector.values()[row];
            while (divisor != 0 && other % divisor != 0) {
                long remainder = other % divisor;
                other = divisor;
                divisor = remainder;
            }
            divisor = divisor == 0 ? other : divisor;
        }
        return Math.max(1, Math.abs(divisor));
    }
}
