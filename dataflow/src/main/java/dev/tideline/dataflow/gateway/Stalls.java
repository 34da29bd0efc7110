package dev.tideline.dataflow.gateway;

import static dev.tideline.dataflow.host.Durations.MILLISECOND;
import static dev.tideline.dataflow.host.Durations.SECOND;

import dev.tideline.dataflow.protocol.Message;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * Answers reducers that are waiting for a piece. The fault may be the reducer's own, so the gateway asks
 * the holder itself before it has anything made again. Otherwise one deaf reducer would redo the whole shuffle.
 */
final class Stalls {
    private static final long HEDGE_AFTER = 5 * MILLISECOND;
    private static final long RESEND_LIST_AFTER = 100 * MILLISECOND;

    private final Query query;
    private final Supplier<Stream<Holding>> holdings;
    private final Runnable sendNewList;
    private final Runnable reroute = this::reroute;
    private final Set<Integer> beingAsked = new HashSet<>();
    private final Set<Integer> answered = new HashSet<>();
    private long firstStallAt = Long.MAX_VALUE;
    private long reroutedAt;
    private boolean reroutePending;

    Stalls(Query query, Supplier<Stream<Holding>> holdings, Runnable sendNewList) {
        this.query = query;
        this.holdings = holdings;
        this.sendNewList = sendNewList;
    }

    /** Returns whether the reducer may be blameless. */
    boolean report(Message.Stalled stall) {
        Set<Long> ids = Set.copyOf(stall.pieces());
        List<Holding> late = holdings.get()
                .filter(holding -> ids.contains(holding.held().id()))
                .toList();
        if (late.size() < ids.size() && query.ageNanos() - reroutedAt > RESEND_LIST_AFTER) {
            reroute();
        }
        for (Holding holding : late) {
            if (stall.gone() || query.suspicion().isDown(holding.held().node())) {
                holding.remake(true, reroute);
            } else {
                ask(holding.held().node());
            }
        }
        return stall.gone()
                || late.stream()
                        .anyMatch(holding -> !answered.contains(holding.held().node()));
    }

    private void ask(int holder) {
        if (!beingAsked.add(holder)) {
            return;
        }
        boolean hedging = query.options().hedging();
        // Patience grows with the trouble, or a lossy network would have remade pieces remade without end.
        firstStallAt = Math.min(firstStallAt, query.ageNanos());
        query.suspicion()
                .challenge(
                        holder,
                        hedging
                                ? Math.min(HEDGE_AFTER + firstStallAt / 8 + query.ageNanos() - firstStallAt, SECOND)
                                : SECOND,
                        prompt -> query.decide(() -> {
                            beingAsked.remove(holder);
                            if (prompt) {
                                answered.add(holder);
                                return;
                            }
                            answered.remove(holder);
                            holdings.get()
                                    .filter(holding -> holding.held().node() == holder)
                                    .toList()
                                    .forEach(holding -> holding.remake(!hedging, reroute));
                        }));
    }

    /** The list is long and goes to every reducer, so changes that come close together share one. */
    private void reroute() {
        if (reroutePending) {
            return;
        }
        reroutePending = true;
        long gap = Math.min(query.ageNanos() / 8, RESEND_LIST_AFTER);
        query.host()
                .controlAfter(
                        Math.max(0, reroutedAt + gap - query.ageNanos()),
                        () -> query.decide(() -> {
                            reroutePending = false;
                            reroutedAt = query.ageNanos();
                            sendNewList.run();
                        }));
    }
}
