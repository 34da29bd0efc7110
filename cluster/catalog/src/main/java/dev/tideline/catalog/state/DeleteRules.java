package dev.tideline.catalog.state;

import static dev.tideline.catalog.state.Refusal.require;

import dev.tideline.columns.SqlState;
import dev.tideline.columns.table.DeletedRows;
import dev.tideline.columns.table.Segment;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Consumer;

/**
 * A delete adds to its segments' masks. It is refused if one of its rows is masked already, or if a segment has been
 * rewritten: its gateway then finds the rows again. A segment with no rows left is struck off.
 */
final class DeleteRules {
    private DeleteRules() {}

    static Tables apply(TransactionStep.Delete step, Tables tables, long clockMillis, Consumer<Deletion> record) {
        StoredTable stored = Objects.requireNonNull(tables.byId().get(step.table()));
        Map<Long, Segment> listed =
                stored.segments(step.rows().stream().map(DeletedRows::segment).toList());
        Map<Integer, Map<Long, Optional<Segment>>> changes = new HashMap<>();
        for (DeletedRows some : step.rows()) {
            Segment old = listed.remove(some.segment());
            if (old == null) {
                throw conflict(stored);
            }
            require(some.rows().end() <= old.rows(), "a deleted row is not in its segment");
            Segment masked = old.without(some.rows(), clockMillis);
            if (old.liveRows() - masked.liveRows() != some.rows().count()) {
                throw conflict(stored);
            }
            changes.computeIfAbsent(old.partition(), _ -> new HashMap<>())
                    .put(old.id(), Optional.of(masked).filter(segment -> segment.liveRows() > 0));
            record.accept(new Deletion(step.table(), old.id(), some.rows()));
        }
        return changes.isEmpty() ? tables : tables.with(stored.replace(changes));
    }

    private static Refusal conflict(StoredTable stored) {
        return new Refusal(SqlState.CONCURRENT_CHANGE, Deletion.conflictIn(stored.table()));
    }
}
