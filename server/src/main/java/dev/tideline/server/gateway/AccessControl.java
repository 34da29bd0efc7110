package dev.tideline.server.gateway;

import dev.tideline.catalog.state.User.Role;
import dev.tideline.server.session.Database.Caller;
import dev.tideline.server.session.Request;
import dev.tideline.server.session.Rows;
import dev.tideline.server.session.Signature;
import dev.tideline.server.session.Transaction;
import dev.tideline.sql.Statement;
import dev.tideline.sql.Statement.AboutUsers;
import java.io.IOException;
import java.util.EnumSet;
import java.util.Set;
import java.util.function.BooleanSupplier;

/** Stands before a transaction, and lets through only what the caller's roles allow. */
final class AccessControl implements Transaction {
    private final Transaction transaction;

    /** Those that its writes needed. They are asked for again at the commit, which may come long after a REVOKE. */
    private final Set<Role> used = EnumSet.noneOf(Role.class);

    AccessControl(Transaction transaction) {
        this.transaction = transaction;
    }

    @Override
    public Signature describe(Request request, Caller caller) {
        checkReaderFirst(caller);
        Signature shape = transaction.describe(request, caller);
        checkReader(caller);
        return shape;
    }

    /** Planning takes a snapshot, which brings any REVOKE with it. So checking again costs no round trip. */
    @Override
    public Rows read(Request request, Caller caller) {
        checkReaderFirst(caller);
        Rows rows = transaction.read(request, caller);
        try {
            checkReader(caller);
            return rows;
        } catch (RuntimeException refusal) {
            rows.close();
            throw refusal;
        }
    }

    @Override
    public String write(Request request, BooleanSupplier alone, Caller caller) throws IOException {
        Statement statement = request.statement();
        boolean isOpenToAll = statement instanceof AboutUsers.CancelQuery
                || statement instanceof AboutUsers.SetPassword change
                        && change.name().map(caller.account().name()::equals).orElse(true);
        if (!isOpenToAll) {
            require(needed(statement), caller);
            used.add(needed(statement));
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
        if (hasUnsavedChanges()) {
            used.forEach(role -> require(role, caller));
        }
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

    /** Under REPEATABLE READ, planning takes no new snapshot. */
    private static void checkReaderFirst(Caller caller) {
        if (caller.settings().repeatableRead()) {
            require(Role.READER, caller);
        } else {
            checkReader(caller);
        }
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
