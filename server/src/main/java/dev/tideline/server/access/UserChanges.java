package dev.tideline.server.access;

import dev.tideline.catalog.state.Command;
import dev.tideline.catalog.state.CompanyDirectory;
import dev.tideline.catalog.state.ErasureBound;
import dev.tideline.catalog.state.Limit;
import dev.tideline.catalog.state.Profile;
import dev.tideline.catalog.state.User.Role;
import dev.tideline.catalog.state.Users;
import dev.tideline.columns.SqlException;
import dev.tideline.columns.SqlState;
import dev.tideline.columns.Type;
import dev.tideline.columns.Zone;
import dev.tideline.columns.text.ValueText;
import dev.tideline.sql.ObjectStatement;
import dev.tideline.sql.Statement.AboutUsers;
import dev.tideline.sql.Statement.AboutUsers.Password;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** Runs the statements about users, once their rights have been checked. A password goes no further than here: the catalog gets a {@link Verifier}. */
public final class UserChanges {
    private static final int LONGEST_NAME = 63;
    private static final String LONGEST_STATEMENT = "max_statement_timeout";

    private final Consumer<List<Command>> transaction;

    public UserChanges(Consumer<List<Command>> transaction) {
        this.transaction = transaction;
    }

    public void create(AboutUsers.Create create, Zone zone) {
        String name = usableName(create.name());
        submit(Stream.of(
                        Stream.of(new Users.Create(name, verifier(create.password()), roles(create.roles()))),
                        changes(name, create.attributes(), create.password(), zone),
                        joining(List.of(name), create.roles(), true),
                        joining(create.members(), List.of(name), true))
                .flatMap(changes -> changes));
    }

    /** For a new user. */
    static String usableName(String name) {
        changeable(name);
        if (role(name).isPresent()) {
            throw new SqlException(SqlState.DUPLICATE_OBJECT, "role \"" + name + "\" already exists");
        }
        if (name.equals("public") || name.equals("none")) {
            throw new SqlException(SqlState.RESERVED_NAME, "role name \"" + name + "\" is reserved");
        }
        if (name.isEmpty() || name.length() > LONGEST_NAME || name.contains(":")) {
            throw new SqlException(SqlState.INVALID_PARAMETER, "A user's name has 1 to 63 characters, and no colon.");
        }
        return name;
    }

    public void setPassword(AboutUsers.SetPassword change, Account by) {
        String name = named(change.name().orElse(by.name()), by);
        submit(new Users.SetPassword(changeable(name), verifier(change.password())));
    }

    public void alter(AboutUsers.Alter alter, Account by, Zone zone) {
        String name = changeable(named(alter.name().orElse(by.name()), by));
        submit(Stream.concat(
                changes(name, alter.attributes(), alter.password().flatMap(AboutUsers.SetPassword::password), zone),
                alter.password().stream().map(change -> new Users.SetPassword(name, verifier(change.password())))));
    }

    private static Stream<Users.Change> changes(
            String name, AboutUsers.Attributes given, Optional<Password> password, Zone zone) {
        if (given.equals(AboutUsers.Attributes.NONE)) {
            return Stream.empty();
        }
        if (given.connectionLimit().orElse(0) < -1) {
            throw new SqlException(
                    SqlState.INVALID_PARAMETER,
                    "invalid connection limit: " + given.connectionLimit().get());
        }
        Optional<Long> end = given.validUntil().map(text -> (Long) ValueText.parse(Type.TIMESTAMPTZ, text, zone));
        List<Users.Change> changes = new ArrayList<>();
        if (given.mayLogIn().isPresent()
                || end.isPresent()
                || given.bypassesPolicies().isPresent()) {
            changes.add(new Users.SetProfile(name, given.mayLogIn(), end, given.bypassesPolicies()));
        }
        given.connectionLimit()
                .ifPresent(most -> changes.add(limit(
                        Limit.Kind.CONNECTIONS,
                        Optional.of(name),
                        Optional.of(most).filter(_ -> most >= 0))));
        given.origin().ifPresent(origin -> {
            if (origin.isDirectory() && password.isPresent()) {
                throw new SqlException(SqlState.SYNTAX_ERROR, "A user from the directory can have no password here.");
            }
            Profile.DirectoryEntry entry = origin.group()
                    .<Profile.DirectoryEntry>map(group -> new Profile.Group(DirectoryOptions.distinguishedName(group)))
                    .orElse(new Profile.Person("", false));
            changes.add(new Users.Link(name, Optional.of(entry).filter(_ -> origin.isDirectory())));
        });
        return changes.stream();
    }

    public void setDefault(AboutUsers.SetDefault change, Account by, SettingChecks checks) {
        Optional<String> user = change.user().map(name -> named(name, by));
        if (isLimit(change)) {
            Optional<Integer> millis = change.value().map(value ->
                    (int) Math.ceilDiv(checks.duration(LONGEST_STATEMENT, value).toNanos(), 1_000_000));
            submit(limit(Limit.Kind.MAX_STATEMENT_TIMEOUT, user, millis));
            return;
        }
        Optional<String> setting = change.setting().map(checks::name);
        submit(new Users.SetDefault(
                user.orElse("public"),
                setting,
                change.value().map(value -> checks.value(setting.orElseThrow(), value)),
                isOwn(change, by)));
    }

    /** Whether it is one that anyone may make for themselves. */
    public static boolean isOwn(AboutUsers.SetDefault change, Account by) {
        return !isLimit(change)
                && change.user()
                        .filter(name -> named(name, by).equals(by.name()))
                        .isPresent();
    }

    private static boolean isLimit(AboutUsers.SetDefault change) {
        return change.setting().filter(LONGEST_STATEMENT::equals).isPresent();
    }

    public static String named(String name, Account by) {
        return switch (name) {
            case ObjectStatement.CURRENT_USER -> by.name();
            case ObjectStatement.SESSION_USER -> by.login().name();
            default -> name;
        };
    }

    /** It is tried first, so that a mistake shows now and not at someone's login. */
    public void setDirectory(AboutUsers.SetDirectory change, Optional<CompanyDirectory> old) {
        if (change.isNew() == old.isPresent()) {
            throw change.isNew()
                    ? new SqlException(SqlState.DUPLICATE_OBJECT, "There is a directory already. Use ALTER DIRECTORY.")
                    : noDirectory();
        }
        CompanyDirectory directory = DirectoryOptions.applied(change.options(), old);
        LdapDirectory.check(directory);
        submit(new Users.SetDirectory(Optional.of(directory)));
    }

    public void dropDirectory(AboutUsers.DropDirectory drop, Optional<CompanyDirectory> old) {
        if (old.isEmpty() && !drop.ifExists()) {
            throw noDirectory();
        }
        submit(new Users.SetDirectory(Optional.empty()));
    }

    private static SqlException noDirectory() {
        return new SqlException(SqlState.UNDEFINED_OBJECT, "There is no directory. CREATE DIRECTORY makes one.");
    }

    private static Users.Change limit(Limit.Kind kind, Optional<String> name, Optional<Integer> value) {
        return name.flatMap(UserChanges::role)
                .<Users.Change>map(role -> new Users.SetRoleLimit(kind, role, value))
                .orElseGet(() -> new Users.SetLimit(kind, name.map(UserChanges::changeable), value));
    }

    public void drop(AboutUsers.Drop drop) {
        drop.names().forEach(UserChanges::changeable);
        submit(new Users.Drop(drop.names(), drop.ifExists()));
    }

    public void grant(AboutUsers.Grant grant) {
        grant.names().forEach(UserChanges::changeable);
        List<Role> roles = roles(grant.roles());
        submit(Stream.concat(
                roles.isEmpty() ? Stream.empty() : Stream.of(new Users.Grant(grant.names(), roles, grant.granted())),
                joining(grant.names(), grant.roles(), grant.granted())));
    }

    public void setLimit(AboutUsers.SetLimit change, Account by) {
        Limit.Kind kind = Limit.Kind.valueOf(change.limit().toUpperCase(Locale.ROOT));
        if (kind == Limit.Kind.ERASE_WITHIN
                && change.value().orElse(kind.initial) < ErasureBound.SHORTEST.toSeconds()) {
            throw new SqlException(
                    SqlState.INVALID_PARAMETER,
                    "erase_within must be at least '%d seconds'.".formatted(ErasureBound.SHORTEST.toSeconds()));
        }
        if (kind == Limit.Kind.QUEUED_QUERIES
                && change.user().flatMap(UserChanges::role).isPresent()) {
            throw SqlException.notSupported("queued_queries for a role");
        }
        if ((kind == Limit.Kind.SEATS || kind == Limit.Kind.RUNNING_QUERIES)
                && change.value().orElse(1) < 1) {
            throw new SqlException(SqlState.INVALID_PARAMETER, change.limit() + " must be at least 1.");
        }
        submit(limit(kind, change.user().map(name -> named(name, by)), change.value()));
    }

    private void submit(Users.Change change) {
        submit(Stream.of(change));
    }

    private void submit(Stream<? extends Users.Change> changes) {
        transaction.accept(changes.<Command>map(Command.ChangeUsers::new).toList());
    }

    /** Any role that is not built in is a group. */
    private static Stream<Users.Change> joining(List<String> members, List<String> roles, boolean granted) {
        List<String> groups = roles.stream()
                .filter(name -> role(name).isEmpty())
                .map(UserChanges::changeable)
                .toList();
        return groups.isEmpty() || members.isEmpty()
                ? Stream.empty()
                : Stream.of(new Users.Join(members, groups, granted));
    }

    private static String changeable(String name) {
        if (name.equals(Account.BUILT_IN.name())) {
            throw new SqlException(
                    SqlState.NO_PRIVILEGE,
                    "User tideline is built in. It is always an admin, with the password that its node was started with.");
        }
        return name;
    }

    private static Optional<String> verifier(Optional<Password> password) {
        return password.map(given -> Verifier.of(given.text()).encode());
    }

    private static List<Role> roles(List<String> names) {
        return names.stream().flatMap(name -> role(name).stream()).toList();
    }

    private static Optional<Role> role(String name) {
        return Stream.of(Role.values())
                .filter(role -> role.name().toLowerCase(Locale.ROOT).equals(name))
                .findFirst();
    }
}
