package dev.tideline.catalog.state;

import dev.tideline.columns.SqlState;
import dev.tideline.columns.table.Privilege;
import dev.tideline.columns.table.RelationName;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** What each {@link ObjectChange} does, and who may make it, or create or drop a relation. Each rule gives the directory after it. */
final class ObjectRules {
    private final Directory directory;
    private final long user;
    private final Permissions permissions;
    private final long version;
    private final long clockMillis;

    /** Whether the entry comes from a build of revision 13 or later. Those in older logs must be replayed as they first ran. */
    private final boolean isCurrent;

    ObjectRules(Directory directory, long user, long version, long clockMillis, boolean isCurrent) {
        this.isCurrent = isCurrent;
        this.directory = directory;
        this.user = user;
        this.permissions = directory.permissionsOf(user);
        this.version = version;
        this.clockMillis = clockMillis;
    }

    Directory apply(ObjectChange change, long newId) {
        return switch (change) {
            case ObjectChange.CreateSchema(String name, long owner) -> createSchema(name, owner, newId);
            case ObjectChange.DropSchema(long schema) -> dropSchema(owned(schema));
            case ObjectChange.Rename(long object, String name) -> rename(owned(object), name);
            case ObjectChange.Undrop(long table, String name) ->
                undrop(directory.existing(table), RelationName.of(name));
            case ObjectChange.SetOwner(long object, long owner) -> setOwner(owned(object), owner);
            case ObjectChange.ReassignOwned(long from, long to) -> reassign(from, to);
            case ObjectChange.ClaimAggregate(String name) ->
                directory.with(directory.registry.withAggregateOwner(name, user));
            case ObjectChange.SetAggregateOwner(String name, long owner) -> {
                permissions.requireOwnerOfAggregate(name);
                requireMayGiveTo(owner);
                yield directory.with(directory.registry.withAggregateOwner(name, owner));
            }
            case ObjectChange.ReleaseAggregate(String name) -> releaseAggregate(name);
            case ObjectChange.SetGrants grants -> setGrants(grants);
            case ObjectChange.SetFutureGrants grants -> setFutureGrants(grants);
            case ObjectChange.Comment(long object, int column, Optional<String> text) ->
                comment(owned(object), column, text);
            case ObjectChange.CreateIndex create ->
                new IndexRules(directory, stored(owned(create.table()))).create(create.index());
            case ObjectChange.DropIndex(long table, String name) -> new IndexRules(directory, owned(table)).drop(name);
            case ObjectChange.ConstraintChange constraint ->
                new ConstraintRules(directory, stored(owned(constraint.relation()))).apply(constraint);
            case ObjectChange.EnumChange type -> {
                if (type instanceof ObjectChange.SetEnumOwner(int _, long owner)) {
                    requireMayGiveTo(owner);
                }
                yield new EnumRules(directory, permissions, version).apply(type, newId);
            }
            case ObjectChange.LocationChange location ->
                new LocationRules(directory, permissions).apply(location, newId);
            case ObjectChange.AttachFiles(long table, ForeignFiles files) ->
                new LocationRules(directory, permissions).attach(owned(table), files);
            case ObjectChange.SetViewRows(long view, String table) -> setRows(owned(view), table);

            case ObjectChange.SafeguardChange guard ->
                new SafeguardRules(directory).apply(guard, owned(guard.relation()));
            case ObjectChange.ColumnChange column ->
                new ColumnRules(
                                directory,
                                column instanceof ObjectChange.RenameColumn
                                        ? owned(column.relation())
                                        : stored(owned(column.relation())),
                                version,
                                clockMillis)
                        .apply(column);
        };
    }

    /** For a table or a view that the user is making. */
    Details detailsOfNew(CatalogObject relation) {
        if (relation.schema().equals(RelationName.MATERIALIZED)) {
            return Details.of(Grantees.BUILT_IN, List.of());
        }
        Details schema = relation.isTemporary()
                ? Details.of(user, List.of())
                : directory.details(creatableIn(relation.schema()));
        Stream<Details.Grant> promised = forOwnRelations(schema.futureGrants()).map(Details.FutureGrant::grant);
        Details details = Details.of(
                        user,
                        Stream.concat(everything(user, relation), promised)
                                .distinct()
                                .toList())
                .withholding(forOwnRelations(schema.withheld())
                        .map(future -> new Details.FutureGrant(Grantees.PUBLIC, future.grant())));
        return closedToOldWriters(details, relation);
    }

    /** They keep their powers over what is in public already, and get none over what comes there. */
    private Details closedToOldWriters(Details details, CatalogObject relation) {
        return isCurrent
                ? details.withholding(ofOldWriters(
                        Grantees.PUBLIC,
                        everything(Grantees.of(User.Role.WRITER), relation).toList()))
                : details;
    }

    private Stream<Details.FutureGrant> forOwnRelations(List<Details.FutureGrant> listed) {
        return listed.stream().filter(future -> future.creator() == user || future.creator() == Grantees.PUBLIC);
    }

    /** A schema's owner may drop what is in it. */
    void checkDrop(List<String> relations) {
        relations.stream()
                .flatMap(name -> directory.relation(name).stream())
                .filter(relation -> directory
                        .schema(relation.schema())
                        .filter(permissions::owns)
                        .isEmpty())
                .forEach(permissions::requireOwner);
    }

    private CatalogObject stored(CatalogObject relation) {
        if (directory.details(relation).files().isPresent()) {
            throw new Refusal(
                    SqlState.WRONG_OBJECT_TYPE,
                    relation + " is foreign, so it takes no index, and its columns can only be renamed");
        }
        return relation;
    }

    CatalogObject owned(long id) {
        CatalogObject object = directory.existing(id);
        if (directory.isDropped(id)) {
            throw new Refusal(SqlState.CONCURRENT_CHANGE, "the table has been dropped");
        }
        permissions.requireOwner(object);
        return object;
    }

    /** Grants go with their users. What they own must be given to someone first, or views would lose the rights that they run with. */
    Directory withoutUsers(Set<Long> dropped) {
        Stream.concat(directory.schemas(), directory.relations())
                .filter(object -> !object.isTemporary()
                        && dropped.contains(directory.details(object).owner()))
                .findFirst()
                .ifPresent(object -> {
                    throw stillOwns(directory.details(object).owner(), object.toString());
                });
        directory.registry.aggregateOwners().forEach((name, owner) -> {
            if (dropped.contains(owner)) {
                throw stillOwns(owner, "aggregate " + name);
            }
        });
        for (StoredEnum type : directory.enums()) {
            if (dropped.contains(type.owner())) {
                throw stillOwns(type.owner(), "type " + type.type().name());
            }
        }
        new SafeguardRules(directory).requireNoneFor(dropped);
        return directory.with(directory.registry.withEach(details -> details.withoutGrantees(dropped)));
    }

    private Refusal stillOwns(long owner, String object) {
        return new Refusal(
                SqlState.DEPENDENT_OBJECTS,
                "user \"%s\" cannot be dropped, being the owner of %s. Run REASSIGN OWNED first."
                        .formatted(Grantees.name(owner, directory.users), object));
    }

    private Directory releaseAggregate(String name) {
        permissions.requireOwnerOfAggregate(name);
        return directory.with(directory.registry.withoutAggregate(name));
    }

    private Directory setRows(CatalogObject object, String table) {
        StoredView view = Objects.requireNonNull(directory.views.byName().get(object.name()));
        Refusal.require(
                view.materialization().isPresent() && directory.tables.ids().containsKey(table),
                "a view's rows are not its own");
        Directory changed =
                directory.with(directory.views.with(view.materialized(new Materialization(false, Optional.of(table)))));
        return view.table()
                .flatMap(directory::relation)
                .map(former -> changed.with(directory.tables.drop(former.id()))
                        .with(directory.registry.without(List.of(former.id()))))
                .orElse(changed);
    }

    private Directory createSchema(String name, long owner, long id) {
        requireWriter();
        requireMayGiveTo(owner);
        requireFreeSchema(name);
        CatalogObject schema = new CatalogObject(CatalogObject.Kind.SCHEMA, id, name);
        return directory.with(directory
                .registry
                .withSchema(name, id)
                .with(id, Details.of(owner, everything(owner, schema).toList())));
    }

    private Directory dropSchema(CatalogObject schema) {
        requireOrdinarySchema(schema);
        List<String> content = Stream.concat(
                        directory.relationsIn(schema.name()).stream().map(CatalogObject::toString),
                        directory.enums().stream()
                                .filter(type -> type.schema() == schema.id())
                                .map(type -> "type " + type.type().name()))
                .toList();
        if (!content.isEmpty()) {
            throw new Refusal(
                    SqlState.DEPENDENT_OBJECTS,
                    "cannot drop %s because %s is in it. Use DROP SCHEMA ... CASCADE."
                            .formatted(schema, content.getFirst()));
        }
        Directory noted = pastRules().beforeDropOf(schema);
        return noted.with(noted.registry.withoutSchema(schema.name()).without(List.of(schema.id())));
    }

    private Directory rename(CatalogObject object, String name) {
        if (object.kind() == CatalogObject.Kind.SCHEMA) {
            return renameSchema(object, name);
        }
        RelationName target = RelationName.of(name);
        boolean moves = !target.schema().equals(object.schema());
        if (moves && (object.isTemporary() || target.isTemporary())) {
            throw new Refusal(SqlState.NOT_SUPPORTED, "cannot move objects into or out of temporary schemas");
        }
        if (!object.isTemporary()) {
            creatableIn(target.schema());
        }
        if (directory.relation(target.key()).isPresent()) {
            throw new Refusal(SqlState.DUPLICATE_TABLE, "relation \"" + name + "\" already exists");
        }
        Directory after = renamed(Map.of(object.name(), target.key()));
        return moves && isCurrent
                ? after.withDetails(object.id(), details -> closedToOldWriters(details, object))
                : after;
    }

    private Directory undrop(CatalogObject table, RelationName name) {
        permissions.requireOwner(table);
        creatableIn(name.schema());
        if (!isCurrent) {
            pastRules().requireNotLeftToAdmins(table, user);
            return pastRules().undrop(table, name, user);
        }
        pastRules().requireUsageOfLastSchema(table, permissions);
        return pastRules()
                .undrop(table, name, user)
                .withDetails(
                        table.id(),
                        details -> pastRules().wasInPublic(table) ? details : closedToOldWriters(details, table));
    }

    private PastRules pastRules() {
        return new PastRules(directory, version, clockMillis);
    }

    private Directory renameSchema(CatalogObject schema, String name) {
        requireOrdinarySchema(schema);
        requireWriter();
        requireFreeSchema(name);
        Map<String, String> keys = directory.relationsIn(schema.name()).stream()
                .map(CatalogObject::name)
                .collect(Collectors.toMap(
                        key -> key,
                        key -> new RelationName(name, RelationName.of(key).name()).key()));
        Registry followed = pastRules().followRename(schema, name).registry;
        return renamed(keys).with(followed.withoutSchema(schema.name()).withSchema(name, schema.id()));
    }

    private Directory renamed(Map<String, String> keys) {
        Tables tables = directory.tables;
        for (Map.Entry<String, String> key : keys.entrySet()) {
            CatalogObject relation = directory.relation(key.getKey()).orElseThrow();
            if (relation.kind() == CatalogObject.Kind.TABLE) {
                tables = tables.redefine(directory.definition(relation).withName(key.getValue()));
            }
        }
        return directory
                .with(tables)
                .with(ViewSources.noted(directory, keys.keySet()).renamed(keys, version));
    }

    private Directory setOwner(CatalogObject object, long owner) {
        requireMayGiveTo(owner);
        return directory.withDetails(object.id(), details -> details.withOwner(owner));
    }

    private Directory reassign(long from, long to) {
        requireMayGiveTo(from);
        requireMayGiveTo(to);
        if (from == Grantees.BUILT_IN) {
            throw new Refusal(
                    SqlState.DEPENDENT_OBJECTS,
                    "cannot reassign all that the built-in admin owns. Use ALTER ... OWNER TO.");
        }
        Registry changed =
                directory.registry.withEach(details -> details.owner() == from ? details.withOwner(to) : details);
        for (String aggregate : directory.registry.aggregateOwners().keySet()) {
            if (directory.ownerOfAggregate(aggregate) == from) {
                changed = changed.withAggregateOwner(aggregate, to);
            }
        }
        return directory.with(changed.withEnums(directory.enums().stream()
                .map(type -> type.owner() == from ? new StoredEnum(type.type(), type.schema(), to) : type)
                .toList()));
    }

    private Directory setGrants(ObjectChange.SetGrants change) {
        Directory changed = directory;
        for (long id : change.objects()) {
            CatalogObject object = owned(id);
            checkGrants(change.grants(), object.kind() == CatalogObject.Kind.SCHEMA);
            changed = changed.withDetails(
                    id, details -> details.withGrants(updated(details.grants(), change.grants(), change.granted())));
            if (!change.granted()) {
                changed = changed.withDetails(
                        id,
                        details -> details.withGuards(guards -> guards.keepingColumnGrants(
                                listed -> !change.grants().contains(listed.grant()))));
            }
            if (change.limitsOldWriters() && object.kind() != CatalogObject.Kind.SCHEMA) {
                changed = changed.withDetails(
                        id, details -> details.withholding(ofOldWriters(Grantees.PUBLIC, change.grants())));
            }
        }
        return changed;
    }

    private Directory setFutureGrants(ObjectChange.SetFutureGrants change) {
        Refusal.require(directory.existing(change.schema()).kind() == CatalogObject.Kind.SCHEMA, "not a schema");
        if (change.creator() == Grantees.PUBLIC) {
            owned(change.schema());
        } else {
            requireMayGiveTo(change.creator());
        }
        checkGrants(change.grants(), false);
        List<Details.FutureGrant> listed = change.grants().stream()
                .map(grant -> new Details.FutureGrant(change.creator(), grant))
                .toList();
        return directory.withDetails(
                change.schema(),
                details -> details.withFutureGrants(updated(details.futureGrants(), listed, change.granted()))
                        .withholding(ofOldWriters(
                                change.creator(), change.limitsOldWriters() ? change.grants() : List.of())));
    }

    /** Their rights are in no list of grants, so a revocation has nothing to remove, and must be kept. */
    private Stream<Details.FutureGrant> ofOldWriters(long creator, List<Details.Grant> revoked) {
        Set<Long> reached = directory.users.byName().values().stream()
                .filter(User::ownsPublic)
                .flatMap(writer -> Stream.of(writer.id(), Grantees.of(User.Role.WRITER)))
                .collect(Collectors.toSet());
        return revoked.stream()
                .filter(grant -> reached.contains(grant.grantee()))
                .map(grant -> new Details.FutureGrant(creator, grant));
    }

    private void checkGrants(List<Details.Grant> grants, boolean onSchema) {
        for (Details.Grant grant : grants) {
            Grantees.require(grant.grantee(), directory.users);
            if (grant.privilege().isForSchemas() != onSchema) {
                throw new Refusal(
                        SqlState.INVALID_GRANT,
                        "invalid privilege type %s for %s"
                                .formatted(grant.privilege(), onSchema ? "schema" : "relation"));
            }
        }
    }

    private Directory comment(CatalogObject object, int column, Optional<String> text) {
        if (column != Details.WHOLE) {
            ColumnRules.requireVisible(directory.definition(object), column);
        }
        return directory.withDetails(object.id(), details -> details.withComment(column, text));
    }

    private CatalogObject creatableIn(String name) {
        CatalogObject schema = directory.existingSchema(name);
        permissions.require(Privilege.CREATE, schema);
        return schema;
    }

    private void requireWriter() {
        if (!permissions.has(User.Role.WRITER)) {
            throw new Refusal(SqlState.NO_PRIVILEGE, "permission denied: naming a schema needs the role writer");
        }
    }

    /** A view runs with its owner's rights, so nobody may give one to somebody who has more. */
    private void requireMayGiveTo(long owner) {
        Grantees.require(owner, directory.users);
        if (owner == Grantees.PUBLIC) {
            throw new Refusal(SqlState.UNDEFINED_OBJECT, "role \"public\" does not exist");
        }
        if (!permissions.actsAs(owner)) {
            throw new Refusal(
                    SqlState.NO_PRIVILEGE, "must be member of role \"" + Grantees.name(owner, directory.users) + "\"");
        }
    }

    private void requireFreeSchema(String name) {
        if (directory.schema(name).isPresent()) {
            throw new Refusal(SqlState.DUPLICATE_SCHEMA, "schema \"" + name + "\" already exists");
        }
        // It would come first in that user's search path, and so take the tables that they make, read and write.
        Grantees.find(name, directory.users).ifPresent(this::requireMayGiveTo);
    }

    private static void requireOrdinarySchema(CatalogObject schema) {
        Refusal.require(schema.kind() == CatalogObject.Kind.SCHEMA, "not a schema");
        if (schema.equals(CatalogObject.PUBLIC)) {
            throw new Refusal(SqlState.NOT_SUPPORTED, "Dropping or renaming the schema public is not supported");
        }
    }

    private static Stream<Details.Grant> everything(long grantee, CatalogObject object) {
        return object.privileges().stream().map(privilege -> new Details.Grant(grantee, privilege));
    }

    static <T> List<T> updated(List<T> old, List<T> listed, boolean added) {
        return added
                ? Stream.concat(old.stream(), listed.stream()).distinct().toList()
                : old.stream().filter(each -> !listed.contains(each)).toList();
    }
}
