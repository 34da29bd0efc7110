package dev.tideline.storage.upkeep;

import dev.tideline.catalog.Catalog;
import dev.tideline.catalog.state.ErasureBound;
import dev.tideline.columns.kept.KeptStates;

/** Sees that an erased value does not live on in the kept state of a join or a bundle. Call it on one thread. */
public final class StateExpiry {
    private final Catalog catalog;
    private final KeptStates states;
    private long lastNanos = System.nanoTime();

    public StateExpiry(Catalog catalog, KeptStates states) {
        this.catalog = catalog;
        this.states = states;
    }

    public void tend() {
        long now = System.nanoTime();
        if (now - lastNanos >= ErasureBound.of(catalog.local()).ofMixedStates().toNanos()) {
            states.forgetMemoryTier();
            lastNanos = now;
        }
    }
}
