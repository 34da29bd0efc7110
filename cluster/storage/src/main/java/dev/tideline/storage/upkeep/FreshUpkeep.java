package dev.tideline.storage.upkeep;

import dev.tideline.catalog.Catalog;
import dev.tideline.columns.Heap;
import dev.tideline.columns.RowHash;
import dev.tideline.columns.SqlException;
import dev.tideline.columns.table.Segment;
import dev.tideline.columns.table.SegmentPage;
import dev.tideline.columns.table.Table;
import dev.tideline.columns.table.TableSnapshot;
import dev.tideline.storage.cluster.PeerHealth;
import dev.tideline.storage.cluster.Pins;
import dev.tideline.storage.ingest.FreshPolicy;
import dev.tideline.storage.ingest.LoadMemory;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Merges a table's fresh segments while they are small, and deals them into its partitions once they are many or no more
 * come. One node does both at a time, so that neither undoes the other's work, and the turn passes on with each deal. If it
 * is slow or stuck, the next in line steps in, and the catalog takes whichever result comes first.
 */
public final class FreshUpkeep {
    private static final Logger LOG = LoggerFactory.getLogger(FreshUpkeep.class);
    /** A deal makes a file for each partition, so the more there are, the longer it waits for further commits. */
    private static final int PARTITIONS_PER_QUIET_BEAT = 50;

    private static final int LEAST_QUIET_BEATS = 4;
    private static final int MOST_QUIET_BEATS = 60;
    /** For each place in line. */
    private static final int OVERDUE_MERGE_BEATS = 8;

    private static final int OVERDUE_DEAL_BEATS = 30;
    private static final int MOST_STAND_INS = 4;
    private static final int MOST_REST_BEATS = 600;

    /** Work that is due, named by its first part. */
    private record Chore(boolean isDeal, long first) {}

    private static final class Watch {
        long arrivals = -1;
        long grewAtBeat;
        Map<Chore, Long> dueSinceBeat = Map.of();
        long restBeats;
        long restUntilBeat;
    }

    private final Catalog catalog;
    private final PeerHealth peers;
    private final Pins pins;
    private final FreshRewrites rewrites;
    private final FreshPolicy policy;
    private final long mergeBytes;
    private final Map<Long, Watch> watches = new HashMap<>();

    public FreshUpkeep(Catalog catalog, PeerHealth peers, Pins pins, FreshRewrites rewrites, LoadMemory memory) {
        this.catalog = catalog;
        this.peers = peers;
        this.pins = pins;
        this.rewrites = rewrites;
        this.policy = FreshPolicy.of(memory);
        // A merge holds its rows twice, as it sorts them.
        this.mergeBytes = memory.segmentBytes() / 2;
    }

    /** Works until nothing is left that this node should do now. */
    public void tend() {
        for (boolean progressed = true; progressed; ) {
            progressed = false;
            List<Long> tables = catalog.local().snapshot().tables().values().stream()
                    .filter(content -> !content.pages(Segment.FRESH).isEmpty())
                    .map(content -> content.table().id())
                    .toList();
            watches.keySet().retainAll(Set.copyOf(tables));
            for (long table : tables) {
                progressed |= attempt(table, watches.computeIfAbsent(table, _ -> new Watch()));
            }
        }
    }

    /** A table whose upkeep fails rests twice as long each time, since every attempt may fill the heap. */
    private boolean attempt(long table, Watch watch) {
        if (peers.beats() < watch.restUntilBeat) {
            return false;
        }
        Pins.Pin pin = pins.pin();
        try {
            boolean progressed = catalog.local()
                    .table(table)
                    .map(content -> tend(content, watch))
                    .orElse(false);
            watch.restBeats = progressed ? 0 : watch.restBeats;
            return progressed;
        } catch (SqlException outage) {
            LOG.debug("Postponed the fresh segments of table {}: {}", table, outage.getMessage());
            watch.restUntilBeat = peers.beats() + LEAST_QUIET_BEATS;
            return false;
        } catch (OutOfMemoryError failure) {
            LOG.warn("Postponed the fresh segments of table {}", table, Heap.survive(failure));
        } catch (RuntimeException failure) {
            LOG.warn("Postponed the fresh segments of table {}", table, failure);
        } finally {
            pin.release();
        }
        watch.restBeats = Math.clamp(2 * watch.restBeats, LEAST_QUIET_BEATS, MOST_REST_BEATS);
        watch.restUntilBeat = peers.beats() + watch.restBeats;
        return false;
    }

    private boolean tend(TableSnapshot content, Watch watch) {
        if (content.arrivals() != watch.arrivals) {
            watch.arrivals = content.arrivals();
            watch.grewAtBeat = peers.beats();
        }
        int place = placeInLine(content);
        if (place > MOST_STAND_INS) {
            watch.dueSinceBeat = Map.of();
            return false;
        }
        if (place == 0) {
            catalog.followClosely(); // Every query reads the files that wait to be merged.
        }
        List<Segment> fresh = content.segments(Segment.FRESH).stream()
                .filter(segment ->
                        segment.replicas().stream().anyMatch(peers::isUp) && !rewrites.wasUnreadable(segment))
                .toList();
        int full = policy.fullDeal(content.table(), fresh);
        List<Segment> dealt = fresh.subList(0, full == 0 && isQuiet(content.table(), watch) ? fresh.size() : full);
        List<List<Segment>> merges =
                CompactionPolicy.WHILE_LOADING.runsFromAnywhere(fresh.subList(dealt.size(), fresh.size()), mergeBytes);

        Map<Chore, Long> dueSince = new HashMap<>();
        boolean deals = !dealt.isEmpty()
                && beatsDue(new Chore(true, dealt.getFirst().id()), watch, dueSince)
                        >= (long) place * OVERDUE_DEAL_BEATS;
        boolean merging = !merges.isEmpty()
                && beatsDue(new Chore(false, merges.getFirst().getFirst().id()), watch, dueSince)
                        >= (long) place * OVERDUE_MERGE_BEATS;
        watch.dueSinceBeat = dueSince;
        return deals ? rewrites.deal(content, dealt) : merging && rewrites.merge(content.table(), merges.getFirst());
    }

    private long beatsDue(Chore chore, Watch watch, Map<Chore, Long> dueSince) {
        long now = peers.beats();
        return now - dueSince.computeIfAbsent(chore, _ -> watch.dueSinceBeat.getOrDefault(chore, now));
    }

    private boolean isQuiet(Table table, Watch watch) {
        return peers.beats() - watch.grewAtBeat
                >= Math.clamp(table.partitions() / PARTITIONS_PER_QUIET_BEAT, LEAST_QUIET_BEATS, MOST_QUIET_BEATS);
    }

    /** How many nodes that are up come before this one. Commits of fresh segments, and their merges, do not change the line. */
    private int placeInLine(TableSnapshot content) {
        long dealtRows = content.rows()
                - content.pages(Segment.FRESH).stream()
                        .mapToLong(SegmentPage::rows)
                        .sum();
        long draw = RowHash.mix(content.table().id()) + RowHash.mix(dealtRows);
        long own = RowHash.mix(draw + catalog.self());
        return catalog.local().members().get(catalog.self()).takesWork() && !peers.isSlow(catalog.self())
                ? (int) catalog.local().members().stream()
                        .filter(member -> member.takesWork()
                                && peers.isUp(member.number())
                                && !peers.isSlow(member.number())
                                && RowHash.mix(draw + member.number()) < own)
                        .count()
                : Integer.MAX_VALUE;
    }
}
