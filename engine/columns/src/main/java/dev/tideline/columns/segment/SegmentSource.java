package dev.tideline.columns.segment;

/** The segments that one node holds. */
@FunctionalInterface
public interface SegmentSource {
    /** Throws {@link SegmentUnavailableException} unless a copy with that checksum is here. */
    SegmentReader open(long id, long checksum);
}
