package dev.tideline.catalog.raft;

import dev.tideline.catalog.copy.Bookmark;
import dev.tideline.catalog.copy.LocalCatalog;
import dev.tideline.catalog.fence.Ancestry;
import dev.tideline.catalog.fence.Committed;
import dev.tideline.catalog.fence.Fence;
import dev.tideline.catalog.fence.Floor;
import dev.tideline.catalog.fence.Position;
import dev.tideline.catalog.fence.StartTokens;
import dev.tideline.catalog.fence.VoterReport;
import dev.tideline.catalog.liveness.Liveness;
import dev.tideline.catalog.state.History;
import dev.tideline.transport.Address;
import dev.tideline.transport.Calls;
import dev.tideline.transport.Transport;
import java.io.IOException;
import java.lang.reflect.Method;
import java.nio.channels.ClosedByInterruptException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;
import org.apache.ratis.proto.RaftProtos.RaftGroupIdProto;
import org.apache.ratis.proto.RaftProtos.RaftPeerRole;
import org.apache.ratis.proto.RaftProtos.RaftRpcRequestProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.protocol.ClientId;
import org.apache.ratis.protocol.RaftGroup;
import org.apache.ratis.protocol.TransferLeadershipRequest;
import org.apache.ratis.protocol.exceptions.ServerNotReadyException;
import org.apache.ratis.server.RaftConfiguration;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.server.storage.RaftStorage;
import org.apache.ratis.statemachine.SnapshotInfo;
import org.apache.ratis.util.function.CheckedFunction;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One life of this node's Ratis server, from reading the disk to its first failure, behind its own fence. */
final class RaftRun implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(RaftRun.class);
    private static final long HANDOVER_MILLIS = 2000;

    /** Tells this run from every other. */
    final long start = ThreadLocalRandom.current().nextLong();

    final Fence fence = new Fence();
    final StartTokens tokens = new StartTokens();
    final VoterClocks clocks = new VoterClocks();
    final Acknowledgements acknowledgements = new Acknowledgements();
    final Map<Integer, Appender> appenders = new ConcurrentHashMap<>();

    /** When each follower last found this node a slow leader. */
    final Map<Integer, Long> complaints = new ConcurrentHashMap<>();

    final LeavingCandidate leavingCandidate = new LeavingCandidate();
    final Inbox inbox = new Inbox(this);
    final CommitNotes notes = new CommitNotes(this);
    final RaftThreads threads = new RaftThreads(this::fail);
    final TransportRpc rpc;
    final CatalogMachine machine;
    final MajorityPace pace;
    final Candidacy candidacy;
    final LeaderWatch leaderWatch;

    final LocalCatalog copy;

    /** Set before this voter takes any entry from a leader, or sends one as the leader. */
    volatile boolean hasHadLeader;

    volatile SlowLeaders.Verdict leaderVerdict = SlowLeaders.Verdict.NONE;

    private final int self;
    private final Object turn = new Object();
    private final RaftDisk disk;
    private final Liveness liveness;
    private final AtomicReference<Throwable> failure = new AtomicReference<>();
    private volatile RaftServer server;
    private volatile RaftServer.Division division;
    private volatile long catalogOfFloor;
    private long catalogOfSegments;
    private HistoryGuard guard;
    private RaftGroup founding;
    private VoterReport.Standing standingAtStart;

    RaftRun(Transport transport, Calls calls, RaftDisk disk, LocalCatalog copy, Liveness liveness, Duration silence) {
        this.self = transport.self();
        this.disk = disk;
        this.copy = copy;
        this.liveness = liveness;
        this.rpc = new TransportRpc(transport, calls, this);
        this.pace = new MajorityPace(this, self);
        this.candidacy = new Candidacy(
                self,
                silence,
                leader -> {
                    if (leader != self && transport.wasRefusedBy(leader, Voter.CHANNEL)) {
                        return 0;
                    }
                    return leaderVerdict.isMute(leader)
                            ? (double) VoterSettings.SHORTEST_SILENCE.toNanos() / silence.toNanos()
                            : 1;
                },
                leader -> leaderVerdict.isUnfit(leader));
        this.leaderWatch =
                new LeaderWatch(this, self, candidacy, () -> liveness.health().isImpaired(self) || isLeaving());
        this.machine = new CatalogMachine(
                copy,
                new SnapshotFiles(disk.snapshots(), disk.incoming()),
                this::beginLeading,
                this::applied,
                this::fail);
    }

    private void applied(long timeOfDayMicros) {
        clocks.applied(timeOfDayMicros);
        notes.noteSoon();
    }

    /** A leader that has committed an entry of its own takes proposals. Among 200 nodes, gossip takes 0.1 s a hop to say so. */
    void noteLead(Candidacy.Lead lead) {
        if (lead.leader() != liveness.lastLeader()
                && lead.committed() >= 0
                && division.getRaftLog().getTermIndex(lead.committed()) instanceof TermIndex committed
                && committed.getTerm() == lead.term()) {
            liveness.leads(lead.leader(), lead.term());
        }
    }

    private void beginLeading() {
        long term = division.getInfo().getCurrentTerm();
        machine.agreesThrough(term, Long.MAX_VALUE);
        liveness.leads(self, term);
        notes.noteSoon();
    }

    void start(VoterSettings settings) throws IOException {
        founding = RaftPeers.founding(settings.founders());
        disk.restoreVoters(machine.loadSnapshot());
        // The bookmark lags. Other voters make up for what is lost beyond it, but a lone one must call that damage.
        disk.repair(
                RaftPeers.position(machine.getLastAppliedTermIndex()),
                settings.isAlone() ? Position.EMPTY : copy.bookmark().tip().position());
        server = RaftServer.newBuilder()
                .setServerId(RaftPeers.id(self))
                .setGroup(self < founding.getPeers().size() ? founding : RaftGroup.valueOf(RaftPeers.GROUP))
                .setStateMachine(machine)
                .setThreadGroup(threads)
                .setProperties(settings.ratis(disk.storage()))
                .setParameters(rpc.asParameters())
                .setOption(RaftStorage.StartupOption.RECOVER)
                .build();
        server.start();
        division = server.getDivision(RaftPeers.GROUP);
        TermFile.guard(division);
        takeNewSeat();
        while (machine.getLastAppliedTermIndex().getIndex()
                        < division.getRaftLog().getLastCommittedIndex()
                && failure() == null) {
            LockSupport.parkNanos(1_000_000);
        }
        catalogOfSegments = settings.catalog();
        guard = new HistoryGuard(this, machine.history().tip(), copy.bookmark());
        VoterReport.Standing ofDisk = disk.standing(last().equals(Position.EMPTY));
        standingAtStart = ofDisk == VoterReport.Standing.NEW && settings.hasServed()
                ? VoterReport.Standing.SERVED_WITHOUT_LOG
                : ofDisk;
    }

    /**
     * Ratis keeps a voter that is joining out of elections until a leader addresses it. But its log may be the only one that
     * reaches the floor, and then there would never be a leader. RestartTest shows that this still works.
     */
    private void takeNewSeat() throws IOException {
        if (isSeated()
                || !RaftPeers.addresses(division.getRaftConf().getCurrentPeers())
                        .containsKey(self)) {
            return;
        }
        takeSeat();
    }

    /** Likewise for one that is leaving. Call only if the latest log shows that the change has not ended. */
    void keepOldSeat(long term) throws IOException {
        if (!isSeated() && isLeaving()) {
            takeSeat();
            raiseTerm(term);
        }
    }

    private void takeSeat() throws IOException {
        try {
            Method start = division.getClass().getDeclaredMethod("startAsPeer", RaftPeerRole.class);
            start.setAccessible(true);
            start.invoke(division, RaftPeerRole.FOLLOWER);
        } catch (ReflectiveOperationException e) {
            throw new IOException(e);
        }
    }

    /** Whether a change of voters is under way that takes this one's seat. */
    boolean isLeaving() {
        List<Map<Integer, Address>> groups = groups();
        return !groups.getFirst().containsKey(self) && groups.getLast().containsKey(self);
    }

    /** Whether Ratis lets this node vote and stand. */
    boolean isSeated() {
        return division.getInfo().getLifeCycleState().isRunning();
    }

    /** The identity of the catalog that this voter's log, segments or bookmark belong to, or 0. */
    private long catalogOnDisk() {
        long ofLog = catalogOfLog();
        return ofLog != 0
                ? ofLog
                : catalogOfSegments != 0 ? catalogOfSegments : copy.bookmark().catalog();
    }

    /** Of what this voter's own log has committed. */
    Ancestry ancestry() {
        return machine.history().tip().ancestry();
    }

    long catalogOfLog() {
        return machine.history().state().identity();
    }

    /** The identity of the only catalog in whose elections and log this voter takes part. It is 0 until there is one. */
    long catalog() {
        long own = catalogOnDisk();
        return own != 0 ? own : catalogOfFloor;
    }

    void setFloor(Floor floor, long catalog) {
        catalogOfFloor = catalog;
        fence.set(floor);
    }

    HistoryGuard guard() {
        return guard;
    }

    RaftServer server() {
        return server;
    }

    /**
     * For each request that reads or changes the term and the log. Ratis checks an append's term under its lock, but changes
     * the log outside it (RATIS-2644). A vote or a candidacy in between would be judged by a log without those entries.
     * Waiting for the disk needs no turn, since votes go by the log in memory.
     */
    <T> T inTurn(CheckedFunction<RaftServer, T, IOException> request) throws IOException {
        synchronized (turn) {
            return request.apply(server);
        }
    }

    RaftServer.Division division() {
        return division;
    }

    boolean leads() {
        return failure.get() == null && division.getInfo().isLeaderReady();
    }

    /** This leader's disk is far behind that follower's, and writes are waiting for it now. */
    void complainUrgently(int follower) {
        complaints.put(follower, System.nanoTime());
        liveness.noteOwnTrouble();
    }

    /** Blocks until the heir has been elected, or for two seconds. */
    void handLeadTo(int heir) throws IOException {
        notes.hold();
        try {
            server.transferLeadership(new TransferLeadershipRequest(
                    ClientId.randomId(), RaftPeers.id(self), RaftPeers.GROUP, 0, RaftPeers.id(heir), HANDOVER_MILLIS));
        } finally {
            notes.release();
        }
    }

    Position last() {
        RaftLog log = division.getRaftLog();
        Position inLog = RaftPeers.position(log.getLastEntryTermIndex());
        Position inSnapshot = machine.getLatestSnapshot() instanceof SnapshotInfo snapshot
                ? RaftPeers.position(snapshot.getTermIndex())
                : Position.EMPTY;
        return inLog.reaches(inSnapshot) ? inLog : inSnapshot;
    }

    /** Whether the catalog has been seen to commit beyond this log, with other voters. */
    boolean wasLeftBehind() {
        History seen = copy.history();
        List<Integer> voters = seen.state().voters();
        return !voters.isEmpty()
                && !voters.contains(self)
                && !last().reaches(seen.tip().position());
    }

    Map<Integer, Address> founders() {
        return RaftPeers.addresses(founding.getPeers());
    }

    /** One group of voters, or the new and the old during a change. */
    List<Map<Integer, Address>> groups() {
        RaftConfiguration voters = division.getRaftConf();
        if (voters.getCurrentPeers().isEmpty()) {
            return List.of(founders());
        }
        return Stream.of(voters.getCurrentPeers(), voters.getPreviousPeers())
                .filter(peers -> !peers.isEmpty())
                .map(RaftPeers::addresses)
                .toList();
    }

    /** @param heardOf what other nodes have said is committed */
    VoterReport report(Committed heardOf) throws IOException {
        long catalog = catalogOnDisk();
        Bookmark bookmark = copy.bookmark();
        Committed committed = VoterReport.areOthers(bookmark.catalog(), catalog)
                ? heardOf
                : bookmark.committed().orLater(heardOf);
        VoterReport.Standing standing = fence.hasCaughtUp() ? VoterReport.Standing.CURRENT : standingAtStart;
        Position last = last();
        long term = Math.max(division.getInfo().getCurrentTerm(), last.term());
        return new VoterReport(
                standing,
                fence.floor() instanceof Floor floor ? Math.max(term, floor.term()) : term,
                last,
                groups(),
                start,
                committed,
                catalog,
                machine.history().version() > 0
                        || machine.lineage(division.getRaftLog()).tip().version() > 0,
                last.era() == 0
                        ? Ancestry.FOUNDED
                        : machine.lineage(division.getRaftLog()).tip().ancestry());
    }

    /** A superseded log counts as a lost disk, so that the others can restart without it. */
    VoterReport reportToOthers() throws IOException {
        VoterReport report = report(Committed.NOTHING);
        return fence.floor() == null && isSuperseded() ? report.asLost(report.groups()) : report;
    }

    void markSuperseded() throws IOException {
        if (!disk.isSuperseded()) {
            disk.markSuperseded();
        }
    }

    boolean isSuperseded() {
        return disk.isSuperseded();
    }

    boolean hasMetFork() {
        return disk.hasMetFork();
    }

    /** Whether the log is on disk as far as an index, or else to its end. */
    boolean isSyncedThrough(long index) {
        RaftLog log = division.getRaftLog();
        return Math.max(log.getFlushIndex(), log.getSnapshotIndex()) >= Math.min(index, log.getNextIndex() - 1);
    }

    /** Notes that the disk is whole again, if it has reached the floor. What a power cut would take away does not count. */
    void checkCaughtUp() throws IOException {
        if (fence.isReachedBy(division.getInfo().getCurrentTerm(), last())
                && isSyncedThrough(fence.floor().last().index())) {
            disk.syncNames(division.getInfo().getCurrentTerm(), false);
            disk.markWhole();
            fence.markCaughtUp();
            LOG.info("Voter {} has caught up to {}", self, fence.floor());
        }
    }

    /**
     * Ratis has no way to set a term but to ask it for a vote in that term, which it may then refuse. It heeds only the names
     * of the new group, so a leaver asks in one of those. The request shows an empty log, and a leaver's is not.
     */
    void raiseTerm(long term) throws IOException {
        int name = isLeaving() ? groups().getFirst().keySet().iterator().next() : self;
        var sender = RaftRpcRequestProto.newBuilder()
                .setRequestorId(RaftPeers.id(name).toByteString())
                .setRaftGroupId(RaftGroupIdProto.newBuilder().setId(RaftPeers.GROUP.toByteString()));
        if (isSeated()) {
            var request = RequestVoteRequestProto.newBuilder()
                    .setServerRequest(sender)
                    .setCandidateTerm(term)
                    .build();
            inTurn(ratis -> ratis.requestVote(request));
        }
    }

    void syncNames(boolean voted) throws IOException {
        try {
            disk.syncNames(division.getInfo().getCurrentTerm(), voted);
        } catch (ClosedByInterruptException stopping) {
            throw stopping;
        } catch (IOException e) {
            if (Failures.isOutOfFiles(e)) {
                // No sync has failed, so the next may be believed. Till then nothing is promised.
                throw new ServerNotReadyException(e.toString());
            }
            fail(e);
            throw e;
        }
    }

    void fail(Throwable cause) {
        failure.compareAndSet(null, cause);
    }

    /** Present if this run has met an entry that this build cannot read, even if it never finished starting. */
    Optional<Throwable> unreadable() {
        return Failures.unreadable(failure.get());
    }

    /** Null while all is well. */
    Throwable failure() {
        if (!division.getInfo().isAlive() || !division.getRaftLog().isOpened()) {
            fail(new IOException("Ratis has stopped"));
        }
        return failure.get();
    }

    @Override
    public void close() {
        machine.stopSaving();
        leaderWatch.close();
        inbox.close();
        notes.close();
        try {
            if (server != null) {
                server.close();
            }
        } catch (IOException | RuntimeException e) {
            LOG.warn("Could not close Ratis", e);
        }
    }
}
