package dev.tideline.server.queue;

import dev.tideline.columns.wire.Ignorable;

/**
 * A large query, as its gateway describes it to the admission controllers.
 *
 * @param sinceMicros when it arrived, by its gateway's clock. A wrong clock changes only the order among equals
 * @param poolPercent how much of each node's pool it is expected to hold, which may be more than all; zero if that does not count
 */
record Claim(
        int node,
        long query,
        long user,
        long sinceMicros,
        Claim.State state,
        @Ignorable int poolPercent) {
    enum State {
        WAITING,
        RUNNING,
        RUNNING_LONG
    }

    Claim started() {
        return new Claim(node, query, user, sinceMicros, State.RUNNING, poolPercent);
    }
}
