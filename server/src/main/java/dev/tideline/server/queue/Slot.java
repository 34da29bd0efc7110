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
import java.util.function.BooleanSupplier;

/** One query's place in the {@link QueryQueue}, and then its seat. */
public final class Slot {
    private static final long LONG_NANOS = Duration.ofSeconds(2).toNanos();
    private static final int LOOKS_UNTIL_RESTING = 2;

    final long query;
    final long user;
    private final BooleanSupplier waitsForClient;
    private final BooleanSupplier isStranded;
    private volatile CompletableFuture<Void> turn = new CompletableFuture<>();
    private volatile long waitingSinceNanos = System.nanoTime();
    private volatile long waitedNanos;

    // Guarded by the queue.
    QuerySize size;
    private long sinceMicros = ChronoUnit.MICROS.between(Instant.EPOCH, Instant.now());
    private long admittedNanos;
    private int idleLooks;
    private int poolPercent;
    private Duration longestExpected = Duration.ZERO;

    /**
     * @param waitsForClient whether the query has rows, or its end, that the client has not taken
     * @param isStranded whether it only waits for a partition that is out of reach. Nobody then waits for its memory.
     */
    public Slot(long query, long user, QuerySize size, BooleanSupplier waitsForClient, BooleanSupplier isStranded) {
        this.isStranded = isStranded;
        this.query = query;
        this.user = user;
        this.size = size;
        this.waitsForClient = waitsForClient;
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
        return Duration.ofNanos(isWaiting() ? waitedNanos + System.nanoTime() - waitingSinceNanos : waitedNanos);
    }

    CompletableFuture<Void> turn() {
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
            waitingSinceNanos = System.nanoTime();
            turn = new CompletableFuture<>();
        }
    }

    void decide(boolean admitted) {
        admittedNanos = System.nanoTime();
        waitedNanos += admittedNanos - waitingSinceNanos;
        if (admitted) {
            turn.complete(null);
        } else {
            turn.completeExceptionally(new SqlException(
                    SqlState.RESOURCE_LIMIT,
                    "Too many of your queries are waiting. Try again later, or have an admin raise queued_queries."));
        }
    }

    void look() {
        idleLooks = waitsForClient.getAsBoolean() ? Math.min(idleLooks + 1, LOOKS_UNTIL_RESTING) : 0;
    }

    /** A query that its client holds up has no seat. It goes on without asking again, so cursors cannot deadlock. */
    boolean counts() {
        return !turn.isCompletedExceptionally() && idleLooks < LOOKS_UNTIL_RESTING;
    }

    boolean isLong() {
        return !isWaiting() && System.nanoTime() - admittedNanos > LONG_NANOS;
    }

    Claim claim(int node) {
        Claim.State state =
                isWaiting() ? Claim.State.WAITING : isLong() ? Claim.State.RUNNING_LONG : Claim.State.RUNNING;
        boolean isOverdue = isLong()
                && longestExpected.compareTo(Duration.ofNanos(System.nanoTime() - admittedNanos - LONG_NANOS)) < 0;
        return new Claim(
                node, query, user, sinceMicros, state, isOverdue || isStranded.getAsBoolean() ? 0 : poolPercent);
    }
}
