package dev.tideline.dataflow.gateway;

import static dev.tideline.dataflow.host.Durations.MILLISECOND;
import static dev.tideline.dataflow.host.Durations.SECOND;

import dev.tideline.dataflow.protocol.ShuffleInputs;
import dev.tideline.dataflow.protocol.TaskOutput;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Has the pieces that one job's reducers cannot get made again, and tells them where those are now. */
final class Recomputation {
    private static final long RESEND_LIST_AFTER = 100 * MILLISECOND;

    private static final long ANNOUNCE_AFTER = SECOND;
    private static final long NEVER = Long.MAX_VALUE;

    private record Listed(int place, MapOutput holding) {}

    private final Query query;
    private final Supplier<Stream<MapOutput>> holdings;
    private final Runnable sendNewList;
    private final Runnable reroute = this::reroute;
    private final List<MapOutput> awaited = new ArrayList<>();
    private final Set<Integer> warned = new HashSet<>();
    /** Where each piece is among the holdings, and the piece itself. Made at the first complaint, and again if it is outdated. */
    private final Map<Long, Listed> byId = new HashMap<>();

    private long listedAsOf = -1;
    private long reroutedAt;
    private long rerouteDueAt = NEVER;

    Recomputation(Query query, Supplier<Stream<MapOutput>> holdings, Runnable sendNewList) {
        this.query = query;
        this.holdings = holdings;
        this.sendNewList = sendNewList;
    }

    /**
     * Giving up a holder of a recursion's rows redoes its share of every round, so one lost message must not be enough.
     * Reducers go on complaining while they wait, and it takes a second verdict.
     */
    void remakeIfConfirmed(List<Long> pieces, boolean lost) {
        List<Integer> holders = find(Set.of(pieces.getFirst())).stream()
                .map(MapOutput::held)
                .map(TaskOutput.Held::node)
                .toList();
        if (holders.isEmpty() || query.health().isDown(holders.getFirst()) || !warned.add(holders.getFirst())) {
            remake(pieces, lost);
        }
    }

    void remake(List<Long> pieces, boolean lost) {
        Set<Long> ids = Set.copyOf(pieces);
        List<MapOutput> late = find(ids);
        if (late.size() < ids.size()) {
            resendList();
        }
        Set<Integer> givenUp = late.stream()
                .filter(holding -> !holding.isBeingRemade())
                .map(holding -> holding.held().node())
                .distinct()
                .filter(holder -> giveUp(holder, lost))
                .collect(Collectors.toSet());
        late.stream()
                .filter(holding -> holding.isBeingRemade()
                        || givenUp.contains(holding.held().node()))
                .filter(holding -> lost || !holding.isNotWorthMoving())
                .forEach(holding -> remake(holding, lost));
    }

    /** Does not wait for reducers to ask nodes that are known to be down, or that have failed the query already. */
    void remakeDoomed(ShuffleInputs needed) {
        doomed(needed).forEach(holding -> remake(holding, isLost(holding)));
    }

    /**
     * Likewise, but the job starts only once all that it needs is there. A recursion's rounds are made again one after
     * another, and the reducers of hundreds of them must not all be asking for their inputs meanwhile.
     */
    void remakeDoomedThen(ShuffleInputs needed, Runnable start) {
        List<MapOutput> doomed = doomed(needed);
        if (doomed.isEmpty()) {
            start.run();
            return;
        }
        AtomicInteger left = new AtomicInteger(doomed.size());
        Runnable oneLess = () -> {
            if (left.decrementAndGet() == 0) {
                query.decide(start);
            }
        };
        doomed.forEach(holding -> holding.remake(isLost(holding), oneLess));
    }

    private boolean giveUp(int holder, boolean lost) {
        if (lost) {
            query.failedHolders().add(holder);
        }
        return lost || query.failedHolders().addIfAffordable(holder);
    }

    private List<MapOutput> doomed(ShuffleInputs needed) {
        Set<Integer> throttled = query.health().throttledFor(query.ageNanos()).stream()
                .filter(node -> query.redoBudget().allows(node, query.ageNanos(), true))
                .collect(Collectors.toSet());
        Set<Integer> failed = query.failedHolders().nodes();
        Set<Long> doomed = needed.all()
                .filter(piece -> piece.beingRemade()
                        || query.health().isDown(piece.node())
                        || throttled.contains(piece.node())
                        || query.unfit().isCutOff(piece.node())
                        || failed.contains(piece.node()))
                .map(TaskOutput.Location::id)
                .collect(Collectors.toSet());
        return find(doomed).stream()
                .filter(holding -> isLost(holding) || !holding.isNotWorthMoving())
                .toList();
    }

    /** Those of the pieces that have not been replaced. */
    private List<MapOutput> find(Set<Long> ids) {
        if (listedAsOf != query.relocations() && !byId.keySet().containsAll(ids)) {
            listedAsOf = query.relocations();
            byId.clear();
            holdings.get().forEach(holding -> byId.put(holding.held().id(), new Listed(byId.size(), holding)));
        }
        return ids.stream()
                .map(byId::get)
                .filter(listed -> listed != null && listed.holding().isCurrent())
                .sorted(Comparator.comparingInt(Listed::place))
                .map(Listed::holding)
                .toList();
    }

    private boolean isLost(MapOutput holding) {
        return query.health().isDown(holding.held().node());
    }

    /** If it takes long the reducers are told, so that they keep what they have fetched and go on waiting. */
    private void remake(MapOutput holding, boolean lost) {
        if (holding.remake(lost, reroute)) {
            awaited.add(holding);
            query.decideAfter(ANNOUNCE_AFTER, () -> {
                if (holding.isBeingRemade()) {
                    reroute();
                }
            });
        }
    }

    /** Someone waits for a piece that has been replaced, so the news of that may have been lost. */
    void resendList() {
        if (query.ageNanos() - reroutedAt > RESEND_LIST_AFTER) {
            reroute();
        }
    }

    /**
     * The list is long and goes to every reducer, so changes that come close together share one. But after the last
     * change, reducers are waiting for nothing else.
     */
    private void reroute() {
        long gap = Math.min(query.ageNanos() / 8, RESEND_LIST_AFTER);
        awaited.removeIf(holding -> !holding.isBeingRemade());
        boolean isLast = awaited.isEmpty();
        long dueAt = Math.max(query.ageNanos(), reroutedAt + (isLast ? gap / 8 : gap));
        if (dueAt >= rerouteDueAt) {
            return;
        }
        rerouteDueAt = dueAt;
        query.host()
                .controlAfter(
                        Math.max(0, dueAt - query.ageNanos()),
                        () -> query.decide(() -> {
                            if (rerouteDueAt == dueAt) {
                                rerouteDueAt = NEVER;
                                reroutedAt = query.ageNanos();
                                sendNewList.run();
                            }
                        }));
    }
}
