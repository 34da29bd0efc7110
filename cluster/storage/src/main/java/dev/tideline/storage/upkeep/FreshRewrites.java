package dev.tideline.storage.upkeep;

import dev.tideline.catalog.Catalog;
import dev.tideline.catalog.state.Command;
import dev.tideline.columns.Batch;
import dev.tideline.columns.SqlException;
import dev.tideline.columns.SqlState;
import dev.tideline.columns.segment.EncodedSegment;
import dev.tideline.columns.segment.SegmentReader;
import dev.tideline.columns.segment.SegmentWriter;
import dev.tideline.columns.table.OlderRows;
import dev.tideline.columns.table.Segment;
import dev.tideline.columns.table.SegmentPage;
import dev.tideline.columns.table.Table;
import dev.tideline.columns.table.TableSnapshot;
import dev.tideline.storage.cluster.PeerHealth;
import dev.tideline.storage.deletes.Rewrites;
import dev.tideline.storage.disk.SegmentStore;
import dev.tideline.storage.ingest.FreshPolicy;
import dev.tideline.storage.ingest.LoadMemory;
import dev.tideline.storage.ingest.PartitionOrder;
import dev.tideline.storage.ingest.Staging;
import dev.tideline.storage.shipping.Confirmation;
import dev.tideline.storage.shipping.Replicas;
import dev.tideline.storage.trail.PartRuns;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Carries out one merge or deal of fresh segments. The result is saved as a write is, on three nodes, and swapped in by one
 * command, so a crash at any point leaves either the parts or their successors. For one thread.
 */
public final class FreshRewrites {
    private static final Logger LOG = LoggerFactory.getLogger(FreshRewrites.class);
    /** So long is a part left out that no holder could give, so that it does not hold up the others. */
    private static final int UNREADABLE_BEATS = 20;

    private final Catalog catalog;
    private final Rewrites rewrites;
    private final PeerHealth peers;
    private final SegmentStore store;
    private final Replicas replicas;
    private final LoadMemory memory;
    private final Supplier<Staging> stagings;
    private final Map<Long, Long> unreadableUntilBeat = new HashMap<>();

    public FreshRewrites(
            Rewrites rewrites,
            Catalog catalog,
            PeerHealth peers,
            SegmentStore store,
            Replicas replicas,
            LoadMemory memory,
            Supplier<Staging> stagings) {
        this.catalog = catalog;
        this.rewrites = rewrites;
        this.peers = peers;
        this.store = store;
        this.replicas = replicas;
        this.memory = memory;
        this.stagings = stagings;
    }

    boolean wasUnreadable(Segment part) {
        return unreadableUntilBeat.getOrDefault(part.id(), 0L) > peers.beats();
    }

    /** Returns whether the parts are gone. */
    boolean merge(Table table, List<Segment> parts) {
        try (Staging staging = stagings.get()) {
            PartRuns runs = new PartRuns();
            long id = memory.withSegmentRoom(memory.segmentBytes(), () -> {
                List<Batch> batches = new ArrayList<>();
                open(parts)
                        .forEach(part -> part.readAll().forEach(rows -> batches.add(OlderRows.complete(table, rows))));
                Batch sorted = PartitionOrder.merged(table, batches, parts, runs);
                batches.clear();
                return staging.addMerged(table, encode(table, List.of(sorted)));
            });
            staging.ship();
            var merge = new Rewrites.Rewrite(parts, List.of(staging.take(id)), runs);
            return rewrites.merge(staging.upload(), table, List.of(merge)) && areGone(merge);
        }
    }

    /** Returns whether the parts are gone. */
    boolean deal(TableSnapshot content, List<Segment> parts) {
        Table table = content.table();
        long startNanos = System.nanoTime();
        try (Staging staging = stagings.get();
                LoadMemory.Room _ = memory.hold(
                        parts.stream().mapToLong(FreshPolicy::bytesToDeal).sum())) {
            List<Long> ids = new ArrayList<>();
            PartRuns runs = new PartRuns();
            new FreshRows(table, open(parts)).deal(memory.segmentBytes() / 2, runs, (rows, partition) -> {
                long rowsBefore = content.pages(partition).stream()
                        .mapToLong(SegmentPage::rows)
                        .sum();
                ids.add(staging.add(table, partition, rowsBefore, content.rows(), encode(table, rows)));
            });
            staging.ship();
            List<Segment> children = ids.stream().map(staging::take).toList();
            var deal = new Rewrites.Rewrite(parts, children, runs);
            boolean dealt = rewrites.commit(
                            table,
                            List.of(deal),
                            _ -> new Command.DealSegments(
                                    staging.upload(), table.id(), deal.parts(), deal.successors()))
                    && areGone(deal);
            LOG.debug(
                    "Dealt {} fresh segments of {} into {} in {} ms",
                    parts.size(),
                    table.name(),
                    children.size(),
                    (System.nanoTime() - startNanos) / 1_000_000);
            return dealt;
        }
    }

    private boolean areGone(Rewrites.Rewrite swap) {
        return catalog.local().segment(swap.parts().getFirst()).isEmpty();
    }

    /** From this node's disk, or else from another's. */
    private List<SegmentReader> open(List<Segment> parts) {
        Map<Long, byte[]> files = new HashMap<>();
        parts.forEach(part -> store.read(part.id(), part.checksum()).ifPresent(bytes -> files.put(part.id(), bytes)));
        List<Segment> elsewhere = parts.stream()
                .filter(part -> !files.containsKey(part.id()))
                .map(part -> part.withReplicas(peers.bestFirst(part.replicas())))
                .toList();
        List<Optional<byte[]>> fetched = Confirmation.fetch(elsewhere, replicas);
        unreadableUntilBeat.values().removeIf(beat -> beat <= peers.beats());
        for (int index = 0; index < elsewhere.size(); index++) {
            long id = elsewhere.get(index).id();
            fetched.get(index)
                    .ifPresentOrElse(
                            bytes -> files.put(id, bytes),
                            () -> unreadableUntilBeat.put(id, peers.beats() + UNREADABLE_BEATS));
        }
        return parts.stream()
                .map(part -> SegmentReader.of(
                        Optional.ofNullable(files.get(part.id()))
                                .orElseThrow(() ->
                                        new SqlException(SqlState.UNREACHABLE, "no holder gave segment " + part.id())),
                        part.checksum()))
                .toList();
    }

    private static EncodedSegment encode(Table table, List<Batch> rows) {
        return SegmentWriter.encode(table, rows);
    }
}
