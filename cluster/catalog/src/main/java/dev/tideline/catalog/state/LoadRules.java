package dev.tideline.catalog.state;

import dev.tideline.catalog.state.TransactionStep.Define;
import dev.tideline.columns.SqlState;
import dev.tideline.columns.table.RowChecksum;
import java.util.List;
import java.util.Optional;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;

/** Whether a {@link Load} is new, a repeat, or other rows under a used id. It goes by the tables from before the commit. */
final class LoadRules {
    private final Load load;
    private final CatalogState before;

    /** The tables that it changes or drops. Sorted, so that every node words a refusal alike. */
    private final SortedSet<String> names;

    /** The tables that it writes to, even with no rows, or renames or drops, by the names that they had before it. */
    private final SortedSet<String> targets = new TreeSet<>();

    /** What those that have the id got under it. */
    private final SortedMap<String, Long> saved = new TreeMap<>();

    LoadRules(Load load, List<TransactionStep> steps, CatalogState before) {
        this.load = load;
        this.before = before;
        this.names = new TreeSet<>(load.rows().keySet());
        for (TransactionStep step : steps) {
            if (step instanceof Define define && define.command() instanceof Command.DropTable drop) {
                names.addAll(drop.names());
            }
            touchedBy(step)
                    .flatMap(id -> before.table(id).stream())
                    .forEach(content -> targets.add(content.table().name()));
        }
        SavedLoads.Lookup lookup = before.savedLoads.lookUp(load.id());
        Stream.concat(names.stream(), targets.stream())
                .distinct()
                .forEach(name -> before.table(name)
                        .flatMap(content -> lookup.inTable(content.table().id()))
                        .ifPresent(sums -> saved.put(name, sums)));
    }

    private static Stream<Long> touchedBy(TransactionStep step) {
        return switch (step) {
            case TransactionStep.Append append -> Stream.of(append.table());
            case TransactionStep.Delete delete -> Stream.of(delete.table());
            case Define define -> define.displaced();
            case TransactionStep.Expect _ -> Stream.empty();
        };
    }

    /** False if no table has the id, and true if all got these very rows under it. Anything between is refused. */
    boolean isRepeat() {
        if (saved.isEmpty()) {
            return false;
        }
        if (load.rows().isEmpty()) {
            throw alreadySaved("with rows in \"%s\"".formatted(saved.firstKey()));
        }
        for (String name : names) {
            Optional<RowChecksum> rows = Optional.ofNullable(load.rows().get(name));
            if (!rows.map(SavedLoads.Sums::of).map(LoadPack::brief).equals(Optional.ofNullable(saved.get(name)))) {
                throw alreadySaved(
                        saved.containsKey(name)
                                ? "with other rows in \"%s\"".formatted(name)
                                : "in \"%s\" but not in \"%s\"".formatted(saved.firstKey(), name));
            }
        }
        return true;
    }

    /**
     * Refuses an id that an earlier release saved, since nothing says with which rows. Those were kept by user, and are
     * dear to look for. But no more can come, so the gateway looks, and the log need not.
     */
    void refuseIdWithoutChecksum() {
        if (before.loads.isEmpty() || !saved.isEmpty()) {
            return;
        }
        List<String> scope = Stream.concat(names.stream(), targets.stream())
                .distinct()
                .filter(name -> before.table(name).isPresent())
                .map(LoadScope::table)
                .toList();
        Stream<Long> users = Stream.concat(
                Stream.of(Rights.OPERATOR.id()),
                Stream.concat(before.users().ids().stream(), before.users().dropped().stream()));
        if (users.anyMatch(
                user -> !new LoadScope(load.id(), user, scope).savedIn(before).isEmpty())) {
            throw alreadySaved("by an earlier release, which kept no checksum of its rows");
        }
    }

    private Refusal alreadySaved(String how) {
        return new Refusal(
                SqlState.UNIQUE_VIOLATION,
                "The load id \"%s\" is already saved, %s. This transaction changed nothing. New rows need another id."
                        .formatted(load.id(), how));
    }
}
