package dev.tideline.catalog.state;

import dev.tideline.columns.Since;
import dev.tideline.columns.table.RowChecksum;
import java.util.Map;

/**
 * What a transaction commits under a load id.
 *
 * @param user whose share of the {@link Budget} the id takes. It has no part in what counts as a repeat.
 * @param rows for each table whose rows it changes. They go by name, since a repeat may make its table again. A table is
 *     changed if it is listed, whatever its checksum.
 * @param isCurrent false in the logs of earlier releases, which kept no {@link LoadMarks}, and the sums of rows as stored
 * @param marksNames false in the logs of revision 9, which kept marks only with tables
 * @param origin shared by transactions that follow one another in a script, so that none repeats another. Zero if unknown.
 */
public record Load(
        String id,
        long user,
        Map<String, RowChecksum> rows,
        @Since(9) boolean isCurrent,
        @Since(10) boolean marksNames,
        @Since(10) long origin) {
    public Load(String id, long user, Map<String, RowChecksum> rows) {
        this(id, user, rows, 0);
    }

    public Load(String id, long user, Map<String, RowChecksum> rows, long origin) {
        this(id, user, rows, true, true, origin);
    }

    /** What a table keeps of these rows. */
    RowChecksum kept(RowChecksum checksum) {
        return isCurrent ? new RowChecksum(checksum.rows(), checksum.ofValues(), checksum.rows()) : checksum;
    }
}
