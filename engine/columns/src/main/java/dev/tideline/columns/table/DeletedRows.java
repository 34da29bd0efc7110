package dev.tideline.columns.table;

/** What a statement deletes from one segment. */
public record DeletedRows(long segment, RowSet rows) {
    /** Those that a segment has left. */
    public static DeletedRows allOf(Segment segment) {
        return new DeletedRows(segment.id(), RowSet.first(segment.rows()).minus(segment.deleted()));
    }
}
