package dev.tideline.dataflow.health;

import static dev.tideline.dataflow.host.Durations.MILLISECOND;
import static dev.tideline.dataflow.host.Durations.SECOND;

import dev.tideline.columns.table.Cells;
import dev.tideline.dataflow.host.Host;
import dev.tideline.dataflow.host.Tempo;
import dev.tideline.dataflow.protocol.Message;
import dev.tideline.dataflow.protocol.NodeLoad;
import dev.tideline.dataflow.protocol.Outbox;
import dev.tideline.dataflow.protocol.QueryId;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Which nodes were slow, busy or gone lately, remembered across queries. A wrong opinion costs time, never an answer.
 * Suspects are probed while queries run, and so are the nodes of a long one. No call costs more in a larger cluster.
 * Lives on the control thread.
 */
public final class NodeHealth {
    private static final long PROBE_INTERVAL = 20 * MILLISECOND;
    private static final long WATCH_INTERVAL = 40 * MILLISECOND;
    private static final long LONGEST_CALM_INTERVAL = 160 * MILLISECOND;
    private static final long SLOW_NODE_INTERVAL = 400 * MILLISECOND;
    private static final long LATE_ANSWER = 20 * MILLISECOND;
    private static final long FIRST_PENALTY = 50 * MILLISECOND;
    private static final long LATE_PENALTY = 300 * MILLISECOND;
    private static final int AGE_PER_CONFIRMATION = 64;
    private static final int AGE_PER_CALM_INTERVAL = 128;
    private static final int CHALLENGE_PINGS = 3;
    private static final int PINGS_PER_PATIENCE = 4;
    private static final int MAX_DOUBLINGS = 7;

    /** A node that is merely starved of time still gets a turn this often. */
    private static final long STANDSTILL = 110 * MILLISECOND;

    private static final long YOUNG_QUERY = 300 * MILLISECOND;
    private static final long HURRIED_AGE = 4 * SECOND;
    private static final long SLOW_DIAL = 5 * SECOND;
    private static final long INTEREST = 5 * SECOND;
    private static final long LONG_SILENCE = 2 * SECOND;

    private final Host host;
    private final Outbox post;
    private final PeerLoads loads;
    private final CellLoads cells;
    private final HedgeBudget hedgeBudget;
    private final ThrottledNodes throttled;
    private final UnsteadyNodes unsteady;
    private final Speeds speeds = new Speeds();
    private final UsualPause usualPause = new UsualPause();
    private final Map<Integer, PeerState> peers = new HashMap<>();
    private volatile int ownQueries;

    public NodeHealth(Outbox post) {
        this.host = post.host();
        this.post = post;
        this.loads = new PeerLoads(host::nanos, host::lagNanos);
        this.cells = new CellLoads(host::nanos, loads);
        this.hedgeBudget = new HedgeBudget(loads);
        this.throttled = new ThrottledNodes(loads);
        this.unsteady = new UnsteadyNodes(host);
    }

    /** The worker says how many queries have lately had work here, and have not ended. */
    public void noteOwnQueries(int count) {
        ownQueries = count;
    }

    /** Any thread may ask. */
    public int ownQueries() {
        return ownQueries;
    }

    /** A gateway may do no work itself, so its peers' word counts too. */
    public Tempo tempo() {
        return Tempo.of(
                host, NodeLoad.isCrowd(Math.max(ownQueries, loads.ofMost().queries())));
    }

    public PeerLoads loads() {
        return loads;
    }

    public Speeds speeds() {
        return speeds;
    }

    public CellLoads cells() {
        return cells;
    }

    public HedgeBudget hedgeBudget() {
        return hedgeBudget;
    }

    /** Takes a node's own word. */
    public void noteLoad(int node, NodeLoad load) {
        loads.note(node, load);
        unsteady.note(node, load.usualLagNanos());
    }

    /** For a node that is given no work, and so would never say that it has become steady, or unsteady. */
    public void passedOver(int node) {
        if (unsteady.isTimeToAsk(node)) {
            ping(peer(node));
        }
    }

    /** Whether it is in this node's cell, and keeps stopping for a moment. */
    public boolean isUnsteady(int node) {
        return unsteady.all().contains(node);
    }

    /** The nodes that this one, as a relay, knows to be unsteady or hardly able to keep up with their scans. */
    public List<Integer> laggards() {
        return Stream.concat(unsteady.all().stream(), speeds.laggards().stream())
                .distinct()
                .toList();
    }

    /** Whether its cell's relay last named it among its {@link #laggards}, so that other work had better go elsewhere. */
    public boolean isLaggard(int node) {
        return cells.laggardsOf(Cells.of(node, host.nodeCount())).contains(node);
    }

    /** The same nodes, or if a crowd has left their cell behind, those of their columns in a cell that can help it. */
    public List<Integer> orTheirHelpers(List<Integer> cellmates) {
        int cell = Cells.of(cellmates.getFirst(), host.nodeCount());
        int helper = tempo() == Tempo.CROWDED ? cells.helperOf(cell, Cells.count(host.nodeCount())) : cell;
        return helper == cell
                ? cellmates
                : cellmates.stream()
                        .map(node -> helper * Cells.NODES_PER_CELL + node % Cells.NODES_PER_CELL)
                        .distinct()
                        .toList();
    }

    public boolean isDown(int node) {
        return consult(node).down;
    }

    public boolean isSlow(int node) {
        return host.saysItIsSlow(node)
                || isSaidToBeDown(node)
                || consult(node).slow
                || stuttering().contains(node);
    }

    /** Whether it has answered the pings that it has had time to, and has not just come out of a pause. */
    public boolean isPrompt(int node) {
        Stutter stutter = peer(node).stutter;
        return silence(node) < LATE_ANSWER && !(stutter != null && stutter.hasPausedLately(host.nanos()));
    }

    /** Whether it is neither in a long silence nor just out of one, which its peers may have yet to notice. */
    public boolean hasKeptAnswering(int node) {
        return !isDown(node)
                && silence(node) < LONG_SILENCE
                && host.nanos() - peer(node).longSilenceEndedAt >= LONG_SILENCE;
    }

    /** Whether it has stopped altogether, as in a collector's pause, which says nothing about its speed afterwards. */
    public boolean isStandingStill(int node) {
        return silence(node) > STANDSTILL;
    }

    /** After how long a silence it counts as down. One that is still being dialled, or has said that it lags, gets longer. */
    public long silenceOfTheDead(int node) {
        return (isBeingDialled(node) ? SLOW_DIAL : SECOND) + 4 * loads.extraPatience(node);
    }

    /** Also true for a while afterwards, in which the messages that waited are answered. Ask often. */
    public boolean isBeingDialled(int node) {
        PeerState peer = peer(node);
        peer.dialledAt = host.isConnecting(node) ? host.nanos() : peer.dialledAt;
        return host.nanos() - peer.dialledAt < SECOND / 2;
    }

    /** For how long a ping has gone unanswered. */
    public long silence(int node) {
        return peer(node).silence(host.nanos());
    }

    /** For how long a node that is being watched has said nothing at all. */
    public long watchedSilence(int node) {
        PeerState peer = peer(node);
        long now = host.nanos();
        return peer.stutter != null && peer.isWatched(now) ? peer.stutter.silence(peer.silence(now), now) : 0;
    }

    /** The nodes that look throttled. */
    public Set<Integer> stuttering() {
        return throttled.since(host.nanos()).keySet();
    }

    /**
     * Those that have looked so for long enough to redo what they hold for a query of this age. Two collections in a row
     * look the same for a moment, and an old query has much to lose by that, and little by waiting.
     */
    public Set<Integer> throttledFor(long queryAgeNanos) {
        long now = host.nanos();
        return throttled.since(now).entrySet().stream()
                .filter(node -> now - node.getValue() >= queryAgeNanos / AGE_PER_CONFIRMATION - PROBE_INTERVAL)
                .map(Map.Entry::getKey)
                .collect(Collectors.toSet());
    }

    /** Whether the node itself says that its latest pauses were stops. */
    public boolean admitsStops(int node) {
        Stutter stutter = peer(node).stutter;
        return stutter != null && stutter.hasAdmitted();
    }

    /** A wait this long is no sign of trouble. In a young query among prompt nodes it is zero: there, a redo is quicker than any pause. */
    public long excusedNanos(long queryAgeNanos) {
        return Math.max(
                loads.extraPatience(), queryAgeNanos < YOUNG_QUERY ? 0 : usualPause.nanos(host.nanos()) * 5 / 4);
    }

    /** Grows with every message from the node. */
    public long messagesHeard(int node) {
        return peer(node).messagesHeard;
    }

    public void heardFrom(int node) {
        PeerState peer = peer(node);
        peer.messagesHeard++;
        peer.down = false;
        if (peer.stutter != null) {
            peer.stutter.heard(peer.silence(host.nanos()), host.nanos());
            if (peer.hasPaused()) {
                throttled.paused(peer);
            }
        }
    }

    public void answered(int node, Message.Pong pong) {
        PeerState peer = peer(node);
        long now = host.nanos();
        noteLoad(node, pong.load().orElse(NodeLoad.NONE));
        peer.latestPingAnswered = Math.max(peer.latestPingAnswered, pong.sentAt());
        if (peer.silence(now) >= LONG_SILENCE) {
            peer.longSilenceEndedAt = now;
        }
        peer.unansweredSince = PeerState.NEVER;
        if (pong.wasStopped() && peer.stutter != null) {
            peer.stutter.admit(now);
            throttled.paused(peer);
            // By then a throttled node has stopped again.
            host.controlAfter(Stutter.SLICE + MILLISECOND, () -> pingUnlessWithin(node, MILLISECOND));
        }
        boolean onlyCollected = peer.stutter != null && peer.stutter.answered(pong.sentAt(), now);
        usualPause.note(node, now - pong.sentAt(), now);
        peer.awaitingProbe = false;
        if (now - pong.sentAt() > LATE_ANSWER + loads.extraPatience()) {
            peer.slowUntil = Math.max(peer.slowUntil, now + LATE_PENALTY);
        } else if (now > peer.slowUntil || onlyCollected) {
            peer.slow = false;
        }
    }

    public void lost(int node) {
        if (node != host.self()) {
            peer(node).down = true;
        }
    }

    /** Others redid the node's work before it delivered. Each repeat doubles its time out of favour. */
    public void overtaken(int node) {
        PeerState peer = peer(node);
        if (!peer.slow && !areManySlowBeside(node)) {
            peer.slow = true;
            peer.slowUntil = host.nanos() + (FIRST_PENALTY << Math.min(peer.strikes++, MAX_DOUBLINGS));
            consult(node);
        }
    }

    public void keptPace(int node) {
        PeerState peer = peer(node);
        peer.strikes = Math.max(0, peer.strikes - 1);
    }

    /**
     * Keeps pinging a node, as long as this is called often, so that {@link #stuttering} has something to go by. An old
     * query is in no hurry to see a first pause. Only a node that has just paused, and may be running again, is asked often.
     */
    public void watch(int node, long queryAgeNanos) {
        PeerState peer = peer(node);
        if (peer.stutter == null) {
            peer.stutter = new Stutter(host.nanos());
        }
        long least = peer.hasPaused() ? PROBE_INTERVAL : WATCH_INTERVAL;
        boolean hasJustPaused = peer.hasPaused() && silence(node) < SECOND;
        pingUnlessWithin(node, hasJustPaused ? least : Math.max(least, intervalWhileCalm(queryAgeNanos)));
    }

    /**
     * Asks a node for a sign of life, unless a recent ping will do, since many short jobs would each ask the same. Returns
     * what {@link #hasAnswered} knows the question by.
     */
    public long pingUnlessWithin(int node, long nanos) {
        PeerState peer = peer(node);
        long least = host.saysItIsSlow(node) ? SLOW_NODE_INTERVAL : loads.extraPatience() / PINGS_PER_PATIENCE;
        return host.nanos() - peer.pingedAt < Math.max(nanos, least) ? peer.pingedAt : ping(peer);
    }

    /** Likewise, but if the node has answered all so far, an older one will do for an older query. */
    public long pingUnlessWithin(int node, long nanos, long queryAgeNanos) {
        return pingUnlessWithin(
                node, peer(node).isAwaited() ? nanos : Math.max(nanos, intervalWhileCalm(queryAgeNanos)));
    }

    /** A query of this age loses little if it learns of trouble so much later. For its first seconds, that is zero. */
    public static long calmInterval(long queryAgeNanos) {
        return Math.clamp((queryAgeNanos - HURRIED_AGE) / AGE_PER_CALM_INTERVAL, 0, LONGEST_CALM_INTERVAL);
    }

    public boolean hasAnswered(int node, long ping) {
        return peer(node).latestPingAnswered >= ping;
    }

    /** Asks a node for a sign of life, and says after so long whether it has given one. */
    public void challenge(int node, long patienceNanos, QueryId asker, Consumer<Boolean> verdict) {
        long sentAt = host.nanos();
        for (int attempt = 0; attempt < CHALLENGE_PINGS; attempt++) {
            host.controlAfter(attempt * patienceNanos / CHALLENGE_PINGS, () -> {
                if (!hasAnswered(node, sentAt)) {
                    ping(peer(node));
                }
            });
        }
        post.decideAfter(patienceNanos, asker, () -> verdict.accept(hasAnswered(node, sentAt)));
    }

    /** Among many cells, each of hundreds of coordinators would otherwise lose time finding it out. Gossip can be wrong, so the node stays a last resort. */
    private boolean isSaidToBeDown(int node) {
        return Cells.count(host.nodeCount()) > 1 && !host.isListedAsUp(node);
    }

    /** Among busy nodes, every ping takes its time from some query. */
    private long intervalWhileCalm(long queryAgeNanos) {
        return loads.haveSpareTime() ? calmInterval(queryAgeNanos) : LONGEST_CALM_INTERVAL;
    }

    /** Then it is their cell that is busy. Its work cannot leave it, so shunning more would only burden the rest. */
    private boolean areManySlowBeside(int node) {
        int cell = Cells.of(node, host.nodeCount());
        int from = cell * Cells.NODES_PER_CELL;
        int to = Cells.end(cell, host.nodeCount());
        return IntStream.range(from, to).filter(other -> peer(other).slow).count() >= Math.max(2, (to - from) / 5);
    }

    private long ping(PeerState peer) {
        long now = host.nanos();
        post.send(peer.node, new Message.Ping(now));
        peer.pingedAt = now;
        peer.unansweredSince = peer.isAwaited() ? peer.unansweredSince : now;
        if (peer.stutter != null) {
            throttled.watching(peer);
        }
        return now;
    }

    private PeerState peer(int node) {
        return peers.computeIfAbsent(node, PeerState::new);
    }

    private PeerState consult(int node) {
        PeerState peer = peer(node);
        if (peer.isSuspect()) {
            peer.askedAboutAt = host.nanos();
            if (!peer.probing) {
                probe(peer);
            }
        }
        return peer;
    }

    private void probe(PeerState peer) {
        long now = host.nanos();
        peer.probing = peer.isSuspect() && now - peer.askedAboutAt < INTEREST;
        if (!peer.probing) {
            return;
        }
        // One that says it is slow will also say when that is over, and has no time for questions.
        boolean isSpared = !peer.down && host.saysItIsSlow(peer.node);
        if (!isSpared && (!peer.awaitingProbe || now - peer.probedAt > PeerState.PING_LIFE)) {
            peer.awaitingProbe = true;
            peer.probedAt = ping(peer);
        }
        host.controlAfter(tempo().probeNanos(), () -> probe(peer));
    }
}
