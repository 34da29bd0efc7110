package dev.tideline.server.handover;

import dev.tideline.server.handover.HandoverMessage.TellPace;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.IntConsumer;

/**
 * The few nodes that could run this one's reads, and how they are faring. They are asked often only while this node may be slow,
 * or has reads on them. Their trouble is counted in this node's own rounds, so its pauses are not held against them.
 * Thread-safe.
 */
final class Helpers {
    static final long ROUND_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    private static final int NEIGHBOURS = 4;
    private static final int DISTANT = 4;
    private static final int STANDBYS = 2;

    /** A slow node has time for some hundred messages a second, and its clients need those. */
    private static final int ROUNDS_BETWEEN_QUESTIONS = 15;

    private static final int MOST_ROUNDS_UNANSWERED = 2;

    /** A helper's threads are so many times less late than this node's. */
    private static final int BETTER_BY = 4;

    /** Its work cannot end where it is, so even an old read has nothing to lose by moving. */
    private static final long CUT_OFF_NANOS = TimeUnit.DAYS.toNanos(1);

    private static final TellPace UNHEARD = new TellPace(0, false, false);

    private static final class Peer {
        long askedInRound = Long.MIN_VALUE / 2;
        boolean owesAnswer;
        int roundsUnanswered;
        int roundsSlow;
    }

    private final int self;
    private final OwnPace own;
    private final Map<Integer, Peer> peers = new HashMap<>();
    /** The latest word of each candidate and coordinator. */
    private final Map<Integer, TellPace> paces = new HashMap<>();

    private List<Integer> neighbours = List.of();
    private List<Integer> candidates = List.of();
    private volatile List<Integer> standbys = List.of();
    private volatile boolean isCutOff;
    private long round;
    private int turn;
    private int greetings;

    Helpers(int self, OwnPace own) {
        this.self = self;
        this.own = own;
    }

    /**
     * Returns those that it chose. Neighbours may share a rack, so some are distant.
     *
     * @param ring the other nodes that are up, beginning after this one
     */
    synchronized List<Integer> chooseFrom(List<Integer> ring) {
        neighbours = List.copyOf(ring.subList(0, Math.min(NEIGHBOURS, ring.size())));
        Set<Integer> chosen = new LinkedHashSet<>(neighbours);
        for (int part = 1; part <= DISTANT && !ring.isEmpty(); part++) {
            chosen.add(ring.get(part * ring.size() / (DISTANT + 1)));
        }
        candidates = List.copyOf(chosen);
        standbys = List.copyOf(ring.subList(0, Math.min(STANDBYS, ring.size())));
        return candidates;
    }

    /** While this node cannot reach some that others can, any that it does reach is better off. */
    void noteCutOff(boolean cutOff) {
        isCutOff = cutOff;
    }

    /** For how long this node has been slow or cut off. Zero if it is neither. */
    long unfitForNanos() {
        return isCutOff ? CUT_OFF_NANOS : own.slowForNanos();
    }

    List<Integer> standbys() {
        return standbys;
    }

    /** @param coordinators the nodes that are running reads for this one */
    synchronized void beginRound(Set<Integer> coordinators, IntConsumer ask) {
        round++;
        Set<Integer> watched = new LinkedHashSet<>(coordinators);
        watched.remove(self);
        if (own.isSuspect()) {
            watched.addAll(candidates);
        }
        peers.keySet().retainAll(watched);
        for (int node : watched) {
            Peer peer = peers.computeIfAbsent(node, _ -> new Peer());
            peer.roundsUnanswered += peer.owesAnswer ? 1 : 0;
            peer.roundsSlow = paces.getOrDefault(node, UNHEARD).slow() ? peer.roundsSlow + 1 : 0;
            if (coordinators.contains(node) || round - peer.askedInRound >= ROUNDS_BETWEEN_QUESTIONS) {
                peer.askedInRound = round;
                peer.owesAnswer = true;
                ask.accept(node);
            }
        }
    }

    /** Call once a second. A node that turns slow then has helpers at once, and open connections to them. */
    synchronized void keepInTouch(IntConsumer ask) {
        paces.keySet().removeIf(node -> !neighbours.contains(node) && !peers.containsKey(node));
        if (!neighbours.isEmpty() && !own.isSuspect()) {
            ask.accept(neighbours.get(Math.floorMod(greetings++, neighbours.size())));
        }
    }

    synchronized boolean isWatchingAny() {
        return !peers.isEmpty();
    }

    synchronized void heard(int node, TellPace pace) {
        paces.put(node, pace);
        Peer peer = peers.get(node);
        if (peer != null) {
            peer.owesAnswer = false;
            peer.roundsUnanswered = 0;
        }
    }

    synchronized void lost(int node) {
        paces.remove(node);
    }

    /** Each of the nodes that are much better off than this one, in turn. */
    synchronized OptionalInt next(Set<Integer> except) {
        List<Integer> fit = fit(except);
        return fit.isEmpty() ? OptionalInt.empty() : OptionalInt.of(fit.get(Math.floorMod(turn++, fit.size())));
    }

    synchronized boolean hasAny(Set<Integer> except) {
        return !fit(except).isEmpty();
    }

    /**
     * Whether clients had better go elsewhere. It takes three fit nodes among the next four, so of any five nodes in a row
     * that begin with such a one, at most two say so.
     */
    synchronized boolean isSlowerThanItsNeighbours() {
        return own.isSlow() && neighbours.stream().filter(this::isFit).count() > neighbours.size() / 2;
    }

    synchronized long slowForNanos(int node) {
        return node == self ? unfitForNanos() : known(node).roundsSlow * ROUND_NANOS;
    }

    synchronized long silentForNanos(int node) {
        return known(node).roundsUnanswered * ROUND_NANOS;
    }

    private List<Integer> fit(Set<Integer> except) {
        List<Integer> fit = new ArrayList<>();
        for (int node : candidates) {
            if (!except.contains(node) && isFit(node)) {
                fit.add(node);
            }
        }
        return fit;
    }

    private Peer known(int node) {
        return peers.getOrDefault(node, new Peer());
    }

    private boolean isFit(int node) {
        TellPace pace = paces.getOrDefault(node, UNHEARD);
        return pace.serving()
                && !pace.slow()
                && known(node).roundsUnanswered <= MOST_ROUNDS_UNANSWERED
                && (isCutOff || pace.lateNanos() * BETTER_BY <= own.lateNanos());
    }
}
