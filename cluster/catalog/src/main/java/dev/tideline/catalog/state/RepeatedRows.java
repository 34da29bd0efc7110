package dev.tideline.catalog.state;

import dev.tideline.columns.SqlState;
import dev.tideline.columns.table.RowChecksum;
import dev.tideline.columns.table.TableSnapshot;
import java.util.Optional;

/** What the repeat of a load reads, in a table that may hold its rows already. It must see them once. */
public record RepeatedRows(Load load, CatalogState committed) {
    /**
     * Empty if the table is right as it is. Fails with 23505 if it cannot be told which rows would be there twice.
     *
     * @param own the committed table, with the transaction's changes
     */
    public Optional<TableSnapshot> insteadOf(TableSnapshot own) {
        long id = own.table().id();
        StoredTable stored = committed.tables.byId().get(id);
        if (stored == null || stored.snapshot().arrivals() == own.arrivals()) {
            return Optional.empty();
        }
        SavedLoads.Dated saved = committed.savedLoads.dated(load.id(), id).orElse(null);
        if (saved == null || saved.latestMillis() < stored.losses().emptiedMillis()) {
            return Optional.empty();
        }
        RowChecksum rows = load.rows().get(own.table().name());
        if (rows == null || !load.matches(rows, saved.sums())) {
            throw refusal(own, "they are not those that it has written so far");
        }
        if (stored.losses().latestMillis() >= saved.earliestMillis()) {
            throw refusal(own, "some may have been deleted since");
        }
        return Optional.of(stored.snapshot().as(own.table()));
    }

    private Refusal refusal(TableSnapshot own, String why) {
        return new Refusal(
                SqlState.UNIQUE_VIOLATION,
                ("The load id \"%s\" is already saved, with rows in \"%s\". This transaction cannot read that table, since"
                                + " %s. It changed nothing. Read the table outside the block.")
                        .formatted(load.id(), own.table().name(), why));
    }
}
