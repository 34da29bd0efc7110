package dev.tideline.catalog.raft;

import dev.tideline.catalog.liveness.ClusterHealth;
import dev.tideline.catalog.liveness.Liveness;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Moves leadership off a slow node, which every write would wait for. A leader that {@link ClusterHealth} finds impaired
 * yields by itself, and {@link Reigns} protect it only until that has lasted. Lesser slowness shows only to followers, who time their pings and complain, and a leader yields to two
 * complaints. A slow leader may take seconds to yield, so voters that are well also elect past it, by the same signs.
 */
public final class SlowLeaders {
    private static final Logger LOG = LoggerFactory.getLogger(SlowLeaders.class);
    static final int SAMPLES = 5;
    private static final Duration COMPLAINT_LIFE = Duration.ofSeconds(3);
    private static final long SLOW_NANOS = TimeUnit.MILLISECONDS.toNanos(15);
    private static final int SLOWER_BY = 5;
    private static final int COMPLAINTS = 2;
    private static final Duration TIMEOUT = Duration.ofSeconds(2);

    /** A majority that takes longer to answer is overloaded, and its leader is only the busiest of them. */
    private static final long OVERLOADED_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    /** A leader that has been complained of for so long has had its chance to hand over. */
    private static final long TIME_TO_YIELD_NANOS = TimeUnit.SECONDS.toNanos(1);

    private static final long MUTE_NANOS = TimeUnit.MILLISECONDS.toNanos(300);

    /** What this voter makes of a leader just now. Any thread may ask, and it does not block. */
    interface Verdict {
        Verdict NONE = new Verdict() {};

        /** It should be replaced, though it may go on sending. */
        default boolean isUnfit(int leader) {
            return false;
        }

        /** Not even its network thread answers, so more than its disk or its log has stalled. */
        default boolean isMute(int leader) {
            return false;
        }
    }

    private final class OfFollower implements Verdict {
        private final int judged;
        private final Reigns.Protection protection;
        private final boolean hasNotYielded;

        OfFollower(int judged, Reigns.Protection protection, boolean hasNotYielded) {
            this.judged = judged;
            this.protection = protection;
            this.hasNotYielded = hasNotYielded;
        }

        @Override
        public boolean isUnfit(int leader) {
            ClusterHealth health = liveness.health();
            boolean isProtected = leader != judged || protection.covers(System.nanoTime());
            return !health.isImpaired(self)
                    && (health.staysImpaired(leader) || (!isProtected && (hasNotYielded || health.isImpaired(leader))));
        }

        @Override
        public boolean isMute(int leader) {
            return unansweredSince.get(leader) instanceof Long since && System.nanoTime() - since > MUTE_NANOS;
        }
    }

    private final int self;
    private final Voter voter;
    private final Liveness liveness;
    private final Map<Integer, Deque<Long>> roundTrips = new HashMap<>();
    private final Map<Integer, Long> unansweredSince = new ConcurrentHashMap<>();
    private final Reigns reigns = new Reigns();
    private long settledNanos = System.nanoTime();

    /** When this voter last had no complaint of a leader. */
    private long contentNanos = settledNanos;

    public SlowLeaders(int self, Voter voter, Liveness liveness) {
        this.self = self;
        this.voter = voter;
        this.liveness = liveness;
    }

    /** Call it a few times a second. It may block. */
    public void step() throws IOException {
        if (!(voter.run() instanceof RaftRun run) || !run.fence.hasCaughtUp()) {
            return;
        }
        int leader = liveness.lastLeader();
        reigns.note(leader, liveness::isUp, System.nanoTime());
        if (run.leads()) {
            run.leaderVerdict = Verdict.NONE;
            yieldIfAsked(run);
            return;
        }
        // Under a burst of writes every leader looks slow, and the lead must not go round and round.
        settledNanos = System.nanoTime();
        if (!complainsOf(run, leader)) {
            contentNanos = settledNanos;
        }
        boolean hasNotYielded = settledNanos - contentNanos > TIME_TO_YIELD_NANOS;
        run.leaderVerdict = new OfFollower(leader, reigns.protection(), hasNotYielded);
    }

    private boolean complainsOf(RaftRun run, int leader) {
        List<Integer> others = run.groups().getFirst().keySet().stream()
                .filter(node -> node != self && node != leader && liveness.isUp(node))
                .toList();
        if (leader != self && liveness.isUp(leader) && !others.isEmpty()) {
            time(leader);
            if (median(leader) <= SLOW_NANOS) {
                return false;
            }
            others.forEach(this::time);
            long usual = others.stream()
                    .mapToLong(this::median)
                    .filter(nanos -> nanos > 0)
                    .min()
                    .orElse(0);
            long pace = run.pace.nanos();
            if (usual > 0 && median(leader) > tooSlow(pace > OVERLOADED_NANOS ? Math.max(pace, usual) : usual)) {
                run.rpc.send(leader, new RaftMessage.Complain(), TIMEOUT);
                return true;
            }
        }
        return false;
    }

    static long tooSlow(long usualNanos) {
        return Math.max(SLOW_NANOS, SLOWER_BY * usualNanos);
    }

    private void yieldIfAsked(RaftRun run) throws IOException {
        run.complaints.values().removeIf(nanos -> System.nanoTime() - nanos > COMPLAINT_LIFE.toNanos());
        List<Integer> complainers = run.complaints.keySet().stream()
                .filter(run.groups().getFirst()::containsKey)
                .toList();
        ClusterHealth health = liveness.health();
        Duration reign = Duration.ofNanos(System.nanoTime() - settledNanos);
        boolean mayYield = reign.compareTo(reigns.shortest()) > 0;
        if (health.staysImpaired(self)
                || (health.isImpaired(self) && !reigns.protection().covers(System.nanoTime()))) {
            yieldToOneOf(run, run.groups().getFirst().keySet(), "is impaired");
        } else if (complainers.size() >= COMPLAINTS && mayYield) {
            yieldToOneOf(run, complainers, "is found slow by voters " + complainers);
        }
    }

    /** Writes stop while the lead is on its way, so it goes only to a voter that has just answered. */
    private void yieldToOneOf(RaftRun run, Collection<Integer> voters, String why) throws IOException {
        ClusterHealth health = liveness.health();
        Optional<Integer> heir = voters.stream()
                .filter(node -> node != self && liveness.isWell(node) && Succession.isWell(run, liveness, node))
                .min(Comparator.<Integer, Boolean>comparing(node -> !health.reachesAll(node))
                        .thenComparing(node -> run.appenders.get(node).uselessFor()));
        if (heir.isPresent()) {
            LOG.warn("Node {} {}, so it hands the lead to node {}", self, why, heir.get());
            settledNanos = System.nanoTime();
            run.handLeadTo(heir.get());
        }
    }

    private void time(int node) {
        long began = System.nanoTime();
        unansweredSince.putIfAbsent(node, began);
        liveness.ping(node).whenComplete((_, failure) -> {
            if (failure == null) {
                unansweredSince.remove(node);
            }
            record(node, System.nanoTime() - began);
        });
    }

    private synchronized void record(int node, long nanos) {
        Deque<Long> samples = roundTrips.computeIfAbsent(node, _ -> new ArrayDeque<>());
        samples.addLast(nanos);
        if (samples.size() > SAMPLES) {
            samples.removeFirst();
        }
    }

    /** Zero until there are enough samples to outvote a fluke. */
    private synchronized long median(int node) {
        Deque<Long> samples = roundTrips.getOrDefault(node, new ArrayDeque<>());
        return samples.size() <= SAMPLES / 2
                ? 0
                : samples.stream().sorted().toList().get((samples.size() - 1) / 2);
    }
}
