package dev.tideline.dataflow.gateway;

import static dev.tideline.dataflow.host.Durations.MILLISECOND;

import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** Has the pieces that one job's reducers cannot get made again, and tells them where those are now. */
final class Recomputation {
    private static final long RESEND_LIST_AFTER = 100 * MILLISECOND;

    private final Query query;
    private final Supplier<Stream<MapOutput>> holdings;
    private final Runnable sendNewList;
    private final Runnable reroute = this::reroute;
    private long reroutedAt;
    private boolean reroutePending;

    Recomputation(Query query, Supplier<Stream<MapOutput>> holdings, Runnable sendNewList) {
        this.query = query;
        this.holdings = holdings;
        this.sendNewList = sendNewList;
    }

    void remake(List<Long> pieces, boolean lost) {
        Set<Long> ids = Set.copyOf(pieces);
        List<MapOutput> late = holdings.get()
                .filter(holding -> ids.contains(holding.held().id()))
                .toList();
        if (late.size() < ids.size()) {
            resendList();
        }
        late.forEach(holding -> holding.remake(lost, reroute));
    }

    /** Someone waits for a piece that has been replaced, so the news of that may have been lost. */
    void resendList() {
        if (query.ageNanos() - reroutedAt > RESEND_LIST_AFTER) {
            reroute();
        }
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
