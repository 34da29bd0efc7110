package dev.tideline.server.queue;

import dev.tideline.columns.SqlException;
import dev.tideline.columns.SqlState;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;

/** One query's place in the {@link QueryQueue}, and then its seat. */
public final class Slot {
    private static final long LONG_NANOS = Duration.ofSeconds(2).toNanos();
    private static final int LOOKS_UNTIL_RESTING = 2;

    final long query;
    final long user;
    final QuerySize size;
    private final long sinceMicros = ChronoUnit.MICROS.between(Instant.EPOCH, Instant.now());
    private final BooleanSupplier waitsForClient;
    private final CountDownLatch decided = new CountDownLatch(1);
    private boolean refused;
    private long admittedNanos;
    private int idleLooks;

    /** @param waitsForClient whether the query has rows, or its end, that the client has not taken */
    public Slot(long query, long user, QuerySize size, BooleanSupplier waitsForClient) {
        this.query = query;
        this.user = user;
        this.size = size;
        this.waitsForClient = waitsForClient;
    }

    /** Whether the query may start. Throws 53200 if it has been turned away. */
    public boolean await(Duration patience) {
        try {
            if (!decided.await(patience.toNanos(), TimeUnit.NANOSECONDS)) {
                return false;
            }
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
            throw new SqlException(SqlState.CANCELLED, "The query was cancelled.");
        }
        if (refused) {
            throw new SqlException(
                    SqlState.RESOURCE_LIMIT,
                    "Too many of your queries are waiting. Try again later, or have an admin raise queued_queries.");
        }
        return true;
    }

    public boolean isWaiting() {
        return decided.getCount() > 0;
    }

    void decide(boolean admitted) {
        refused = !admitted;
        admittedNanos = System.nanoTime();
        decided.countDown();
    }

    void look() {
        idleLooks = waitsForClient.getAsBoolean() ? Math.min(idleLooks + 1, LOOKS_UNTIL_RESTING) : 0;
    }

    /** A query that its client holds up has no seat. It goes on without asking again, so cursors cannot deadlock. */
    boolean counts() {
        return !refused && idleLooks < LOOKS_UNTIL_RESTING;
    }

    boolean isLong() {
        return !isWaiting() && System.nanoTime() - admittedNanos > LONG_NANOS;
    }

    Claim claim(int node) {
        Claim.State state =
                isWaiting() ? Claim.State.WAITING : isLong() ? Claim.State.RUNNING_LONG : Claim.State.RUNNING;
        return new Claim(node, query, user, sinceMicros, state);
    }
}
