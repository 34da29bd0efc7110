package dev.tideline.catalog.state;

import dev.tideline.catalog.state.TransactionStep.Define;
import dev.tideline.columns.SqlState;
import dev.tideline.columns.table.Alteration;
import dev.tideline.columns.table.RowChecksum;
import java.util.List;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;

/** Only for {@link EarlierLoads}: whether a {@link Load} was new, a repeat, or other rows under a used id. */
final class EarlierLoadRules {
    private final Load load;
    private final CatalogState before;

    /** The tables that it changes or drops. Sorted, so that every node words a refusal alike. */
    private final SortedSet<String> names;

    /** The tables that it writes to, even with no rows, or renames or drops, by the names that they had before it. */
    private final SortedSet<String> targets = new TreeSet<>();

    /** What those that have the id got under it. */
    private final SortedMap<String, Long> saved = new TreeMap<>();

    EarlierLoadRules(Load load, List<TransactionStep> steps, CatalogState before) {
        this.load = load;
        this.before = before;
        this.names = new TreeSet<>(load.rows().keySet());
        // A repeat may find no rows because its first try moved them. It takes no id, but must not drop or replace
        // them.
        if (names.isEmpty() && !writesAndDisplaces(steps)) {
            return;
        }
        for (TransactionStep step : steps) {
            if (step instanceof Define define && define.command() instanceof Command.DropTable drop) {
                names.addAll(drop.names());
            }
            touchedBy(step)
                    .flatMap(id -> before.table(id).stream())
                    .forEach(content -> targets.add(content.table().name()));
        }
        SavedLoads.NameLookup lookup = before.savedLoads.lookUp(load.id());
        Stream.concat(names.stream(), targets.stream())
                .distinct()
                .forEach(name -> before.table(name)
                        .flatMap(content -> lookup.inTable(content.table().id()))
                        .ifPresent(sums -> saved.put(name, sums)));
    }

    private static boolean writesAndDisplaces(List<TransactionStep> steps) {
        return steps.stream().anyMatch(TransactionStep.Append.class::isInstance)
                && steps.stream()
                        .anyMatch(step -> step instanceof Define define
                                && define.displaced().findAny().isPresent());
    }

    private static Stream<Long> touchedBy(TransactionStep step) {
        return switch (step) {
            case TransactionStep.Append append -> Stream.of(append.table());
            case TransactionStep.Delete delete -> Stream.of(delete.table());
            case Define define -> define.displaced();
            case TransactionStep.Expect _, TransactionStep.Advance _, TransactionStep.CountAudited _ -> Stream.empty();
        };
    }

    /** False if no table has the id, and true if all got these very rows under it. Anything between is refused. */
    boolean isRepeat() {
        if (saved.isEmpty()) {
            return false;
        }
        if (load.rows().isEmpty()) {
            throw alreadySaved(load, "with rows in \"%s\"".formatted(saved.firstKey()));
        }
        for (String name : names) {
            if (!hasSameRows(name)) {
                throw alreadySaved(
                        load,
                        saved.containsKey(name)
                                ? "with other rows in \"%s\"%s".formatted(name, doubtAbout(name))
                                : "in \"%s\" but not in \"%s\"".formatted(saved.firstKey(), name));
            }
        }
        return true;
    }

    private boolean hasSameRows(String name) {
        RowChecksum rows = load.rows().get(name);
        Long sums = saved.get(name);
        if (rows == null || sums == null) {
            return rows == null && sums == null;
        }
        return load.matches(rows, sums);
    }

    /** A checksum cannot forget the values of a dropped column. */
    private String doubtAbout(String name) {
        return before.table(name).orElseThrow().table().alterations().stream()
                        .anyMatch(Alteration.Dropped.class::isInstance)
                ? ", or with these rows and their values in a column that has been dropped"
                : "";
    }

    static Refusal alreadySaved(Load load, String how) {
        return new Refusal(
                SqlState.UNIQUE_VIOLATION,
                "The load id \"%s\" is already saved, %s. This transaction changed nothing. If it is a repeat, send it no more: its rows can differ, as with now() in a default. Only a different load needs another id."
                        .formatted(load.id(), how));
    }
}
