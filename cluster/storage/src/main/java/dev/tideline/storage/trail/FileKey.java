package dev.tideline.storage.trail;

import dev.tideline.columns.table.Segment;

/** Names a file in any history. Its id alone does not, since ids are used again once the catalog has gone back. */
public record FileKey(long id, long checksum, int rows) {
    public static FileKey of(Segment segment) {
        return new FileKey(segment.id(), segment.checksum(), segment.rows());
    }
}
