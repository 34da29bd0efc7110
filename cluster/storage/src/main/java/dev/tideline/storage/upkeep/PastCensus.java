package dev.tideline.storage.upkeep;

import dev.tideline.catalog.Catalog;
import dev.tideline.catalog.state.Retirements;
import dev.tideline.storage.cluster.PeerHealth;
import dev.tideline.storage.cluster.Pins;
import dev.tideline.storage.upkeep.RetiredCalls.Census;
import dev.tideline.storage.upkeep.RetiredFiles.Name;
import dev.tideline.storage.upkeep.RetiredFiles.Retired;
import java.util.ArrayList;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The evidence that ends the drain of a node that is down: every file of the kept past has been found, in all its copies, on nodes
 * that stay. The files are named by replaying the catalog, since a node with an old or empty disk cannot say what it lacks.
 * It goes a stretch at a time, oldest first, and stops at one in which a file is scarce. For one drain, and one thread.
 */
final class PastCensus {
    private static final Logger LOG = LoggerFactory.getLogger(PastCensus.class);
    private static final int BATCH_FILES = 4096;
    private static final int BEATS_AFTER_A_SHORTFALL = 4;

    /** Finding a gap costs a replay on every node that has a part of the past. */
    private static final int BEATS_AFTER_A_GAP = 60;

    private final Catalog catalog;
    private final PeerHealth peers;
    private final Pins pins;
    private final RetiredCalls calls;
    private final int leaver;
    private final long emptyAt;

    /** All that were retired by this version have been found, but for the scarce ones. */
    private long countedThrough;

    private List<Retired> scarce = List.of();
    private long countAtBeat;

    /** No version from {@code emptyAt} on lists a copy on the leaver. */
    PastCensus(Catalog catalog, PeerHealth peers, Pins pins, RetiredCalls calls, int leaver, long emptyAt) {
        this.catalog = catalog;
        this.peers = peers;
        this.pins = pins;
        this.calls = calls;
        this.leaver = leaver;
        this.emptyAt = emptyAt;
    }

    long emptyAt() {
        return emptyAt;
    }

    /** Counts some more. Call once a beat. Blocks. */
    boolean isComplete() throws InterruptedException {
        // The holders also know the files that only a running query needs, and must know all before they are asked for
        // any.
        if (peers.beats() < countAtBeat || !calls.canAllDoWithout(leaver, emptyAt)) {
            return false;
        }
        long oldest = Math.max(catalog.local().oldestKept(), pins.oldestAllowed());
        countedThrough = Math.max(countedThrough, oldest);
        List<Retired> asked =
                scarce.stream().filter(file -> file.unlistedBy() > oldest).toList();
        if (asked.isEmpty() && countedThrough < emptyAt) {
            Retirements stretch = catalog.retiredAfter(countedThrough, emptyAt).orElse(null);
            if (stretch == null) {
                LOG.info("Node {} stays draining: no node that is up has recorded all of the kept past", leaver);
                countAtBeat = peers.beats() + BEATS_AFTER_A_GAP;
                return false;
            }
            asked = stretch.files().stream()
                    .map(file ->
                            new Retired(new Name(file.segment(), file.checksum()), file.version(), file.version() - 1))
                    .toList();
            scarce = asked;
            countedThrough = stretch.through();
        }
        scarce = scarceOf(asked);
        if (!scarce.isEmpty()) {
            countAtBeat = peers.beats() + BEATS_AFTER_A_SHORTFALL;
        }
        return scarce.isEmpty() && countedThrough >= emptyAt;
    }

    private List<Retired> scarceOf(List<Retired> files) throws InterruptedException {
        List<Retired> found = new ArrayList<>();
        for (int from = 0; from < files.size(); from += BATCH_FILES) {
            List<Retired> batch = files.subList(from, Math.min(from + BATCH_FILES, files.size()));
            Census census = calls.census(batch);
            batch.stream()
                    .filter(file -> census.holdersOf(file.name()).stream()
                                    .filter(peers::isActive)
                                    .count()
                            < catalog.copies())
                    .forEach(found::add);
        }
        return found;
    }
}
