package dev.tideline.storage.upkeep;

import dev.tideline.catalog.Catalog;
import dev.tideline.catalog.state.CatalogState;
import dev.tideline.catalog.state.Command;
import dev.tideline.catalog.state.ErasureBound;
import dev.tideline.catalog.state.KeptPast;
import dev.tideline.columns.table.Segment;
import dev.tideline.columns.table.TableSnapshot;
import dev.tideline.storage.cluster.PeerHealth;
import dev.tideline.storage.cluster.Pins;
import dev.tideline.storage.cluster.Uploads;
import dev.tideline.storage.deletes.Rewrites;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Does this node's share of rewriting segments without their deleted rows and dropped columns, as the {@link PurgePolicy}
 * says. One command swaps the new files in, so a crash at any point leaves either the old file and its mask, or the new one.
 */
public final class Purger {
    private static final Logger LOG = LoggerFactory.getLogger(Purger.class);
    private static final int IDLE_BEATS = 2;

    /** A holder that is up may be unable to do its share. After this long for each place in line, the next does it too. */
    private static final int OVERDUE_BEATS = 60;

    private static final int BEATS_AFTER_FAILURE = 20;
    private static final int BATCH_FILES = 64;
    private static final long BATCH_BYTES = 32 << 20;
    private static final double REST_SHARE = 0.5;

    private final Catalog catalog;
    private final PeerHealth peers;
    private final Pins pins;
    private final Uploads uploads;
    private final SegmentCopier copier;
    private final Rewrites rewrites;

    /** By segment, of those that are held here. */
    private Map<Long, Long> dueSinceBeat = Map.of();

    private final Map<Long, Long> restUntilBeat = new HashMap<>();
    private long resumeAtBeat;
    private long clockMillis;
    private long windowMovedAtNanos;
    private long clockMovedAtNanos = System.nanoTime();

    public Purger(
            Catalog catalog, PeerHealth peers, Pins pins, Uploads uploads, SegmentCopier copier, Rewrites rewrites) {
        this.catalog = catalog;
        this.peers = peers;
        this.pins = pins;
        this.uploads = uploads;
        this.copier = copier;
        this.rewrites = rewrites;
    }

    /** The catalog's clock moves only with commands, so the leader sends one now and then while anything waits to be erased. */
    public void windClock() {
        CatalogState state = catalog.local();
        if (state.clockMillis() != clockMillis) {
            clockMillis = state.clockMillis();
            clockMovedAtNanos = System.nanoTime();
        } else if (System.nanoTime() - clockMovedAtNanos
                        > ErasureBound.of(state).tick().toNanos()
                && catalog.leader().orElse(-1) == catalog.self()
                && state.snapshot().tables().values().stream()
                        .anyMatch(content -> new PurgePolicy(content, state)
                                .waiting()
                                .findAny()
                                .isPresent())) {
            catalog.submit(new Command.Nothing()).orThrow();
        }
    }

    /** Likewise, the window of history moves on only with an empty command. */
    public void moveWindow() {
        CatalogState state = catalog.local();
        // Any command may take the clock past the end of a subscription's period, which leaves the past still to be let
        // go.
        if ((!KeptPast.window(state).isZero() || state.oldestKept() <= state.version())
                && catalog.leader().orElse(-1) == catalog.self()
                && (state.oldestKept() > state.version()
                        || windowMovedAtNanos == 0
                        || System.nanoTime() - windowMovedAtNanos
                                > TimeUnit.MILLISECONDS.toNanos(KeptPast.stepMillis(KeptPast.window(state))))) {
            catalog.submit(new Command.Nothing()).orThrow();
            windowMovedAtNanos = System.nanoTime();
        }
    }

    /** Works until nothing is left that this node should do now. */
    public void tend() throws InterruptedException {
        for (boolean progressed = peers.beats() >= resumeAtBeat; progressed; ) {
            progressed = false;
            Map<Long, Long> dueSince = new HashMap<>();
            restUntilBeat.values().removeIf(beat -> beat <= peers.beats());
            for (TableSnapshot listed : catalog.local().snapshot().tables().values()) {
                Pins.Pin pin = pins.pin();
                try {
                    CatalogState state = catalog.local();
                    TableSnapshot content = state.table(listed.table().id()).orElse(null);
                    if (content != null) {
                        progressed |= purge(content, state, own(new PurgePolicy(content, state), dueSince));
                    }
                } finally {
                    pin.release();
                }
            }
            dueSinceBeat = dueSince;
            resumeAtBeat = peers.beats() + IDLE_BEATS;
        }
    }

    /** Its own come first, and of those the ones that have waited longest. */
    private List<Segment> own(PurgePolicy policy, Map<Long, Long> dueSince) {
        List<Segment> own = new ArrayList<>();
        for (Segment segment : policy.due()) {
            if (segment.replicas().contains(catalog.self())) {
                long since = dueSinceBeat.getOrDefault(segment.id(), peers.beats());
                dueSince.put(segment.id(), since);
                if (peers.beats() - since >= (long) placeInLine(segment) * OVERDUE_BEATS
                        && !restUntilBeat.containsKey(segment.id())) {
                    own.add(segment);
                }
            }
        }
        own.sort(
                Comparator.comparingInt(this::placeInLine).thenComparingLong(segment -> -policy.waitedMillis(segment)));
        // A stand-in begins at the other end, so that a holder which is only busy is seldom duplicated.
        return !own.isEmpty() && placeInLine(own.getFirst()) > 0 ? own.reversed() : own;
    }

    private int placeInLine(Segment segment) {
        List<Integer> up =
                segment.replicas().stream().filter(peers::isUp).sorted().toList();
        return Math.floorMod(up.indexOf(catalog.self()) - Long.hashCode(segment.checksum()), up.size());
    }

    /** Purges the first few. Returns whether any is gone. */
    private boolean purge(TableSnapshot content, CatalogState state, List<Segment> due) throws InterruptedException {
        if (due.isEmpty()) {
            return false;
        }
        try (Uploads.Ticket ticket = uploads.begin()) {
            List<Rewrites.Rewrite> made = new ArrayList<>();
            long bytes = 0;
            for (Segment old : due.subList(0, Math.min(due.size(), BATCH_FILES))) {
                if (bytes >= BATCH_BYTES) {
                    break;
                }
                bytes += old.bytes();
                restUntilBeat.put(old.id(), peers.beats() + BEATS_AFTER_FAILURE);
                try {
                    if (catalog.local().lists(content.table().id(), old.id())) {
                        copier.copy(content.table(), old, old.deleted(), ticket.nextSegmentId(), REST_SHARE)
                                .ifPresent(copy -> made.add(Rewrites.Rewrite.purging(old, copy, state.clockMillis())));
                    }
                } catch (IOException | RuntimeException failure) {
                    LOG.warn(
                            "Postponed purging a segment of {}: {}",
                            content.table().name(),
                            failure.toString());
                }
            }
            return rewrites.merge(ticket.upload(), content.table(), made);
        }
    }
}
