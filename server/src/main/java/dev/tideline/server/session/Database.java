package dev.tideline.server.session;

import dev.tideline.server.access.Account;
import java.io.IOException;
import java.util.Optional;

/** The cluster, as a session sees it. Each call is a transaction of its own. Thread-safe. */
public interface Database {
    /** The session on whose behalf a statement runs. */
    record Caller(Account account, Settings settings, Interruption interruption, Client client) {}

    /** Of a query, an EXPLAIN or an INSERT. */
    Signature describe(Request request, Caller caller);

    /** Starts a query or an EXPLAIN. */
    Rows read(Request request, Caller caller);

    /** Runs CREATE, DROP, INSERT or COPY FROM, and returns the command tag once it is saved. */
    String write(Request request, Optional<String> loadId, Caller caller) throws IOException;
}
