package dev.tideline.catalog.state;

import java.util.List;
import java.util.Optional;

/**
 * What others have made of the rights since a snapshot was taken. {@link Permissions} allows only what this does too. Each
 * method gives nothing where nobody has changed anything, so that a transaction's own objects and grants count.
 *
 * @param snapshot without the transaction's own changes
 */
public record LatestGrants(Directory snapshot, Directory now, RecentDrops drops) {
    /** Where nothing says what was revoked before an object was dropped, only admins keep their rights to it. */
    private static final Details UNKNOWN = Details.of(Grantees.BUILT_IN, List.of());

    Optional<Users> users() {
        return Optional.of(now.users).filter(users -> !users.equals(snapshot.users));
    }

    Optional<Details> details(CatalogObject object) {
        return isGone(object)
                ? Optional.of(drops.find(object).map(RecentDrops.Drop::rights).orElse(UNKNOWN))
                : changed(object.id());
    }

    Optional<Details> details(FileLocation location) {
        boolean isGone = snapshot.registry.locations().containsKey(location.id())
                && !now.registry.locations().containsKey(location.id());
        return isGone ? Optional.of(UNKNOWN) : changed(location.id());
    }

    public boolean isGone(CatalogObject object) {
        return now.same(object).isEmpty() && snapshot.same(object).isPresent();
    }

    /** The schema that a relation has been moved to. */
    Optional<CatalogObject> schemaOf(CatalogObject relation) {
        Optional<CatalogObject> former = snapshot.same(relation).flatMap(then -> snapshot.schema(then.schema()));
        return now.same(relation)
                .flatMap(there -> now.schema(there.schema()))
                .or(() -> drops.find(relation).flatMap(RecentDrops.Drop::schema))
                .filter(schema -> !former.equals(Optional.of(schema)));
    }

    private Optional<Details> changed(long object) {
        return Optional.of(now.registry.of(object)).filter(details -> !details.equals(snapshot.registry.of(object)));
    }
}
