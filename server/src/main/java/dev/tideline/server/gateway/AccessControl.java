package dev.tideline.server.gateway;

import dev.tideline.catalog.state.User.Role;
import dev.tideline.server.access.UserChanges;
import dev.tideline.server.session.Database.Caller;
import dev.tideline.server.session.Request;
import dev.tideline.server.session.Rows;
import dev.tideline.server.session.Signature;
import dev.tideline.server.session.Transaction;
import dev.tideline.sql.Statement;
import dev.tideline.sql.Statement.AboutUsers;
import java.io.IOException;
import java.util.function.BooleanSupplier;

/** Stands before a transaction, and lets through only what the caller's roles allow. */
record AccessControl(Transaction transaction) implements Transaction {
    @Override
    public Signature describe(Request request, Caller caller) {
        checkReader(caller);
        Signature shape = transaction.describe(request, caller);
        checkReader(caller);
        return shape;
    }

    /**
     * Planning takes a snapshot, which brings any REVOKE with it. So checking again costs no round trip. Under
     * REPEATABLE READ, a REVOKE is heeded as soon as this node has heard of it.
     */
    @Override
    public Rows read(Request request, Caller caller) {
        checkReader(caller);
        Rows rows = transaction.read(request, caller);
        try {
            checkReader(caller);
            return rows;
        } catch (RuntimeException refusal) {
            rows.close();
            throw refusal;
        }
    }

    /** Who may change a user depends on whom it is, so {@link UserChanges} decides that. */
    @Override
    public String write(Request request, BooleanSupplier alone, Caller caller) throws IOException {
        if (!(request.statement() instanceof AboutUsers)) {
            require(needed(request.statement()), caller);
        }
        return transaction.write(request, alone, caller);
    }

    @Override
    public void setLoadId(String loadId) {
        transaction.setLoadId(loadId);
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

    /** A statement that is not listed is for admins, so forgetting one here opens nothing. */
    private static Role needed(Statement statement) {
        return switch (statement) {
            case Statement.Insert _,
                    Statement.CopyFrom _,
                    Statement.CopyBatches _,
                    Statement.CreateTable _,
                    Statement.CreateTableAs _,
                    Statement.DropTable _,
                    Statement.CreateView _,
                    Statement.DropView _,
                    Statement.CreateAggregate _,
                    Statement.DropAggregate _ -> Role.WRITER;
            default -> Role.ADMIN;
        };
    }

    private static void checkReader(Caller caller) {
        if (!caller.account().has(Role.READER)) {
            // This node may not have heard of a GRANT yet.
            require(Role.READER, caller);
        }
    }

    private static void require(Role role, Caller caller) {
        caller.interruption().whileWatching(() -> {
            caller.account().require(role);
            return role;
        });
    }
}
