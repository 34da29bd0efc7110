package dev.tideline.dataflow.protocol;

import java.util.List;

/**
 * Some of a job's units, as a relay is told of them. Stored segments go by the digest of their page in the
 * catalog, which the relay has too, so the message does not grow with the table.
 *
 * @param counted the units that need not be done after all, as {@link Runs}
 */
public record Listing(Cut cut, List<Entry> entries, byte[] counted) {
    /**
     * How pages are made into units.
     *
     * @param order a column whose least values should be scanned first, or one of the constants
     */
    public record Cut(int unitRows, int order) {
        public static final int AS_ARRIVED = -1;
        public static final int LARGEST_FIRST = -2;
        public static final int AS_LISTED = -3;
    }

    /** Units with consecutive numbers. */
    public sealed interface Entry {}

    public record Spelled(int first, List<Unit> units) implements Entry {}

    /**
     * @param chosen the words of a bit set over the page's segments, or null for all of them
     * @param whole they make one unit together
     */
    public record Named(int first, int partition, long digest, long[] chosen, boolean whole) implements Entry {}
}
