package dev.tideline.catalog.state;

import dev.tideline.columns.SqlState;
import dev.tideline.columns.table.Privilege;
import dev.tideline.columns.table.RelationName;
import java.util.Set;
import java.util.stream.Stream;

/** What one user may do, in one state. Every check of an owner or a privilege is made here. */
public final class Permissions {
    private final Directory directory;
    private final Set<Long> grantees;

    /** Whether it was a writer before there were owners, and so may still do anything to what is in public. */
    private final boolean ownsPublic;

    Permissions(Directory directory, long user) {
        this.directory = directory;
        this.grantees = Grantees.including(user, directory.users);
        this.ownsPublic = directory.users.find(user).filter(User::ownsPublic).isPresent();
    }

    public boolean has(User.Role role) {
        return grantees.contains(Grantees.of(role));
    }

    /** Whether it is that user, or a member of it, or an admin. */
    public boolean actsAs(long grantee) {
        return has(User.Role.ADMIN) || grantees.contains(grantee);
    }

    public boolean owns(CatalogObject object) {
        return mayDoAnythingTo(object) || actsAs(directory.details(object).owner());
    }

    public boolean has(Privilege privilege, CatalogObject object) {
        return mayDoAnythingTo(object)
                || directory.details(object).grants().stream()
                        .anyMatch(grant -> grant.privilege() == privilege && grantees.contains(grant.grantee()));
    }

    /** Whether it owns the object, or has any privilege on it. */
    public boolean knows(CatalogObject object) {
        return owns(object) || object.privileges().stream().anyMatch(privilege -> has(privilege, object));
    }

    public void require(Privilege privilege, CatalogObject object) {
        if (!has(privilege, object)) {
            throw new Refusal(
                    SqlState.NO_PRIVILEGE,
                    "permission denied for %s. Its owner, %s, can GRANT %s on it."
                            .formatted(
                                    object,
                                    Grantees.name(directory.details(object).owner(), directory.users),
                                    privilege));
        }
    }

    /** For a query's use of files. Not even an admin's may touch a backup. */
    public void require(Privilege privilege, FileLocation location) {
        if (!has(privilege, location)) {
            throw new Refusal(
                    SqlState.NO_PRIVILEGE,
                    "permission denied for location " + location.name()
                            + (location.isForBackups() ? ", which is for backups" : ""));
        }
    }

    public boolean has(Privilege privilege, FileLocation location) {
        return !location.isForBackups()
                && (has(User.Role.ADMIN)
                        || directory.grantsOn(location).stream()
                                .anyMatch(grant -> grant.privilege() == privilege && actsAs(grant.grantee())));
    }

    public void requireOwner(CatalogObject object) {
        if (!owns(object)) {
            throw new Refusal(SqlState.NO_PRIVILEGE, "must be owner of " + object);
        }
    }

    /** Whether it may run statements at all: it has a role, or something that the use of public does not give everyone. */
    boolean isAdmitted() {
        return has(User.Role.READER)
                || Stream.concat(directory.schemas(), directory.relations())
                        .anyMatch(object -> object.equals(CatalogObject.PUBLIC)
                                ? has(Privilege.CREATE, object)
                                : !object.isTemporary() && knows(object));
    }

    private boolean mayDoAnythingTo(CatalogObject object) {
        return has(User.Role.ADMIN)
                || (ownsPublic
                        && object.kind() != CatalogObject.Kind.SCHEMA
                        && object.schema().equals(RelationName.PUBLIC));
    }
}
