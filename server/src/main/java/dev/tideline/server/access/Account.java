package dev.tideline.server.access;

import dev.tideline.catalog.Catalog;
import dev.tideline.catalog.state.Grantees;
import dev.tideline.catalog.state.Rights;
import dev.tideline.catalog.state.User.Role;
import java.util.List;
import java.util.Optional;

/** Whoever has logged in. Roles are looked up at each use, so a REVOKE or DROP USER reaches open sessions. */
public final class Account {
    /** An admin who is in no catalog, so that the operator can get in whatever state that is in. */
    public static final Account BUILT_IN = new Account(Grantees.BUILT_IN_NAME, Grantees.BUILT_IN, null);

    private final String name;
    private final long id;
    private final Catalog catalog;

    Account(String name, long id, Catalog catalog) {
        this.name = name;
        this.id = id;
        this.catalog = catalog;
    }

    /** One that has logged in on another node. */
    public static Account named(String name, long id, Catalog catalog) {
        return id == BUILT_IN.id && name.equals(BUILT_IN.name) ? BUILT_IN : new Account(name, id, catalog);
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
        return this == BUILT_IN || catalog.local().directory().permissionsOf(id).has(role);
    }

    /** Whether it may see and cancel the queries of that user. */
    public boolean oversees(long userId) {
        return userId == id || has(Role.ADMIN);
    }

    /** @param role empty if it is enough to be this user still */
    public Rights rights(Optional<Role> role) {
        return new Rights(name, id, role, true, List.of());
    }

    /** Heeds every GRANT and REVOKE that was acknowledged before the call. Costs a read of the catalog. */
    public void require(Role role) {
        require(rights(Optional.of(role)));
    }

    /** Likewise. */
    public void require(Rights rights) {
        if (this != BUILT_IN) {
            rights.check(catalog.read());
        }
    }
}
