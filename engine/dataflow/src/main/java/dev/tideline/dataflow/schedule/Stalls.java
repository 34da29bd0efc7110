package dev.tideline.dataflow.schedule;

import static dev.tideline.dataflow.host.Durations.MILLISECOND;
import static dev.tideline.dataflow.host.Durations.SECOND;

import dev.tideline.dataflow.health.HedgeBudget;
import dev.tideline.dataflow.health.NodeHealth;
import dev.tideline.dataflow.host.Tempo;
import dev.tideline.dataflow.protocol.QueryId;
import dev.tideline.dataflow.protocol.ShuffleInputs;
import dev.tideline.dataflow.protocol.TaskOutput;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Answers reducers that are waiting for a piece. The fault may be the reducer's own, so its scheduler asks
 * the holder itself before it has anything made again. Otherwise one deaf reducer would redo the whole shuffle.
 *
 * <p>A holder that answers may still be slow to deliver. It is judged by how long it leaves reducers with nothing to do.
 */
public final class Stalls {
    /** Whoever knows where pieces are, and can have them made again. */
    public interface Client {
        /** Where the pieces of each shuffled input are now. */
        default ShuffleInputs shuffled() {
            return ShuffleInputs.NOTHING;
        }

        /** The holders of these pieces are slow, or else {@code lost}. */
        default void unserved(List<Long> pieces, boolean lost) {}

        /** Someone waits for a piece that is no longer among the {@link #shuffled}. */
        default void outdated() {}

        /** Someone waits for these pieces, which are being made again as far as the {@link #shuffled} say. */
        default void awaited(List<Long> pieces) {}

        default long queryAgeNanos() {
            return 0;
        }
    }

    private static final Logger LOG = LoggerFactory.getLogger(Stalls.class);
    private static final long LEAST_STARVATION = 10 * MILLISECOND;

    /** Redoing all that one node of eight has done takes a seventh of the query's age. This much is waited first. */
    private static final int AGE_PER_STARVATION = 24;

    /** Some holder is always the last to answer. One that starves reducers for less than this part of the time is forgiven. */
    private static final int TIME_PER_FORGIVEN = 16;

    /** In a busy cluster all holders starve reducers in turn, so each one's lag excuses the others. Only one with about this many times its share of the blame is left with any. */
    private static final int TIMES_FAIR_BLAME = 3;

    private static final long PING_INTERVAL = 20 * MILLISECOND;

    private record Starvation(long nanos, long at) {}

    private final NodeHealth health;

    private final Tempo tempo;
    private final QueryId query;
    private final boolean hedging;
    private final Client client;
    private final Set<Integer> beingAsked = new HashSet<>();
    private final Set<Integer> answered = new HashSet<>();
    private final Map<Integer, Starvation> starvations = new HashMap<>();
    private long firstSilenceAt = Long.MAX_VALUE;
    private boolean stopped;

    public Stalls(JobRegistry jobRegistry, QueryId query, boolean hedging, Client client) {
        this.query = query;
        this.health = jobRegistry.health();
        this.tempo = health.tempo();

        this.hedging = hedging;
        this.client = client;
    }

    /** Returns whether the reducer may be blameless. */
    public boolean report(List<Long> pieces, boolean gone) {
        Set<Long> unknown = new HashSet<>(pieces);
        List<TaskOutput.Location> late = pieces(piece -> unknown.remove(piece.id()));
        if (!unknown.isEmpty()) {
            client.outdated();
        }
        client.awaited(late.stream()
                .filter(TaskOutput.Location::beingRemade)
                .map(TaskOutput.Location::id)
                .toList());
        unserved(
                late.stream()
                        .filter(piece -> gone || health.isDown(piece.node()))
                        .toList(),
                true,
                gone ? "gone" : "down");
        late.stream().filter(piece -> !gone && !health.isDown(piece.node())).forEach(piece -> ask(piece.node()));
        return gone || late.stream().anyMatch(piece -> piece.beingRemade() || !answered.contains(piece.node()));
    }

    /** Does not wait for holders that are already known to be slow, if one of them has any of the late pieces. */
    void giveUpIfThrottled(List<Long> late) {
        Set<Integer> slow = hedging ? health.throttledFor(client.queryAgeNanos()) : Set.of();
        List<TaskOutput.Location> theirs = slow.isEmpty() ? List.of() : pieces(piece -> slow.contains(piece.node()));
        if (theirs.stream().anyMatch(piece -> late.contains(piece.id()))) {
            unserved(theirs, false, "throttled");
        }
    }

    /** The average reducer has stood idle this much longer for want of the holder's rows. */
    void starved(int holder, long nanos) {
        health.pingUnlessWithin(holder, PING_INTERVAL);
        if (health.isStandingStill(holder)) {
            // Silence is judged by ask, with more patience.
            return;
        }
        long now = client.queryAgeNanos();
        Map<Integer, Long> bytes = bytesByHolder();
        // The less that it holds, the less it costs to give it up.
        double timesFairShare = bytes.getOrDefault(holder, 0L)
                / bytes.values().stream().mapToLong(each -> each).average().orElse(1);
        double patience = LEAST_STARVATION + 2 * tempo.slackNanos() + timesFairShare * now / AGE_PER_STARVATION;
        long excuse = nanos * TIMES_FAIR_BLAME / Math.max(2 * TIMES_FAIR_BLAME, bytes.size());
        starvations.replaceAll((other, its) -> other == holder ? its : new Starvation(its.nanos() - excuse, its.at()));
        Starvation before = starvations.getOrDefault(holder, new Starvation(0, now));
        long total = Math.max(0, before.nanos() - (now - before.at()) / TIME_PER_FORGIVEN) + nanos;
        starvations.put(holder, new Starvation(total, now));
        if (hedging
                && total > Math.max(patience, health.excusedNanos(now) / 2)
                && isWorthRemaking(holder, total, (long) patience)) {
            starvations.remove(holder);
            unserved(pieces(piece -> piece.node() == holder), false, "starving reducers");
        }
    }

    public void stop() {
        stopped = true;
    }

    private Map<Integer, Long> bytesByHolder() {
        return client.shuffled()
                .all()
                .collect(Collectors.groupingBy(
                        TaskOutput.Location::node, Collectors.summingLong(TaskOutput.Location::bytes)));
    }

    private void ask(int holder) {
        if (!beingAsked.add(holder)) {
            return;
        }
        // Patience grows with the trouble, or a lossy network would have remade pieces remade without end.
        long now = client.queryAgeNanos();
        long excused = Math.max(now / 16, health.excusedNanos(now));
        long usual = tempo.holderPatienceNanos() + Math.max(excused / 8, excused - health.watchedSilence(holder));
        long longest = SECOND + health.loads().extraPatience();
        long patience = hedging ? Math.min(usual + Math.max(0, now - firstSilenceAt), longest) : longest;
        health.challenge(holder, patience, query, prompt -> {
            beingAsked.remove(holder);
            if (prompt) {
                answered.add(holder);
            } else if (!stopped && !isYetToBeAsked(holder) && isWorthRemaking(holder, patience, 0)) {
                answered.remove(holder);
                firstSilenceAt = Math.min(firstSilenceAt, now);
                unserved(pieces(piece -> piece.node() == holder), !hedging, "silent");
            }
        });
    }

    /** The question may still be waiting for a connection. */
    private boolean isYetToBeAsked(int holder) {
        return health.isBeingDialled(holder) && health.silence(holder) < health.silenceOfTheDead(holder);
    }

    /** Its pieces would be made again all over the cluster, so there is no idle helper. Reducers go on complaining if it is refused. */
    private boolean isWorthRemaking(int holder, long lateNanos, long usualNanos) {
        int pieces = pieces(piece -> piece.node() == holder).size();
        return health.hedgeBudget()
                .trySpend(
                        new HedgeBudget.Suspect(holder, pieces, health.silence(holder), lateNanos, usualNanos),
                        () -> false);
    }

    private void unserved(List<TaskOutput.Location> pieces, boolean lost, String why) {
        if (!pieces.isEmpty() && !stopped) {
            if (!pieces.stream().allMatch(TaskOutput.Location::beingRemade))
                LOG.debug(
                        "{} pieces on node {} are given up: {}",
                        pieces.size(),
                        pieces.getFirst().node(),
                        why);
            client.unserved(pieces.stream().map(TaskOutput.Location::id).toList(), lost);
        }
    }

    private List<TaskOutput.Location> pieces(Predicate<TaskOutput.Location> wanted) {
        return client.shuffled().all().filter(wanted).toList();
    }
}
