package dev.tideline.server;

import dev.tideline.catalog.ReplicatedCatalog;
import dev.tideline.columns.SqlException;
import dev.tideline.server.handover.Handover;
import dev.tideline.server.wire.SqlListener;
import dev.tideline.storage.Storage;
import java.time.Duration;
import java.util.stream.Collectors;

/**
 * Whether a query sent here now could begin, and would not be better off elsewhere. It reads the catalog as a query does, since gossip on who is up says
 * little about whom this node can reach.
 */
final class Readiness {
    /** Long enough for a busy node, and short enough that a probe gets an answer. */
    private static final Duration PATIENCE = Duration.ofMillis(1500);

    private final SqlListener listener;
    private volatile ReplicatedCatalog catalog;
    private volatile Handover handover;
    private volatile Storage storage;

    Readiness(SqlListener listener) {
        this.listener = listener;
    }

    /** Must be called before the listener serves. */
    void watch(ReplicatedCatalog catalog, Handover handover, Storage storage) {
        this.storage = storage;
        this.handover = handover;
        this.catalog = catalog;
    }

    /** Anyone may ask, so it names no path. */
    String remark() {
        if (!storage.failedDisks().isEmpty()) {
            return storage.failedDisks().stream()
                    .map(disk -> "; disk " + disk + " has failed")
                    .collect(Collectors.joining());
        }
        if (handover.isSlowerThanOthers()) {
            return "; slow processor";
        }
        // It may be slow only as its neighbours are.
        String faults = catalog.isSlow(catalog.self()) ? "" : catalog.health().faults(catalog.self());
        return faults.isEmpty() ? "" : "; " + faults;
    }

    /** Large queries and writes need the disk of the node's own folder, but no other. */
    boolean isReady() {
        if (!listener.isServing()
                || handover.isSlowerThanOthers()
                || catalog.health().isCutOff(catalog.self())
                || storage.failedDisks().contains(0)) {
            return false;
        }
        try {
            catalog.read(PATIENCE);
            return true;
        } catch (SqlException noQuorum) {
            return false;
        }
    }
}
