package dev.tideline.server.queue;

/**
 * A large query, as its gateway describes it to the admission controllers.
 *
 * @param sinceMicros when it arrived, by its gateway's clock. A wrong clock changes only the order among equals
 */
record Claim(int node, long query, long user, long sinceMicros, Claim.State state) {
    enum State {
        WAITING,
        RUNNING,
        RUNNING_LONG
    }
}
