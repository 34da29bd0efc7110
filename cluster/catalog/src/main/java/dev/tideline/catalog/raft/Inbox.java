package dev.tideline.catalog.raft;

import dev.tideline.catalog.copy.Fork;
import dev.tideline.catalog.fence.Position;
import dev.tideline.catalog.fence.VoterReport;
import dev.tideline.catalog.raft.RaftMessage.Introduction;
import dev.tideline.catalog.raft.RaftMessage.Reply;
import dev.tideline.catalog.state.Lineage;
import java.io.IOException;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.ToLongFunction;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto.AppendResult;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotReplyProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotResult;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.proto.RaftProtos.StartLeaderElectionRequestProto;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.protocol.exceptions.ServerNotReadyException;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.thirdparty.com.google.protobuf.InvalidProtocolBufferException;
import org.apache.ratis.util.IOUtils;

/** Hands other voters' requests to Ratis, if the fence lets them in. */
final class Inbox implements AutoCloseable {
    private static final byte[] NO_BODY = {};
    private static final long NO_INDEX = RaftLog.INVALID_LOG_INDEX;

    private final RaftRun run;

    /** One thread, so that a retry never overtakes the append that it repeats. */
    private final ExecutorService logThread = Executors.newSingleThreadExecutor(
            Thread.ofPlatform().name("raft-log").daemon().factory());

    private final ExecutorService voteThread = Executors.newSingleThreadExecutor(
            Thread.ofPlatform().name("raft-vote").daemon().factory());

    Inbox(RaftRun run) {
        this.run = run;
    }

    CompletableFuture<Reply> vote(long catalog, byte[] bytes) {
        return on(voteThread, () -> {
            requireOwn(catalog);
            var request = RequestVoteRequestProto.parseFrom(bytes);
            Position last = RaftPeers.position(TermIndex.valueOf(request.getCandidateLastEntry()));
            require(run.fence.allowsVote(request.getPreVote(), request.getCandidateTerm(), last));
            var reply = run.inTurn(server -> server.requestVote(inAKnownName(request)));
            boolean voted = !request.getPreVote() && reply.getServerReply().getSuccess();
            run.syncNames(voted);
            if (voted) {
                run.candidacy.voted();
            }
            return reply.toByteArray();
        });
    }

    /**
     * Ratis votes only for the voters that its own log names. But all of those may lack the floor, which only a successor
     * or a leaver holds. Such a vote is recorded as this voter's own, and only in a new term, so that each term still has one.
     */
    private RequestVoteRequestProto inAKnownName(RequestVoteRequestProto request) {
        RaftPeerId candidate = RaftPeerId.valueOf(request.getServerRequest().getRequestorId());
        boolean isNamed = run.division().getRaftConf().getCurrentPeers().stream()
                .anyMatch(voter -> voter.getId().equals(candidate));
        boolean isFree = request.getPreVote()
                || request.getCandidateTerm() > run.division().getInfo().getCurrentTerm();
        if (run.fence.hasCaughtUp() || isNamed || !isFree) {
            return request;
        }
        return request.toBuilder()
                .setServerRequest(request.getServerRequest().toBuilder()
                        .setRequestorId(run.server().getId().toByteString()))
                .build();
    }

    CompletableFuture<Reply> takeOver(long catalog, byte[] bytes) {
        return on(voteThread, () -> {
            requireOwn(catalog);
            require(run.fence.hasCaughtUp());
            var request = StartLeaderElectionRequestProto.parseFrom(bytes);
            return run.inTurn(server -> server.startLeaderElection(request)).toByteArray();
        });
    }

    CompletableFuture<Reply> backing(int candidate, RaftMessage.AskBacking ask) {
        return on(voteThread, () -> {
            requireOwn(ask.catalog());
            return RaftMessage.BACKINGS.encode(run.leaderWatch.answer(candidate, ask));
        });
    }

    CompletableFuture<Reply> report(int asker, long askersStart) {
        return on(voteThread, () -> {
            run.tokens.beforeReport(asker, askersStart);
            return RaftMessage.REPORTS.encode(run.reportToOthers());
        });
    }

    /** Off the caller's thread, since it reads the log. */
    CompletableFuture<VoterReport> ownReport() {
        return on(voteThread, () -> RaftMessage.REPORTS.encode(run.reportToOthers()))
                .thenApply(reply -> RaftMessage.REPORTS.decode(reply.body()));
    }

    CompletableFuture<Reply> ping() {
        return on(voteThread, () -> NO_BODY).thenCompose(_ -> on(logThread, () -> NO_BODY));
    }

    CompletableFuture<Reply> append(int leader, RaftMessage.Append message) {
        return on(logThread, () -> {
            requireOwn(message.catalog());
            var request = AppendEntriesRequestProto.parseFrom(message.request());
            long term = request.getLeaderTerm();
            if (run.fence.floor() != null && !run.fence.allowsLeader(term)) {
                // Say why, or a leader could go on for ever without the voters that have heard of a later term.
                return AppendEntriesReplyProto.newBuilder()
                        .setResult(AppendResult.NOT_LEADER)
                        .setTerm(run.fence.floor().term())
                        .build()
                        .toByteArray();
            }
            require(run.fence.allowsLeader(term));
            if (!run.guard().admits(leader, term)) {
                if (!(message.introduction() instanceof Introduction(long token, Lineage.Saved log))
                        || token != run.tokens.own()) {
                    return NO_BODY;
                }
                run.guard().admit(leader, term, message.catalog(), Lineage.restore(log, 0));
            }
            return fromLeader(
                            new Candidacy.Lead(leader, term, request.getLeaderCommit()),
                            () -> append(request),
                            reply -> reply.getResult() == AppendResult.SUCCESS ? lastIndexOf(request) : NO_INDEX)
                    .toByteArray();
        });
    }

    CompletableFuture<Reply> install(int leader, long catalog, byte[] bytes) {
        return on(logThread, () -> {
            requireOwn(catalog);
            var request = InstallSnapshotRequestProto.parseFrom(bytes);
            require(run.fence.allowsLeader(request.getLeaderTerm())
                    && run.guard().admits(leader, request.getLeaderTerm()));
            // Ratis would drop the writes that this voter queued while it led, and count them as made (RATIS-2902).
            awaitDisk(Long.MAX_VALUE);
            var reply = fromLeader(
                    new Candidacy.Lead(leader, request.getLeaderTerm(), NO_INDEX),
                    () -> run.inTurn(server -> install(server, request)),
                    _ -> NO_INDEX);
            if (request.getSnapshotChunk().getDone()) {
                run.machine.getStateMachineStorage().syncNames();
            }
            return reply.toByteArray();
        });
    }

    private <T> T fromLeader(Candidacy.Lead lead, Callable<T> request, ToLongFunction<T> confirmedBy) throws Exception {
        if (lead.term() < run.division().getInfo().getCurrentTerm()) {
            return request.call();
        }
        run.hasHadLeader = true;
        run.candidacy.beginRequest(lead);
        long confirmed = NO_INDEX;
        try {
            T reply = request.call();
            confirmed = confirmedBy.applyAsLong(reply);
            run.noteLead(lead);
            return reply;
        } finally {
            run.candidacy.endRequest(lead, confirmed);
        }
    }

    private static long lastIndexOf(AppendEntriesRequestProto request) {
        return (request.hasPreviousLog() ? request.getPreviousLog().getIndex() : NO_INDEX) + request.getEntriesCount();
    }

    /** Ratis takes the list of voters from a snapshot's sender, even if it then turns that one away as deposed. */
    private InstallSnapshotReplyProto install(RaftServer server, InstallSnapshotRequestProto request)
            throws IOException {
        long term = run.division().getInfo().getCurrentTerm();
        if (request.getLeaderTerm() < term) {
            return InstallSnapshotReplyProto.newBuilder()
                    .setResult(InstallSnapshotResult.NOT_LEADER)
                    .setTerm(term)
                    .build();
        }
        dropConflictingEntries(TermIndex.valueOf(request.getSnapshotChunk().getTermIndex()));
        var reply = server.installSnapshot(request);
        if (reply.getResult() == InstallSnapshotResult.NOT_LEADER) {
            throw new IOException("this voter stood for election just then, and must read its list of voters again");
        }
        return reply;
    }

    /**
     * Ratis keeps a file that goes on beyond the snapshot, even if its entries lost to the snapshot's. They would then pass
     * for committed, and so for a fork. See journal/reviews/a-cut-log-meets-a-longer-one.md.
     */
    private void dropConflictingEntries(TermIndex snapshot) throws IOException {
        RaftLog log = run.division().getRaftLog();
        if (snapshot.getIndex() > log.getLastCommittedIndex()
                && log.getTermIndex(snapshot.getIndex()) instanceof TermIndex own
                && own.getTerm() != snapshot.getTerm()) {
            IOUtils.getFromFuture(log.truncate(snapshot.getIndex()), () -> "dropping entries that a snapshot replaces");
            run.syncNames(false);
        }
    }

    private AppendEntriesReplyProto append(AppendEntriesRequestProto request) throws Exception {
        checkSameHistory(request);
        AppendEntriesReplyProto reply =
                run.inTurn(server -> server.appendEntriesAsync(request)).get();
        if (reply.getResult() == AppendResult.SUCCESS) {
            long matched = lastIndexOf(request);
            awaitDisk(matched);
            run.machine.agreesThrough(request.getLeaderTerm(), matched);
        }
        return reply;
    }

    /** Ratis answers a heartbeat, or a repeated append, without waiting for the entries that it confirms. */
    private void awaitDisk(long index) throws IOException, InterruptedException {
        while (!run.isSyncedThrough(index)) {
            Thread.sleep(1);
        }
        run.syncNames(false);
    }

    /** Committed entries differ only if the cluster went on without them by an operator's override, or has forked. */
    private void checkSameHistory(AppendEntriesRequestProto request) throws IOException {
        if (request.hasPreviousLog()) {
            checkSameEntry(TermIndex.valueOf(request.getPreviousLog()), request.getLeaderTerm());
        }
        for (LogEntryProto entry : request.getEntriesList()) {
            checkSameEntry(TermIndex.valueOf(entry), request.getLeaderTerm());
        }
    }

    /** The term is read last: this voter may meanwhile have won a later one, and rightly committed other entries there. */
    private void checkSameEntry(TermIndex leaders, long leaderTerm) throws IOException {
        RaftLog log = run.division().getRaftLog();
        if (leaders.getIndex() <= log.getLastCommittedIndex()
                && log.getTermIndex(leaders.getIndex()) instanceof TermIndex own
                && own.getTerm() != leaders.getTerm()
                && leaderTerm >= run.division().getInfo().getCurrentTerm()) {
            throw run.machine.diverged(new Fork(RaftPeers.position(own), new Position(leaderTerm, leaders.getIndex())));
        }
    }

    private void requireOwn(long catalog) throws ServerNotReadyException {
        if (VoterReport.areOthers(catalog, run.catalog())) {
            throw new ServerNotReadyException("this is a voter of another catalog");
        }
    }

    private static void require(boolean allowed) throws ServerNotReadyException {
        if (!allowed) {
            throw new ServerNotReadyException("this voter has not caught up since it started");
        }
    }

    /** After any other failure, memory may be ahead of the disk, so Ratis is started afresh. */
    private CompletableFuture<Reply> on(ExecutorService thread, Callable<byte[]> work) {
        var reply = new CompletableFuture<Reply>();
        thread.execute(() -> {
            try {
                require(run.copy.fork() == null);
                byte[] body = work.call();
                require(run.failure() == null);
                reply.complete(new Reply(run.tokens.own(), body));
            } catch (ServerNotReadyException | InvalidProtocolBufferException | InterruptedException e) {
                reply.completeExceptionally(e);
            } catch (Exception e) {
                run.fail(e instanceof ExecutionException ? e.getCause() : e);
                reply.completeExceptionally(e);
            } catch (OutOfMemoryError e) {
                run.threads.survive(e);
                reply.completeExceptionally(new IOException("this voter was refused a thread", e));
            }
        });
        return reply;
    }

    @Override
    public void close() {
        logThread.shutdownNow();
        voteThread.shutdownNow();
    }
}
