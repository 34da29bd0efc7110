package dev.tideline.dataflow.protocol;

import dev.tideline.columns.Batch;
import java.util.List;

/** A unit of work, named by its data and never by an attempt. It counts once or not at all. */
public sealed interface Work {
    /** Its rough cost, in scanned rows. */
    long weight();

    /** A row range of an immutable segment. */
    record Morsel(long segment, long checksum, int fromRow, int toRow) {}

    /**
     * One morsel, or all those of a partition whose groups are finalized where they lie.
     *
     * @param partners rows for input {@link Job#PARTNERS} that only this unit needs, if there are any
     */
    record Scan(int partition, List<Morsel> morsels, List<Batch> partners) implements Work {
        /** A partner is sent, hashed and matched, and its matches are sent back. */
        private static final int PARTNER_WEIGHT = 50;

        public Scan(int partition, List<Morsel> morsels) {
            this(partition, morsels, List.of());
        }

        @Override
        public long weight() {
            long rows = 0;
            for (Morsel morsel : morsels) {
                rows += morsel.toRow() - morsel.fromRow();
            }
            for (Batch batch : partners) {
                rows += (long) PARTNER_WEIGHT * batch.size();
            }
            return rows;
        }
    }

    /** A range of the buckets of a shuffle. */
    record Buckets(int from, int to, long weight) implements Work {
        public static final int BITS = 8;
        public static final int COUNT = 1 << BITS;
    }
}
