package dev.tideline.catalog.raft;

import dev.tideline.catalog.raft.RaftMessage.Introduction;
import dev.tideline.catalog.raft.RaftMessage.Reply;
import dev.tideline.catalog.state.Entry;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotReplyProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotResult;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.rpc.CallId;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.leader.FollowerInfo;
import org.apache.ratis.server.leader.LeaderState;
import org.apache.ratis.server.leader.LogAppenderBase;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.raftlog.RaftLogIOException;
import org.apache.ratis.statemachine.SnapshotInfo;
import org.apache.ratis.util.LifeCycle;
import org.apache.ratis.util.Timestamp;

/**
 * Sends the leader's log to one follower. Ratis's own never goes back behind an entry that the
 * follower once acknowledged, so one that has lost its disk stalls for good; this one does as it is told.
 */
final class Appender extends LogAppenderBase {
    private static final long HEARTBEAT_MILLIS = 300;
    private static final long RETRY_MILLIS = 100;

    private final RaftRun run;
    private final int node;
    private final Semaphore wakeUp = new Semaphore(0);
    private final DiskRace race = new DiskRace(this::hasFlushed);
    private long next;
    private long countedIn = -1;
    private boolean reachable = true;
    private boolean mustIntroduce = true;
    private int timesOutrun;
    private volatile long usefulNanos = System.nanoTime();

    Appender(RaftServer.Division division, LeaderState leader, FollowerInfo follower, RaftRun run) {
        super(division, leader, follower);
        this.run = run;
        this.node = RaftPeers.node(follower.getId());
        this.next = follower.getNextIndex();
        follower.setAttemptedToInstallSnapshot();
        run.appenders.put(node, this);
    }

    /** How long since the follower last took entries, or showed that it lacked none. */
    Duration uselessFor() {
        return Duration.ofNanos(System.nanoTime() - usefulNanos);
    }

    /** Whether the follower has synced the log through that entry. */
    boolean holds(long index) {
        return getFollower().getMatchIndex() >= index;
    }

    @Override
    public void run() throws InterruptedException, IOException {
        long dueNanos = System.nanoTime();
        while (isRunning()) {
            boolean behind = next < getRaftLog().getNextIndex() || countedIn != run.acknowledgements.generation();
            if (race.hasJustLagged(System.nanoTime())) {
                run.complainUrgently(node);
            }
            if (race.hasStalled(System.nanoTime())) {
                Thread.sleep(RETRY_MILLIS);
            } else if (behind || dueNanos - System.nanoTime() <= 0) {
                dueNanos = System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(HEARTBEAT_MILLIS);
                if (!trySending()) {
                    Thread.sleep(RETRY_MILLIS);
                }
            } else {
                long now = System.nanoTime();
                wakeUp.tryAcquire(Math.min(dueNanos - now, race.nanosUntilLag(now)), TimeUnit.NANOSECONDS);
                wakeUp.drainPermits();
            }
        }
    }

    /** Ratis waits for this while it holds the server's lock, which this thread may need before it can end. */
    @Override
    public CompletableFuture<LifeCycle.State> stopAsync() {
        super.stopAsync();
        return CompletableFuture.completedFuture(LifeCycle.State.CLOSING);
    }

    /** Ratis's own signal is lost if it comes just before the wait. */
    @Override
    public void notifyLogAppender() {
        wakeUp.release();
    }

    private boolean trySending() throws InterruptedException, InterruptedIOException {
        try {
            TermIndex previous = getPrevious(next);
            boolean inLog = next == 0 ? getRaftLog().getTermIndex(0) != null : previous != null;
            boolean purged = next < getRaftLog().getNextIndex() && getRaftLog().getTermIndex(next) == null;
            if (inLog && !purged) {
                return append(previous);
            }
            if (reachable) {
                return install(getServer().getStateMachine().getLatestSnapshot());
            }
            next = getRaftLog().getNextIndex(); // Its answer to a heartbeat will say what it needs.
            return true;
        } catch (InterruptedIOException stopped) {
            throw stopped;
        } catch (RaftLogIOException e) {
            if (isRunning()) {
                run.fail(e);
            }
        } catch (IOException e) {
            LOG.debug("{}: {}", this, e.toString());
        } catch (RuntimeException e) {
            // Such as a snapshot replaced as it is opened. Ratis would start another appender, but as for a new voter.
            LOG.info("{}: {}", this, e.toString());
        }
        reachable = false;
        return false;
    }

    private boolean append(TermIndex previous) throws IOException, InterruptedException {
        // With no previous entry to check, Ratis would take an empty request as leave to commit entry 0.
        List<LogEntryProto> entries = reachable || next == 0 ? nextEntries() : List.of();
        long generation = run.acknowledgements.generation();
        Timestamp sent = Timestamp.currentTime();
        var request = getLeaderState()
                .newAppendEntriesRequestProto(getFollower(), entries, previous, CallId.getAndIncrement());
        getFollower().updateLastRpcSendTime(entries.isEmpty());
        Introduction introduction = mustIntroduce ? introduction() : null;
        mustIntroduce = false;
        Reply envelope = run.rpc.call(node, new RaftMessage.Append(run.catalog(), request.toByteArray(), introduction));
        if (envelope.body().length == 0) {
            mustIntroduce = true;
            countedIn = -1;
            return true;
        }
        var reply = AppendEntriesReplyProto.parseFrom(envelope.body());
        reachable = true;
        getFollower().updateLastRpcResponseTime();
        getFollower().updateLastRespondedAppendEntriesSendTime(sent);
        switch (reply.getResult()) {
            case SUCCESS -> {
                next += entries.size();
                acknowledged(generation, envelope.token(), !entries.isEmpty());
                getLeaderState().onFollowerCommitIndex(getFollower(), reply.getFollowerCommit());
                if (!entries.isEmpty()) {
                    raceOwnDisk(sent.elapsedTime().toLong(TimeUnit.NANOSECONDS));
                }
                return true;
            }
            case INCONSISTENCY -> {
                long before = next;
                next = Math.clamp(reply.getNextIndex(), 0, getRaftLog().getNextIndex());
                return next != before;
            }
            default -> {
                onFollowerTerm(reply.getTerm());
                return false;
            }
        }
    }

    private Introduction introduction() throws IOException {
        var introduction = new Introduction(
                run.tokens.of(node), run.machine.lineage(getRaftLog()).saved());
        if (!isRunning()) {
            throw new IOException("a later leader may have changed the log meanwhile");
        }
        return introduction;
    }

    private void acknowledged(long generation, long token, boolean tookEntries) throws IOException {
        if (tookEntries || next == getRaftLog().getNextIndex()) {
            usefulNanos = System.nanoTime();
        }
        if (tookEntries) {
            run.syncNames(false);
        }
        boolean counted;
        synchronized (getServer()) {
            counted = isRunning() && run.acknowledgements.count(getFollower(), generation, token, next - 1);
        }
        if (counted) {
            boolean news =
                    tookEntries || countedIn != generation || getRaftLog().getLastCommittedIndex() < next - 1;
            countedIn = generation;
            getFollower().updateNextIndex(next);
            if (news || getLeaderState().isFollowerBootstrapping(getFollower())) {
                getLeaderState().onFollowerSuccessAppendEntries(getFollower());
            }
        } else {
            run.appenders.values().forEach(Appender::notifyLogAppender);
        }
    }

    /** A disk that lags too little for the {@link DiskRace} counts if it does so several times running. */
    private void raceOwnDisk(long followerNanos) throws InterruptedException {
        race.followerSynced(next - 1, followerNanos, System.nanoTime());
        long deadline = System.nanoTime() + SlowLeaders.tooSlow(followerNanos);
        while (!hasFlushed(next - 1) && deadline - System.nanoTime() > 0) {
            Thread.sleep(1);
        }
        timesOutrun = hasFlushed(next - 1) ? 0 : timesOutrun + 1;
        if (timesOutrun >= SlowLeaders.SAMPLES) {
            run.complaints.put(node, System.nanoTime());
        }
    }

    private boolean hasFlushed(long index) {
        return Math.max(getRaftLog().getFlushIndex(), getRaftLog().getSnapshotIndex()) >= index;
    }

    private List<LogEntryProto> nextEntries() throws IOException {
        List<LogEntryProto> entries = new ArrayList<>();
        long bytes = 0;
        for (long index = next; index < getRaftLog().getNextIndex() && bytes < Entry.PART_BYTES; index++) {
            LogEntryProto entry = getRaftLog().get(index);
            if (entry == null) {
                throw new IOException("entry " + index + " has just been purged");
            }
            entries.add(entry);
            bytes += entry.getSerializedSize();
        }
        return entries;
    }

    private boolean install(SnapshotInfo snapshot) throws IOException {
        if (snapshot == null) {
            throw new RaftLogIOException("neither the log nor a snapshot holds entry " + next);
        }
        SnapshotFiles.verify(snapshot.getFiles().getFirst().getPath()); // If it is bad, the scrubber will replace it.

        for (InstallSnapshotRequestProto chunk :
                newInstallSnapshotRequests(UUID.randomUUID().toString(), snapshot)) {
            InstallSnapshotReplyProto reply = getServerRpc().installSnapshot(chunk);
            getFollower().updateLastRpcResponseTime();
            if (reply.getResult() == InstallSnapshotResult.ALREADY_INSTALLED) {
                break;
            }
            if (reply.getResult() != InstallSnapshotResult.SUCCESS) {
                onFollowerTerm(reply.getTerm());
                return false;
            }
            usefulNanos = System.nanoTime();
        }
        next = snapshot.getIndex() + 1;
        countedIn = -1;
        return true;
    }

    @Override
    public long getCallId() {
        return CallId.get();
    }

    @Override
    public Comparator<Long> getCallIdComparator() {
        return CallId.getComparator();
    }
}
