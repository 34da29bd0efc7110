package dev.tideline.catalog.state;

/**
 * A limit on queries that an admin has set.
 *
 * @param user a user's id, or {@link #EVERYONE}
 */
public record Limit(Kind kind, long user, int value) {
    public static final long EVERYONE = -1;

    public enum Kind {
        /** Large queries that run at once in the whole cluster. */
        SEATS(16),
        /** Those of one user. */
        RUNNING_QUERIES(Integer.MAX_VALUE),
        /** The queries of one user that may wait. */
        QUEUED_QUERIES(1000);

        public final int initial;

        Kind(int initial) {
            this.initial = initial;
        }
    }
}
