package dev.tideline.storage.upkeep;

import dev.tideline.catalog.Catalog;
import dev.tideline.catalog.state.ErasureBound;
import dev.tideline.columns.Droppable;
import dev.tideline.columns.kept.KeptStates;
import java.time.Duration;

/**
 * Sees that an erased value does not live on in the kept state of a join or a bundle, or in anything {@link Droppable},
 * and that cheap states which nobody uses do not pile up. Call it on one thread.
 */
public final class StateExpiry {
    private static final Duration LEAST_IDLE_TIME = Duration.ofMinutes(10);

    private final Catalog catalog;
    private final KeptStates states;
    private long lastNanos = System.nanoTime();
    private long lastIdleNanos = lastNanos;

    public StateExpiry(Catalog catalog, KeptStates states) {
        this.catalog = catalog;
        this.states = states;
    }

    public void tend() {
        tendAt(System.nanoTime());
    }

    public void tendAt(long now) {
        if (now - lastIdleNanos >= LEAST_IDLE_TIME.toNanos()) {
            states.forgetIdle();
            lastIdleNanos = now;
        }
        if (now - lastNanos >= ErasureBound.of(catalog.local()).ofMixedStates().toNanos()) {
            states.forgetMemoryTier();
            Droppable.dropAll();
            catalog.forgetOldEntries();
            lastNanos = now;
        }
    }
}
