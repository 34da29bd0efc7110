package dev.tideline.catalog.state;

import dev.tideline.columns.Interval;
import dev.tideline.columns.Since;
import dev.tideline.columns.table.RelationName;
import dev.tideline.columns.table.RowChecksum;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * What a transaction commits under a load id.
 *
 * @param user whose share of the {@link Budget} the id takes. It has no part in what counts as a repeat.
 * @param rows for each table whose rows it changes. They go by name, since a repeat may make its table again. A table is
 *     changed if it is listed, whatever its checksum.
 * @param isCurrent false in the logs of earlier releases, which kept no {@link LoadMarks}, and the sums of rows as stored
 * @param marksNames false in the logs of revision 9, which kept marks only with tables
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
     * @param names keys of tables, and what the methods here give
     * @param hasSources whether its writes read any relation, which may be gone when it is repeated
     * @param sparesFirstChanges false in the logs of revision 11, which took any change to a table of the id for a repeat
     */
    public record Removals(
            List<String> names,
            boolean hasSources,
            @Since(12) boolean sparesFirstChanges) {
        public static final Removals NONE = new Removals(List.of(), false);

        private static final String RENAMED = "\0renamed";
        private static final String RETENTION = "\0retention";
        private static final Pattern CHANGE = Pattern.compile("(" + RENAMED + "|" + RETENTION + ")\\z");

        public Removals(List<String> names, boolean hasSources) {
            this(names, hasSources, true);
        }

        /** With the new name and without, since a script may make up another at each run. */
        public static Stream<String> renamed(String name, String to) {
            return Stream.of(name + RENAMED, name + RENAMED + " to " + to);
        }

        /** Likewise with its terms and without. */
        public static Stream<String> retention(String table, String column, Interval period) {
            String terms = " " + period.months() + " " + period.days() + " " + period.micros() + " " + column;
            return Stream.of(table + RETENTION, table + RETENTION + terms);
        }

        /** The names for a drop, a rename and a retention of the same thing. */
        static Stream<String> withOtherChanges(String name) {
            String subject = CHANGE.matcher(name).replaceFirst("");
            return Stream.of(subject, subject + RENAMED, subject + RETENTION);
        }

        public static String column(String table, String column) {
            return table + "\0column " + column;
        }

        public static String schema(String name) {
            return name + "\0schema";
        }

        public static String onPath(String table, List<String> path) {
            return table + "\0path " + String.join("\0", path);
        }

        /** Whether one of the names may stand for the table with this key, a column of it, or its schema. */
        static boolean mayMean(String name, String table) {
            RelationName parts = RelationName.of(table);
            return name.equals(table)
                    || Stream.of(table, parts.name(), parts.schema()).anyMatch(start -> name.startsWith(start + "\0"));
        }
    }

    public Load(String id, long user, Map<String, RowChecksum> rows) {
        this(id, user, rows, 0, Removals.NONE);
    }

    public Load(String id, long user, Map<String, RowChecksum> rows, long origin, Removals removals) {
        this(id, user, rows, true, true, origin, Optional.of(removals));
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
