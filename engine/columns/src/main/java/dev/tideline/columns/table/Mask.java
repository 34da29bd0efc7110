package dev.tideline.columns.table;

/**
 * The deleted rows of a segment, which its file still has. A segment's mask only ever grows.
 *
 * @param sinceMillis by the catalog's clock, none of them was deleted before this. Their erasure is due from then.
 */
public record Mask(RowSet rows, long sinceMillis) {}
