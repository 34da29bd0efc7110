package dev.tideline.catalog.state;

import dev.tideline.columns.SqlState;
import dev.tideline.columns.table.Privilege;
import dev.tideline.columns.table.RelationName;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * What one user may do, in one state. Every check of an owner or a privilege is made here. If the state may be older than the
 * statement, the user must have the right in the {@link LatestGrants} too.
 */
public final class Permissions {
    private final Directory directory;
    private final long user;
    private final Set<Long> grantees;

    /** Whether it was a writer before there were owners, and so may do to what is in public all that is not revoked. */
    private final boolean ownsPublic;

    Permissions(Directory directory, long user) {
        this.directory = directory;
        this.user = user;
        this.grantees = Grantees.including(user, directory.users);
        Optional<Users> latestUsers = directory.latest.flatMap(LatestGrants::users);
        latestUsers.ifPresent(users -> grantees.retainAll(Grantees.including(user, users)));
        this.ownsPublic = latestUsers
                .orElse(directory.users)
                .find(user)
                .filter(User::ownsPublic)
                .isPresent();
    }

    public boolean has(User.Role role) {
        return grantees.contains(Grantees.of(role));
    }

    /** Whether it is that user, or a member of it, or an admin. */
    public boolean actsAs(long grantee) {
        return has(User.Role.ADMIN) || grantees.contains(grantee);
    }

    public boolean owns(CatalogObject object) {
        return needsNoGrant(object, _ -> true) || holdsOf(object, details -> actsAs(details.owner()));
    }

    public boolean has(Privilege privilege, CatalogObject object) {
        return needsNoGrant(object, privilege::equals) || holdsOf(object, details -> grants(details, privilege));
    }

    /** Whether it owns the object, or has any privilege on it. */
    public boolean knows(CatalogObject object) {
        return owns(object)
                || object.privileges().stream().anyMatch(privilege -> has(privilege, object, Safeguards.ANY_COLUMN));
    }

    /** By a grant on the relation, or on this column, which may be {@link Safeguards#ANY_COLUMN}. */
    public boolean has(Privilege privilege, CatalogObject relation, int column) {
        return needsNoGrant(relation, privilege::equals)
                || (grants(directory.details(relation), privilege, column)
                        && directory
                                .latest
                                .flatMap(latest -> latest.details(relation)
                                        .map(details -> grants(details, privilege, latest.successor(relation, column))))
                                .orElse(true));
    }

    public void require(Privilege privilege, CatalogObject relation, int column) {
        if (has(privilege, relation) || !has(privilege, relation, Safeguards.ANY_COLUMN)) {
            require(privilege, relation);
        } else if (has(privilege, relation, column)) {
            directory.listener.privileges().accept(new Premise.GrantedColumn(user, privilege, relation.id(), column));
            notePolicies(relation);
        } else {
            throw new Refusal(
                    SqlState.NO_PRIVILEGE,
                    "permission denied for %s. Its owner, %s, can GRANT %s (%s) on it."
                            .formatted(
                                    relation,
                                    Grantees.name(directory.details(relation).owner(), directory.users),
                                    privilege,
                                    directory
                                            .definition(relation)
                                            .column(column)
                                            .name()));
        }
    }

    /** Whether policies decide which of its rows the user may have, in this state or the latest. */
    public boolean isUnderPolicies(CatalogObject table) {
        return !holdsOf(table, details -> policiesIn(details, table).isEmpty());
    }

    /** Those for this user, among a table's in some state. Empty if the user needs none; with an empty list it gets no rows. */
    public Optional<List<Policy>> policiesIn(Details details, CatalogObject table) {
        Safeguards guards = details.guards();
        if (!guards.hasRowSecurity()
                || has(User.Role.ADMIN)
                || bypassesPolicies()
                || (!guards.isForced() && owns(table))) {
            return Optional.empty();
        }
        Set<Long> inEitherState = usersOfBothStates()
                .flatMap(users -> Grantees.including(user, users).stream())
                .collect(Collectors.toSet());
        return Optional.of(guards.policies().stream()
                .filter(policy -> policy.grantees().stream()
                        .anyMatch((policy.isPermissive() ? grantees : inEitherState)::contains))
                .toList());
    }

    /** Whether it may be told how many rows a relation has, and where they lie. */
    public boolean knowsSizeOf(CatalogObject relation) {
        return knows(relation) && !isUnderPolicies(relation);
    }

    /** One of {@link Grantees}. */
    public long user() {
        return user;
    }

    public void require(Privilege privilege, CatalogObject object) {
        if (!has(privilege, object)) {
            String why = directory
                            .latest
                            .filter(latest -> latest.isGone(object))
                            .isPresent()
                    ? "It has been dropped since this snapshot was taken."
                    : "Its owner, %s, can GRANT %s on it."
                            .formatted(Grantees.name(directory.details(object).owner(), directory.users), privilege);
            throw new Refusal(SqlState.NO_PRIVILEGE, "permission denied for %s. %s".formatted(object, why));
        }
        note(privilege, object.id());
        notePolicies(object);
    }

    /** Whether it could select from the relation by its name. */
    public boolean mayRead(CatalogObject relation) {
        return has(Privilege.SELECT, relation)
                && directory.schema(relation.schema()).stream().allMatch(schema -> has(Privilege.USAGE, schema))
                && directory.latest.stream()
                        .allMatch(latest -> latest.schemaOf(relation).stream()
                                .allMatch(schema ->
                                        latest.now().permissionsOf(user).has(Privilege.USAGE, schema)));
    }

    /** To name a relation takes USAGE on its schema, and on any that it has been moved to since. */
    public void requireUsageFor(CatalogObject relation) {
        directory.schema(relation.schema()).ifPresent(schema -> require(Privilege.USAGE, schema));
        directory.latest.ifPresent(latest -> latest.schemaOf(relation)
                .ifPresent(schema -> latest.now().permissionsOf(user).require(Privilege.USAGE, schema)));
    }

    /** For a query's use of files. Not even an admin's may touch a backup. */
    public void require(Privilege privilege, FileLocation location) {
        if (!has(privilege, location)) {
            throw new Refusal(
                    SqlState.NO_PRIVILEGE,
                    "permission denied for location " + location.name()
                            + (location.isForBackups() ? ", which is for backups" : ""));
        }
        note(privilege, location.id());
    }

    public boolean has(Privilege privilege, FileLocation location) {
        return !location.isForBackups()
                && (has(User.Role.ADMIN)
                        || (grants(directory.registry.of(location.id()), privilege)
                                && directory
                                        .latest
                                        .flatMap(latest -> latest.details(location))
                                        .map(details -> grants(details, privilege))
                                        .orElse(true)));
    }

    public void requireOwner(CatalogObject object) {
        if (!owns(object)) {
            throw new Refusal(SqlState.NO_PRIVILEGE, "must be owner of " + object);
        }
    }

    void requireOwnerOfAggregate(String name) {
        if (!actsAs(directory.ownerOfAggregate(name))) {
            throw new Refusal(SqlState.NO_PRIVILEGE, "must be owner of aggregate " + name);
        }
    }

    /** Whether it may run statements at all: it has a role, or something that the use of public does not give everyone. */
    boolean isAdmitted() {
        return has(User.Role.READER)
                || Stream.concat(directory.schemas(), directory.relations())
                        .anyMatch(object -> object.equals(CatalogObject.PUBLIC)
                                ? has(Privilege.CREATE, object)
                                : !object.isTemporary()
                                        && object.kind() != CatalogObject.Kind.FUNCTION
                                        && knows(object));
    }

    private boolean holdsOf(CatalogObject object, Predicate<Details> test) {
        return test.test(directory.details(object))
                && directory
                        .latest
                        .flatMap(latest -> latest.details(object))
                        .map(test::test)
                        .orElse(true);
    }

    private boolean bypassesPolicies() {
        return usersOfBothStates()
                .allMatch(users -> users.find(user)
                        .filter(found -> found.attributes().bypassesPolicies())
                        .isPresent());
    }

    private Stream<Users> usersOfBothStates() {
        return Stream.concat(Stream.of(directory.users), directory.latest.flatMap(LatestGrants::users).stream());
    }

    private boolean grants(Details details, Privilege privilege, int column) {
        return grants(details, privilege)
                || details.guards().columnGrants().stream()
                        .anyMatch(listed -> (column == Safeguards.ANY_COLUMN || listed.column() == column)
                                && listed.grant().privilege() == privilege
                                && grantees.contains(listed.grant().grantee()));
    }

    private boolean grants(Details details, Privilege privilege) {
        return details.grants().stream()
                .anyMatch(grant -> grant.privilege() == privilege && grantees.contains(grant.grantee()));
    }

    /** The built-in admin's cannot be taken away. */
    private void note(Privilege privilege, long object) {
        if (user != Grantees.BUILT_IN) {
            directory.listener.privileges().accept(new Premise.Granted(user, privilege, object));
        }
    }

    /** A privilege reaches only the rows that the user's policies leave it, so the commit asks for those too. */
    private void notePolicies(CatalogObject table) {
        Details details =
                directory.latest.flatMap(latest -> latest.details(table)).orElseGet(() -> directory.details(table));
        if (user != Grantees.BUILT_IN && details.guards().hasRowSecurity()) {
            Optional<List<Policy>> policies = policiesIn(details, table);
            List<String> names =
                    policies.orElse(List.of()).stream().map(Policy::name).toList();
            directory
                    .listener
                    .privileges()
                    .accept(new Premise.SamePolicies(user, table.id(), policies.isEmpty(), names));
        }
    }

    /** An old writer acts as an owner only while nothing is revoked from it, or it could grant that back. */
    private boolean needsNoGrant(CatalogObject object, Predicate<Privilege> isNeeded) {
        return has(User.Role.ADMIN)
                || (ownsPublic
                        && object.kind() != CatalogObject.Kind.SCHEMA
                        && object.schema().equals(RelationName.PUBLIC)
                        && holdsOf(object, details -> withheld(details).noneMatch(isNeeded)));
    }

    private Stream<Privilege> withheld(Details details) {
        return details.withheld().stream()
                .map(Details.FutureGrant::grant)
                .filter(grant -> grant.grantee() == user || grant.grantee() == Grantees.of(User.Role.WRITER))
                .map(Details.Grant::privilege);
    }
}
