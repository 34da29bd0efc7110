package dev.tideline.catalog.copy;

import dev.tideline.catalog.fence.Position;
import dev.tideline.catalog.fence.VoterReport;
import dev.tideline.catalog.state.CatalogState;
import dev.tideline.catalog.state.Deletion;
import dev.tideline.catalog.state.Entry;
import dev.tideline.catalog.state.History;
import dev.tideline.catalog.state.Tip;
import dev.tideline.transport.ShortTurns;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A node's copy of the catalog, in memory. It takes committed entries from whoever has them first,
 * Raft or a peer, and keeps the latest to pass on. Reading it never blocks. All that comes in is checked
 * against the chain of hashes, so that two histories which have forked are never joined.
 */
public final class LocalCatalog {
    private static final Logger LOG = LoggerFactory.getLogger(LocalCatalog.class);
    private static final long TAIL_BYTES = 24 << 20;
    private static final int TAIL_ENTRIES = 10_000;

    /** Entries outlast the snapshots that may need them, which end after four eighths of the bound of erasure. */
    private static final int EIGHTHS_KEPT = 5;

    /** How far this copy had got as an eighth ended. */
    private record Mark(long version, long insertions) {}

    /** An entry, and the version that it made. */
    private record Link(byte[] entry, Tip tip, boolean isRoutine, boolean keptDefinitions) {
        Link(byte[] entry, History made) {
            this(entry, made.tip(), made.isRoutine(), made.keptDefinitions());
        }
    }

    /** By the version that each made, with no gaps. */
    private final ConcurrentSkipListMap<Long, Link> tail = new ConcurrentSkipListMap<>();

    private final List<Runnable> listeners = new CopyOnWriteArrayList<>();
    private final List<Runnable> snapshotListeners = new CopyOnWriteArrayList<>();
    private final Set<Integer> strays = ConcurrentHashMap.newKeySet();
    private final RecentDeletions recentDeletions = new RecentDeletions();
    private final RecentInsertions recentInsertions = new RecentInsertions();
    /** By node, the version that each of another override first told of. */
    private final Map<Integer, Long> rivalVersions = new ConcurrentHashMap<>();

    private final Object moved = new Object();
    private final CompletableFuture<Fork> forked = new CompletableFuture<>();
    private final Bookmark bookmarkAtStart;
    private volatile History history = History.EMPTY;
    private volatile long eraOfLeader;
    private volatile long lastPressing;
    private volatile long lastDefinition;
    private long tailBytes;
    private final ArrayDeque<Mark> marks = new ArrayDeque<>();

    public LocalCatalog(Bookmark bookmarkAtStart) {
        this.bookmarkAtStart = bookmarkAtStart;
    }

    /** An empty copy for what comes off this node's disk, which must give what the node saw before it started. */
    public LocalCatalog forReplay() {
        return new LocalCatalog(bookmarkAtStart);
    }

    public History history() {
        return history;
    }

    public CatalogState state() {
        return history.state();
    }

    public long version() {
        return history.version();
    }

    /** The latest version that was not made by a {@linkplain History#isRoutine routine} entry. */
    long lastPressing() {
        return lastPressing;
    }

    /** No version after this one, up to any that has been seen here, has changed a definition, a user or a lock. */
    long lastDefinition() {
        return lastDefinition;
    }

    public RecentDeletions recentDeletions() {
        return recentDeletions;
    }

    public RecentInsertions recentInsertions() {
        return recentInsertions;
    }

    public void onChange(Runnable listener) {
        listeners.add(listener);
    }

    /** A start replays only the entries after the voter's snapshot. So whoever keeps the earlier ones must sync them now. */
    public void beforeSnapshot(Runnable listener) {
        snapshotListeners.add(listener);
    }

    /** It may block. */
    public void announceSnapshot() {
        snapshotListeners.forEach(Runnable::run);
    }

    /** Runs once, when this copy has met a history that it cannot be part of. From then on it takes nothing in. */
    public CompletionStage<Fork> forked() {
        return forked;
    }

    /** Null while all is well. */
    public Fork fork() {
        return forked.getNow(null);
    }

    /** Stops this copy for good, unless the other history is the one that an override gave up. */
    public void met(Fork fork) {
        if (!fork.theirsWasGivenUp()) {
            forked.complete(fork);
        }
    }

    /**
     * Whether a node is left over from another catalog, founded at the same addresses. That is no fork, and it is not heeded.
     * Once most of its own voters turn out to have another catalog, this node is the stray, and stops alone.
     */
    public boolean isStray(int node, long catalog) {
        History ours = history;
        if (!VoterReport.areOthers(ours.state().identity(), catalog)) {
            strays.remove(node);
            return false;
        }
        strays.add(node);
        List<Integer> voters = ours.state().voters();
        if (voters.stream().filter(strays::contains).count() > voters.size() / 2) {
            forked.complete(Fork.ofAStray(ours.tip().position()));
        }
        return true;
    }

    /**
     * Whether a node's history is that of an override which this one never saw, nor it this one's. It is not heeded. But if it
     * goes on committing, clients are being served there, and this copy stops.
     */
    public boolean isOfAnotherOverride(int node, Tip theirs) {
        Tip ours = history.tip();
        if (!ours.ancestry().isSurelyRivalOf(theirs.ancestry())) {
            return false;
        }
        if (theirs.version() > rivalVersions.computeIfAbsent(node, _ -> theirs.version())) {
            met(Fork.ofRivals(ours.position()));
        }
        return true;
    }

    /** Call when a leader's log is about to feed this copy, which may then be in an earlier era than the leader for a while. */
    public void followLeaderOf(long era) {
        eraOfLeader = era;
    }

    /**
     * Whether their sender may have been left running across an override. Until this copy is in the new era itself, the
     * entries that were given up follow on from it as well as the right ones do.
     */
    boolean mayBeGivenUp(Deltas deltas) {
        return deltas.era() < eraOfLeader || (deltas.era() > eraOfLeader && history.era() < eraOfLeader);
    }

    /** Whether another node's version may belong to this copy's history. */
    public boolean agreesWith(Tip theirs) {
        History ours = history;
        return agree(!ours.lineage().contradicts(theirs), ours.tip(), theirs);
    }

    /** The latest version that this node has seen, before or since it started. */
    public Bookmark bookmark() {
        History now = history;
        return isBehindBookmark(now, now.version()) || contradictsBookmark(now) ? bookmarkAtStart : Bookmark.of(now);
    }

    /**
     * Whether the result of a read holds all that this node saw before it started. This is asked of reads rather than of
     * each entry, since after an override the first entries that differ may come before the one that shows the new era.
     */
    public boolean mayShow(CatalogState read) {
        History now = history;
        return agree(!contradictsBookmark(now), bookmarkAtStart.tip(), now.tip())
                && !isBehindBookmark(now, read.version());
    }

    /** Whether the copy has caught up with some catalog, but not yet as far as this node had got before it started. */
    public boolean isBehindBookmark() {
        History now = history;
        return now.version() > 0 && isBehindBookmark(now, now.version());
    }

    /** Whether this node has seen an override that the catalog which it is now given has not. */
    public boolean hasSeenAnotherOverride() {
        History now = history;
        return now.version() > 0
                && now.state().identity() == bookmarkAtStart.catalog()
                && !now.tip().ancestry().includes(bookmarkAtStart.tip().ancestry());
    }

    /** Call once the copy holds an entry proposed since this node started, which comes after all that it ever saw. */
    public void requireBookmark() {
        History now = history;
        agree(!isBehindBookmark(now, now.version() - 1), bookmarkAtStart.tip(), now.tip());
    }

    private boolean isBehindBookmark(History now, long version) {
        return version < bookmarkAtStart.tip().version() && bookmarkAtStart.holdsFor(now);
    }

    private boolean contradictsBookmark(History now) {
        return bookmarkAtStart.holdsFor(now) && now.lineage().contradicts(bookmarkAtStart.tip());
    }

    /**
     * Applies those that come next, if any. One entry can take long, so never call this on the network thread.
     *
     * @return false if they belong to another history, in which case none is applied
     */
    public boolean apply(Deltas deltas) {
        synchronized (this) {
            if (VoterReport.areOthers(state().identity(), deltas.catalog()) || mayBeGivenUp(deltas)) {
                return false;
            }
            if (deltas.after() > version() || deltas.through() <= version()) {
                return agreesWith(deltas.tip());
            }
            List<Link> links = new ArrayList<>();
            List<List<Deletion>> deleted = new ArrayList<>();
            List<History> inserting = new ArrayList<>();
            History next = history;
            for (byte[] entry : deltas.entries()
                    .subList(
                            (int) (version() - deltas.after()), deltas.entries().size())) {
                ShortTurns.giveWay();
                next = next.apply(Entry.CODEC.decode(entry));
                if (!isAsBefore(next.tip())) {
                    return false;
                }
                links.add(new Link(entry, next));
                deleted.add(next.deletions());
                if (!next.insertions().isEmpty()) {
                    inserting.add(next);
                }
            }
            if (!agree(next.tip().equals(deltas.tip()), history.tip(), deltas.tip())) {
                return false;
            }
            for (int index = 0; index < links.size(); index++) {
                remember(links.get(index), deleted.get(index));
            }
            inserting.forEach(each -> recentInsertions.add(each.insertions(), each.state()));
            history = next;
        }
        announce();
        return true;
    }

    /** For entries that came unasked, or with a reply. Which catalog is this node's is not for them to decide. */
    public void extend(Deltas deltas) {
        if (version() > 0) {
            apply(deltas);
        }
    }

    /** Takes an entry from this node's own Raft log, unless a peer brought it first. False if the peer brought another. */
    public boolean applyLogged(long version, byte[] bytes) {
        ShortTurns.giveWay();
        Entry entry = Entry.CODEC.decode(bytes);
        synchronized (this) {
            if (version <= version()) {
                return entry.stamp() == null
                        || history.lineage().wasLoggedBy(version, entry.stamp().leader())
                        || refuse(history.tip().position(), entry.stamp().position());
            }
            if (forked.isDone()) {
                return false;
            }
            History next = history.apply(entry);
            if (!isAsBefore(next.tip())) {
                return false;
            }
            remember(new Link(bytes, next), next.deletions());
            recentInsertions.add(next.insertions(), next.state());
            history = next;
        }
        announce();
        return true;
    }

    /**
     * One leadership logs one sequence, so the bookmark's version has another hash only if some entry has now had another verdict.
     * That must be seen as it is made: of an earlier version a {@link dev.tideline.catalog.state.Lineage} knows only the leader.
     */
    private boolean isAsBefore(Tip made) {
        Tip seen = bookmarkAtStart.tip();
        if (made.version() != seen.version()
                || made.leader() != seen.leader()
                || made.leader() == 0
                || made.hash() == seen.hash()) {
            return true;
        }
        met(Fork.ofAReplay(made.position()));
        return false;
    }

    /** Jumps ahead, if that history is later. False if it is neither earlier nor later, but another. */
    public boolean adopt(History other) {
        return adopt(other, List.of());
    }

    /** Likewise, and keeps the entries that the other has replayed. It must not change meanwhile. */
    public boolean adopt(LocalCatalog replayed) {
        return adopt(replayed.history, replayed.tail.values());
    }

    private boolean adopt(History other, Collection<Link> lastLinks) {
        synchronized (this) {
            if (other.version() <= version()) {
                boolean agrees = agreesWith(other.tip());
                if (agrees && other.version() == version() && lastLinks.size() > tail.size()) {
                    // A peer's image came first.
                    replaceTail(lastLinks);
                }
                return agrees;
            }
            if (!agree(!other.lineage().contradicts(history.tip()), history.tip(), other.tip())) {
                return false;
            }
            replaceTail(lastLinks);
            lastPressing = other.version();
            lastDefinition = other.version();
            history = other;
        }
        announce();
        return true;
    }

    private void replaceTail(Collection<Link> links) {
        tail.clear();
        links.forEach(link -> tail.put(link.tip().version(), link));
        tailBytes = links.stream().mapToLong(link -> link.entry().length).sum();
    }

    private boolean agree(boolean consistent, Tip ours, Tip theirs) {
        return consistent
                ? !forked.isDone()
                : !ours.ancestry().isRivalOf(theirs.ancestry()) && refuse(ours.position(), theirs.position());
    }

    private boolean refuse(Position ours, Position theirs) {
        met(new Fork(ours, theirs));
        return false;
    }

    /** As many of the entries after a version as fit; none if they are no longer kept. */
    public Deltas after(long version, int maxBytes) {
        long era = history.era();
        List<byte[]> entries = new ArrayList<>();
        Tip tip = Tip.NONE;
        long bytes = 0;
        for (long next = version + 1; tail.get(next) instanceof Link link; next++) {
            bytes += link.entry().length;
            if (bytes > maxBytes) {
                break;
            }
            entries.add(link.entry());
            tip = link.tip();
        }
        return new Deltas(state().identity(), era, version, entries, tip);
    }

    /** Call at each eighth of the bound of erasure, since old entries have the least and greatest values of their segments. */
    public synchronized void forgetOldEntries() {
        marks.add(new Mark(version(), recentInsertions.count()));
        if (marks.size() > EIGHTHS_KEPT) {
            Mark old = marks.remove();
            // The entry that made that version stays, since the archive of past versions takes its time from it.
            while (!tail.isEmpty() && tail.firstKey() < old.version()) {
                tailBytes -= tail.pollFirstEntry().getValue().entry().length;
            }
            recentInsertions.forgetFirst(old.insertions());
        }
    }

    /** Of a recent version. */
    public Optional<Tip> tip(long version) {
        History now = history;
        return now.version() == version
                ? Optional.of(now.tip())
                : Optional.ofNullable(tail.get(version)).map(Link::tip);
    }

    /** Makes a past version again from an earlier one of this copy, if the entries between them are still kept. */
    public Optional<History> replay(History earlier, long version) {
        History next = earlier;
        while (next.version() < version && tail.get(next.version() + 1) instanceof Link link) {
            next = next.apply(Entry.CODEC.decode(link.entry()));
        }
        return next.version() == version ? Optional.of(next) : Optional.empty();
    }

    /** Whether the copy reached the version in time. */
    public boolean await(long version, long millis) throws InterruptedException {
        long deadline = System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(millis);
        synchronized (moved) {
            while (version() < version && deadline - System.nanoTime() > 0) {
                TimeUnit.NANOSECONDS.timedWait(moved, deadline - System.nanoTime());
            }
        }
        return version() >= version;
    }

    private void remember(Link link, List<Deletion> deleted) {
        long version = link.tip().version();
        if (!link.isRoutine()) {
            lastPressing = version;
        }
        if (!link.keptDefinitions()) {
            lastDefinition = version;
        }
        recentDeletions.add(version, deleted);
        tail.put(version, link);
        tailBytes += link.entry().length;
        while (tailBytes > TAIL_BYTES || version - tail.firstKey() >= TAIL_ENTRIES) {
            tailBytes -= tail.pollFirstEntry().getValue().entry().length;
        }
    }

    private void announce() {
        for (Runnable listener : listeners) {
            try {
                listener.run();
            } catch (RuntimeException e) {
                LOG.error("A listener to the catalog failed", e);
            }
        }
        synchronized (moved) {
            moved.notifyAll();
        }
    }
}
