package dev.tideline.catalog.state;

import dev.tideline.columns.Since;
import dev.tideline.columns.table.Table;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/** A constraint of a table, other than NOT NULL or a key. It knows columns by their ordinals, and goes with any of them. */
public sealed interface Constraint {
    /**
     * A condition that no row may make false.
     *
     * @param pieces its text, cut at each column's name. So there is one more than there are columns.
     * @param dialect with the time zone, as for a default
     * @param isValidated false if rows from before it have not been checked
     */
    @Since(13)
    record Check(
            String name, List<String> pieces, List<Integer> columns, int dialect, String timeZone, boolean isValidated)
            implements Constraint {
        /** With the names that the columns have now, as the function spells them. */
        public String text(Table table, UnaryOperator<String> spelling) {
            StringBuilder text = new StringBuilder(pieces.getFirst());
            for (int index = 0; index < columns.size(); index++) {
                text.append(spelling.apply(table.column(columns.get(index)).name()))
                        .append(pieces.get(index + 1));
            }
            return text.toString();
        }

        public Check validated() {
            return new Check(name, pieces, columns, dialect, timeZone, true);
        }

        @Override
        public Check with(String newName, List<Integer> newColumns) {
            return new Check(newName, pieces, newColumns, dialect, timeZone, isValidated);
        }
    }

    /**
     * It is only declared, for tools to read.
     *
     * @param targetColumns as they were when it was made. They may have been widened since.
     * @param clauses such as MATCH FULL or ON DELETE CASCADE, in PostgreSQL's order
     */
    @Since(13)
    record ForeignKey(
            String name, List<Integer> columns, long target, List<Integer> targetColumns, List<String> clauses)
            implements Constraint {
        private static final String NOT_ENFORCED = "NOT ENFORCED";

        /** Empty while the table or one of the columns is gone, and then the constraint counts as gone too. */
        public Optional<Table> targetIn(Directory directory) {
            return Optional.ofNullable(directory.tables.byId().get(target))
                    .filter(_ -> !directory.isDropped(target))
                    .map(StoredTable::table)
                    .filter(table -> table.visibleOrdinals().containsAll(columnsOf(table)));
        }

        /** Earlier releases stored actions without the words NOT ENFORCED. */
        public List<String> clausesToShow() {
            return clauses.contains(NOT_ENFORCED) || clauses.stream().noneMatch(ForeignKey::isAction)
                    ? clauses
                    : Stream.concat(clauses.stream(), Stream.of(NOT_ENFORCED)).toList();
        }

        /** For tools to read. No row has been checked either way. */
        public boolean claimsValidity() {
            return Collections.disjoint(clausesToShow(), List.of(NOT_ENFORCED, "NOT VALID"));
        }

        private static boolean isAction(String clause) {
            return clause.startsWith("ON ") && !clause.endsWith("RESTRICT");
        }

        public List<Integer> columnsOf(Table targetTable) {
            return targetColumns.stream().map(targetTable::successor).toList();
        }

        @Override
        public ForeignKey with(String newName, List<Integer> newColumns) {
            return new ForeignKey(newName, newColumns, target, targetColumns, clauses);
        }
    }

    String name();

    List<Integer> columns();

    Constraint with(String newName, List<Integer> newColumns);
}
