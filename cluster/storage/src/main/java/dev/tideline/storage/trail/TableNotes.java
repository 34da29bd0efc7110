package dev.tideline.storage.trail;

import dev.tideline.columns.Type;
import dev.tideline.columns.table.Alteration;
import dev.tideline.columns.table.Table;
import java.util.List;
import java.util.Set;

/**
 * Notes of rewrites that were made together, and how their table had been altered by then.
 *
 * @param types of each alteration's column
 */
record TableNotes(long table, List<Alteration> alterations, List<Type> types, List<RewriteNote> notes) {
    static TableNotes of(Table table, List<RewriteNote> notes) {
        return new TableNotes(
                table.id(),
                table.alterations(),
                table.alterations().stream()
                        .map(change -> table.column(change.column()).type())
                        .toList(),
                notes);
    }

    TableNotes about(Set<FileKey> files) {
        return new TableNotes(
                table,
                alterations,
                types,
                notes.stream().filter(note -> note.hasAnyPart(files)).toList());
    }

    /** How many of the successors' first columns mean what the table's do now. */
    int columnsSharedWith(Table now) {
        return givenUp(now).stream()
                .filter(change -> !(change instanceof Alteration.Dropped))
                .mapToInt(Alteration::column)
                .findFirst()
                .orElse(now.columns().size());
    }

    /** Whether a purge at that time erased a column that the table has once more. */
    boolean purgesColumnOf(Table now) {
        return givenUp(now).stream()
                .mapToInt(change -> change instanceof Alteration.Widened widened ? widened.from() : change.column())
                .filter(column -> column < columnsSharedWith(now))
                .anyMatch(column -> now.alterations().stream()
                        .noneMatch(change -> change instanceof Alteration.Dropped && change.column() == column));
    }

    private List<Alteration> givenUp(Table now) {
        int shared = 0;
        while (shared < Math.min(alterations.size(), now.alterations().size())
                && alterations.get(shared).equals(now.alterations().get(shared))
                && types.get(shared)
                        .equals(now.column(alterations.get(shared).column()).type())) {
            shared++;
        }
        return alterations.subList(shared, alterations.size());
    }
}
