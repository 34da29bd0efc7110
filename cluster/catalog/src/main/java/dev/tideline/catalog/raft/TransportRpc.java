package dev.tideline.catalog.raft;

import dev.tideline.catalog.copy.Checksummed;
import dev.tideline.catalog.fence.Position;
import dev.tideline.catalog.raft.RaftMessage.Reply;
import dev.tideline.transport.Calls;
import dev.tideline.transport.Transport;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.Collection;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.apache.ratis.conf.Parameters;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotReplyProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteReplyProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.proto.RaftProtos.StartLeaderElectionReplyProto;
import org.apache.ratis.proto.RaftProtos.StartLeaderElectionRequestProto;
import org.apache.ratis.protocol.RaftPeer;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.rpc.RpcFactory;
import org.apache.ratis.rpc.RpcType;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.RaftServerRpc;
import org.apache.ratis.server.ServerFactory;
import org.apache.ratis.server.leader.FollowerInfo;
import org.apache.ratis.server.leader.LeaderState;
import org.apache.ratis.server.leader.LogAppender;
import org.apache.ratis.server.protocol.TermIndex;

/** Carries Ratis's requests over the node's transport, if the fence lets them out. {@link Inbox} is the way in. */
final class TransportRpc implements RaftServerRpc, ServerFactory {
    private static final long VOTE_POLL_MILLIS = 10;
    private static final String KEY = "tideline.rpc";

    /** Ratis makes its transport from a class name. */
    public static final class Type implements RpcType {
        @Override
        public String name() {
            return Type.class.getName();
        }

        @Override
        public RpcFactory newFactory(Parameters parameters) {
            return parameters.getNonNull(KEY, TransportRpc.class);
        }
    }

    private final Transport transport;
    private final Calls calls;
    private final RaftRun run;
    private final Duration callTimeout = Duration.ofSeconds(5);
    private final AtomicLong abandonedElections = new AtomicLong();

    TransportRpc(Transport transport, Calls calls, RaftRun run) {
        this.transport = transport;
        this.calls = calls;
        this.run = run;
    }

    Parameters asParameters() {
        var parameters = new Parameters();
        parameters.put(KEY, this, TransportRpc.class);
        return parameters;
    }

    CompletableFuture<Reply> send(int node, RaftMessage message, Duration timeout) {
        if (run.threads.wasRefused()) {
            return CompletableFuture.failedFuture(new IOException("this voter was refused a thread"));
        }
        long askedAt = run.clocks.elapsedMicros();
        return calls.call(node, Checksummed.encode(RaftMessage.CODEC, message), timeout)
                .thenApply(bytes -> {
                    Reply reply = Checksummed.decode(RaftMessage.REPLIES, bytes);
                    run.tokens.learn(node, reply.token());
                    run.clocks.hear(node, reply.timeOfDayMicros(), askedAt);
                    return reply;
                });
    }

    Reply call(int node, RaftMessage.ForRatis request) throws IOException {
        return await(begin(node, request));
    }

    /** Stops waiting for votes. Ratis then counts those that it has, and leads or follows. */
    void abandonElection() {
        abandonedElections.incrementAndGet();
    }

    private CompletableFuture<Reply> begin(int node, RaftMessage.ForRatis request) {
        return send(node, new RaftMessage.FromHistory(run.ancestry(), request), callTimeout);
    }

    private static Reply await(CompletableFuture<Reply> reply) throws IOException {
        try {
            return reply.get();
        } catch (ExecutionException e) {
            throw new IOException(e.getCause().getMessage());
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new InterruptedIOException();
        }
    }

    @Override
    public RequestVoteReplyProto requestVote(RequestVoteRequestProto request) throws IOException {
        int voter = RaftPeers.node(request.getServerRequest().getReplyId());
        boolean granted = false;
        try {
            RequestVoteReplyProto reply = askForVote(voter, request);
            granted = reply.getServerReply().getSuccess();
            return reply;
        } finally {
            if (!granted
                    && request.getCandidateTerm() == run.division().getInfo().getCurrentTerm()) {
                run.candidacy.refusedBy(voter);
            }
        }
    }

    private RequestVoteReplyProto askForVote(int voter, RequestVoteRequestProto request) throws IOException {
        run.leavingCandidate.restoreGroups(run.division());
        Position last = RaftPeers.position(TermIndex.valueOf(request.getCandidateLastEntry()));
        if (!run.fence.allowsVote(request.getPreVote(), request.getCandidateTerm(), last)) {
            throw new IOException("this voter has not caught up since it started");
        }
        if (run.wasLeftBehind()) {
            // It cannot win, and would only keep other former voters from retiring.
            throw new IOException("this voter has been replaced");
        }
        run.syncNames(false);
        Map<Integer, Long> known = request.getPreVote() ? null : run.tokens.knownBefore(request.getCandidateTerm());
        Reply reply = awaitWhileStanding(begin(voter, new RaftMessage.Vote(run.catalog(), request.toByteArray())));
        if (known != null && !Long.valueOf(reply.token()).equals(known.get(voter))) {
            throw new IOException("a voter may have restarted during this election");
        }
        // Ratis discounts votes from empty logs. The fence covers those, and an override needs them.
        return RequestVoteReplyProto.parseFrom(reply.body()).toBuilder()
                .clearLastEntry()
                .build();
    }

    /**
     * Ratis answers another candidate, or a leader, only once its own election has ended. That would wait for every voter
     * that is silent, and hold up all of this one's votes and entries meanwhile.
     */
    private Reply awaitWhileStanding(CompletableFuture<Reply> vote) throws IOException {
        long abandoned = abandonedElections.get();
        while (!vote.isDone()) {
            if (!run.division().getInfo().isCandidate() || abandonedElections.get() != abandoned) {
                throw new IOException("the election is over");
            }
            await(vote.copy().completeOnTimeout(null, VOTE_POLL_MILLIS, TimeUnit.MILLISECONDS));
        }
        return await(vote);
    }

    @Override
    public StartLeaderElectionReplyProto startLeaderElection(StartLeaderElectionRequestProto request)
            throws IOException {
        int node = RaftPeers.node(request.getServerRequest().getReplyId());
        return StartLeaderElectionReplyProto.parseFrom(
                call(node, new RaftMessage.TakeOver(run.catalog(), request.toByteArray()))
                        .body());
    }

    @Override
    public AppendEntriesReplyProto appendEntries(AppendEntriesRequestProto request) {
        throw new UnsupportedOperationException("Appender sends entries itself, as it needs the reply's token");
    }

    @Override
    public InstallSnapshotReplyProto installSnapshot(InstallSnapshotRequestProto request) throws IOException {
        int node = RaftPeers.node(request.getServerRequest().getReplyId());
        return InstallSnapshotReplyProto.parseFrom(
                call(node, new RaftMessage.Install(run.catalog(), request.toByteArray()))
                        .body());
    }

    @Override
    public LogAppender newLogAppender(RaftServer.Division division, LeaderState leader, FollowerInfo follower) {
        run.hasHadLeader = true;
        return new Appender(division, leader, follower, run);
    }

    @Override
    public RaftServerRpc newRaftServerRpc(RaftServer server) {
        return this;
    }

    @Override
    public void addRaftPeers(Collection<RaftPeer> peers) {
        RaftPeers.addresses(peers).forEach(transport::addPeer);
    }

    @Override
    public RpcType getRpcType() {
        return new Type();
    }

    @Override
    public InetSocketAddress getInetSocketAddress() {
        return new InetSocketAddress(0);
    }

    // The transport outlives Ratis, and mends its own connections.

    @Override
    public void start() {}

    @Override
    public void close() {}

    @Override
    public void handleException(RaftPeerId peer, Exception e, boolean reconnect) {}
}
