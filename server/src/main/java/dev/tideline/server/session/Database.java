package dev.tideline.server.session;

import dev.tideline.server.access.Backends;
import dev.tideline.catalog.state.Outcome;
import dev.tideline.server.access.Account;
import dev.tideline.storage.WriteSet;
import java.time.Instant;

/** The cluster, as a session sees it. Thread-safe. */
public interface Database {
    /** The session on whose behalf a statement runs. */
    record Caller(Account account, Settings settings, Interruption interruption, Client client) {
        /** Call when a statement has written rows, whatever becomes of them. Its transaction is then a try at the load id. */
        public void wroteRows() {
            settings.loadId().countAsTry();
        }

        /** Commits under the session's load id, if it has one. */
        public Outcome commit(WriteSet changes) {
            Outcome outcome = settings.loadId().commit(changes, account.id());
            if (outcome instanceof Outcome.Saved saved && saved.repeat()) {
                client.notice("These rows are already saved under this load id, so this transaction changed nothing.");
            }
            return outcome;
        }
    }

    /**
     * Costs nothing until the transaction reads or writes.
     *
     * @param now what now() gives in it
     */
    Transaction begin(Instant now);

    Backends backends();
}
