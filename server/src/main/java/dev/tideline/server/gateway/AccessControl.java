package dev.tideline.server.gateway;

import dev.tideline.catalog.state.CatalogLock;
import dev.tideline.catalog.state.Rights;
import dev.tideline.catalog.state.User.Role;
import dev.tideline.server.access.Account;
import dev.tideline.server.access.UserChanges;
import dev.tideline.server.session.Database.Caller;
import dev.tideline.server.session.Request;
import dev.tideline.server.session.Rows;
import dev.tideline.server.session.Signature;
import dev.tideline.server.session.Transaction;
import dev.tideline.sql.Statement;
import dev.tideline.sql.Statement.AboutUsers;
import java.io.IOException;
import java.util.Optional;
import java.util.function.BooleanSupplier;

/**
 * Stands before a transaction, and lets through only what the caller's roles allow. That is the first of three checks.
 * The same {@link Rights} are asked of any snapshot that a statement takes, and by the catalog when a write commits.
 */
final class AccessControl implements Transaction {
    private final Transaction transaction;

    AccessControl(Transaction transaction) {
        this.transaction = transaction;
    }

    static Rights toRead(Caller caller) {
        return caller.account().rights(Optional.of(Role.READER));
    }

    /** Anyone may change their own password and defaults, but not those of a role which they have set. */
    static Rights toWrite(Statement statement, Caller caller) {
        Account account = caller.account();
        boolean isOwn = caller.settings().role().isEmpty()
                && switch (statement) {
                    case AboutUsers.SetPassword change ->
                        UserChanges.named(change.name().orElse(account.name()), account)
                                .equals(account.name());
                    case AboutUsers.SetDefault change -> UserChanges.isOwn(change, account);
                    default -> false;
                };
        return account.rights(isOwn ? Optional.empty() : Optional.of(needed((Statement.Change) statement)));
    }

    @Override
    public Signature describe(Request request, Caller caller) {
        checkReader(caller);
        return transaction.describe(request, caller);
    }

    @Override
    public Rows read(Request request, Caller caller) {
        if (request.statement() instanceof Statement.Operate) {
            require(caller.account().rights(Optional.of(Role.ADMIN)), caller);
        }
        checkReader(caller);
        return transaction.read(request, caller);
    }

    @Override
    public String write(Request request, BooleanSupplier alone, Caller caller) throws IOException {
        require(toWrite(request.statement(), caller), caller);
        return transaction.write(request, alone, caller);
    }

    @Override
    public void checkRows(BooleanSupplier isDue) {
        transaction.checkRows(isDue);
    }

    @Override
    public long tableToLock(String name, CatalogLock.Mode mode, Caller caller) {
        checkReader(caller);
        return transaction.tableToLock(name, mode, caller);
    }

    @Override
    public long heldBytes() {
        return transaction.heldBytes();
    }

    @Override
    public boolean hasUnsavedChanges() {
        return transaction.hasUnsavedChanges();
    }

    @Override
    public Runnable savepoint() {
        return transaction.savepoint();
    }

    @Override
    public void commit(Caller caller) {
        transaction.commit(caller);
    }

    @Override
    public void close() {
        transaction.close();
    }

    private static Role needed(Statement.Change statement) {
        return switch (statement) {
            case Statement.CreateAggregate _, Statement.DropAggregate _ -> Role.WRITER;
            // Owners and privileges decide the rest.
            case Statement.WritesRows _, Statement.Defines _, Statement.CopyToLocation _ -> Role.READER;
            case AboutUsers.CancelQuery _ -> Role.READER;
            case Statement.Administers _ -> Role.ADMIN;
        };
    }

    /**
     * This node's copy will do, since planning takes a snapshot, which brings any REVOKE with it. But the copy may not
     * have heard of a GRANT yet, and under REPEATABLE READ the snapshot may be an old one.
     */
    private static void checkReader(Caller caller) {
        if (caller.settings().repeatableRead() || !caller.account().has(Role.READER)) {
            require(toRead(caller), caller);
        }
    }

    private static void require(Rights rights, Caller caller) {
        caller.interruption().whileWatching(() -> {
            caller.account().require(rights);
            return rights;
        });
    }
}
