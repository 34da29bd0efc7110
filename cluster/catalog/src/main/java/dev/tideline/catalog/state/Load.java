package dev.tideline.catalog.state;

import dev.tideline.columns.Since;
import dev.tideline.columns.table.RelationName;
import dev.tideline.columns.table.RowChecksum;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * What a transaction of revisions 5 to 12 committed under a load id. See {@link EarlierLoads}.
 *
 * @param user whose share of the {@link Budget} the id takes. It has no part in what counts as a repeat.
 * @param rows for each table whose rows it changes. They go by name, since a repeat may make its table again. A table is
 *     changed if it is listed, whatever its checksum.
 * @param isCurrent false in the logs of earlier releases, which kept no {@link LoadMarks}, and the sums of rows as stored
 * @param marksNames unused, and true whenever it is current
 * @param origin shared by transactions that follow one another in a script, so that none repeats another. Zero if unknown.
 * @param removals empty in the logs from before revision 11
 */
public record Load(
        String id,
        long user,
        Map<String, RowChecksum> rows,
        @Since(9) boolean isCurrent,
        @Since(10) boolean marksNames,
        @Since(10) long origin,
        @Since(11) Optional<Removals> removals) {
    /**
     * What the transaction's statements set out to drop or rename, by which {@link RemovalRules} knows their repeat.
     *
     * @param names keys of tables, some followed by a zero character and what was to change
     * @param hasSources whether its writes read any relation, which may be gone when it is repeated
     * @param sparesFirstChanges unused, and true in every release's log
     */
    public record Removals(
            List<String> names,
            boolean hasSources,
            @Since(12) boolean sparesFirstChanges) {
        private static final String RENAMED = "\0renamed";
        private static final String RETENTION = "\0retention";
        private static final Pattern CHANGE = Pattern.compile("(" + RENAMED + "|" + RETENTION + ")\\z");

        /** The names for a drop, a rename and a retention of the same thing. */
        static Stream<String> withOtherChanges(String name) {
            String subject = CHANGE.matcher(name).replaceFirst("");
            return Stream.of(subject, subject + RENAMED, subject + RETENTION);
        }

        /** Whether one of the names may stand for the table with this key, a column of it, or its schema. */
        static boolean mayMean(String name, String table) {
            RelationName parts = RelationName.of(table);
            return name.equals(table)
                    || Stream.of(table, parts.name(), parts.schema()).anyMatch(start -> name.startsWith(start + "\0"));
        }
    }

    /** Whether a table that keeps this {@link LoadPack#brief} checksum got these rows. An earlier release may have saved it. */
    boolean matches(RowChecksum checksum, long sums) {
        return Stream.of(kept(checksum), kept(checksum.beforeLatestDrop()), checksum)
                .anyMatch(kept -> LoadPack.brief(SavedLoads.Sums.of(kept)) == sums);
    }

    /** What a table keeps of these rows. */
    RowChecksum kept(RowChecksum checksum) {
        return isCurrent ? new RowChecksum(checksum.rows(), checksum.ofValues(), checksum.rows()) : checksum;
    }
}
