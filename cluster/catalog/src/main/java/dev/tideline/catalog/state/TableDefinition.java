package dev.tideline.catalog.state;

import dev.tideline.columns.table.Alteration;
import dev.tideline.columns.table.Table;
import dev.tideline.columns.wire.Codec;
import java.util.Optional;
import java.util.UUID;

/**
 * All that the catalog knows of a table, less what no ALTER goes by. It lists what is left out, so whatever is added to a table
 * later counts without anyone's remembering it. Its digests are in the log, so its components never change.
 */
record TableDefinition(Table table, Details details) {
    private static final Codec<TableDefinition> CODEC = Codec.of(TableDefinition.class);

    /** Empty unless it is a table. */
    static Optional<Long> digest(long id, CatalogState state) {
        return Optional.ofNullable(state.tables.byId().get(id))
                .map(stored -> new TableDefinition(
                        timeless(stored.table()), state.registry.of(id).withoutRightsCommentsAndDraws()))
                .map(definition ->
                        UUID.nameUUIDFromBytes(CODEC.encode(definition)).getLeastSignificantBits());
    }

    /** The time of a drop is known only at its commit, and erasure takes the values of dropped columns away. */
    private static Table timeless(Table table) {
        return new Table(
                table.id(),
                table.name(),
                table.columns(),
                table.partitionKey(),
                table.partitions(),
                table.alterations().stream().map(TableDefinition::timeless).toList(),
                table.indexes(),
                table.sortKey());
    }

    private static Alteration timeless(Alteration change) {
        return switch (change) {
            case Alteration.Added added -> new Alteration.Added(added.column(), null);
            case Alteration.Widened _ -> change;
            case Alteration.Dropped dropped ->
                new Alteration.Dropped(dropped.column(), 0, false, 0, dropped.successor());
        };
    }
}
