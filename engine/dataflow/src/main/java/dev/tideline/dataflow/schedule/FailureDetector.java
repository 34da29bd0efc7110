package dev.tideline.dataflow.schedule;

import static dev.tideline.dataflow.host.Durations.MILLISECOND;
import static dev.tideline.dataflow.host.Durations.SECOND;

import dev.tideline.dataflow.host.Host;
import dev.tideline.dataflow.protocol.Message;
import dev.tideline.dataflow.protocol.NodeLoad;
import dev.tideline.dataflow.protocol.Outbox;
import dev.tideline.dataflow.protocol.QueryId;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/**
 * Which nodes were slow or gone lately, remembered across queries. It only steers work: a wrong
 * opinion costs time, never an answer. Suspects are probed while queries run, and so are the nodes of a long one.
 */
public final class FailureDetector {
    private static final long PROBE_INTERVAL = 20 * MILLISECOND;
    private static final long WATCH_INTERVAL = 40 * MILLISECOND;
    private static final long LONGEST_CALM_INTERVAL = 160 * MILLISECOND;
    private static final long PROBE_AGAIN = 200 * MILLISECOND;
    private static final long LATE_ANSWER = 20 * MILLISECOND;
    private static final long FIRST_PENALTY = 50 * MILLISECOND;
    private static final long LATE_PENALTY = 300 * MILLISECOND;
    private static final int AGE_PER_CONFIRMATION = 64;
    private static final int AGE_PER_CALM_INTERVAL = 128;
    private static final int CHALLENGE_PINGS = 3;
    private static final int PINGS_PER_PATIENCE = 4;
    private static final int MOST_DOUBLINGS = 7;

    /** A node that is merely starved of time still gets a turn this often. */
    private static final long STANDSTILL = 110 * MILLISECOND;

    private static final long YOUNG_QUERY = 300 * MILLISECOND;
    private static final long HURRIED_AGE = 4 * SECOND;
    private static final long INTEREST = 5 * SECOND;
    private static final long LONG_SILENCE = 2 * SECOND;

    private static final class Opinion {
        boolean down;
        boolean slow;
        int strikes;
        long slowUntil;
        boolean probing;
        boolean awaitingAnswer;
        long probedAt;
        long askedAboutAt;
    }

    private final Host host;
    private final Outbox post;
    private final PeerLoads loads;
    private final HedgeBudget hedgeBudget;
    private final Map<Integer, Opinion> opinions = new HashMap<>();
    private final Map<Integer, Long> messagesHeard = new HashMap<>();
    private final Map<Integer, Long> latestPing = new HashMap<>();
    private final Map<Integer, Long> latestPingAnswered = new HashMap<>();

    private final Map<Integer, Long> unansweredSince = new HashMap<>();
    private final Map<Integer, Long> longSilenceEndedAt = new HashMap<>();

    private final Map<Integer, Stutter> stutters = new HashMap<>();
    private final UsualPause usualPause = new UsualPause();

    /** Since when each has. */
    private Map<Integer, Long> stuttering = Map.of();

    private long stutteringAsOf = Long.MIN_VALUE / 2;

    public FailureDetector(Outbox post) {
        this.host = post.host();
        this.post = post;
        this.loads = new PeerLoads(host::nanos, host::lagNanos);
        this.hedgeBudget = new HedgeBudget(loads);
    }

    PeerLoads loads() {
        return loads;
    }

    HedgeBudget hedgeBudget() {
        return hedgeBudget;
    }

    public boolean isDown(int node) {
        Opinion opinion = consult(node);
        return opinion != null && opinion.down;
    }

    public boolean isSlow(int node) {
        Opinion opinion = consult(node);
        return opinion != null && opinion.slow || stuttering().contains(node);
    }

    /** Whether it has answered the pings that it has had time to, and has not just come out of a pause. */
    public boolean isPrompt(int node) {
        return silence(node) < LATE_ANSWER
                && !(stutters.get(node) instanceof Stutter stutter && stutter.hasPausedLately(host.nanos()));
    }

    /** Whether it is neither in a long silence nor just out of one, which its peers may have yet to notice. */
    boolean hasKeptAnswering(int node) {
        return !isDown(node)
                && silence(node) < LONG_SILENCE
                && !(longSilenceEndedAt.get(node) instanceof Long endedAt && host.nanos() - endedAt < LONG_SILENCE);
    }

    /** Whether it has stopped altogether, as in a collector's pause, which says nothing about its speed afterwards. */
    boolean isStandingStill(int node) {
        return silence(node) > STANDSTILL;
    }

    /**
     * Keeps pinging a node, as long as this is called often, so that {@link #stuttering} has something to go by. An old
     * query is in no hurry to see a first pause. Only a node that has just paused, and may be running again, is asked often.
     */
    void watch(int node, long queryAgeNanos) {
        Stutter stutter = stutters.computeIfAbsent(node, _ -> new Stutter(host.nanos()));
        long least = stutter.hasPaused() ? PROBE_INTERVAL : WATCH_INTERVAL;
        boolean hasJustPaused = stutter.hasPaused() && silence(node) < SECOND;
        pingUnlessWithin(node, hasJustPaused ? least : Math.max(least, calmInterval(queryAgeNanos)));
    }

    /** For how long a node that is being watched has said nothing at all. */
    long watchedSilence(int node) {
        return isWatched(node) ? stutters.get(node).silence(silence(node), host.nanos()) : 0;
    }

    /** The nodes that look throttled. Where most lag, all look so, and it takes more. */
    public Set<Integer> stuttering() {
        long now = host.nanos();
        // Schedulers ask once for every split.
        if (now - stutteringAsOf > MILLISECOND) {
            Map<Integer, Long> nodes = new TreeMap<>();
            stutters.forEach((node, stutter) -> {
                if (stutter.hasPaused()
                        && stutter.isStuttering(silence(node), now)
                        && (loads.extraPatience() == 0 || loads.lagsAlone(node))
                        && (stuttering.containsKey(node) || stutter.hasAdmitted() || arePeersCalm(node))) {
                    nodes.put(node, stuttering.getOrDefault(node, now));
                }
            });
            stuttering = nodes;
            stutteringAsOf = host.nanos();
        }
        return stuttering.keySet();
    }

    /**
     * Those that have looked so for long enough to redo what they hold for a query of this age. Two collections in a row
     * look the same for a moment, and an old query has much to lose by that, and little by waiting.
     */
    public Set<Integer> throttledFor(long queryAgeNanos) {
        return stuttering().stream()
                .filter(node ->
                        host.nanos() - stuttering.get(node) >= queryAgeNanos / AGE_PER_CONFIRMATION - PROBE_INTERVAL)
                .collect(Collectors.toSet());
    }

    /** Whether the node itself says that its latest pauses were stops. */
    boolean admitsStops(int node) {
        return stutters.get(node) instanceof Stutter stutter && stutter.hasAdmitted();
    }

    /** A shuffle that fills the network makes every node look throttled now and then, and redoing work would add to it. */
    private boolean arePeersCalm(int suspect) {
        List<Integer> peers = stutters.keySet().stream()
                .filter(node -> node != suspect && isWatched(node))
                .toList();
        long calm = peers.stream()
                .filter(node -> stutters.get(node).isCalm(silence(node)))
                .count();
        return 4 * calm > 3L * peers.size();
    }

    private boolean isWatched(int node) {
        return stutters.containsKey(node) && host.nanos() - latestPing.get(node) < PROBE_AGAIN;
    }

    /** A wait this long is no sign of trouble. In a young query among prompt nodes it is zero: there, a redo is quicker than any pause. */
    long excusedNanos(long queryAgeNanos) {
        return Math.max(
                loads.extraPatience(), queryAgeNanos < YOUNG_QUERY ? 0 : usualPause.nanos(host.nanos()) * 5 / 4);
    }

    /** Grows with every message from the node. */
    public long messagesHeard(int node) {
        return messagesHeard.getOrDefault(node, 0L);
    }

    public void heardFrom(int node) {
        messagesHeard.merge(node, 1L, Long::sum);
        if (stutters.get(node) instanceof Stutter stutter) {
            stutter.heard(silence(node), host.nanos());
        }
        Opinion opinion = opinions.get(node);
        if (opinion != null) {
            opinion.down = false;
        }
    }

    public void lost(int node) {
        if (node != host.self()) {
            opinions.computeIfAbsent(node, _ -> new Opinion()).down = true;
        }
    }

    /** Others redid the node's work before it delivered. Each repeat doubles its time out of favour. */
    public void overtaken(int node) {
        Opinion opinion = opinions.computeIfAbsent(node, _ -> new Opinion());
        // When many look slow it is the cluster that is busy, and shunning them would only add to that.
        long slowNodes = opinions.values().stream().filter(other -> other.slow).count();
        if (opinion.slow || slowNodes >= Math.max(2, host.nodeCount() / 5)) {
            return;
        }
        opinion.slow = true;
        opinion.slowUntil = host.nanos() + (FIRST_PENALTY << Math.min(opinion.strikes++, MOST_DOUBLINGS));
        consult(node);
    }

    void keptPace(int node) {
        Opinion opinion = opinions.get(node);
        if (opinion != null && opinion.strikes > 0) {
            opinion.strikes--;
        }
    }

    /** Asks a node for a sign of life. Returns what {@link #hasAnswered} knows the question by. */
    long ping(int node) {
        long now = host.nanos();
        post.send(node, new Message.Ping(now));
        latestPing.put(node, now);
        unansweredSince.putIfAbsent(node, now);
        return now;
    }

    /** Like {@link #ping}, unless a recent one will do. Many short jobs would otherwise each ask the same. */
    long pingUnlessWithin(int node, long nanos) {
        Long latest = latestPing.get(node);
        return latest != null && host.nanos() - latest < Math.max(nanos, loads.extraPatience() / PINGS_PER_PATIENCE)
                ? latest
                : ping(node);
    }

    /** Likewise, but if the node has answered all so far, an older one will do for an older query. */
    long pingUnlessWithin(int node, long nanos, long queryAgeNanos) {
        boolean isCalm = !unansweredSince.containsKey(node);
        return pingUnlessWithin(node, isCalm ? Math.max(nanos, calmInterval(queryAgeNanos)) : nanos);
    }

    /** A query of this age loses little if it learns of trouble so much later. For its first seconds, that is zero. */
    public static long calmInterval(long queryAgeNanos) {
        return Math.clamp((queryAgeNanos - HURRIED_AGE) / AGE_PER_CALM_INTERVAL, 0, LONGEST_CALM_INTERVAL);
    }

    boolean hasAnswered(int node, long ping) {
        return latestPingAnswered.getOrDefault(node, ping - 1) >= ping;
    }

    /** Asks a node for a sign of life, and says after so long whether it has given one. */
    public void challenge(int node, long patienceNanos, QueryId asker, Consumer<Boolean> verdict) {
        long sentAt = host.nanos();

        for (int attempt = 0; attempt < CHALLENGE_PINGS; attempt++) {
            host.controlAfter(attempt * patienceNanos / CHALLENGE_PINGS, () -> {
                if (!hasAnswered(node, sentAt)) {
                    ping(node);
                }
            });
        }
        post.decideAfter(patienceNanos, asker, () -> verdict.accept(hasAnswered(node, sentAt)));
    }

    public void answered(int node, Message.Pong pong) {
        loads.note(node, pong.load().orElse(NodeLoad.NONE));
        latestPingAnswered.merge(node, pong.sentAt(), Math::max);
        if (silence(node) >= LONG_SILENCE) {
            longSilenceEndedAt.put(node, host.nanos());
        }
        unansweredSince.remove(node);
        if (pong.wasStopped() && stutters.get(node) instanceof Stutter stutter) {
            stutter.admit(host.nanos());
            // By then a throttled node has stopped again.
            host.controlAfter(Stutter.SLICE + MILLISECOND, () -> pingUnlessWithin(node, MILLISECOND));
        }
        boolean onlyCollected =
                stutters.get(node) instanceof Stutter stutter && stutter.answered(pong.sentAt(), host.nanos());
        usualPause.note(node, host.nanos() - pong.sentAt(), host.nanos());
        Opinion opinion = opinions.get(node);
        if (opinion == null) {
            return;
        }
        long now = host.nanos();
        opinion.awaitingAnswer = false;
        if (now - pong.sentAt() > LATE_ANSWER + loads.extraPatience()) {
            opinion.slowUntil = Math.max(opinion.slowUntil, now + LATE_PENALTY);
        } else if (now > opinion.slowUntil || onlyCollected) {
            opinion.slow = false;
        }
    }

    /** For how long a ping has gone unanswered. */
    long silence(int node) {
        return host.nanos() - unansweredSince.getOrDefault(node, host.nanos());
    }

    private Opinion consult(int node) {
        Opinion opinion = opinions.get(node);
        if (opinion != null && (opinion.down || opinion.slow)) {
            opinion.askedAboutAt = host.nanos();
            if (!opinion.probing) {
                probe(node, opinion);
            }
        }
        return opinion;
    }

    private void probe(int node, Opinion opinion) {
        long now = host.nanos();
        opinion.probing = (opinion.down || opinion.slow) && now - opinion.askedAboutAt < INTEREST;
        if (!opinion.probing) {
            return;
        }
        if (!opinion.awaitingAnswer || now - opinion.probedAt > PROBE_AGAIN) {
            opinion.awaitingAnswer = true;
            opinion.probedAt = ping(node);
        }
        host.controlAfter(PROBE_INTERVAL, () -> probe(node, opinion));
    }
}
