package dev.tideline.dataflow.protocol;

import dev.tideline.columns.table.Cells;
import dev.tideline.plan.physical.Operation;
import java.util.List;

/**
 * Some of a job's splits, as a relay is told of them. Stored segments go by the digest of their page in the
 * catalog, which the relay has too, so the message does not grow with the table.
 *
 * @param counted the splits that need not be done after all, as {@link SplitSet}
 */
public record SplitListing(Cut cut, List<Entry> entries, byte[] counted) {
    /**
     * How pages are made into splits.
     *
     * @param order a column whose least values should be scanned first, or one of the constants
     */
    public record Cut(RowCut rows, int order) {
        public static final int AS_ARRIVED = -1;
        public static final int LARGEST_FIRST = -2;
        public static final int AS_LISTED = -3;

        /** For key ranges. Each partition's stay together, and in their order. */
        public static final int LARGEST_PARTITION_FIRST = -4;

        /** Small enough for its rows to stay in the processor's cache, and for a core to be shared fairly. */
        public static final int MORSEL_ROWS = 1 << 16;
    }

    /** Splits with consecutive numbers. */
    public sealed interface Entry {}

    public record Spelled(int first, List<Split> splits) implements Entry {
        public Spelled {
            ClaimedCounts.splits(first);
            for (Split split : splits) {
                split.replicas().forEach(node -> ClaimedCounts.within(node, 0, Cells.MOST_NODES, "A node's number"));
            }
        }
    }

    /**
     * @param chosen the words of a bit set over the page's segments, or null for all of them
     * @param whole they make one split together
     * @param splits how many they make, so that a relay need not unpack the page to begin
     */
    public record Named(int first, int partition, long digest, long[] chosen, boolean whole, int splits)
            implements Entry {
        public Named {
            ClaimedCounts.splits(first, splits, first + splits);
        }
    }

    /** All the key ranges of a partition. */
    public record Divided(int first, int partition, int ranges, List<NamedPage> pages) implements Entry {
        public Divided {
            ClaimedCounts.splits(first);
            ClaimedCounts.within(ranges, 1, Operation.Scan.KeyRanges.MOST, "The count of key ranges");
        }
    }

    /** @param scan the id of the scan that reads it, or {@link #SOURCE} for the one that is cut into splits */
    public record NamedPage(int scan, long digest, long[] chosen) {
        public static final int SOURCE = 0;
    }
}
