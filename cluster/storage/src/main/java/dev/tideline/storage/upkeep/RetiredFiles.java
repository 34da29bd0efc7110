package dev.tideline.storage.upkeep;

import dev.tideline.storage.cluster.NodeEvents;
import dev.tideline.storage.disk.ReplicaFile;
import dev.tideline.storage.disk.SegmentStore;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.IntSupplier;

/**
 * This node's files that no table lists any more, though an old snapshot may need them. The catalog has forgotten who
 * holds them, so each holder remembers the others, and doubts a file when one of those restarts, returns, is gone
 * or is being drained. Thread-safe.
 */
public final class RetiredFiles {
    record Name(long segment, long checksum) {
        static Name of(ReplicaFile copy) {
            return new Name(copy.segment(), copy.checksum());
        }
    }

    /**
     * The file was retired between two versions, which are far apart for a node that was away.
     *
     * @param unlistedBy no version from this on lists it
     * @param liveAt it had not been retired by this one, which is 0 if none is known
     */
    record Retired(Name name, long unlistedBy, long liveAt) {
        Retired narrowedBy(Retired other) {
            return new Retired(name, Math.min(unlistedBy, other.unlistedBy), Math.max(liveAt, other.liveAt));
        }
    }

    /**
     * What is known of one file.
     *
     * @param holders empty if they are not known, as after this node's start
     * @param checkedAt the count of events when they last held it
     */
    private record Entry(Retired file, List<Integer> holders, long checkedAt) {}

    private final NodeEvents events;
    private final SegmentStore store;
    private final IntSupplier copies;
    private final Map<Name, Entry> entries = new ConcurrentHashMap<>();

    /** All that were retired by this version are known here. */
    private volatile long completeThrough;

    public RetiredFiles(NodeEvents events, SegmentStore store, IntSupplier copies) {
        this.copies = copies;
        this.events = events;
        this.store = store;
    }

    long events() {
        return events.count();
    }

    /** Of a file that is known already, only closer versions are taken. So a new copy never outlasts the old ones. */
    void add(Retired file, List<Integer> holders, long checkedAt) {
        entries.merge(
                file.name(),
                new Entry(file, holders, checkedAt),
                (old, _) -> new Entry(old.file().narrowedBy(file), old.holders(), old.checkedAt()));
    }

    void confirm(Name name, List<Integer> holders, long checkedAt) {
        entries.computeIfPresent(name, (_, old) -> new Entry(old.file(), holders, checkedAt));
    }

    void noteCompleteThrough(long version) {
        completeThrough = version;
    }

    /** Whether none that was retired by that version, and is sound here, may still need the leaver's copy. */
    boolean canDoWithout(int leaver, long version, long horizon) {
        return completeThrough >= version
                && events.isLeaving(leaver)
                && doubted(horizon).stream()
                        .noneMatch(file -> isSoundHere(file.name()) && mayHold(leaver, file.name()));
    }

    void forgetDeleted() {
        entries.keySet().removeIf(name -> !store.hasFile(name.segment(), name.checksum()));
    }

    Optional<Long> unlistedBy(Name name) {
        return find(name).map(Retired::unlistedBy);
    }

    Optional<Retired> find(Name name) {
        return Optional.ofNullable(entries.get(name)).map(Entry::file);
    }

    /** A version by which none of them had been retired. */
    long allLiveAt(long atMost) {
        return entries.values().stream()
                .mapToLong(entry -> entry.file().liveAt())
                .reduce(atMost, Math::min);
    }

    boolean mayHold(int node, Name name) {
        Entry entry = entries.get(name);
        return entry == null || entry.holders().isEmpty() || entry.holders().contains(node);
    }

    /** Those that a snapshot from the horizon on may need, and that may have too few sound copies. */
    List<Retired> doubted(long horizon) {
        return entries.values().stream()
                .filter(entry -> entry.file().unlistedBy() > horizon
                        && isDoubted(entry.file().name(), entry))
                .map(Entry::file)
                .toList();
    }

    boolean isSoundHere(Name name) {
        return store.goodCopy(name.segment(), name.checksum()).isPresent();
    }

    long bytes(Name name) {
        return store.goodCopy(name.segment(), name.checksum()).map(store::bytes).orElse(0L);
    }

    private boolean isDoubted(Name name, Entry entry) {
        if (!isSoundHere(name)) {
            return true;
        }
        return entry.holders().isEmpty()
                ? events() > entry.checkedAt()
                : entry.holders().stream()
                                .filter(node ->
                                        events.isUnchangedSince(node, entry.checkedAt()) && !events.isLeaving(node))
                                .count()
                        < copies.getAsInt();
    }
}
