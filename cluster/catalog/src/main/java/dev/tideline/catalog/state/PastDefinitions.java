package dev.tideline.catalog.state;

import dev.tideline.columns.table.Table;
import org.pcollections.PSortedMap;

/**
 * What decided, at one commit, what a view meant and who could read what. It keeps no table's segments, and so is cheap to
 * remember. Immutable.
 */
public final class PastDefinitions {
    private static final long BYTES_OF_A_CHANGE = 2000;
    private static final long BYTES_OF_AN_ENTRY = 48;

    private final long version;
    private final Views views;
    private final Registry registry;
    private final Users users;
    private final PSortedMap<String, byte[]> aggregates;

    public PastDefinitions(CatalogState state) {
        version = state.version();
        views = state.views;
        registry = state.registry;
        users = state.users();
        aggregates = state.aggregates();
    }

    /** Whether they are surely those of that state. It is free. */
    @SuppressWarnings("ReferenceEquality")
    public boolean holdIn(CatalogState state) {
        return views == state.views
                && aggregates == state.aggregates()
                && users.byName() == state.users().byName()
                && registry.details() == state.registry.details()
                && registry.schemas() == state.registry.schemas()
                && registry.enums() == state.registry.enums();
    }

    /** Roughly what they keep alive, beside those before them. */
    public long bytes() {
        return BYTES_OF_A_CHANGE
                + BYTES_OF_AN_ENTRY
                        * (users.byName().size() + users.notes().waiting().size());
    }

    /** A state in which to bind a query as it would have been bound then. It has a later one's tables, but this one as it was. */
    public CatalogState over(CatalogState later, Table table) {
        return new CatalogState(
                later.identity(),
                version,
                later.clockMillis(),
                later.members(),
                later.tables.redefine(table),
                aggregates,
                later.uploads(),
                later.loads,
                later.savedLoads,
                views,
                users,
                registry,
                later.settled,
                later.sources(),
                later.audited());
    }
}
