package dev.tideline.storage.upkeep;

import dev.tideline.catalog.Catalog;
import dev.tideline.catalog.state.CatalogState;
import dev.tideline.catalog.state.KeptPast;
import dev.tideline.catalog.state.Upload;
import dev.tideline.columns.Cancellation;
import dev.tideline.columns.table.Segment;
import dev.tideline.storage.cluster.PeerHealth;
import dev.tideline.storage.cluster.Pins;
import dev.tideline.storage.placement.Placement;
import dev.tideline.storage.shipping.ReplicationFile;
import dev.tideline.storage.upkeep.RetiredCalls.Census;
import dev.tideline.storage.upkeep.RetiredFiles.Name;
import dev.tideline.storage.upkeep.RetiredFiles.Retired;
import dev.tideline.transport.Transport;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;

/**
 * Keeps {@link RetiredFiles} on three nodes while a snapshot may need them. That snapshot names only their first holders,
 * so a node that is asked to read one which it lacks has it sent. Nothing here is recorded in the catalog.
 */
public final class RetiredRepair {
    private static final int BATCH_FILES = 256;
    private static final int BEATS_BETWEEN_LOOKS = 10;

    private record Wish(int node, Name name) {}

    private final Catalog catalog;
    private final PeerHealth peers;
    private final Pins pins;
    private final RetiredFiles files;
    private final Mover mover;
    private final RetiredCalls calls;
    private final Map<Name, Retired> wantedHere = new ConcurrentHashMap<>();
    private final Set<Wish> wantedElsewhere = ConcurrentHashMap.newKeySet();

    // Only for the thread that repairs.
    private long eventsSeen;
    private long lookAtBeat;

    public RetiredRepair(
            Transport transport, Catalog catalog, PeerHealth peers, Pins pins, RetiredFiles files, Mover mover) {
        this.catalog = catalog;
        this.peers = peers;
        this.pins = pins;
        this.files = files;
        this.mover = mover;
        this.calls = new RetiredCalls(
                transport,
                catalog,
                peers,
                pins,
                files,
                (node, names) -> names.forEach(name -> wantedElsewhere.add(new Wish(node, name))));
    }

    /** Has a file sent here soon, if it is retired and missing. Any thread may call, and does not wait. */
    public void recall(long segment, long checksum) {
        CatalogState state = catalog.local();
        Name name = new Name(segment, checksum);
        if (!files.isSoundHere(name)
                && state.hasEnded(Upload.of(segment))
                && state.segment(segment).isEmpty()) {
            wantedHere.putIfAbsent(name, new Retired(name, state.version(), 0));
        }
    }

    /** By id, the nodes that now hold some segments of an old snapshot, be they still listed or not. Any thread may call, and blocks. */
    public Map<Long, List<Integer>> holdersOf(List<Segment> segments) throws InterruptedException {
        CatalogState state = catalog.local();
        Map<Long, List<Integer>> holders = new HashMap<>();
        List<Retired> unlisted = new ArrayList<>();
        for (Segment segment : segments) {
            state.segment(segment.id())
                    .ifPresentOrElse(
                            listed -> holders.put(listed.id(), listed.replicas()),
                            () -> unlisted.add(
                                    new Retired(new Name(segment.id(), segment.checksum()), state.version(), 0)));
        }
        for (int from = 0; from < unlisted.size(); from += BATCH_FILES) {
            Cancellation.checkBeforeWaiting();
            calls.census(unlisted.subList(from, Math.min(from + BATCH_FILES, unlisted.size())))
                    .holders()
                    .forEach((name, nodes) -> holders.put(name.segment(), nodes));
        }
        return holders;
    }

    PastCensus censusWithout(int leaver, long emptyAt) {
        return new PastCensus(catalog, peers, pins, calls, leaver, emptyAt);
    }

    /** The segments here that only the kept past needs, and that may have too few copies. Any thread may call. */
    public Set<Long> shortOfCopies() {
        return KeptPast.window(catalog.local()).isZero()
                ? Set.of()
                : files.doubted(pins.horizonOfThoseHeard()).stream()
                        .map(file -> file.name().segment())
                        .collect(Collectors.toSet());
    }

    /** Call once a beat, on one thread. All of a file's holders do this, and they choose the same nodes. */
    public void repair() throws InterruptedException {
        if (files.events() == eventsSeen && peers.beats() < lookAtBeat) {
            return;
        }
        eventsSeen = files.events();
        List<Retired> doubted = new ArrayList<>(files.doubted(pins.horizonOfThoseHeard()));
        // So that they seldom copy the same file at the same time.
        Collections.shuffle(doubted);
        for (int from = 0; from < doubted.size(); from += BATCH_FILES) {
            repair(doubted.subList(from, Math.min(from + BATCH_FILES, doubted.size())));
        }
        lookAtBeat = peers.beats() + BEATS_BETWEEN_LOOKS;
    }

    /** Call once a beat. A wish that fails is forgotten, since its query asks again. */
    public void askForRecalled() throws InterruptedException {
        while (!wantedHere.isEmpty()) {
            List<Retired> batch =
                    wantedHere.values().stream().limit(BATCH_FILES).toList();
            Census census = calls.census(batch);
            Map<Integer, List<Name>> byHolder = new HashMap<>();
            for (Retired file : batch) {
                wantedHere.remove(file.name());
                List<Integer> holders = peers.bestFirst(census.holdersOf(file.name()));
                if (!holders.isEmpty() && !holders.contains(catalog.self())) {
                    byHolder.computeIfAbsent(holders.getFirst(), _ -> new ArrayList<>())
                            .add(file.name());
                }
            }
            byHolder.forEach(calls::askForCopies);
        }
    }

    /** Call once a beat, on one thread. */
    public void sendRecalled() throws InterruptedException {
        for (int node : wantedElsewhere.stream().map(Wish::node).distinct().toList()) {
            List<Wish> batch = wantedElsewhere.stream()
                    .filter(wish -> wish.node() == node)
                    .limit(BATCH_FILES)
                    .toList();
            ReplicationFile.Targets asker = (count, holders, usable) ->
                    count > 0 && !holders.contains(node) && usable.test(node) ? List.of(node) : List.of();
            try {
                copy(batch.stream()
                        .map(wish -> new Mover.Copy(segment(wish.name(), List.of()), 1, asker))
                        .toList());
            } finally {
                batch.forEach(wantedElsewhere::remove);
            }
        }
    }

    private void repair(List<Retired> batch) throws InterruptedException {
        long events = files.events();
        Census census = calls.census(batch);
        List<Mover.Copy> copies = new ArrayList<>();
        for (Retired file : batch) {
            Name name = file.name();
            List<Integer> staying =
                    census.holdersOf(name).stream().filter(peers::isActive).toList();
            List<Integer> counted = new ArrayList<>(staying);
            // As for a listed file, a holder counts until it is gone.
            census.silent().stream()
                    .filter(node -> peers.isActive(node) && files.mayHold(node, name))
                    .forEach(counted::add);
            if (!files.isSoundHere(name)) {
                wantedHere.putIfAbsent(name, file);
            } else if (staying.size() >= catalog.copies()) {
                files.confirm(name, staying, events);
            } else if (file.liveAt() < census.oldestAllowed()) {
                // The others may have erased it while this node was away. One that knows better repairs it.
                files.confirm(name, List.of(), events);
            } else if (counted.size() < catalog.copies() && file.unlistedBy() > census.horizon()) {
                copies.add(new Mover.Copy(segment(name, counted), catalog.copies(), anywhere(name)));
            }
        }
        copy(copies);
    }

    private void copy(List<Mover.Copy> copies) throws InterruptedException {
        List<Retired> sent = copies.stream()
                .map(copy -> new Name(copy.segment().id(), copy.segment().checksum()))
                .flatMap(name -> files.find(name).stream())
                .toList();
        if (mover.copyUnlisted(copies)) {
            // This tells the new holders when to delete them.
            var _ = calls.census(sent);
        }
    }

    private Segment segment(Name name, List<Integer> holders) {
        return new Segment(name.segment(), name.checksum(), 0, 0, files.bytes(name), List.of(), holders);
    }

    /** A file does not say which partition it is of, so these are spread over the cluster and its racks. */
    private ReplicationFile.Targets anywhere(Name name) {
        Placement placement = Placement.of(1, catalog.local().members());
        int shard = Math.floorMod(name.checksum(), placement.nodes());
        return (count, holders, usable) -> placement.choose(0, shard, count, holders, usable.and(peers::isUp));
    }
}
