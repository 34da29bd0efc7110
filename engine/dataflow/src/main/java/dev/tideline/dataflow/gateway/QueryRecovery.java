package dev.tideline.dataflow.gateway;

import dev.tideline.columns.CrowdedOutException;
import dev.tideline.columns.FullHeapException;
import dev.tideline.columns.Heap;
import dev.tideline.columns.SqlException;
import dev.tideline.columns.SqlState;
import dev.tideline.columns.spill.SpillLostException;
import dev.tideline.dataflow.host.Durations;
import java.util.HashSet;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Consumer;

/** What a query tries before it fails: starting over, another plan, or giving the rows that it can still prove. */
public final class QueryRecovery {
    /** So often a query starts over if it is stopped for a full heap that may be others' doing. */
    private static final int MOST_EXCUSES = 8;

    /** Long enough for every stage to lose patience with a late input. */
    private static final long LAST_WAIT = Durations.SECOND;

    /** Once a partition has missed its deadline, a recursion or a wide union may go on proving rows from the others for only so long. */
    static final long LONGEST_POSTPONEMENT = 5 * Durations.SECOND;

    /** Of the passes that take turns, and have yet to read what is in reach. Control thread only. */
    final Set<Turn> firstTurns = new HashSet<>();

    private final Query query;
    private final Queue<Runnable> fallbacks = new ConcurrentLinkedQueue<>();
    private final Queue<Runnable> afterValueError = new ConcurrentLinkedQueue<>();
    private Consumer<RuntimeException> recovery = _ -> {};
    private Runnable lastRows = () -> {};

    QueryRecovery(Query query) {
        this.query = query;
    }

    /** Call while wiring. If some node finds no room for the query, this may start it over before it fails. */
    public void ifOutOfRoom(Runnable fallback) {
        fallbacks.add(fallback);
    }

    /**
     * Call while wiring. If the gateway loses what it spilled, or other queries leave it no room, this runs on the strand,
     * and may start the query over.
     */
    public void ifSetBack(Consumer<RuntimeException> recovery) {
        this.recovery = recovery;
    }

    /** Call while wiring. If a value raises an error, such as an overflow, this may start the query over before it fails. */
    public void ifValueFails(Runnable fallback) {
        afterValueError.add(fallback);
    }

    /** Call while wiring. This runs on the strand before the query fails for an unreachable partition, and may give rows. */
    public void beforeGivingUp(Runnable giveRows) {
        lastRows = giveRows;
    }

    /** On the strand: lets go of everything, and tries again after a pause. Returns only if too many rows have left for that. */
    void startOverIfPossible() {
        recovery.accept(new CrowdedOutException());
    }

    /** Call on the control thread, as soon as a job has failed. */
    void jobFailed(SqlException error) {
        if (error.state() == SqlState.UNREACHABLE) {
            query.results().deadline.missed();
        }
    }

    /** Fails once the pieces already accepted have given their rows. */
    void fail(SqlException error) {
        fail(error, query.nanos() + LONGEST_POSTPONEMENT);
    }

    private void fail(SqlException error, long latest) {
        if ((query.hasRounds() || !firstTurns.isEmpty()) && error.state() == SqlState.UNREACHABLE) {
            if (query.isCongested()) {
                query.progressed();
            }
            if (query.quietNanos() < LAST_WAIT && query.nanos() < latest) {
                query.host().controlAfter(Patience.WATCH_INTERVAL, () -> query.decide(() -> fail(error, latest)));
                return;
            }
        }
        query.later(() -> {
            if (error.state() == SqlState.UNREACHABLE) {
                lastRows.run();
            }
            throw error;
        });
    }

    void recoverOrFail(Throwable thrown) {
        Throwable failure = thrown instanceof OutOfMemoryError tooLarge ? Heap.survive(tooLarge) : thrown;
        try {
            if (failure instanceof FullHeapException
                    && query.budget().hasCompany()
                    && query.results().excuses.incrementAndGet() <= MOST_EXCUSES) {
                startOverIfPossible();
            }
            if (failure instanceof SpillLostException || failure instanceof CrowdedOutException) {
                recovery.accept((RuntimeException) failure);
            } else if (failure instanceof SqlException error
                    && error.state() == SqlState.RESOURCE_LIMIT
                    && !error.isCausedByValues()) {
                fallbacks.forEach(Runnable::run);
            } else if (failure instanceof SqlException error && error.isCausedByValues()) {
                afterValueError.forEach(Runnable::run);
            }
            query.failNow(failure);
        } catch (RuntimeException instead) {
            query.failNow(instead);
        }
    }
}
