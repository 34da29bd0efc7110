package dev.tideline.server.access;

import dev.tideline.catalog.Catalog;
import dev.tideline.catalog.state.User;
import dev.tideline.catalog.state.User.Role;
import dev.tideline.columns.SqlException;
import dev.tideline.columns.SqlState;
import java.util.List;
import java.util.Locale;
import java.util.Optional;

/** Whoever has logged in. Roles are looked up at each use, so a REVOKE or DROP USER reaches open sessions. */
public final class Account {
    /** An admin who is in no catalog, so that the operator can get in whatever state that is in. */
    public static final Account BUILT_IN = new Account("tideline", 0, null);

    private final String name;
    private final long id;
    private final Catalog catalog;

    Account(String name, long id, Catalog catalog) {
        this.name = name;
        this.id = id;
        this.catalog = catalog;
    }

    public String name() {
        return name;
    }

    /** Unlike the name, it is never used again. */
    public long id() {
        return id;
    }

    /** By this node's copy of the catalog, which is as new as any snapshot that the node has taken. */
    public boolean has(Role role) {
        return this == BUILT_IN
                || catalog.local()
                        .users()
                        .find(name)
                        .filter(user -> user.id() == id && user.has(role))
                        .isPresent();
    }

    /** Whether it may see and cancel the queries of that user. */
    public boolean oversees(long userId) {
        return userId == id || has(Role.ADMIN);
    }

    /** Heeds every GRANT and REVOKE that was acknowledged before the call. Costs a read of the catalog. */
    public void require(Role role) {
        if (!latest().has(role)) {
            throw new SqlException(
                    SqlState.NO_PRIVILEGE,
                    "permission denied: user \"%s\" needs the role %s"
                            .formatted(name, role.name().toLowerCase(Locale.ROOT)));
        }
    }

    /** Refuses a user who has been dropped. */
    User latest() {
        if (this == BUILT_IN) {
            return new User(id, name, Optional.empty(), List.of(Role.ADMIN));
        }
        return catalog.read()
                .users()
                .find(name)
                .filter(user -> user.id() == id)
                .orElseThrow(() -> new SqlException(
                        SqlState.NO_PRIVILEGE, "permission denied: user \"" + name + "\" has been dropped"));
    }
}
