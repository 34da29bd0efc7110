package dev.tideline.dataflow.gateway;

import dev.tideline.columns.Batch;
import java.util.List;
import java.util.function.BiConsumer;

/**
 * Spares a deep, narrow stretch of {@link Rounds} a round for every hop. The gateway takes the latest rows and follows
 * them itself, without knowing what the workers have found. It hands back the rows that it has followed, which a round
 * adds to the found set and no step need see, and then those that it has not, from which the rounds go on.
 *
 * <p>A burst that strays into what was found before only wastes its bounded work. Lives on the control thread.
 */
public final class RunAhead {
    /** The gateway's copy of the step. Called on the strand. */
    public interface Hops {
        /** Follows about this many rows at most, and gives those that it followed and those that it only derived. */
        void follow(long mostRows, BiConsumer<List<Batch>, List<Batch>> whenDone);
    }

    private enum Phase {
        IN_ROUNDS,
        DUE,
        FETCHING,
        FOLLOWING,
        ADDING_FOLLOWED
    }

    /** Most recursions begin and end with a few narrow rounds. The first also takes in the last of the edges. */
    private static final int AFTER_NARROW_ROUNDS = 8;

    /** The more has been found, the more shards a round has, and the more it reads if they have no indexes. */
    private static final int FOUND_PER_NARROW_ROW = 64;

    /** A burst costs about three rounds. */
    private static final int LEAST_HOPS = 16;

    private static final int REST_TIMES_BURST = 3;

    private static final int BYTES_PER_ROW = 64;

    private final Query query;
    private final Stage latestRows;
    private final Hops hops;
    private final GatewayRows rows;
    private Shuffle found;
    private List<Stage> step;
    private Runnable advance;
    private Phase phase = Phase.IN_ROUNDS;
    private List<Batch> unfollowed;
    private long followedRows;
    private long foundBeforeBurst;
    private long mostRows;
    private long width;
    private int narrowRounds;

    private long quickestRoundNanos = Long.MAX_VALUE;

    /** The query's age when the latest round ended. */
    private long roundEndedAt;

    /** No burst starts before the query is this old. */
    private long restUntil;

    /** @param latestRows brings the found rows to the hops */
    public RunAhead(Query query, Stage latestRows, Hops hops) {
        this.query = query;
        this.latestRows = latestRows;
        this.hops = hops;
        this.rows = GatewayRows.scatteredOnce(query);
        this.mostRows = leastBurst();
    }

    /** What it hands back. */
    public GatewayRows rows() {
        return rows;
    }

    void attach(Shuffle foundRows, List<Stage> circle, Runnable advanceRounds) {
        found = foundRows;
        advance = advanceRounds;
        step = circle.subList(0, circle.size() - 1).stream()
                .filter(stage -> stage.sides().anyMatch(side -> side == found))
                .toList();
        latestRows.driveBy(advanceRounds);
    }

    boolean isBusy() {
        return latestRows.isRunning() || phase == Phase.FOLLOWING;
    }

    /** Call only once the seed and the edges are complete. */
    void roundEnded(long newRows) {
        if (phase == Phase.ADDING_FOLLOWED) {
            handOverUnfollowed();
            return;
        }
        long narrow =
                Math.clamp(found.rows() / FOUND_PER_NARROW_ROW, query.sizes().leastReducerRows(), leastBurst());
        narrowRounds = newRows > 0 && newRows < narrow ? narrowRounds + 1 : 0;
        width = newRows;
        quickestRoundNanos =
                narrowRounds > 1 ? Math.min(quickestRoundNanos, query.ageNanos() - roundEndedAt) : Long.MAX_VALUE;
        roundEndedAt = query.ageNanos();
        phase = narrowRounds > AFTER_NARROW_ROUNDS && roundEndedAt >= restUntil ? Phase.DUE : Phase.IN_ROUNDS;
    }

    /** Call while no stage runs. Returns whether the rounds must wait. */
    boolean proceed() {
        switch (phase) {
            case IN_ROUNDS -> latestRows.skip();
            case DUE -> {
                phase = Phase.FETCHING;
                step.forEach(Stage::skip);
                latestRows.launch();
                advance.run();
            }
            case FETCHING -> {
                phase = Phase.FOLLOWING;
                long most = Math.max(mostRows, LEAST_HOPS * width);
                query.later(() -> hops.follow(most, (followed, rest) -> query.decide(() -> handOver(followed, rest))));
            }
            case FOLLOWING, ADDING_FOLLOWED -> {}
        }
        return phase == Phase.FETCHING || phase == Phase.FOLLOWING;
    }

    private void handOver(List<Batch> followed, List<Batch> rest) {
        phase = Phase.ADDING_FOLLOWED;
        unfollowed = rest;
        followedRows = followed.stream().mapToLong(Batch::size).sum();
        foundBeforeBurst = found.rows();
        rows.add(followed);
        if (followedRows == 0) {
            handOverUnfollowed();
        }
        advance.run();
    }

    /**
     * A burst that found mostly new rows, and faster than rounds did, is followed at once by a longer one. One whose hops
     * scan many edges can be slower, and then the rounds have several times as long to themselves.
     */
    private void handOverUnfollowed() {
        phase = Phase.IN_ROUNDS;
        step.forEach(Stage::skip);
        rows.add(unfollowed);
        unfollowed = null;
        long newRows = found.rows() - foundBeforeBurst;
        long nanos = query.ageNanos() - roundEndedAt;
        boolean wasSlower = nanos > (double) newRows / width * quickestRoundNanos;
        boolean paid = 2 * newRows >= followedRows && !wasSlower;
        restUntil = query.ageNanos() + (wasSlower ? REST_TIMES_BURST * nanos : 0);
        long longest = Math.max(leastBurst(), query.sizes().memory().mostGatewayBytes() / BYTES_PER_ROW);
        mostRows = paid ? Math.min(2 * mostRows, longest) : leastBurst();
        narrowRounds = paid ? AFTER_NARROW_ROUNDS : 0;
    }

    private long leastBurst() {
        return 4 * query.sizes().leastReducerRows();
    }
}
