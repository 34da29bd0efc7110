package dev.tideline.server.system;

import dev.tideline.catalog.state.CatalogObject;
import dev.tideline.catalog.state.Details;
import dev.tideline.catalog.state.Grantees;
import dev.tideline.catalog.state.Permissions;
import dev.tideline.catalog.state.User;
import dev.tideline.columns.table.Privilege;
import dev.tideline.sql.DumpedClauses;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * The rows of pg_default_acl. A new cluster's schema public has grants that PostgreSQL's lacks, so a dump is also
 * told of grants that take those away: see {@link DumpedClauses#REVOKE_FROM}.
 */
final class DefaultPrivileges {
    private record Listed(long oid, long creator, long schema, List<String> accessList) {}

    /** Stands for FOR ROLE PUBLIC, which PostgreSQL lacks. Only a dump is told of it. */
    private static final VisibleRoles.Role ANY_CREATOR =
            new VisibleRoles.Role(Grantees.PUBLIC, 6_199, "public", false, false, List.of());

    private static final Details.FutureGrant FOR_READERS = new Details.FutureGrant(
            Grantees.PUBLIC, new Details.Grant(Grantees.of(User.Role.READER), Privilege.SELECT));

    private static final Details.Grant FOR_WRITERS = new Details.Grant(Grantees.of(User.Role.WRITER), Privilege.CREATE);

    private DefaultPrivileges() {}

    /** A schema's owner sees them all, and anyone else those for what it makes itself. */
    static Stream<Details.FutureGrant> visibleIn(VisibleObjects.Schema schema, Permissions user) {
        return schema.details().futureGrants().stream()
                .filter(future -> schema.stored().filter(user::owns).isPresent()
                        || (future.creator() != Grantees.PUBLIC && user.actsAs(future.creator())));
    }

    static CatalogRows<?> rows(Viewer viewer) {
        return CatalogRows.of(list(viewer).stream())
                .with("oid", Listed::oid)
                .with("defaclrole", Listed::creator)
                .with("defaclnamespace", Listed::schema)
                .with("defaclacl", Listed::accessList)
                .always("defaclobjtype", "r");
    }

    /** For pg_roles, in which pg_dump looks up each row's creator. */
    static Stream<VisibleRoles.Role> anyCreator(Viewer viewer) {
        return Stream.of(ANY_CREATOR)
                .filter(role ->
                        viewer.isDumping() && list(viewer).stream().anyMatch(row -> row.creator() == role.oid()));
    }

    /** A stored schema's, for {@code pg_namespace.nspacl}. */
    static List<String> accessListOf(VisibleObjects.Schema schema, Viewer viewer) {
        VisibleRoles roles = viewer.objects().roles();
        String owner = roles.quoted(schema.details().owner());
        List<String> granted = roles.accessList(schema.details().grants(), owner);
        if (schema.oid() != VisibleObjects.PUBLIC_OID
                || !viewer.isDumping()
                || viewer.directory().details(CatalogObject.PUBLIC).grants().contains(FOR_WRITERS)) {
            return granted;
        }
        String revoked = DumpedClauses.REVOKE_FROM + "writer=C/" + owner;
        return Stream.concat(Stream.of(revoked), granted.stream()).toList();
    }

    private static List<Listed> list(Viewer viewer) {
        VisibleRoles roles = viewer.objects().roles();
        Oids oids = new Oids();
        List<Listed> rows = new ArrayList<>();
        viewer.objects().schemas().forEachOrdered(schema -> {
            boolean isPublic = schema.oid() == VisibleObjects.PUBLIC_OID;
            boolean isClosed = isPublic && !schema.details().futureGrants().contains(FOR_READERS);
            Map<Long, List<Details.Grant>> byCreator = new TreeMap<>();
            visibleIn(schema, viewer.permissions())
                    .filter(future -> !isPublic || !future.equals(FOR_READERS))
                    .forEach(future -> byCreator
                            .computeIfAbsent(future.creator(), _ -> new ArrayList<>())
                            .add(future.grant()));
            if (isClosed) {
                byCreator.putIfAbsent(Grantees.PUBLIC, List.of());
            }
            byCreator.forEach((creator, grants) -> {
                boolean isForAny = creator == Grantees.PUBLIC;
                String grantor = isForAny ? ANY_CREATOR.name() : roles.quoted(creator);
                List<String> accessList = new ArrayList<>(roles.accessList(grants, grantor));
                if (isForAny && isClosed) {
                    accessList.addFirst(DumpedClauses.REVOKE_FROM + "reader=r/" + grantor);
                }
                if (!isForAny || viewer.isDumping()) {
                    rows.add(new Listed(
                            oids.next((schema.oid() + " " + creator).hashCode()),
                            isForAny ? ANY_CREATOR.oid() : roles.oidOf(creator),
                            schema.oid(),
                            accessList));
                }
            });
        });
        return rows;
    }
}
