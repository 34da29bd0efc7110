package dev.tideline.server.system;

import dev.tideline.catalog.state.CatalogState;
import java.util.function.Predicate;
import java.util.function.Supplier;

/** Gives the catalog that a statement sees. The first call of {@link #get} may take its snapshot. */
public interface StateSource extends Supplier<CatalogState> {
    /** Answers whether a user's object has a built-in's name, if it can without a snapshot. */
    default boolean hidesBuiltIn(Predicate<CatalogState> hasObject) {
        return hasObject.test(get());
    }
}
