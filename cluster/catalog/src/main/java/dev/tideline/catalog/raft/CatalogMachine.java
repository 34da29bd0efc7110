package dev.tideline.catalog.raft;

import dev.tideline.catalog.copy.Fork;
import dev.tideline.catalog.copy.LocalCatalog;
import dev.tideline.catalog.fence.Position;
import dev.tideline.catalog.state.Entry;
import dev.tideline.catalog.state.History;
import dev.tideline.catalog.state.Lineage;
import dev.tideline.columns.Heap;
import dev.tideline.columns.Threads;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.RaftConfigurationProto;
import org.apache.ratis.protocol.Message;
import org.apache.ratis.protocol.RaftGroupId;
import org.apache.ratis.protocol.exceptions.ServerNotReadyException;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.server.storage.RaftStorage;
import org.apache.ratis.statemachine.SnapshotInfo;
import org.apache.ratis.statemachine.TransactionContext;
import org.apache.ratis.statemachine.impl.BaseStateMachine;
import org.apache.ratis.util.LifeCycle;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Feeds Raft's committed entries to the node's copy. What comes off the disk at a start is kept apart
 * until a leader's log agrees with it, since after an operator's override it may not.
 */
class CatalogMachine extends BaseStateMachine {
    private static final Logger LOG = LoggerFactory.getLogger(CatalogMachine.class);
    private static final Duration SNAPSHOT_PUT_OFF = Duration.ofMinutes(1);

    /** The version that the log had made of the catalog by an index. The copy may be further on. */
    record Applied(long index, long version) {}

    private final LocalCatalog shared;
    private final SnapshotFiles snapshots;
    private final Runnable onLeaderReady;
    private final LongConsumer onLabel;
    private final Consumer<Throwable> onFailure;
    private volatile LocalCatalog target;
    private volatile byte[] configuration;
    private volatile Throwable stoppedBy;
    private volatile long noSnapshotBeforeNanos = System.nanoTime();

    /** Held while a snapshot is written, which may take seconds. It is taken before this object's lock, which entries need. */
    private final Object saving = new Object();

    private final AtomicBoolean isSavingForRatis = new AtomicBoolean();

    /** The last entry of the latest snapshot that Ratis knows of. */
    private volatile long reportedIndex = RaftLog.INVALID_LOG_INDEX;

    /** Rises whenever the files pass to a leader's snapshot or to another run. A draft from before is given up. */
    private volatile long generation;

    private volatile boolean hasStoppedSaving;
    private volatile Applied applied = new Applied(RaftLog.INVALID_LOG_INDEX, 0);

    CatalogMachine(
            LocalCatalog shared,
            SnapshotFiles snapshots,
            Runnable onLeaderReady,
            LongConsumer onLabel,
            Consumer<Throwable> onFailure) {
        this.shared = shared;
        this.target = shared.forReplay();
        this.snapshots = snapshots;
        this.onLeaderReady = onLeaderReady;
        this.onLabel = onLabel;
        this.onFailure = onFailure;
    }

    /** Gives the snapshot's configuration entry, or null if there is no snapshot. */
    synchronized byte[] loadSnapshot() throws IOException {
        if (snapshots.load().orElse(null) instanceof SnapshotFiles.Content content) {
            if (!target.adopt(History.decode(content.image()))) {
                throw refused(target);
            }
            applied = new Applied(content.index(), content.version());
            configuration = content.configuration();
            reportedIndex = content.index();
            setLastAppliedTermIndex(TermIndex.valueOf(content.term(), content.index()));
        }
        return configuration;
    }

    Applied applied() {
        return applied;
    }

    /** What has been applied from this voter's files, or later. */
    History history() {
        return target.history();
    }

    /** Of the whole log, applied or not. It takes no lock. */
    Lineage lineage(RaftLog log) throws IOException {
        Applied from = applied;
        Lineage lineage = history().lineage();
        long version = from.version();
        for (long index = from.index() + 1, end = log.getNextIndex(); index < end; index++) {
            LogEntryProto entry = log.get(index);
            if (entry == null) {
                throw new ServerNotReadyException("entry " + index + " has just been purged");
            }
            if (entry.hasStateMachineLogEntry() && ++version > lineage.tip().version()) {
                lineage = lineage.after(Entry.CODEC.decode(
                        entry.getStateMachineLogEntry().getLogData().toByteArray()));
            }
        }
        return lineage;
    }

    /** Up to this index, the log is that of the leader of this term. */
    void agreesThrough(long term, long index) {
        if (target != shared) {
            synchronized (this) {
                if (index >= getLastAppliedTermIndex().getIndex()) {
                    shared.followLeaderOf(new Position(term, index).era());
                    if (shared.adopt(target)) {
                        target = shared;
                    } else {
                        refused(shared);
                    }
                }
            }
        }
    }

    /** Ends this run. Files that an override has outdated are set aside; after any other fork the node stops. */
    IOException diverged(Fork fork) {
        if (!fork.oursWasGivenUp()) {
            shared.met(fork);
        }
        return fail();
    }

    /** A copy has refused what came from this voter's log or snapshot. */
    private IOException refused(LocalCatalog by) {
        return by != shared && by.fork() instanceof Fork fork ? diverged(fork) : fail();
    }

    private IOException fail() {
        IOException failure = shared.fork() instanceof Fork fork
                ? new IOException(fork.explanation())
                : new DamagedException("this voter's files hold commits that an override has given up");
        onFailure.accept(failure);
        return failure;
    }

    @Override
    public void initialize(RaftServer server, RaftGroupId group, RaftStorage storage) throws IOException {
        super.initialize(server, group, storage);
        getLifeCycle().startAndTransition(() -> snapshots.init(storage), IOException.class);
    }

    /** Ratis calls this when it has received a whole snapshot, just before that takes the place of this voter's files. */
    @Override
    public synchronized void pause() {
        generation++;
        try {
            snapshots.syncIncoming();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        getLifeCycle().transition(LifeCycle.State.PAUSING);
        getLifeCycle().transition(LifeCycle.State.PAUSED);
    }

    @Override
    public void reinitialize() throws IOException {
        getLifeCycle().startAndTransition(this::loadSnapshot, IOException.class);
    }

    @Override
    public SnapshotFiles getStateMachineStorage() {
        return snapshots;
    }

    /**
     * Replies with the version that the entry made. After one that cannot be applied, no other is, and the run ends. Ratis is
     * not told so by an exception: if it were closing just then, it would spin for ever.
     */
    @Override
    public synchronized CompletableFuture<Message> applyTransaction(TransactionContext transaction) {
        LogEntryProto entry = transaction.getLogEntry();
        long version = applied.version() + 1;
        try {
            byte[] bytes = entry.getStateMachineLogEntry().getLogData().toByteArray();
            if (stoppedBy == null && !target.applyLogged(version, bytes)) {
                stoppedBy = refused(target);
            }
        } catch (RuntimeException | Error failure) {
            stoppedBy = failure;
            onFailure.accept(failure);
        }
        if (stoppedBy != null) {
            return CompletableFuture.failedFuture(stoppedBy);
        }
        onLabel.accept(history().timeline().times().lastMicros());
        applied = new Applied(entry.getIndex(), version);
        updateLastAppliedTermIndex(entry.getTerm(), entry.getIndex());
        return CompletableFuture.completedFuture(Message.valueOf(Long.toString(version)));
    }

    @Override
    public void notifyTermIndexUpdated(long term, long index) {
        if (stoppedBy == null) {
            applied = new Applied(index, applied.version());
            updateLastAppliedTermIndex(term, index);
        }
    }

    /** Also called, out of turn, with the leader's latest when a snapshot arrives. */
    @Override
    public void notifyConfigurationChanged(long term, long index, RaftConfigurationProto voters) {
        if (index == getLastAppliedTermIndex().getIndex() + 1) {
            configuration = LogEntryProto.newBuilder()
                    .setTerm(term)
                    .setIndex(index)
                    .setConfigurationEntry(voters)
                    .build()
                    .toByteArray();
        }
    }

    /**
     * Ratis applies nothing during this call, and repeats it after each entry until it gives a late enough index. So it only
     * starts a snapshot, or tells of one that is done. See journal/decisions/catalog/snapshots-beside-the-log.md.
     */
    @Override
    public long takeSnapshot() {
        if (snapshots.getLatestSnapshot() instanceof SnapshotInfo latest && latest.getIndex() > reportedIndex) {
            reportedIndex = latest.getIndex();
            return reportedIndex;
        }
        if (System.nanoTime() - noSnapshotBeforeNanos >= 0 && isSavingForRatis.compareAndSet(false, true)) {
            Threads.executeOrRun(Thread.ofPlatform().name("catalog-snapshot").daemon()::start, this::saveForRatis);
        }
        return RaftLog.INVALID_LOG_INDEX;
    }

    private void saveForRatis() {
        try {
            saveSnapshot();
        } catch (OutOfMemoryError e) {
            // A voter that stopped here would replay its log and stop here again, and nothing could ever be dropped.
            Heap.survive(e);
            noSnapshotBeforeNanos = System.nanoTime() + SNAPSHOT_PUT_OFF.toNanos();
            LOG.warn("A snapshot of the catalog is put off for lack of memory. Drop something, or add memory.");
        } catch (IOException | RuntimeException e) {
            onFailure.accept(e);
        } finally {
            isSavingForRatis.set(false);
        }
    }

    /** Gives the last entry that it replaces. Entries are applied meanwhile. If it fails, the files are as they were. */
    long saveSnapshot() throws IOException {
        synchronized (saving) {
            long startedAt = System.nanoTime();
            SnapshotFiles.Content head;
            History history;
            long began;
            synchronized (this) {
                TermIndex last = getLastAppliedTermIndex();
                if (last.getIndex() < 0 || !getLifeCycleState().isRunning() || hasStoppedSaving) {
                    return RaftLog.INVALID_LOG_INDEX;
                }
                head = new SnapshotFiles.Content(
                        last.getTerm(), last.getIndex(), applied.version(), configuration, List.of());
                history = target.history();
                began = generation;
            }

            shared.announceSnapshot();
            List<byte[]> image = history.encode();
            try {
                snapshots.writeDraft(head.with(image), () -> generation != began || hasStoppedSaving);
                synchronized (this) {
                    if (generation != began || hasStoppedSaving) {
                        return RaftLog.INVALID_LOG_INDEX;
                    }
                    snapshots.publishDraft(head);
                }
            } finally {
                snapshots.deleteDraft();
            }
            LOG.info(
                    "Saved a snapshot of the catalog: {} KB in {} ms",
                    image.stream().mapToLong(part -> part.length).sum() >> 10,
                    (System.nanoTime() - startedAt) / 1_000_000);
            return head.index();
        }
    }

    /** Returns once no snapshot is being written, or ever will be. It does not wait for an entry that is being applied. */
    void stopSaving() {
        hasStoppedSaving = true;
        synchronized (saving) {
            LOG.debug("No snapshot is under way");
        }
    }

    @Override
    public void notifyLeaderReady() {
        if (stoppedBy == null) {
            onLeaderReady.run();
        }
    }

    @Override
    public void notifyLogFailed(Throwable cause, LogEntryProto entry) {
        onFailure.accept(cause);
    }
}
