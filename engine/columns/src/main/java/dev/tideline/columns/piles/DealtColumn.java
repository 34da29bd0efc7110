package dev.tideline.columns.piles;

import dev.tideline.columns.Batches;
import dev.tideline.columns.Vector;

/** One column of rows that were dealt together, pile after pile. */
sealed interface DealtColumn {
    long bytes();

    record Plain(Vector vector) implements DealtColumn {
        @Override
        public long bytes() {
            return Batches.bytes(vector);
        }
    }

    /**
     * Longs that lie close together. Half the bytes are half the work for memory and for the collector.
     */
    record Narrow(long base, int[] offsets, boolean[] nulls) implements DealtColumn {
        @Override
        public long bytes() {
            return (long) offsets.length * (Integer.BYTES + (nulls == null ? 0 : 1));
        }

        void widen(int from, long[] values, int at, int count) {
            int[] offsets = this.offsets;
            long base = this.base;
            for (int row = 0; row < count; row++) {
                values[at + row] = base + offsets[from + row];
            }
        }
    }
}
