package dev.tideline.sql;

import dev.tideline.columns.SqlException;
import dev.tideline.columns.SqlState;
import dev.tideline.sql.Statement.AboutUsers;
import dev.tideline.sql.Statement.AboutUsers.Password;
import dev.tideline.sql.syntax.Token;
import dev.tideline.sql.syntax.Tokens;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** Parses {@link AboutUsers}s. */
final class UserStatements {
    private static final String OPTIONS =
            "[PASSWORD 'text' | NULL] [[NO]LOGIN] [VALID UNTIL 'time'] [CONNECTION LIMIT N] [[NO]BYPASSRLS] [[NOT] FROM DIRECTORY ['group']]";

    private static final List<String> PERIODS = List.of("erase_within", "keep_history", "resume_within", "keep_audit");

    private final Tokens tokens;

    private UserStatements(Tokens tokens) {
        this.tokens = tokens;
    }

    /** Consumes nothing unless the statement is one of these. */
    static Optional<AboutUsers> read(Tokens tokens) {
        return Optional.ofNullable(new UserStatements(tokens).statement());
    }

    private AboutUsers statement() {
        if (tokens.accept("alter", "group")) {
            List<String> group = List.of(tokens.name());
            boolean joins = tokens.accept("add");
            if (!joins) {
                tokens.expect("drop");
            }
            tokens.expect("user");
            return new AboutUsers.Grant(group, names(), joins);
        }
        if (accept("create")) {
            return discreetly("CREATE USER name " + OPTIONS + " [IN ROLE role, ...] [USER member, ...]", this::create);
        }
        for (String period : PERIODS) {
            if (tokens.accept("alter", "system", "set", period)) {
                return CorrectionStatements.setPeriod(period, tokens);
            }
        }
        if (tokens.sees("alter", "system", "reset")
                && (tokens.peek(3).is("seats") || PERIODS.stream().anyMatch(tokens.peek(3)::is))) {
            tokens.expect("alter", "system", "reset");
            return new AboutUsers.SetLimit(tokens.name(), Optional.empty(), Optional.empty());
        }
        if (tokens.accept("alter", "system", "set", "seats")) {
            return limit("seats", Optional.empty());
        }
        if (tokens.accept("alter", "system") || tokens.acceptNames("alter", "database", "tideline")) {
            return setting(Optional.empty())
                    .orElseThrow(() ->
                            tokens.peek().notSupported("Anything but SET or RESET for the system or the database"));
        }
        boolean isNew = tokens.accept("create", "directory");
        if (isNew || tokens.accept("alter", "directory")) {
            return discreetly(
                    "CREATE | ALTER DIRECTORY OPTIONS (name 'value', ...), where a name is one of "
                            + String.join(", ", AboutUsers.SetDirectory.OPTIONS),
                    () -> directory(isNew));
        }
        if (tokens.accept("drop", "directory")) {
            return new AboutUsers.DropDirectory(tokens.accept("if", "exists"));
        }
        if (Stream.of("user", "role").anyMatch(kind -> tokens.sees("alter", kind))
                && (tokens.peek(3).is("set")
                        || tokens.peek(3).is("reset")
                        || tokens.peek(3).is("in"))) {
            accept("alter");
            Optional<String> user = tokens.accept("all") ? Optional.empty() : Optional.of(GrantStatements.user(tokens));
            tokens.acceptNames("in", "database", "tideline");
            return setting(user).orElseThrow(() -> tokens.peek().syntaxError());
        }
        if (accept("alter")) {
            return discreetly("ALTER USER name " + OPTIONS + ", or SET name = value, or RESET name", this::alter);
        }
        if (accept("drop")) {
            boolean ifExists = tokens.accept("if", "exists");
            return new AboutUsers.Drop(names(), ifExists);
        }
        if (tokens.accept("cancel", "query")) {
            int query = tokens.integer();
            tokens.expect("on", "node");
            return new AboutUsers.CancelQuery(query, tokens.integer());
        }
        if ((tokens.sees("grant") || tokens.sees("revoke")) && GrantStatements.areOfPrivileges(tokens)) {
            return null;
        }
        return tokens.accept("grant") ? grant("to", true) : tokens.accept("revoke") ? grant("from", false) : null;
    }

    private boolean accept(String verb) {
        return tokens.accept(verb, "user") || tokens.accept(verb, "role") || tokens.accept(verb, "group");
    }

    /** An ordinary syntax error quotes a token, which here might be the password. */
    private AboutUsers discreetly(String form, Supplier<AboutUsers> parser) {
        try {
            AboutUsers statement = parser.get();
            if (tokens.atEnd()) {
                return statement;
            }
        } catch (SqlException _) {
            // Reported below.
        }
        boolean isPostgres = Stream.of(
                        "superuser",
                        "nosuperuser",
                        "createdb",
                        "nocreatedb",
                        "createrole",
                        "nocreaterole",
                        "inherit",
                        "noinherit",
                        "replication",
                        "rename",
                        "set")
                .anyMatch(tokens::sees);
        throw new SqlException(isPostgres ? SqlState.NOT_SUPPORTED : SqlState.SYNTAX_ERROR, "The form is: " + form);
    }

    private AboutUsers create() {
        String name = tokens.name();
        tokens.accept("with");
        List<String> roles = List.of();
        List<String> members = List.of();
        Options options = new Options();
        while (true) {
            if (tokens.accept("in", "role") || tokens.accept("in", "group")) {
                options.once("in role");
                roles = names();
            } else if (tokens.accept("user") || tokens.accept("role")) {
                options.once("user");
                members = names();
            } else if (!options.read()) {
                return new AboutUsers.Create(name, options.password, roles, members, options.attributes());
            }
        }
    }

    private AboutUsers alter() {
        Optional<String> name =
                Optional.of(GrantStatements.user(tokens)).filter(user -> !user.equals(ObjectStatement.CURRENT_USER));

        tokens.accept("with");
        Options options = new Options();
        if (!options.read()) {
            throw tokens.peek().syntaxError();
        }
        while (options.read()) {
            // Each is noted as it is read.
        }
        AboutUsers.SetPassword password = new AboutUsers.SetPassword(name, options.password);
        return options.attributes().equals(AboutUsers.Attributes.NONE) && options.givesPassword
                ? password
                : new AboutUsers.Alter(
                        name, options.attributes(), Optional.of(password).filter(_ -> options.givesPassword));
    }

    /** What CREATE USER and ALTER USER both take. */
    private final class Options {
        private final Set<String> given = new HashSet<>();
        private boolean givesPassword;
        private Optional<Password> password = Optional.empty();
        private Optional<Boolean> mayLogIn = Optional.empty();
        private Optional<String> validUntil = Optional.empty();
        private Optional<Boolean> bypassesPolicies = Optional.empty();
        private Optional<Integer> connectionLimit = Optional.empty();
        private Optional<AboutUsers.Origin> origin = Optional.empty();

        /** A second would silently take the place of the first. */
        void once(String option) {
            if (!given.add(option)) {
                throw tokens.peek().syntaxError();
            }
        }

        /** Returns whether one came next. */
        boolean read() {
            if (tokens.sees("password") || tokens.sees("encrypted")) {
                once("password");
                password = password();
                givesPassword = true;
            } else if (tokens.sees("login") || tokens.sees("nologin")) {
                once("login");
                mayLogIn = Optional.of(tokens.next().is("login"));
            } else if (tokens.sees("bypassrls") || tokens.sees("nobypassrls")) {
                once("bypassrls");
                bypassesPolicies = Optional.of(tokens.next().is("bypassrls"));
            } else if (tokens.accept("valid", "until")) {
                once("valid until");
                validUntil = Optional.of(tokens.string());
            } else if (tokens.accept("from", "directory")) {
                once("directory");
                origin = Optional.of(new AboutUsers.Origin(
                        true,
                        tokens.peek().kind() == Token.Kind.STRING ? Optional.of(tokens.string()) : Optional.empty()));
            } else if (tokens.accept("not", "from", "directory")) {
                once("directory");
                origin = Optional.of(new AboutUsers.Origin(false, Optional.empty()));
            } else if (tokens.accept("connection", "limit")) {
                once("connection limit");
                connectionLimit = Optional.of(tokens.accept("-") ? -tokens.integer() : tokens.integer());
            } else {
                return false;
            }
            return true;
        }

        AboutUsers.Attributes attributes() {
            return new AboutUsers.Attributes(mayLogIn, validUntil, bypassesPolicies, connectionLimit, origin);
        }
    }

    /** Empty unless a SET or a RESET comes next. */
    private Optional<AboutUsers> setting(Optional<String> user) {
        for (String limit : List.of("running_queries", "queued_queries")) {
            if (tokens.accept("set", limit)) {
                return Optional.of(limit(limit, user));
            }
            if (tokens.accept("reset", limit)) {
                return Optional.of(new AboutUsers.SetLimit(limit, user, Optional.empty()));
            }
        }
        if (tokens.accept("reset", "all")) {
            return Optional.of(new AboutUsers.SetDefault(user, Optional.empty(), Optional.empty()));
        }
        Statement given = tokens.accept("set")
                ? SessionStatements.set(tokens)
                : tokens.accept("reset") ? SessionStatements.reset(tokens) : new Statement.Empty();
        return switch (given) {
            case Statement.SetSetting set
            when !set.local() ->
                Optional.of(new AboutUsers.SetDefault(user, Optional.of(set.name()), Optional.of(set.value())));
            case Statement.ResetSetting reset
            when !reset.local() ->
                Optional.of(new AboutUsers.SetDefault(user, Optional.of(reset.name()), Optional.empty()));
            default -> Optional.empty();
        };
    }

    private AboutUsers directory(boolean isNew) {
        tokens.expect("options");
        Map<String, String> values = new HashMap<>();
        for (Map.Entry<String, String> option : tokens.list(() -> Map.entry(tokens.name(), tokens.string()))) {
            if (!AboutUsers.SetDirectory.OPTIONS.contains(option.getKey())
                    || values.put(option.getKey(), option.getValue()) != null) {
                throw tokens.peek().syntaxError();
            }
        }
        return new AboutUsers.SetDirectory(isNew, Map.copyOf(values));
    }

    private AboutUsers limit(String limit, Optional<String> user) {
        if (!tokens.accept("to")) {
            tokens.expect("=");
        }
        return new AboutUsers.SetLimit(
                limit, user, tokens.accept("default") ? Optional.empty() : Optional.of(tokens.integer()));
    }

    private Optional<Password> password() {
        tokens.accept("encrypted");
        tokens.expect("password");
        return tokens.accept("null") ? Optional.empty() : Optional.of(new Password(tokens.string()));
    }

    private AboutUsers grant(String preposition, boolean granted) {
        List<String> roles = names();
        tokens.expect(preposition);
        List<String> names = names();
        tokens.refuse("%s", "with admin option", "granted by");
        return new AboutUsers.Grant(roles, names, granted);
    }

    private List<String> names() {
        List<String> names = new ArrayList<>();
        do {
            names.add(tokens.name());
        } while (tokens.accept(","));
        return names;
    }
}
