package dev.tideline.catalog.state;

import dev.tideline.columns.table.Table;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * Finds users' values in the catalog that no purge removes: a dropped column's defaults, and the first
 * parts of a large command whose sender has died. For one thread.
 */
public final class Leftovers {
    private record Progress(String id, int parts) {}

    private Map<Progress, Long> firstSeenNanos = Map.of();
    private long lookedAtNanos = System.nanoTime();

    /** Every node looks, so that a new leader knows how long a command has stood still. */
    public Optional<Command> look(History history) {
        ErasureBound bound = ErasureBound.of(history.state());
        long now = System.nanoTime();
        if (now - lookedAtNanos < bound.tick().toNanos()) {
            return Optional.empty();
        }
        lookedAtNanos = now;
        Map<Progress, Long> seen = new HashMap<>();
        history.unfinished.forEach((id, command) -> {
            Progress progress = new Progress(id, command.parts().size());
            seen.put(progress, firstSeenNanos.getOrDefault(progress, now));
        });
        firstSeenNanos = seen;
        List<String> abandoned = seen.entrySet().stream()
                .filter(command ->
                        now - command.getValue() >= bound.beforePurge().toNanos())
                .map(command -> command.getKey().id())
                .toList();
        return erasure(history.state(), abandoned);
    }

    /** A dropped default's term serves only the repeats of loads from before the drop, so it goes when their ids do. */
    static Optional<Command> erasure(CatalogState state, List<String> abandoned) {
        long termsBeforeMillis = Math.max(0, state.clockMillis() - CatalogDraft.LOAD_IDS_KEPT.toMillis());
        return abandoned.isEmpty()
                        && tablesOnceErased(state.tables, termsBeforeMillis).isEmpty()
                ? Optional.empty()
                : Optional.of(new Command.EraseLeftovers(abandoned, termsBeforeMillis));
    }

    /** The new definitions of the tables that have anything to erase. */
    static List<Table> tablesOnceErased(Tables tables, long termsBeforeMillis) {
        return tables.byId().values().stream()
                .map(StoredTable::table)
                .filter(table -> !table.equals(table.withoutDroppedValues(termsBeforeMillis)))
                .map(table -> table.withoutDroppedValues(termsBeforeMillis))
                .toList();
    }
}
