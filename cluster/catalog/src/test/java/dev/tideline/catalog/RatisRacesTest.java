package dev.tideline.catalog;

import static dev.tideline.catalog.CatalogCluster.await;
import static dev.tideline.catalog.CatalogCluster.votersBut;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tideline.catalog.fence.Position;
import dev.tideline.catalog.raft.Proposals;
import dev.tideline.catalog.raft.Requests;
import dev.tideline.catalog.state.Command;
import dev.tideline.catalog.state.Entry;
import java.lang.reflect.Field;
import java.lang.reflect.Method;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotReplyProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotResult;
import org.apache.ratis.proto.RaftProtos.RequestVoteReplyProto;
import org.apache.ratis.server.raftlog.RaftLogBase;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Orders of events that Ratis 3.3 gets wrong, and that the inbox must keep from it. */
@Timeout(120)
class RatisRacesTest {
    @TempDir
    Path directory;

    /** RATIS-2644. The old leader would count the entry as committed, and the new one would overwrite it. */
    @Test
    void aVoterThatAcknowledgesAnEntryVotesForNoCandidateThatLacksIt() throws Exception {
        try (var cluster = new CatalogCluster(directory, 5).startAll()) {
            var follower = CutOffFollower.of(cluster);
            int candidate = votersBut(follower.leader(), follower.node())[0];
            Position last = follower.last();

            byte[] vote = follower.duringAnAppend(() -> follower.requests().vote(candidate, last.term() + 1, last));

            assertThat(RequestVoteReplyProto.parseFrom(vote).getServerReply().getSuccess())
                    .isFalse();
        }
    }

    /** If it won first, the old leader's entry would then replace those that it had committed itself. */
    @Test
    void aVoterDoesNotStandForElectionInTheMiddleOfAnAppend() throws Exception {
        try (var cluster = new CatalogCluster(directory, 5).startAll()) {
            var follower = CutOffFollower.of(cluster);

            follower.duringAnAppend(() -> follower.requests()
                    .takeOver(follower.leader(), follower.last())
                    .whenComplete(
                            (_, _) -> assertThat(follower.requests().last()).isGreaterThan(follower.last())));
        }
    }

    /** Two writers share one draft of that file, so one of them would find it gone, or put an earlier term back. */
    @Test
    void aCandidateDoesNotRecordItsTermWhileAnotherThreadRecordsALaterOne() throws Exception {
        try (var cluster = new CatalogCluster(directory, 5).startAll()) {
            var ratis = CutOffFollower.of(cluster).requests().ratis();
            var file = ratis.getRaftStorage().getMetadataFile();
            Method stand = ratis.getClass().getDeclaredMethod("changeToCandidate", boolean.class);
            Method follow = ratis.getClass()
                    .getDeclaredMethod("changeToFollowerAndPersistMetadata", long.class, boolean.class, Object.class);
            stand.setAccessible(true);
            follow.setAccessible(true);
            long term;
            FutureTask<Object> round;

            // Votes and appends record their terms under this monitor.
            synchronized (ratis) {
                term = ratis.getInfo().getCurrentTerm();
                follow.invoke(ratis, term, false, "it may be holding a trial vote");
                stand.invoke(ratis, false);
                round = roundAfterTheTrialVote(
                        ((AtomicReference<?>) Internals.get(ratis, "role", "leaderElection")).get());
                Thread candidate = Thread.ofPlatform().daemon().start(round);
                await(() -> isWaitingIn(candidate, "persistMetadata") || !candidate.isAlive());
                assertThat(file.getMetadata().getTerm()).isEqualTo(term);
                assertThat(ratis.getInfo().getCurrentTerm()).isEqualTo(term + 1);
                follow.invoke(ratis, term + 2, false, "a later term");
            }

            assertThat(round.get()).as("whether it won").isEqualTo(false);
            assertThat(file.getMetadata().getTerm()).isEqualTo(term + 2);
        }
    }

    private static FutureTask<Object> roundAfterTheTrialVote(Object election) throws ReflectiveOperationException {
        Field phase = Class.forName(election.getClass().getName() + "$Phase").getDeclaredField("ELECTION");
        Method ask = election.getClass().getDeclaredMethod("askForVotes", phase.getType(), int.class);
        phase.setAccessible(true);
        ask.setAccessible(true);
        return new FutureTask<>(() -> ask.invoke(election, phase.get(null), 0));
    }

    @Test
    void aDeposedLeadersSnapshotDoesNotChangeTheVoters() throws Exception {
        try (var cluster = new CatalogCluster(directory, 5).startAll()) {
            var follower = CutOffFollower.of(cluster);
            Requests requests = follower.requests();
            long term = follower.last().term();
            requests.vote(votersBut(follower.leader(), follower.node())[0], term + 1, follower.last())
                    .get();

            var reply = InstallSnapshotReplyProto.parseFrom(
                    requests.install(follower.leader(), term).get());

            assertThat(reply.getResult()).isEqualTo(InstallSnapshotResult.NOT_LEADER);
            assertThat(reply.getTerm()).isEqualTo(term + 1);
            assertThat(requests.voters()).hasSize(5);
        }
    }

    /** RATIS-2902. Only a former leader has writes that no append waits for. */
    @Test
    void aSnapshotWaitsForTheWritesThatAreQueuedBeforeIt() throws Exception {
        try (var cluster = new CatalogCluster(directory, 5)) {
            cluster.snapshotEvery = 16;
            cluster.startAll();
            int stalled = cluster.leader(0);
            int[] others = votersBut(stalled);
            var requests = new Requests(cluster.node(stalled));
            var log = requests.ratis().getRaftLog();
            Thread logThread = thread(cluster, stalled, "logThread");

            // Ratis's writer takes this monitor after each entry.
            synchronized (Internals.get(log, "fileLogWorker", "writeTasks")) {
                for (long enough = log.getNextIndex() + 4; log.getNextIndex() < enough; ) {
                    ((Proposals) Internals.get(cluster.node(stalled), "proposals"))
                            .commit(
                                    Entry.of(new Command.Nothing(), Entry.REPEATABLE)
                                            .getFirst(),
                                    Duration.ofMillis(25));
                }
                cluster.isolate(stalled);
                long queued = log.getNextIndex() - 1;
                purgeBeyond(queued, cluster, others);
                assertThat(log.getFlushIndex()).isLessThan(queued);

                cluster.heal();
                await(() -> log.getSnapshotIndex() > queued || isWaitingIn(logThread, "install"));
                assertThat(log.getFlushIndex()).as("what counts as written").isLessThan(queued);
            }

            cluster.create(others[0], "after");
            long end = new Requests(cluster.node(others[0])).last().index();
            await(() -> requests.hasFailed() || log.getFlushIndex() >= end);
            assertThat(requests.hasFailed()).isFalse();
        }
    }

    /** A log's file is closed by an election, and then purged at the next snapshot. */
    private static void purgeBeyond(long index, CatalogCluster cluster, int[] voters) throws Exception {
        for (int voter : voters) {
            var log = new Requests(cluster.node(voter)).ratis().getRaftLog();
            while (log.getStartIndex() <= index + 1) {
                for (int entry = 0; entry < 20; entry++) {
                    cluster.node(voter).submit(new Command.Nothing());
                }
                cluster.node(cluster.leader(voter)).handOverLead();
            }
        }
    }

    /** It has heard nothing for so long that it would vote for another. */
    private record CutOffFollower(
            int leader, int node, Requests requests, Position last, Thread logThread, Thread voteThread) {
        static CutOffFollower of(CatalogCluster cluster) throws Exception {
            int node = votersBut(cluster.leader(0))[0];
            var requests = new Requests(cluster.node(node));
            cluster.isolate(node);
            await(() -> requests.ratis().getInfo().getLeaderId() == null);
            return new CutOffFollower(
                    (int) Internals.get(cluster.node(node), "voter", "run", "guard", "admitted", "node"),
                    node,
                    requests,
                    requests.last(),
                    thread(cluster, node, "logThread"),
                    thread(cluster, node, "voteThread"));
        }

        /** Holds up an append between its check of the term and its change to the log, and makes a request just then. */
        byte[] duringAnAppend(Supplier<CompletableFuture<byte[]>> request) throws Exception {
            CompletableFuture<byte[]> append;
            CompletableFuture<byte[]> reply;
            var release = new CompletableFuture<Boolean>();
            Field lockOfLog = RaftLogBase.class.getDeclaredField("lock");
            lockOfLog.setAccessible(true);
            lockOfLog.set(requests.ratis().getRaftLog(), new ReentrantReadWriteLock() {
                @Override
                public WriteLock writeLock() {
                    release.join();
                    return super.writeLock();
                }
            });
            try {
                append = requests.appendAfter(leader, last);
                await(() -> isWaitingIn(logThread, "writeLock"));
                // A voter ignores candidates for this long after it has heard from its leader.
                Thread.sleep(requests.ratis().properties().minRpcTimeoutMs() + 100L);
                reply = request.get();
                await(() -> reply.isDone() || isWaitingIn(voteThread, "inTurn"));
            } finally {
                release.complete(true);
            }
            assertThat(AppendEntriesReplyProto.parseFrom(append.get()).getResult())
                    .isEqualTo(AppendEntriesReplyProto.AppendResult.SUCCESS);
            return reply.get();
        }
    }

    private static Thread thread(CatalogCluster cluster, int node, String name) throws Exception {
        return ((ExecutorService) Internals.get(cluster.node(node), "voter", "run", "inbox", name))
                .submit(Thread::currentThread)
                .get();
    }

    private static boolean isWaitingIn(Thread thread, String method) {
        return thread.getState() != Thread.State.RUNNABLE
                && Stream.of(thread.getStackTrace())
                        .anyMatch(frame -> frame.getMethodName().contains(method));
    }
}
