package dev.tideline.dataflow.protocol;

/** Which rows of a held piece are wanted. The way in which the piece was cut decides which kinds it can answer. */
public sealed interface Selection {
    /** Every row, in the order in which it is held. */
    record All() implements Selection {}

    /** The rows whose keys' hashes have a {@linkplain SplitData.Buckets#position position} in this range. */
    record Hashes(int from, int to) implements Selection {
        public static final Hashes ALL = new Hashes(0, 1 << SplitData.Buckets.POSITION_BITS);
    }
}
