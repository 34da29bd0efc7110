package dev.tideline.dataflow.execution;

import dev.tideline.dataflow.gateway.Patience;
import dev.tideline.dataflow.gateway.Query;
import dev.tideline.dataflow.host.Durations;
import dev.tideline.operators.Operator;
import java.util.TreeMap;

/**
 * Keeps the gateway's steps streaming once they have spilled. Such a step must read its disk again to find the rows that
 * are certain, so it does that only when the query stands still or has run for long, and before it gives a partition up.
 * Lives on the strand.
 */
final class CatchUps {
    private static final long WATCH_INTERVAL = 25 * Durations.MILLISECOND;

    /** After catching up there is a rest, so that it takes at most one part in so many of the strand's time. */
    private static final int PARTS_OF_TIME = 5;

    private final Query query;
    private final Runnable whenCaughtUp;
    private final Patience patience;

    private final TreeMap<Long, Operator> behind = new TreeMap<>();

    private boolean isDue;
    private long restsUntil;

    CatchUps(Query query, Runnable whenCaughtUp) {
        this.query = query;
        this.whenCaughtUp = whenCaughtUp;
        this.patience = new Patience(query);
        query.recovery().beforeGivingUp(this::flush);
    }

    /** @param rank lower than those of the operators that feed it */
    void add(long rank, Operator operator) {
        behind.put(rank, operator);
        if (!isDue) {
            isDue = true;
            awaitTurn(restsUntil);
        }
    }

    private void awaitTurn(long notBefore) {
        query.decideAfter(WATCH_INTERVAL, () -> {
            if (query.ageNanos() >= notBefore && patience.hasRunOut()) {
                query.later(this::catchUp);
            } else {
                awaitTurn(notBefore);
            }
        });
    }

    private void catchUp() {
        long startedAt = query.ageNanos();
        flush();
        restsUntil = startedAt + PARTS_OF_TIME * (query.ageNanos() - startedAt);
        isDue = false;
        whenCaughtUp.run();
    }

    private void flush() {
        while (!behind.isEmpty()) {
            behind.pollLastEntry().getValue().flush();
        }
    }
}
