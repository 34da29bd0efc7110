package dev.tideline.catalog.state;

import dev.tideline.columns.Type;
import dev.tideline.columns.table.Table;
import dev.tideline.columns.wire.Dialects;
import java.util.List;
import java.util.Optional;
import org.pcollections.PSortedMap;
import org.pcollections.TreePMap;

/**
 * The catalog's part of the upgrade to revision 5. Views get the dialect of the build that last read them. Decimal columns
 * stop rounding, unless their scale can be shown to have been declared. Every node has this done before it records its
 * revision, and so before it answers; once any has recorded that, it changes nothing.
 */
public final class OldDefinitions {
    private static final int REVISION = 5;

    private final int newestRevision;

    OldDefinitions(List<Member> members) {
        this.newestRevision = members.stream().mapToInt(Member::revision).max().orElse(REVISION);
    }

    /** Empty if it has surely been done. */
    public static Optional<Command> command(History history) {
        if (!new OldDefinitions(history.state().members()).areDue()) {
            return Optional.empty();
        }
        // If the first leaders are forgotten, this is too late a version, which errs on the side of not rounding.
        PSortedMap<Long, Long> leaders = history.lineage().leaders();
        return Optional.of(new Command.MarkOldDefinitions(leaders.isEmpty() ? Long.MAX_VALUE : leaders.firstKey()));
    }

    Views marked(Views views) {
        if (!areDue()) {
            return views;
        }
        int dialect = switch (newestRevision) {
            case 0 -> Dialects.INTEGER_SUMS;
            case 1 -> Dialects.FIXED_QUOTIENTS;
            default -> Dialects.IMITATED_ZONES;
        };
        PSortedMap<String, StoredView> marked = TreePMap.empty();
        for (StoredView view : views.byName().values()) {
            marked = marked.plus(view.name(), view.withDialect(dialect));
        }
        return new Views(marked, views.lastLoss());
    }

    Tables marked(Tables tables, long firstChained) {
        Tables marked = tables;
        for (StoredTable stored : tables.byId().values()) {
            Table table = stored.table();
            if (areDue() && mayHaveUnmarkedScales(table, firstChained)) {
                marked = marked.withColumns(
                        table.id(),
                        table.columns().stream()
                                .map(column ->
                                        column.type().kind() == Type.Kind.DECIMAL ? column.withoutRounding() : column)
                                .toList());
            }
        }
        return marked;
    }

    /**
     * From disk format 3 on, only a lone CREATE TABLE gave a table its version for an id. No query ever made a NOT NULL or a
     * VARCHAR(n). A table with a NUMERIC, or with a marked column, comes from a build that told the scales apart itself.
     */
    private static boolean mayHaveUnmarkedScales(Table table, long firstChained) {
        boolean wasCreatedAlone = table.id() >= firstChained && Upload.birthOf(table.id()) == table.id();
        return !wasCreatedAlone
                && table.columns().stream()
                        .allMatch(column -> column.nullable()
                                && column.longest() == 0
                                && !column.type().isNumeric());
    }

    private boolean areDue() {
        return newestRevision < REVISION;
    }
}
