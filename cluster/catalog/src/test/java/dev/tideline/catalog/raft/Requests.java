package dev.tideline.catalog.raft;

import dev.tideline.catalog.fence.Position;
import dev.tideline.catalog.state.Command;
import dev.tideline.catalog.state.Entry;
import dev.tideline.catalog.state.Member;
import dev.tideline.transport.Address;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.reflect.Field;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.RaftConfigurationProto;
import org.apache.ratis.proto.RaftProtos.RaftGroupIdProto;
import org.apache.ratis.proto.RaftProtos.RaftRpcRequestProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.proto.RaftProtos.StartLeaderElectionRequestProto;
import org.apache.ratis.proto.RaftProtos.StateMachineLogEntryProto;
import org.apache.ratis.proto.RaftProtos.TermIndexProto;
import org.apache.ratis.protocol.ClientId;
import org.apache.ratis.protocol.RaftPeer;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;

/** Puts requests into a running voter's inbox, in other voters' names. Each gives the reply's bytes. */
public final class Requests {
    private final RaftRun run;

    public Requests(Object catalog) throws ReflectiveOperationException {
        run = RatisLock.runOf(catalog);
    }

    /** The first half of an init. */
    public static void allowFounding(Object catalog) throws ReflectiveOperationException {
        Field voter = catalog.getClass().getDeclaredField("voter");
        Field canvass = Voter.class.getDeclaredField("canvass");
        voter.setAccessible(true);
        canvass.setAccessible(true);
        ((Canvass) canvass.get(voter.get(catalog))).allowFounding();
    }

    public static RaftPeer peer(Member member) {
        return RaftPeers.peer(member.number(), new Address(member.host(), member.port()));
    }

    /** Whether the node's log names it as a voter, and is synced. */
    public static boolean isSeatedOnDisk(Object catalog) {
        try {
            RaftRun run = RatisLock.runOf(catalog);
            return run != null
                    && run.groups()
                            .getFirst()
                            .containsKey(RaftPeers.node(run.server().getId()))
                    && run.isSyncedThrough(Long.MAX_VALUE);
        } catch (ReflectiveOperationException e) {
            throw new IllegalStateException(e);
        }
    }

    public RaftServer.Division ratis() {
        return run.division();
    }

    public Position last() {
        return run.last();
    }

    public Set<Integer> voters() {
        return run.groups().getFirst().keySet();
    }

    public boolean hasFailed() {
        return run.failure() != null;
    }

    /** Blocks until the heir leads, or the attempt is given up. */
    public void handLeadTo(int heir) {
        try {
            run.handLeadTo(heir);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    public void fail() {
        run.fail(new IllegalStateException("a planted fault"));
    }

    /** One more entry of the same term. */
    public CompletableFuture<byte[]> appendAfter(int leader, Position last) {
        Entry entry = Entry.of(new Command.Nothing(), Entry.REPEATABLE).getFirst();
        var request = AppendEntriesRequestProto.newBuilder()
                .setServerRequest(from(leader))
                .setLeaderTerm(last.term())
                .setPreviousLog(proto(last))
                .addEntries(LogEntryProto.newBuilder()
                        .setTerm(last.term())
                        .setIndex(last.index() + 1)
                        .setStateMachineLogEntry(StateMachineLogEntryProto.newBuilder()
                                .setClientId(ClientId.randomId().toByteString())
                                .setLogData(ByteString.copyFrom(Entry.CODEC.encode(entry)))))
                .build();
        return run.inbox
                .append(leader, new RaftMessage.Append(run.catalog(), request.toByteArray(), null))
                .thenApply(RaftMessage.Reply::body);
    }

    public CompletableFuture<byte[]> vote(int candidate, long term, Position last) {
        var request = RequestVoteRequestProto.newBuilder()
                .setServerRequest(from(candidate))
                .setCandidateTerm(term)
                .setCandidateLastEntry(proto(last))
                .build();
        return run.inbox.vote(run.catalog(), request.toByteArray()).thenApply(RaftMessage.Reply::body);
    }

    public CompletableFuture<byte[]> takeOver(int leader, Position last) {
        var request = StartLeaderElectionRequestProto.newBuilder()
                .setServerRequest(from(leader))
                .setLeaderLastEntry(proto(last))
                .build();
        return run.inbox.takeOver(run.catalog(), request.toByteArray()).thenApply(RaftMessage.Reply::body);
    }

    /** The first chunk of a snapshot, from a leader that is its only voter. */
    public CompletableFuture<byte[]> install(int leader, long term) {
        var voters = RaftConfigurationProto.newBuilder()
                .addPeers(run.division()
                        .getRaftConf()
                        .getPeer(RaftPeers.id(leader))
                        .getRaftPeerProto());
        var request = InstallSnapshotRequestProto.newBuilder()
                .setServerRequest(from(leader))
                .setLeaderTerm(term)
                .setSnapshotChunk(InstallSnapshotRequestProto.SnapshotChunkProto.getDefaultInstance())
                .setLastRaftConfigurationLogEntryProto(
                        LogEntryProto.newBuilder().setTerm(term).setConfigurationEntry(voters))
                .build();
        return run.inbox.install(leader, run.catalog(), request.toByteArray()).thenApply(RaftMessage.Reply::body);
    }

    private RaftRpcRequestProto.Builder from(int node) {
        return RaftRpcRequestProto.newBuilder()
                .setRequestorId(RaftPeers.id(node).toByteString())
                .setReplyId(run.server().getId().toByteString())
                .setRaftGroupId(RaftGroupIdProto.newBuilder().setId(RaftPeers.GROUP.toByteString()));
    }

    private static TermIndexProto.Builder proto(Position position) {
        return TermIndexProto.newBuilder().setTerm(position.term()).setIndex(position.index());
    }
}
