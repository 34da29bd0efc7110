package dev.tideline.server.session;

import dev.tideline.server.access.Account;
import java.time.Instant;

/** The cluster, as a session sees it. Thread-safe. */
public interface Database {
    /** The session on whose behalf a statement runs. */
    record Caller(Account account, Settings settings, Interruption interruption, Client client) {}

    /**
     * Costs nothing until the transaction reads or writes.
     *
     * @param now what now() gives in it
     */
    Transaction begin(Instant now);
}
