package dev.tideline.server.queue;

/**
 * A large query, as its gateway describes it to the admission controllers.
 *
 * @param sinceMicros when it arrived, by its gateway's clock. A wrong clock changes only the order among equals
 * @param poolPercent how much of each node's pool it is expected to hold, which may be more than all; zero if that does not count
 * @param costMicros the processor time that it is expected to take, or has taken if that is more
 * @param expectedMicros the estimate alone, by which one that waits can be compared with one that has long run
 */
record Claim(
        int node,
        long query,
        long user,
        long sinceMicros,
        Claim.State state,
        int poolPercent,
        long costMicros,
        long expectedMicros) {
    /** For one that has taken no more than was expected. */
    Claim(int node, long query, long user, long sinceMicros, State state, int poolPercent, long costMicros) {
        this(node, query, user, sinceMicros, state, poolPercent, costMicros, costMicros);
    }

    enum State {
        WAITING,
        RUNNING,
        RUNNING_LONG,

        /** It has started, and now only waits for nodes that its gateway cannot reach. */
        STRANDED
    }

    /** The time is part of it, since query numbers start again after a restart. */
    record Id(int node, long query, long sinceMicros) {}

    Id id() {
        return new Id(node, query, sinceMicros);
    }

    boolean isWaiting() {
        return state == State.WAITING;
    }

    Claim started() {
        return new Claim(node, query, user, sinceMicros, State.RUNNING, poolPercent, costMicros, expectedMicros);
    }
}
