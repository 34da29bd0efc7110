package dev.tideline.catalog.raft;

import dev.tideline.catalog.fence.Position;
import dev.tideline.catalog.raft.Candidacy.Answer;
import dev.tideline.catalog.raft.Candidacy.Mood;
import dev.tideline.catalog.raft.RaftMessage.AskBacking;
import dev.tideline.catalog.raft.RaftMessage.Backing;
import java.io.IOException;
import java.lang.reflect.Method;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import org.apache.ratis.server.DivisionInfo;
import org.apache.ratis.server.RaftServer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Starts every election, by giving a {@link Candidacy} its clock, its messages and Ratis. Ratis's own timers are set so long
 * that they are only a last resort: they notice late, and a round that fails waits for every silent voter. Raft allows an
 * election at any time, so only speed depends on this.
 */
final class LeaderWatch implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(LeaderWatch.class);
    static final long TICK_NANOS = Duration.ofMillis(50).toNanos();
    private static final Duration POLL_TIMEOUT = Duration.ofSeconds(5);

    private final RaftRun run;
    private final int self;
    private final Candidacy candidacy;
    private final BooleanSupplier isImpaired;
    private final Set<Integer> beingAsked = ConcurrentHashMap.newKeySet();
    private final AtomicLong latestTermHeard = new AtomicLong();
    private final Semaphore answers = new Semaphore(0);
    private volatile boolean closed;

    LeaderWatch(RaftRun run, int self, Candidacy candidacy, BooleanSupplier isImpaired) {
        this.run = run;
        this.self = self;
        this.candidacy = candidacy;
        this.isImpaired = isImpaired;
    }

    void start() {
        Thread.ofPlatform().name("raft-watch").daemon().start(this::watch);
    }

    /** The better candidate has the longer log, or else is not impaired, or else has the lower number. */
    Backing answer(int candidate, AskBacking ask) {
        DivisionInfo info = run.division().getInfo();
        Position last = run.last();
        boolean impaired = isImpaired.getAsBoolean();
        boolean outranks = !ask.last().reaches(last)
                || (last.reaches(ask.last()) && (impaired == ask.isImpaired() ? self < candidate : !impaired));
        return new Backing(
                info.getCurrentTerm(),
                candidacy.answer(
                        info.isLeader(),
                        run.isSeated() && ask.last().reaches(last) && run.fence.allowsVote(true, 0, ask.last()),
                        outranks && couldStand()));
    }

    @Override
    public void close() {
        closed = true;
    }

    private void watch() {
        try {
            long lastNanos = System.nanoTime();
            long pollNanos = lastNanos;
            while (!closed && run.failure() == null) {
                if (answers.tryAcquire(pollNanos - System.nanoTime(), TimeUnit.NANOSECONDS)) {
                    answers.drainPermits();
                }
                long now = System.nanoTime();
                DivisionInfo info = run.division().getInfo();
                // In this order, a candidate that wins meanwhile is one or the other.
                boolean isCandidate = info.isCandidate();
                candidacy.pass(now - lastNanos, info.isLeader(), isCandidate);
                lastNanos = now;
                boolean isPollDue = now - pollNanos >= 0;
                pollNanos = isPollDue ? now + TICK_NANOS : pollNanos;
                if (candidacy.mood() == Mood.LOST_LEADER && couldStand()) {
                    seekElection(isPollDue);
                }
            }
        } catch (InterruptedException | IOException | RuntimeException failure) {
            run.fail(failure);
        } catch (OutOfMemoryError failure) {
            run.threads.survive(failure);
        }
    }

    /** A lone voter would elect itself with no message for the fence to stop. */
    private boolean couldStand() {
        Set<Integer> voters = run.groups().getFirst().keySet();
        return (voters.contains(self) || run.isLeaving())
                && run.isSeated()
                && (voters.size() == 1 ? run.fence.hasCaughtUp() : run.fence.allowsVote(true, 0, run.last()))
                && run.copy.fork() == null
                && !run.wasLeftBehind();
    }

    private void seekElection(boolean isPollDue) throws IOException {
        List<Set<Integer>> groups = run.groups().stream().map(Map::keySet).toList();
        DivisionInfo info = run.division().getInfo();
        if (latestTermHeard.get() > info.getCurrentTerm()) {
            run.raiseTerm(latestTermHeard.get());
        }
        if (candidacy.isBacked(groups)) {
            if (info.isCandidate()) {
                run.rpc.abandonElection();
            } else {
                run.inTurn(_ -> standIfBacked(groups));
            }
        }
        if (isPollDue) {
            groups.stream()
                    .flatMap(Set::stream)
                    .filter(voter -> voter != self && beingAsked.add(voter))
                    .forEach(voter -> ask(
                            voter,
                            candidacy.poll(),
                            new RaftMessage.FromHistory(
                                    run.ancestry(),
                                    new AskBacking(run.catalog(), run.last(), isImpaired.getAsBoolean()))));
        }
    }

    private void ask(int voter, long poll, RaftMessage question) {
        var _ = run.rpc
                .send(voter, question, POLL_TIMEOUT)
                .thenApply(reply -> RaftMessage.BACKINGS.decode(reply.body()))
                .exceptionally(_ -> new Backing(0, Answer.NONE))
                .thenAccept(backing -> {
                    if (backing.answer().mood() == Mood.LOST_LEADER) {
                        latestTermHeard.accumulateAndGet(backing.term(), Math::max);
                    }
                    if (candidacy.hear(voter, poll, backing.answer()) && !closed) {
                        ask(voter, poll, question);
                    } else {
                        beingAsked.remove(voter);
                        answers.release();
                    }
                });
    }

    /** Ratis's own call for this refuses in any term that has no entry yet. LeaderLossTest shows that this still works. */
    private boolean standIfBacked(List<Set<Integer>> groups) throws IOException {
        RaftServer.Division division = run.division();
        synchronized (division) {
            DivisionInfo info = division.getInfo();
            Set<Integer> backers =
                    closed || !info.isAlive() || !info.isFollower() ? Set.of() : candidacy.standIfBacked(groups);
            if (backers.isEmpty()) {
                return false;
            }
            LOG.info("Voters {} have no leader, so node {} stands for election", backers, self);
            if (run.isLeaving()) {
                run.leavingCandidate.exchangeGroups(division);
            }
            try {
                Method change = division.getClass().getDeclaredMethod("changeToCandidate", boolean.class);
                change.setAccessible(true);
                change.invoke(division, true);
                return true;
            } catch (ReflectiveOperationException e) {
                // Such as a thread that was refused, which halts a node.
                if (e.getCause() instanceof Error error) {
                    throw error;
                }
                throw new IOException(e);
            }
        }
    }
}
