package dev.tideline.storage.upkeep;

import dev.tideline.catalog.Catalog;
import dev.tideline.catalog.state.CatalogState;
import dev.tideline.catalog.state.Racks;
import dev.tideline.catalog.state.Upload;
import dev.tideline.columns.table.Segment;
import dev.tideline.storage.cluster.PeerHealth;
import dev.tideline.storage.cluster.Pins;
import dev.tideline.storage.cluster.Uploads;
import dev.tideline.storage.disk.Disk;
import dev.tideline.storage.disk.Intake;
import dev.tideline.storage.disk.ReplicaFile;
import dev.tideline.storage.disk.SegmentStore;
import dev.tideline.storage.shipping.Confirmation;
import dev.tideline.storage.shipping.Replicas;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The only code that deletes a node's copy of a segment. A file goes when two things are proved: from some catalog
 * version on it is not listed here and no open upload could list it; and no query reads an older version.
 * A copy of a live segment also stays until three other nodes have read theirs, and while it alone would outlast their rack.
 * A gateway that has long been silent is taken to have no queries and no open blocks only when the disk needs the room.
 */
public final class Sweeper {
    private static final Logger LOG = LoggerFactory.getLogger(Sweeper.class);

    private interface DiskWork {
        void run() throws IOException;
    }

    /** Others read this much on its behalf in one beat. */
    private static final long MOST_CONFIRMED_BYTES = 64 << 20;

    private static final int BEATS_AFTER_DOUBT = 10;

    /** What is kept only for silent gateways may be as large as this share of the disk's free space. */
    private static final int SILENT_SHARE = 4;

    /** Nor may they be more than this, since each takes memory and an inode however small it is. */
    public static final int MOST_SILENT_FILES = 20_000;

    private static final int BEATS_BETWEEN_WEIGHINGS = 10;
    private static final int BEATS_BETWEEN_WARNINGS = 60;

    private final Catalog catalog;
    private final PeerHealth peers;
    private final Pins pins;
    private final Uploads uploads;
    private final SegmentStore store;
    private final Intake intake;
    private final Replicas replicas;
    private final List<Rollbacks> rollbacks;
    private final RetiredFiles retiredFiles;

    private final LiveAtNote liveAtNote;
    private final Holdings holdings;

    /** Copies compare by identity, so writing a file again withdraws its sentence. */
    private Map<ReplicaFile, Long> retiredAtVersion = Map.of();

    /** The disks that have given no trouble in this sweep. Nothing is deleted from the others. */
    private final Set<Disk> swept = new HashSet<>();

    private Optional<CatalogState> lastLook = Optional.empty();
    private long startVersion = -1;
    private long checkedChanges = -1;
    private boolean hasHeldFiles;
    private long eventsAtLastLook;
    private long confirmAtBeat;
    private long weighAtBeat;
    private long warnAtBeat;
    private Set<ReplicaFile> crowdedOut = Set.of();

    public Sweeper(
            Catalog catalog,
            PeerHealth peers,
            Pins pins,
            Uploads uploads,
            SegmentStore store,
            Intake intake,
            Replicas replicas,
            RetiredFiles retiredFiles,
            Path directory) {
        this.catalog = catalog;
        this.peers = peers;
        this.pins = pins;
        this.uploads = uploads;
        this.store = store;
        this.intake = intake;
        this.replicas = replicas;
        this.rollbacks = store.disks().stream()
                .map(disk -> new Rollbacks(catalog, store, disk))
                .toList();
        this.retiredFiles = retiredFiles;

        this.liveAtNote = new LiveAtNote(directory);
        this.holdings = new Holdings(catalog.self());
    }

    public void sweep() throws IOException {
        if (startVersion < 0) {
            startVersion = catalog.readUnhurried().version();
        }
        long events = retiredFiles.events();
        CatalogState state = catalog.local();
        intake.deletePartialFiles(state::hasEnded);
        swept.clear();
        for (Disk disk : store.disks()) {
            if (!disk.isDoubted()) {
                swept.add(disk);
                onDisk(disk, () -> rollbacks.get(disk.number()).follow(state));
            }
        }
        Disk main = store.disks().getFirst();
        long changes = state.version() + store.changes();
        if (changes != checkedChanges) {
            retire(state);
            checkedChanges = changes;
        }
        retiredFiles.noteCompleteThrough(state.version());
        eventsAtLastLook = events;
        long horizon = pins.horizon();
        if (peers.beats() >= weighAtBeat) {
            weighAtBeat = peers.beats() + BEATS_BETWEEN_WEIGHINGS;
            crowdedOut = crowdedOut(horizon, pins.horizonOfThoseHeard());
            if (uploads.anyHasLapsed() && !beyondSilentShare(unlisted()).isEmpty()) {
                uploads.wantRoom();
            }
        }
        long wanted = 0;
        List<ReplicaFile> surplus = new ArrayList<>();
        for (ReplicaFile copy : List.copyOf(retiredAtVersion.keySet())) {
            long retiredAt = retiredAt(copy);
            if (!swept.contains(copy.disk())) {
                continue;
            }
            if (retiredAt > (crowdedOut.contains(copy) ? pins.horizonOfThoseHeard() : horizon)) {
                wanted = Math.max(wanted, retiredAt);
            } else if (state.segment(copy.segment()).isPresent()) {
                surplus.add(copy);
            } else {
                delete(copy);
            }
        }
        retiredFiles.forgetDeleted();
        if (hasHeldFiles) {
            onDisk(main, () -> liveAtNote.write(retiredFiles.allLiveAt(state.version()), main));
        }
        pins.wantHorizon(wanted);
        if (peers.beats() >= confirmAtBeat) {
            deleteIfHeldElsewhere(surplus, state);
        }
    }

    /** All holders keep a file that is listed nowhere equally long, since each may be counted as one of its three. */
    private long retiredAt(ReplicaFile copy) {
        return retiredFiles.unlistedBy(RetiredFiles.Name.of(copy)).orElse(retiredAtVersion.get(copy));
    }

    /** The oldest files get the room, since the others may have been made after the gateway fell silent. */
    private Set<ReplicaFile> crowdedOut(long horizon, long ofThoseHeard) {
        return beyondSilentShare(retiredAtVersion.keySet().stream()
                .filter(copy -> horizon < retiredAt(copy) && retiredAt(copy) <= ofThoseHeard)
                .sorted(Comparator.comparingLong(ReplicaFile::segment))
                .toList());
    }

    /** An open upload keeps its own files, and also every copy that has been moved away from here since it began. */
    private List<ReplicaFile> unlisted() {
        return store.copies().stream()
                .filter(copy -> !holdings.lists(copy.segment()))
                .toList();
    }

    private Set<ReplicaFile> beyondSilentShare(List<ReplicaFile> kept) {
        long room = kept.isEmpty() ? 0 : store.freeBytes() / SILENT_SHARE;
        for (int place = 0; place < kept.size(); place++) {
            room -= store.bytes(kept.get(place));
            if (room < 0 || place == MOST_SILENT_FILES) {
                return Set.copyOf(kept.subList(place, kept.size()));
            }
        }
        return Set.of();
    }

    /** That the catalog lists three copies proves nothing: a node is up before it has struck off what it lacks. */
    private void deleteIfHeldElsewhere(List<ReplicaFile> surplus, CatalogState state) {
        // So that some which stay in doubt do not hold up the rest.
        Collections.shuffle(surplus);
        List<ReplicaFile> asked = new ArrayList<>();
        List<Segment> segments = new ArrayList<>();
        long bytes = 0;
        for (ReplicaFile copy : surplus) {
            Segment segment = state.segment(copy.segment()).orElseThrow();
            List<Integer> up = segment.replicas().stream().filter(peers::isUp).toList();
            if (canReplaceOurs(up, state) && bytes < MOST_CONFIRMED_BYTES) {
                asked.add(copy);
                segments.add(segment.withReplicas(up));
                bytes += segment.bytes();
            }
        }
        List<Segment> confirmed = Confirmation.of(segments, replicas);
        for (int i = 0; i < asked.size(); i++) {
            if (canReplaceOurs(confirmed.get(i).replicas(), state)) {
                delete(asked.get(i));
            } else {
                confirmAtBeat = peers.beats() + BEATS_AFTER_DOUBT;
            }
        }
    }

    private boolean canReplaceOurs(List<Integer> holders, CatalogState state) {
        return holders.size() >= catalog.copies()
                && (!Racks.areConfined(state.members(), holders)
                        || Racks.areConfined(state.members(), List.of(holders.getFirst(), catalog.self())));
    }

    private void delete(ReplicaFile copy) {
        onDisk(copy.disk(), () -> {
            rollbacks.get(copy.disk().number()).sync();
            store.delete(copy);
            retiredAtVersion.remove(copy);
        });
    }

    /** One disk's trouble must not keep files on the others. */
    private void onDisk(Disk disk, DiskWork work) {
        try {
            if (swept.contains(disk)) {
                work.run();
            }
        } catch (IOException failure) {
            swept.remove(disk);
            if (peers.beats() >= warnAtBeat) {
                warnAtBeat = peers.beats() + BEATS_BETWEEN_WARNINGS;
                LOG.warn("{} will be swept later: {}", disk, failure.toString());
            }
        }
    }

    private void retire(CatalogState state) {

        Map<Long, List<Integer>> lastHolders = new HashMap<>();
        holdings.follow(state.snapshot(), old -> lastHolders.put(old.id(), old.replicas()));
        Map<ReplicaFile, Long> retired = new HashMap<>();
        long lastVersion =
                lastLook.map(CatalogState::version).orElseGet(() -> Math.min(liveAtNote.read(), state.version()));
        for (ReplicaFile copy : store.copies()) {
            hasHeldFiles = true;
            if (state.hasExpired(Upload.of(copy.segment()))) {
                // No version has listed it, so no pin may keep it.
                retired.put(copy, 0L);
                retiredFiles.add(
                        new RetiredFiles.Retired(RetiredFiles.Name.of(copy), 0, 0), List.of(), eventsAtLastLook);
            } else if (!holdings.lists(copy.segment()) && isUnlistedForGood(copy, state)) {
                retired.put(copy, retiredAtVersion.getOrDefault(copy, state.version()));
                RetiredFiles.Name name = RetiredFiles.Name.of(copy);
                // Else it is known already, or another holder has sent it.
                boolean wasLive = lastLook.filter(last -> isRetired(copy, last)).isEmpty();
                if ((wasLive || retiredFiles.unlistedBy(name).isEmpty())
                        && state.segment(copy.segment()).isEmpty()) {
                    retiredFiles.add(
                            new RetiredFiles.Retired(name, state.version(), wasLive ? lastVersion : 0),
                            lastHolders.getOrDefault(copy.segment(), List.of()),
                            eventsAtLastLook);
                }
            }
        }
        retiredAtVersion = retired;
        lastLook = Optional.of(state);
    }

    private static boolean isRetired(ReplicaFile copy, CatalogState state) {
        return state.hasEnded(Upload.of(copy.segment()))
                && state.segment(copy.segment()).isEmpty();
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
}
