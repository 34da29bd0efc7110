package dev.tideline.server.access;

import dev.tideline.catalog.Catalog;
import dev.tideline.catalog.state.Grantees;
import dev.tideline.catalog.state.Rights;
import dev.tideline.catalog.state.User.Role;
import dev.tideline.catalog.state.Users;
import dev.tideline.columns.SqlException;
import dev.tideline.columns.SqlState;
import java.net.InetAddress;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * Whoever has logged in, or the role that they have set. Roles are looked up at each use, so a REVOKE or DROP USER reaches open
 * sessions.
 */
public final class Account {
    /** An admin who is in no catalog, so that the operator can get in whatever state that is in. This one can set no role. */
    public static final Account BUILT_IN = new Account(Grantees.BUILT_IN_NAME, Grantees.BUILT_IN, null);

    /** The id of a role that was set, and has been dropped. */
    private static final long NOBODY = Long.MIN_VALUE;

    private final String name;
    private final long id;
    private final Catalog catalog;
    private final Account login;
    private final String address;

    Account(String name, long id, Catalog catalog) {
        this(name, id, catalog, null, "");
    }

    private Account(String name, long id, Catalog catalog, Account login, String address) {
        this.address = address;
        this.name = name;
        this.id = id;
        this.catalog = catalog;
        this.login = login == null ? this : login;
    }

    /** One that has logged in on another node. */
    public static Account named(String name, long id, Catalog catalog) {
        return new Account(name, id, catalog);
    }

    /** After a SET ROLE. A client can bring any setting, so whether it may be that role is asked with each of its {@link #rights}. */
    public Account actingAs(String role) {
        if (role.equals(login.name)) {
            return login;
        }
        long found = Grantees.find(role, catalog.users())
                .or(() -> Grantees.find(role, catalog.readUsers()))
                .filter(grantee -> grantee != Grantees.PUBLIC)
                .orElse(NOBODY);
        return new Account(role, found, catalog, login, address);
    }

    Account from(InetAddress client) {
        return from(client.getHostAddress());
    }

    /** The same login, with its client's {@link #address}. */
    public Account from(String client) {
        return new Account(name, id, catalog, null, client);
    }

    /** Empty unless it logged in on this node, or this node writes for it. */
    public String address() {
        return address;
    }

    /** Whether it is the node itself, at its upkeep. */
    public boolean isUnattended() {
        return this == BUILT_IN;
    }

    /** For the SET ROLE itself. */
    public void requireMayBe(String role) {
        Account other = actingAs(role);
        if (other.id == NOBODY) {
            throw new SqlException(SqlState.INVALID_PARAMETER, "role \"" + role + "\" does not exist");
        }
        other.require(other.rights(Optional.empty()));
    }

    /** Whose connections, queries and limits they are, whatever role is set. */
    public Account login() {
        return login;
    }

    public String name() {
        return name;
    }

    /** Unlike the name, it is never used again. */
    public long id() {
        return id;
    }

    /** Whether the built-in admin has logged in, and set no role. */
    public boolean isBuiltIn() {
        return id == Grantees.BUILT_IN && login == this;
    }

    /** By the users as this node knows them, which are as new as any snapshot that the node has taken. */
    public boolean has(Role role) {
        if (isBuiltIn()) {
            return true;
        }
        Users users = catalog.users();
        return Grantees.belongsTo(id, Grantees.of(role), users)
                && (login == this
                        || Grantees.belongsTo(login.id, id, users)
                        || Grantees.belongsTo(login.id, Grantees.of(Role.ADMIN), users));
    }

    /** By the users as this node knows them, which a stored user's login has just brought up to date. */
    public Map<String, String> defaultSettings() {
        return catalog == null ? Map.of() : catalog.users().defaultsOf(id);
    }

    /** The timeout that holds when its session has asked for this one. Zero is none. */
    public Duration timeoutFor(Duration asked) {
        Duration most = isBuiltIn() ? Duration.ZERO : catalog.users().longestStatement(id);
        return most.isZero() || (asked.isPositive() && asked.compareTo(most) < 0) ? asked : most;
    }

    /** Whether it may see what is kept about that user. */
    public boolean oversees(long userId) {
        return userId == id || has(Role.ADMIN);
    }

    /** @param role empty if it is enough to be this user still */
    public Rights rights(Optional<Role> role) {
        return new Rights(name, id, role, true, List.of(), login == this ? Optional.empty() : Optional.of(login.id));
    }

    /** Heeds every GRANT and REVOKE that was acknowledged before the call. Costs a read of the catalog. */
    public void require(Role role) {
        require(rights(Optional.of(role)));
    }

    /** Likewise. */
    public void require(Rights rights) {
        if (!isBuiltIn()) {
            rights.check(catalog.readDefinitions());
        }
    }
}
