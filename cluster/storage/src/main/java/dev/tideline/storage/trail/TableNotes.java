package dev.tideline.storage.trail;

import dev.tideline.columns.Since;
import dev.tideline.columns.Type;
import dev.tideline.columns.table.Alteration;
import dev.tideline.columns.table.Table;
import dev.tideline.columns.table.Widening;
import dev.tideline.columns.wire.Codec;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.zip.CRC32C;

/**
 * Notes of rewrites that were made together, and how their table had been altered by then.
 *
 * @param alterations with nothing from which a default could be guessed. Before revision 14, added columns have no id, and a value or its checksum.
 * @param types of each alteration's column
 * @param hasChecksums false only of notes from before revision 10, which have the values
 */
record TableNotes(
        long table,
        List<Alteration> alterations,
        List<Type> types,
        List<RewriteNote> notes,
        @Since(10) boolean hasChecksums) {
    private static final Codec<Alteration.Added> ADDED = Codec.of(Alteration.Added.class);

    /** The id of any column that an earlier release added. A catalog that goes back can get no other such column in its place. */
    private static final long EARLIER_COLUMN = -1;

    static TableNotes of(Table table, List<RewriteNote> notes) {
        return new TableNotes(
                table.id(),
                table.alterations().stream().map(TableNotes::withoutDefault).toList(),
                table.alterations().stream()
                        .map(change -> table.column(change.column()).type())
                        .toList(),
                notes,
                true);
    }

    TableNotes withoutValues() {
        return hasChecksums ? this : new TableNotes(table, withChecksums(alterations), types, notes, true);
    }

    TableNotes about(Set<FileKey> files) {
        return new TableNotes(
                table,
                alterations,
                types,
                notes.stream().filter(note -> note.hasAnyPart(files)).toList(),
                hasChecksums);
    }

    /** How many of the successors' first columns mean what the table's do now. */
    int columnsSharedWith(Table now) {
        return givenUp(now).stream()
                .filter(change -> !(change instanceof Alteration.Dropped))
                .mapToInt(Alteration::column)
                .findFirst()
                .orElse(now.columns().size());
    }

    /** Where the successors have the columns that the table has now. */
    KeptColumns keptColumnsOf(Table now) {
        Map<Integer, KeptColumns.Wider> widened = new HashMap<>();
        for (int change = alterations.size() - givenUp(now).size(); change < alterations.size(); change++) {
            if (alterations.get(change) instanceof Alteration.Widened(int column, int from)) {
                widened.put(from, new KeptColumns.Wider(column, types.get(change)));
            }
        }
        return new KeptColumns(columnsSharedWith(now), widened);
    }

    /**
     * Whether a rewrite at that time may have erased values of a column that the table has once more. A purge erases all
     * of a dropped column. Any rewrite may lack the value with which it was added.
     */
    boolean erasesColumnOf(Table now, boolean isPurge) {
        IntStream atRisk = isPurge
                ? IntStream.range(0, now.columns().size())
                : now.alterations().stream()
                        .filter(change -> change instanceof Alteration.Added added && added.value() != null)
                        .mapToInt(Alteration::column);
        Set<Integer> dropped = Alteration.droppedColumns(now.alterations());
        return atRisk.filter(Alteration.droppedColumns(alterations)::contains)
                .anyMatch(column -> column < columnsSharedWith(now) && !dropped.contains(column));
    }

    private List<Alteration> givenUp(Table now) {
        List<Alteration> then = withoutValues().alterations();
        List<Alteration> present = now.alterations();
        // Either side may have erased these columns' values.
        Set<Integer> dropped = new HashSet<>(Alteration.droppedColumns(then));
        dropped.addAll(Alteration.droppedColumns(present));
        int shared = 0;
        while (shared < Math.min(then.size(), present.size())
                && areAlike(then.get(shared), present.get(shared), dropped)
                // A widening that keeps the bits changes a column's type in place.
                && new Widening(
                                types.get(shared),
                                now.column(then.get(shared).column()).type())
                        .keepsBits()) {
            shared++;
        }
        return then.subList(shared, then.size());
    }

    private static boolean areAlike(Alteration noted, Alteration present, Set<Integer> dropped) {
        if (noted instanceof Alteration.Added then && present instanceof Alteration.Added now) {
            return then.id() != 0
                    ? then.equals(withoutDefault(now))
                    : now.id() == 0
                            && (dropped.contains(then.column())
                                    ? then.column() == now.column()
                                    : then.equals(withChecksum(now)));
        }
        return withoutDefault(noted).equals(withoutDefault(present));
    }

    private static Alteration withoutDefault(Alteration change) {
        return switch (change) {
            case Alteration.Added added ->
                new Alteration.Added(added.column(), null, added.id() == 0 ? EARLIER_COLUMN : added.id());
            case Alteration.Dropped drop -> drop.withoutTerm();
            case Alteration.Widened _ -> change;
        };
    }

    private static List<Alteration> withChecksums(List<Alteration> alterations) {
        return alterations.stream().map(TableNotes::withChecksum).toList();
    }

    private static Alteration withChecksum(Alteration change) {
        if (!(change instanceof Alteration.Added added) || added.value() == null) {
            return change;
        }
        CRC32C checksum = new CRC32C();
        checksum.update(ADDED.encode(added));
        return new Alteration.Added(added.column(), checksum.getValue());
    }
}
