package dev.tideline.server.gateway;

import dev.tideline.catalog.state.CatalogState;
import dev.tideline.columns.SqlException;
import dev.tideline.columns.SqlState;
import dev.tideline.server.system.StateSource;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import java.util.function.Supplier;

/**
 * Lets a statement name built-ins without taking its snapshot, so that it works while the catalog cannot be reached. No
 * statement can give an object a built-in's name, so this node's copy knows of all such objects, except just after a start
 * or a restore. For those moments, the snapshot is asked too, once it is taken. For one thread.
 */
final class LazyState implements StateSource {
    private final Supplier<CatalogState> snapshot;
    private final Supplier<CatalogState> atHand;
    private final List<Predicate<CatalogState>> denied = new ArrayList<>();

    /** Takes the snapshot from the first. The second gives it if it is taken already, and otherwise this node's copy. */
    LazyState(Supplier<CatalogState> snapshot, Supplier<CatalogState> atHand) {
        this.snapshot = snapshot;
        this.atHand = atHand;
    }

    @Override
    public CatalogState get() {
        CatalogState state = snapshot.get();
        for (Predicate<CatalogState> hasObject : denied) {
            if (hasObject.test(state)) {
                throw new SqlException(
                        SqlState.CONCURRENT_CHANGE,
                        "This node was still catching up with the catalog. Run the statement again.");
            }
        }
        denied.clear();
        return state;
    }

    @Override
    public boolean hidesBuiltIn(Predicate<CatalogState> hasObject) {
        if (hasObject.test(atHand.get())) {
            return hasObject.test(get());
        }
        denied.add(hasObject);
        return false;
    }
}
