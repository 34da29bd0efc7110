package dev.tideline.sql;

import dev.tideline.columns.SqlException;
import dev.tideline.columns.SqlState;
import dev.tideline.columns.table.Privilege;
import dev.tideline.sql.syntax.TableNames;
import dev.tideline.sql.syntax.Token;
import dev.tideline.sql.syntax.Tokens;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** Parses the statements about schemas and privileges. */
final class GrantStatements {
    private GrantStatements() {}

    static Statement createSchema(Tokens tokens) {
        boolean ifNotExists = tokens.accept("if", "not", "exists");
        Optional<String> name = tokens.sees("authorization") ? Optional.empty() : Optional.of(tokens.name());
        String owner = tokens.accept("authorization") ? user(tokens) : ObjectStatement.CURRENT_USER;
        tokens.refuse("%s inside CREATE SCHEMA", "create", "grant");
        return new Statement.ChangeObjects(new ObjectStatement.CreateSchema(name.orElse(owner), ifNotExists, owner));
    }

    static Statement dropSchema(Tokens tokens) {
        boolean ifExists = tokens.accept("if", "exists");
        return new Statement.ChangeObjects(new ObjectStatement.DropSchema(
                tokens.separated(tokens::name), ifExists, TableStatements.cascades(tokens)));
    }

    static Statement reassignOwned(Tokens tokens) {
        List<String> from = users(tokens);
        tokens.expect("to");
        return new Statement.ChangeObjects(new ObjectStatement.ReassignOwned(from, user(tokens)));
    }

    /** Whether a GRANT or a REVOKE comes next that is of privileges, and not of roles. */
    static boolean areOfPrivileges(Tokens tokens) {
        for (int ahead = 1; ; ahead++) {
            Token token = tokens.peek(ahead);
            if (token.is("on") || token.is("to") || token.is("from") || token.kind() == Token.Kind.END) {
                return token.is("on");
            }
        }
    }

    static Statement grant(Tokens tokens, boolean granted) {
        return grant(tokens, granted, () -> {
            if (tokens.accept("all", "tables", "in", "schema")) {
                return new ObjectStatement.PresentRelations(tokens.separated(tokens::name));
            }
            if (!tokens.peek(1).is("to")
                    && !tokens.peek(1).is("from")
                    && tokens.peek(1).isName()
                    && !tokens.accept("table")) {
                if (!tokens.accept("schema")) {
                    throw tokens.peek().notSupported("A privilege on anything but tables, views and schemas");
                }
                return new ObjectStatement.Schemas(tokens.separated(tokens::name));
            }
            return new ObjectStatement.Relations(tokens.separated(() -> TableNames.of(tokens.dottedName())));
        });
    }

    static Statement alterDefaultPrivileges(Tokens tokens) {
        List<String> creators = tokens.accept("for", "role") || tokens.accept("for", "user")
                ? users(tokens)
                : List.of(ObjectStatement.CURRENT_USER);
        if (!tokens.accept("in", "schema")) {
            throw SqlException.notSupported("ALTER DEFAULT PRIVILEGES without IN SCHEMA");
        }
        List<String> schemas = tokens.separated(tokens::name);
        boolean granted = tokens.accept("grant");
        if (!granted) {
            tokens.expect("revoke");
        }
        return grant(tokens, granted, () -> {
            if (!tokens.accept("tables")) {
                throw tokens.peek().notSupported("A default privilege on anything but tables");
            }
            return new ObjectStatement.FutureRelations(schemas, creators);
        });
    }

    static String user(Tokens tokens) {
        if (tokens.accept("session_user")) {
            return ObjectStatement.SESSION_USER;
        }
        boolean isSelf = tokens.accept("current_user") || tokens.accept("current_role");
        return isSelf ? ObjectStatement.CURRENT_USER : tokens.name();
    }

    private static Statement grant(Tokens tokens, boolean granted, Supplier<ObjectStatement.Objects> objects) {
        tokens.refuse("%s", "grant option for");
        boolean all = tokens.accept("all", "privileges") || tokens.accept("all");
        List<Privilege> listed = new ArrayList<>();
        List<ObjectStatement.OnColumn> onColumns = new ArrayList<>();
        if (all) {
            tokens.list(tokens::name)
                    .forEach(column -> Stream.of(Privilege.values())
                            .filter(Privilege::isForColumns)
                            .forEach(privilege -> onColumns.add(new ObjectStatement.OnColumn(privilege, column))));
            all = onColumns.isEmpty();
        } else {
            do {
                privilege(tokens, listed, onColumns);
            } while (tokens.accept(","));
        }
        tokens.expect("on");
        if (onColumns.isEmpty() && tokens.sees("location") && tokens.peek(2).is(granted ? "to" : "from")) {
            tokens.next();
            String name = tokens.name();
            tokens.next();
            return new Statement.ChangeLocations(new LocationStatement.Grant(
                    all ? List.of(Privilege.SELECT, Privilege.INSERT) : listed, name, users(tokens), granted));
        }
        if (tokens.sees("connection") && tokens.peek(2).is(granted ? "to" : "from")) {
            if (!onColumns.isEmpty() || !(all || listed.equals(List.of(Privilege.USAGE)))) {
                throw new SqlException(SqlState.INVALID_GRANT, "the only privilege on a connection is USAGE");
            }
            tokens.next();
            String name = tokens.name();
            tokens.next();
            return new Statement.ChangeConnections(new ConnectionStatement.Grant(name, users(tokens), granted));
        }
        ObjectStatement.Objects on = objects.get();
        if (!onColumns.isEmpty()
                && !(on instanceof ObjectStatement.Relations || on instanceof ObjectStatement.PresentRelations)) {
            throw new SqlException(SqlState.INVALID_GRANT, "column privileges are only valid for relations");
        }
        tokens.expect(granted ? "to" : "from");
        List<String> grantees = users(tokens);
        tokens.refuse("%s", "with grant option", "granted by");
        if (!granted) {
            // Only owners grant, so no grant depends on another.
            TableStatements.cascades(tokens);
        }
        List<Privilege> privileges = all
                ? Stream.of(Privilege.values())
                        .filter(privilege -> privilege.isForSchemas() == (on instanceof ObjectStatement.Schemas))
                        .toList()
                : listed;
        for (String role : List.of("reader", "writer")) {
            if (granted && grantees.equals(List.of(DumpedClauses.REVOKE_FROM + role))) {
                return new Statement.ChangeObjects(
                        new ObjectStatement.Grant(privileges, onColumns, on, List.of(role), false));
            }
        }
        return new Statement.ChangeObjects(new ObjectStatement.Grant(privileges, onColumns, on, grantees, granted));
    }

    private static void privilege(Tokens tokens, List<Privilege> whole, List<ObjectStatement.OnColumn> onColumns) {
        tokens.refuse(
                "The privilege %s", "references", "trigger", "connect", "temporary", "temp", "execute", "maintain");
        Privilege privilege = tokens.acceptOneOf(Privilege.values())
                .orElseThrow(() -> tokens.peek().syntaxError());
        List<String> columns = tokens.list(tokens::name);
        if (columns.isEmpty()) {
            whole.add(privilege);
        } else if (!privilege.isForColumns()) {
            throw new SqlException(SqlState.INVALID_GRANT, "invalid privilege type %s for column".formatted(privilege));
        }
        columns.forEach(column -> onColumns.add(new ObjectStatement.OnColumn(privilege, column)));
    }

    private static List<String> users(Tokens tokens) {
        return tokens.separated(() -> {
            tokens.accept("group");
            return user(tokens);
        });
    }
}
