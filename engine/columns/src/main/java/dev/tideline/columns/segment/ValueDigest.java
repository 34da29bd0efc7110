package dev.tideline.columns.segment;

import dev.tideline.columns.DoubleVector;
import dev.tideline.columns.RowHash;
import dev.tideline.columns.Vector;

/** A hash of a segment's values in their order, chunk after chunk. It is part of the file's identity, so it must never change. */
final class ValueDigest {
    private static final long STEP = 0x9E3779B97F4A7C15L;

    private long digest;

    /** @param hashes the values' {@linkplain RowHash hashes}, which do not tell the two zeros apart */
    void add(Vector values, long[] hashes) {
        long sum = 0;
        int size = values.size();
        for (int row = 0; row < size; row++) {
            sum += RowHash.mix(hashes[row] + STEP * row);
        }
        if (values instanceof DoubleVector doubles) {
            for (int row = 0; row < size; row++) {
                if (Double.doubleToRawLongBits(doubles.values()[row]) == Long.MIN_VALUE && !values.isNull(row)) {
                    sum += RowHash.mix(~(long) row);
                }
            }
        }
        digest = RowHash.mix((digest + 1) * STEP + sum);
    }

    long value() {
        return digest;
    }
}
