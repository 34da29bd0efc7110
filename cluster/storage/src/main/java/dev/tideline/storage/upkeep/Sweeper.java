package dev.tideline.storage.upkeep;

import static dev.tideline.storage.placement.Placement.COPIES;

import dev.tideline.catalog.Catalog;
import dev.tideline.catalog.state.CatalogState;
import dev.tideline.catalog.state.Upload;
import dev.tideline.columns.table.Segment;
import dev.tideline.storage.cluster.PeerHealth;
import dev.tideline.storage.cluster.Pins;
import dev.tideline.storage.disk.Intake;
import dev.tideline.storage.disk.ReplicaFile;
import dev.tideline.storage.disk.SegmentStore;
import java.io.IOException;
import java.util.HashMap;
import java.util.Map;

/**
 * The only code that deletes a segment. A file goes when two things are proved: from some catalog
 * version on it is not listed here and no open upload could list it; and no query reads an older version.
 */
public final class Sweeper {
    private final Catalog catalog;
    private final PeerHealth peers;
    private final Pins pins;
    private final SegmentStore store;
    private final Intake intake;
    private final Holdings holdings;

    /** Copies compare by identity, so writing a file again withdraws its sentence. */
    private Map<ReplicaFile, Long> retiredAtVersion = Map.of();

    private long startVersion = -1;
    private long checkedChanges = -1;

    public Sweeper(Catalog catalog, PeerHealth peers, Pins pins, SegmentStore store, Intake intake) {
        this.catalog = catalog;
        this.peers = peers;
        this.pins = pins;
        this.store = store;
        this.intake = intake;
        this.holdings = new Holdings(catalog.self());
    }

    public void sweep() throws IOException {
        if (startVersion < 0) {
            startVersion = catalog.readUnhurried().version();
        }
        CatalogState state = catalog.local();
        intake.deletePartialFiles(state::hasEnded);
        long changes = state.version() + store.changes();
        if (changes != checkedChanges) {
            retire(state);
            checkedChanges = changes;
        }
        long horizon = pins.horizon();
        long wanted = 0;
        for (var entries = retiredAtVersion.entrySet().iterator(); entries.hasNext(); ) {
            Map.Entry<ReplicaFile, Long> retired = entries.next();
            if (retired.getValue() > horizon) {
                wanted = Math.max(wanted, retired.getValue());
            } else if (isSpare(retired.getKey(), state)) {
                store.delete(retired.getKey());
                entries.remove();
            }
        }
        pins.wantHorizon(wanted);
    }

    private void retire(CatalogState state) {
        holdings.follow(state.snapshot());
        Map<ReplicaFile, Long> retired = new HashMap<>();
        for (ReplicaFile copy : store.copies()) {
            if (!holdings.lists(copy.segment()) && isUnlistedForGood(copy, state)) {
                retired.put(copy, retiredAtVersion.getOrDefault(copy, state.version()));
            }
        }
        retiredAtVersion = retired;
    }

    private boolean isUnlistedForGood(ReplicaFile copy, CatalogState state) {
        Segment segment = state.segment(copy.segment()).orElse(null);
        if (segment == null) {
            // Only the upload that made a segment can put it in a table.
            return state.hasEnded(Upload.of(copy.segment()));
        }
        // Any upload that wrote this copy could list it. For a file from before the start, we cannot tell which did.
        long newestUpload = Math.max(copy.newestUpload(), startVersion);
        return !segment.replicas().contains(catalog.self())
                && state.version() >= newestUpload
                && state.uploads().floorKey(newestUpload) == null;
    }

    /** An unlisted copy of a live segment is kept while the listed ones are short of three. */
    private boolean isSpare(ReplicaFile copy, CatalogState state) {
        return state.segment(copy.segment())
                .map(segment -> segment.replicas().stream().filter(peers::isUp).count() >= COPIES)
                .orElse(true);
    }
}
