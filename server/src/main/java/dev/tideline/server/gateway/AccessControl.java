package dev.tideline.server.gateway;

import dev.tideline.catalog.Catalog;
import dev.tideline.catalog.state.User.Role;
import dev.tideline.server.access.Account;
import dev.tideline.server.access.UserChanges;
import dev.tideline.server.session.Database;
import dev.tideline.server.session.Database.Caller;
import dev.tideline.server.session.Request;
import dev.tideline.server.session.Rows;
import dev.tideline.server.session.Signature;
import dev.tideline.server.system.QueryLog;
import dev.tideline.sql.Statement;
import dev.tideline.sql.Statement.AboutUsers;
import java.io.IOException;
import java.util.Optional;

/** Stands before the {@link Gateway}, and lets through only what the caller's roles allow. */
public final class AccessControl implements Database {
    private final Database gateway;
    private final UserChanges users;
    private final QueryLog log;

    public AccessControl(Database gateway, Catalog catalog, QueryLog log) {
        this.gateway = gateway;
        this.users = new UserChanges(catalog);
        this.log = log;
    }

    @Override
    public Signature describe(Request request, Caller caller) {
        checkReader(caller);
        Signature shape = gateway.describe(request, caller);
        checkReader(caller);
        return shape;
    }

    /** Planning takes a snapshot, which brings any REVOKE with it. So checking again costs no round trip. */
    @Override
    public Rows read(Request request, Caller caller) {
        checkReader(caller);
        Rows rows = gateway.read(request, caller);
        try {
            checkReader(caller);
            return rows;
        } catch (RuntimeException refusal) {
            rows.close();
            throw refusal;
        }
    }

    @Override
    public String write(Request request, Optional<String> loadId, Caller caller) throws IOException {
        if (request.statement() instanceof AboutUsers statement) {
            return run(statement, caller.account());
        }
        require(needed(request.statement()), caller);
        return gateway.write(request, loadId, caller);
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

    private String run(AboutUsers statement, Account by) {
        return switch (statement) {
            case AboutUsers.Create create -> {
                users.create(create, by);
                yield "CREATE ROLE";
            }
            case AboutUsers.SetPassword change -> {
                users.setPassword(change, by);
                yield "ALTER ROLE";
            }
            case AboutUsers.Drop drop -> {
                users.drop(drop, by);
                yield "DROP ROLE";
            }
            case AboutUsers.Grant grant -> {
                users.grant(grant, by);
                yield grant.granted() ? "GRANT ROLE" : "REVOKE ROLE";
            }
            case AboutUsers.SetLimit change -> {
                users.setLimit(change, by);
                yield change.limit().equals("seats") ? "ALTER SYSTEM" : "ALTER ROLE";
            }
            case AboutUsers.CancelQuery(int query, int node) -> {
                by.require(Role.READER);
                log.cancel(node, query, by);
                yield "CANCEL QUERY";
            }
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
