package dev.tideline.catalog.state;

import dev.tideline.columns.SqlState;
import dev.tideline.columns.table.Privilege;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;

/**
 * What others have made of the rights since a snapshot was taken. {@link Permissions} allows only what this does too. Each
 * method gives nothing where nobody has changed anything, so that a transaction's own objects and grants count.
 *
 * @param snapshot without the transaction's own changes
 */
public record LatestGrants(Directory snapshot, Directory now, RecentDrops drops) {
    /** Where nothing says what was revoked before an object was dropped, only admins keep their rights to it. */
    private static final Details UNKNOWN = Details.of(Grantees.BUILT_IN, List.of());

    public Optional<Users> users() {
        return Optional.of(now.users).filter(users -> !users.equals(snapshot.users));
    }

    /** The ordinal that a column has now. */
    int successor(CatalogObject relation, int column) {
        return now.same(relation)
                .map(found -> now.definition(found).successor(column))
                .orElse(column);
    }

    public Optional<Details> details(CatalogObject object) {
        if (movedBeforeItsDrop(object).filter(last -> now.same(last).isEmpty()).isPresent()) {
            return Optional.of(UNKNOWN);
        }
        return isGone(object)
                ? Optional.of(drops.find(object).map(RecentDrops.Drop::rights).orElse(UNKNOWN))
                : changed(object.id());
    }

    Optional<Details> details(FileLocation location) {
        boolean isGone = snapshot.registry.locations().containsKey(location.id())
                && !now.registry.locations().containsKey(location.id());
        return isGone ? Optional.of(UNKNOWN) : changed(location.id());
    }

    /** If a view has been given away since, its new owner must now have the right to what it reads. */
    public void requireOfNewOwner(CatalogObject view, CatalogObject read) {
        ofNewOwner(view, read.id(), () -> details(read)).ifPresent(owner -> {
            owner.require(Privilege.SELECT, read);
            if (owner.isUnderPolicies(read)) {
                throw new Refusal(
                        SqlState.NO_PRIVILEGE,
                        "permission denied for %s: %s has since been given to a user who is under its policies"
                                .formatted(read, view));
            }
        });
    }

    /** Likewise for a foreign table. */
    public void requireOfNewOwner(CatalogObject table, FileLocation read) {
        ofNewOwner(table, read.id(), () -> details(read)).ifPresent(owner -> owner.require(Privilege.SELECT, read));
    }

    /** A policy can be bound only with the snapshot's functions and views, so it must not have come to mean something else. */
    public void requireUnreplaced(StoredView policy) {
        Set<Long> seen = new HashSet<>();
        Deque<Long> pending =
                new ArrayDeque<>(policy.sources().stream().map(ViewSource::id).toList());
        while (!pending.isEmpty()) {
            long id = pending.pop();
            StoredView then = seen.add(id) ? viewIn(snapshot, id).orElse(null) : null;
            if (then != null) {
                if (viewIn(now, id).filter(today -> !today.equals(then)).isPresent()) {
                    throw new Refusal(
                            SqlState.CONCURRENT_CHANGE,
                            "could not serialize access: %s, which a policy uses, has been changed since the transaction's snapshot"
                                    .formatted(then.name()));
                }
                then.relations().forEach(name -> snapshot.relation(name).ifPresent(read -> pending.push(read.id())));
            }
        }
    }

    private static Optional<StoredView> viewIn(Directory directory, long id) {
        return directory.find(id).map(found -> directory.views.byName().get(found.name()));
    }

    public boolean isGone(CatalogObject object) {
        return now.same(object).isEmpty() && snapshot.same(object).isPresent();
    }

    /** The schema that a relation has been moved to. */
    Optional<CatalogObject> schemaOf(CatalogObject relation) {
        Optional<CatalogObject> former = snapshot.same(relation).flatMap(then -> snapshot.schema(then.schema()));
        return movedBeforeItsDrop(relation)
                .or(() -> now.same(relation).flatMap(there -> now.schema(there.schema())))
                .or(() -> drops.find(relation).flatMap(RecentDrops.Drop::schema))
                .filter(schema -> !former.equals(Optional.of(schema)));
    }

    /** The last schema of a table that is kept for history, if the snapshot has it in another. It may be gone, as an unknown one is. */
    private Optional<CatalogObject> movedBeforeItsDrop(CatalogObject table) {
        return now.droppedTables().stream()
                .filter(dropped -> dropped.id() == table.id())
                .filter(dropped -> snapshot.same(table)
                        .flatMap(then -> snapshot.schema(then.schema()))
                        .filter(former -> !dropped.wasIn(former))
                        .isPresent())
                .map(KeptPast.DroppedTable::lastSchema)
                .findAny();
    }

    /** What is read may have been dropped, and then goes by its last grants. */
    private Optional<Permissions> ofNewOwner(CatalogObject reader, long read, Supplier<Optional<Details>> lastGrants) {
        return details(reader)
                .map(Details::owner)
                .filter(owner -> owner != snapshot.details(reader).owner())
                .map(owner -> now.withDetails(read, lastGrants.get()::orElse).permissionsOf(owner));
    }

    private Optional<Details> changed(long object) {
        return Optional.of(now.registry.of(object)).filter(details -> !details.equals(snapshot.registry.of(object)));
    }
}
