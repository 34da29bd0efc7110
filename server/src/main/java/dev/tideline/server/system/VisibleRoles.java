package dev.tideline.server.system;

import dev.tideline.catalog.state.CatalogObject;
import dev.tideline.catalog.state.Details;
import dev.tideline.catalog.state.Grantees;
import dev.tideline.catalog.state.Limit;
import dev.tideline.catalog.state.Permissions;
import dev.tideline.catalog.state.Profile;
import dev.tideline.catalog.state.Safeguards;
import dev.tideline.catalog.state.User;
import dev.tideline.catalog.state.Users;
import dev.tideline.columns.table.Privilege;
import dev.tideline.plan.function.QuotingFunctions;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The users, groups and roles that one user may know of: those that it acts as, and those named on what it can see. */
final class VisibleRoles {
    /** Whether it is an admin, and whether it can log in, are null unless the reader may know. */
    record Role(
            long id,
            long oid,
            String name,
            @Nullable Boolean isAdmin,
            @Nullable Boolean canLogIn,
            List<Long> memberOf,
            Profile profile,
            int connectionLimit) {
        Role(
                long id,
                long oid,
                String name,
                @Nullable Boolean isAdmin,
                @Nullable Boolean canLogIn,
                List<Long> memberOf) {
            this(id, oid, name, isAdmin, canLogIn, memberOf, Profile.USUAL, -1);
        }
    }

    static final long BUILT_IN_OID = 10;

    private static final long FIRST_FIXED_OID = 6_200;
    private static final String LETTER_ORDER = "arwdDUC";

    private final Map<Long, Role> byId = new LinkedHashMap<>();

    VisibleRoles(Viewer viewer, Set<Long> named) {
        Users users = viewer.get().users();
        add(new Role(Grantees.BUILT_IN, BUILT_IN_OID, Grantees.BUILT_IN_NAME, true, true, List.of()));
        long fixedOid = FIRST_FIXED_OID;
        for (User.Role role : User.Role.values()) {
            long id = Grantees.of(role);
            add(new Role(id, fixedOid++, Grantees.name(id, users), role == User.Role.ADMIN, false, List.of()));
        }
        Permissions reader = viewer.permissions();
        Oids oids = new Oids();
        for (User user : users.byName().values().stream()
                .sorted(Comparator.comparingLong(User::id))
                .toList()) {
            long oid = oids.next(user.id());
            if (user.id() == viewer.account().id() || reader.has(User.Role.ADMIN)) {
                add(new Role(
                        user.id(),
                        oid,
                        user.name(),
                        viewer.directory().permissionsOf(user.id()).has(User.Role.ADMIN),
                        (user.verifier().isPresent()
                                        || user.attributes().person().isPresent())
                                && user.attributes().mayLogIn(),
                        Stream.concat(user.roles().stream().map(Grantees::of), users.groupsOf(user))
                                .toList(),
                        user.attributes(),
                        users.limits().stream()
                                .filter(limit -> limit.kind() == Limit.Kind.CONNECTIONS && limit.user() == user.id())
                                .map(Limit::value)
                                .findAny()
                                .orElse(-1)));
            } else if (named.contains(user.id()) || reader.actsAs(user.id())) {
                add(new Role(user.id(), oid, user.name(), null, null, List.of()));
            }
        }
    }

    Stream<Role> all() {
        return byId.values().stream();
    }

    /** False for a user who has been dropped, or is hidden. Its OID would be zero, which means everyone. */
    boolean exists(long id) {
        return id == Grantees.PUBLIC || byId.containsKey(id);
    }

    long oidOf(long id) {
        Role role = byId.get(id);
        return role != null ? role.oid() : 0;
    }

    /** The grants as PostgreSQL's aclitems spell them. Null, as there, for something that is not stored. */
    @Nullable
    List<String> accessList(Details details, Optional<CatalogObject> stored) {
        return stored.isEmpty() ? null : accessList(details);
    }

    private List<String> accessList(Details details) {
        return accessList(details.grants(), quoted(details.owner()));
    }

    List<String> accessList(List<Details.Grant> grants, String grantor) {
        Map<Long, Set<Character>> letters = new LinkedHashMap<>();
        grants.stream()
                .filter(grant -> exists(grant.grantee()))
                .forEach(grant -> letters.computeIfAbsent(
                                grant.grantee(), _ -> new TreeSet<>(Comparator.comparingInt(LETTER_ORDER::indexOf)))
                        .add(letter(grant.privilege())));
        return letters.entrySet().stream()
                .map(entry -> quoted(entry.getKey()) + "="
                        + entry.getValue().stream().map(String::valueOf).collect(Collectors.joining()) + "/"
                        + grantor)
                .toList();
    }

    /** Those on one column. Null if there are none. */
    @Nullable
    List<String> accessList(Details details, int ordinal) {
        List<Details.Grant> grants = details.guards().columnGrants().stream()
                .filter(listed -> listed.column() == ordinal)
                .map(Safeguards.ColumnGrant::grant)
                .toList();
        return grants.isEmpty() ? null : accessList(details.withGrants(grants));
    }

    static char letter(Privilege privilege) {
        return switch (privilege) {
            case SELECT -> 'r';
            case INSERT -> 'a';
            case UPDATE -> 'w';
            case DELETE -> 'd';
            case TRUNCATE -> 'D';
            case USAGE -> 'U';
            case CREATE -> 'C';
        };
    }

    /** Everyone is the empty name. */
    String quoted(long id) {
        Role role = byId.get(id);
        return role != null ? inAccessList(role.name()) : "";
    }

    static String inAccessList(String name) {
        return name.matches("\\w+") ? name : QuotingFunctions.delimited(name);
    }

    private void add(Role role) {
        byId.put(role.id(), role);
    }
}
