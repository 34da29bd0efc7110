package dev.tideline.server.queue;

import dev.tideline.columns.SqlException;
import dev.tideline.columns.SqlState;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.LongSupplier;

/** One query's place in the {@link QueryQueue}, and then its seat. */
public final class Slot {
    /** What the queue asks of the query, from any thread. */
    public interface Occupant {
        /** Whether it has rows, or its end, that the client has not taken. */
        boolean waitsForClient();

        /** Whether it only waits for a partition that is out of reach. Nobody then waits for its memory, and no other gateway for its seat. */
        boolean isStranded();

        /** So far, on all nodes. */
        long processorNanos();
    }

    /** How long a query waits while no admission controller says a word. */
    static final Duration MAX_UNANSWERED = Duration.ofSeconds(30);

    /** A small query that has taken this much was not small. One that is merely held up, as on a slow gateway, takes no seat. */
    private static final long COSTLY_MICROS = 200_000;

    private static final long LONG_NANOS = Duration.ofSeconds(2).toNanos();
    private static final int LOOKS_UNTIL_RESTING = 2;
    private static final int REST_PER_LAG = 32;

    final long query;
    final long user;
    private final long expectedMicros;
    private final Occupant occupant;
    private final LongSupplier clock;
    private volatile CompletableFuture<Void> turn = new CompletableFuture<>();
    private volatile long waitingSinceNanos;
    private volatile long waitedNanos;

    // Guarded by the queue.
    QuerySize size;
    private long sinceMicros;
    private long usedMicros;
    private long admittedNanos;
    private long idleLooks;
    private boolean isResting;
    private int poolPercent;
    private Duration longestExpected = Duration.ZERO;

    public Slot(long query, long user, QueryCost cost, Occupant occupant) {
        this(query, user, cost, occupant, System::nanoTime, ChronoUnit.MICROS.between(Instant.EPOCH, Instant.now()));
    }

    Slot(long query, long user, QueryCost cost, Occupant occupant, LongSupplier clock, long sinceMicros) {
        this.query = query;
        this.user = user;
        this.size = cost.size();
        this.expectedMicros = cost.processorMicros();
        this.occupant = occupant;
        this.clock = clock;
        this.sinceMicros = sinceMicros;
        this.waitingSinceNanos = clock.getAsLong();
    }

    /** Whether the query may start. Throws 53200 if it has been turned away. */
    public boolean await(Duration patience) {
        try {
            turn.get(patience.toNanos(), TimeUnit.NANOSECONDS);
            return true;
        } catch (TimeoutException _) {
            return false;
        } catch (ExecutionException refusal) {
            throw (SqlException) refusal.getCause();
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
            throw new SqlException(SqlState.CANCELLED, "The query was cancelled.");
        }
    }

    public boolean isWaiting() {
        return !turn.isDone();
    }

    /** For a seat and for memory, so far. */
    public Duration waited() {
        return Duration.ofNanos(isWaiting() ? waitedNanos + clock.getAsLong() - waitingSinceNanos : waitedNanos);
    }

    /** Done once it may start, or has been turned away. */
    public CompletableFuture<Void> turn() {
        return turn;
    }

    /**
     * Gives up the seat and waits again, unless it has been admitted with as much memory already.
     *
     * @param longest if it runs for longer, the estimate was wrong, and others no longer wait for it
     */
    void need(int percent, Duration longest) {
        if (percent > poolPercent) {
            size = QuerySize.LARGE;
            poolPercent = percent;
            longestExpected = longest;
            // It keeps its place, but a late ruling on its last claim must not pass for one on this.
            sinceMicros++;
            waitingSinceNanos = clock.getAsLong();
            turn = new CompletableFuture<>();
        }
    }

    void decide(boolean admitted) {
        endWait();
        if (admitted) {
            turn.complete(null);
        } else {
            turn.completeExceptionally(new SqlException(
                    SqlState.RESOURCE_LIMIT,
                    "Too many of your queries are waiting. Try again later, or have an admin raise queued_queries."));
        }
    }

    void giveUpIfUnansweredFor(Duration silence) {
        if (size == QuerySize.LARGE && isWaiting() && silence.compareTo(MAX_UNANSWERED) > 0) {
            endWait();
            turn.completeExceptionally(
                    new SqlException(
                            SqlState.UNREACHABLE,
                            "This node cannot reach any of the voters that admit large queries. Try again through another node."));
        }
    }

    private void endWait() {
        admittedNanos = clock.getAsLong();
        waitedNanos += admittedNanos - waitingSinceNanos;
    }

    /** The processor time that it has taken since this was last called. */
    long takeUsedMicros() {
        long before = usedMicros;
        usedMicros = Math.max(before, occupant.processorNanos() / 1000);
        return usedMicros - before;
    }

    boolean isStranded() {
        return occupant.isStranded();
    }

    boolean needsSeat() {
        return size == QuerySize.LARGE || (isLong() && occupant.processorNanos() / 1000 > COSTLY_MICROS);
    }

    /** On a node that lags, rows may also wait because the session's thread has had no turn. */
    void look(long lagNanos) {
        idleLooks = occupant.waitsForClient() ? idleLooks + 1 : 0;
        long looksForLag = REST_PER_LAG * lagNanos / LocalQueue.LOOK_INTERVAL.toNanos();
        isResting = idleLooks >= (isResting ? 1 : LOOKS_UNTIL_RESTING + looksForLag);
    }

    /** A query that its client holds up has no seat. It goes on without asking again, so cursors cannot deadlock. */
    boolean counts() {
        return !turn.isCompletedExceptionally() && !isResting;
    }

    boolean isLong() {
        return !isWaiting() && clock.getAsLong() - admittedNanos > LONG_NANOS;
    }

    private Claim.State state() {
        if (isWaiting()) {
            return Claim.State.WAITING;
        }
        if (isStranded()) {
            return Claim.State.STRANDED;
        }
        return isLong() ? Claim.State.RUNNING_LONG : Claim.State.RUNNING;
    }

    Claim claim(int node) {
        boolean isOverdue = isLong()
                && longestExpected.compareTo(Duration.ofNanos(clock.getAsLong() - admittedNanos - LONG_NANOS)) < 0;
        return new Claim(
                node,
                query,
                user,
                sinceMicros,
                state(),
                isOverdue || isStranded() ? 0 : poolPercent,
                Math.max(expectedMicros, usedMicros),
                expectedMicros);
    }
}
