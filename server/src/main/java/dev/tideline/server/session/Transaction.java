package dev.tideline.server.session;

import dev.tideline.catalog.state.CatalogLock;
import dev.tideline.columns.SqlException;
import dev.tideline.server.session.Database.Caller;
import java.io.IOException;
import java.util.function.BooleanSupplier;

/** Statements whose changes are saved together or not at all. Each sees the changes of those before it. */
public interface Transaction extends AutoCloseable {
    /** Of a query, an EXPLAIN or an INSERT. */
    Signature describe(Request request, Caller caller);

    /** Starts a query or an EXPLAIN. Its rows must be closed before the transaction is. */
    Rows read(Request request, Caller caller);

    /**
     * Runs a statement that changes something, and returns its command tag.
     *
     * @param alone whether the statement is all that the transaction writes, and nothing follows it. If so it is saved
     *     before this returns. It may wait for the client, so a COPY asks only once it has all its data.
     */
    String write(Request request, BooleanSupplier alone, Caller caller) throws IOException;

    /** Fails unless the caller may SET ROLE to this one. */
    default void checkRole(String role, Caller caller) {
        caller.interruption().whileWatching(() -> {
            caller.login().requireMayBe(role);
            return role;
        });
    }

    /**
     * The keys of a run of INSERTs are looked up together. This throws any error that those have coming, if the supplier says that it
     * is time. That is asked only if there is something to check.
     */
    default void checkRows(BooleanSupplier isDue) {}

    /** Runs a statement that its session carries out, but that reaches the catalog, as LOCK TABLE does. */
    default void run(Request request, Caller caller, Runnable statement) {
        statement.run();
    }

    /** The id of a table that the user may lock. */
    default long tableToLock(String name, CatalogLock.Mode mode, Caller caller) {
        throw SqlException.notSupported("LOCK TABLE here");
    }

    boolean hasUnsavedChanges();

    /** Roughly what it holds that is charged to nothing else. */
    default long heldBytes() {
        return 0;
    }

    /** Returns what undoes the changes made after now, as often as it is run. */
    Runnable savepoint();

    /** Returns once everything is saved. Fails with 40003 if it may be, and otherwise only if nothing is. */
    void commit(Caller caller);

    /** Abandons what is not committed. */
    @Override
    void close();
}
