package dev.tideline.server.system;

import dev.tideline.catalog.state.CatalogObject;
import dev.tideline.catalog.state.CatalogState;
import dev.tideline.catalog.state.Details;
import dev.tideline.catalog.state.Directory;
import dev.tideline.catalog.state.Grantees;
import dev.tideline.catalog.state.Permissions;
import dev.tideline.catalog.state.StoredView;
import dev.tideline.columns.table.Index;
import dev.tideline.columns.table.Privilege;
import dev.tideline.columns.table.RelationName;
import dev.tideline.columns.table.Table;
import dev.tideline.columns.table.TableSnapshot;
import dev.tideline.plan.function.QuotingFunctions;
import dev.tideline.server.access.SearchPath;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The schemas, relations and indexes that one user may know of. Whatever lists them, lists these. */
final class VisibleObjects {
    /** One of the system's, or a temporary one, is not stored. */
    record Schema(long oid, String name, Details details, Optional<CatalogObject> stored) {}

    record Indexed(ListedRelation index, ListedRelation table, Index definition) {}

    record Sequence(ListedRelation relation, ListedRelation table, IdentitySequence definition) {
        ListedRelation.Attribute column() {
            return table.attributes()
                    .filter(column -> column.ordinal() == definition.identity().column())
                    .findAny()
                    .orElseThrow();
        }
    }

    static final long CATALOG_OID = 11;
    static final long SYSTEM_OID = 13;
    static final long PUBLIC_OID = 2200;

    private final Viewer viewer;
    private final CatalogState state;
    private final Directory directory;
    private final Permissions permissions;
    private final Map<String, Schema> schemas = new LinkedHashMap<>();
    private final List<ListedRelation> relations = new ArrayList<>();
    private final List<ListedFunction> functions = new ArrayList<>();
    private final List<Indexed> indexes = new ArrayList<>();
    private final List<Sequence> sequences = new ArrayList<>();
    private final Map<String, Long> onPath = new HashMap<>();
    private final Set<Long> underPolicies = new HashSet<>();
    private @Nullable VisibleRoles roles;

    VisibleObjects(Viewer viewer) {
        this.viewer = viewer;
        this.state = viewer.get();
        this.directory = state.directory();
        this.permissions = viewer.permissions();
        listSchemas();
        listStoredRelations();
        PostgresCatalog.shapes()
                .forEach(shape -> listBuiltIn(shape, PostgresCatalog.oidOf(shape), PostgresCatalog.isTable(shape)));
        // A system table counts as a view, so that tools keep it apart from data.
        long oid = 15_000;
        for (Table table : SystemTables.definitions()
                .sorted(Comparator.comparing(Table::name))
                .toList()) {
            listBuiltIn(table, oid++, false);
        }
    }

    Stream<Schema> schemas() {
        return schemas.values().stream();
    }

    /** Without the indexes and the sequences. */
    Stream<ListedRelation> relations() {
        return relations.stream();
    }

    Stream<Indexed> indexes() {
        return indexes.stream();
    }

    Stream<Sequence> sequences() {
        return sequences.stream();
    }

    /** Those in the schemas that the user may use. */
    Stream<ListedFunction> functions() {
        return functions.stream();
    }

    /** All that pg_class has. */
    Stream<ListedRelation> classes() {
        return Stream.of(relations(), indexes().map(Indexed::index), sequences().map(Sequence::relation))
                .flatMap(some -> some);
    }

    VisibleRoles roles() {
        if (roles == null) {
            roles = new VisibleRoles(
                    viewer,
                    Stream.of(
                                    schemas().map(Schema::details),
                                    schemas()
                                            .flatMap(schema -> DefaultPrivileges.visibleIn(schema, permissions))
                                            .map(future -> Details.of(future.creator(), List.of(future.grant()))),
                                    relations().map(ListedRelation::details),
                                    functions()
                                            .map(function ->
                                                    ownedBy(function.details().owner())))
                            .flatMap(details -> details)
                            .flatMap(details -> Stream.of(
                                            Stream.of(details.owner()),
                                            details.grants().stream().map(Details.Grant::grantee),
                                            details.guards().columnGrants().stream()
                                                    .map(listed ->
                                                            listed.grant().grantee()),
                                            details.guards().policies().stream()
                                                    .flatMap(policy -> policy.grantees().stream()))
                                    .flatMap(ids -> ids))
                            .collect(Collectors.toSet()));
        }
        return roles;
    }

    /** Whether its name alone means it. */
    boolean isOnPath(ListedRelation relation) {
        String name = relation.name().name();
        if (BuiltInNames.named(new RelationName(SearchPath.CATALOG, name)).isPresent()) {
            return viewer.resolve(name).equals(Optional.of(relation.name()));
        }
        if (onPath.isEmpty()) {
            for (String schema : viewer.searchPath(true)) {
                classes()
                        .filter(each -> each.name().schema().equals(schema))
                        .forEach(each -> onPath.putIfAbsent(each.name().name(), each.oid()));
            }
        }
        return Long.valueOf(relation.oid()).equals(onPath.get(relation.name().name()));
    }

    String shortestName(ListedRelation relation) {
        return isOnPath(relation)
                ? QuotingFunctions.name(relation.name().name())
                : CatalogFacts.quoted(relation.name());
    }

    Optional<StoredView> viewOf(ListedRelation relation) {
        return relation.stored().map(object -> state.views().get(object.name()));
    }

    Optional<Long> rowsOf(ListedRelation relation) {
        return contentOf(relation).map(content -> content.rows() - content.deletedRows());
    }

    long bytesOf(ListedRelation relation) {
        return contentOf(relation).map(TableSnapshot::bytes).orElse(0L);
    }

    /** Empty too if a policy hides some of it. */
    Optional<TableSnapshot> contentOf(ListedRelation relation) {
        return relation.stored()
                .filter(object -> !underPolicies.contains(object.id()))
                .flatMap(object -> state.table(object.id()));
    }

    List<Privilege> privileges(Schema schema, Permissions user) {
        return schema.stored()
                .map(object -> privileges(object, user))
                .orElseGet(() -> SearchPath.BUILT_IN.contains(schema.name())
                        ? List.of(Privilege.USAGE)
                        : List.of(Privilege.USAGE, Privilege.CREATE));
    }

    List<Privilege> privileges(ListedRelation relation, Permissions user) {
        return relation.stored().map(object -> privileges(object, user)).orElse(List.of(Privilege.SELECT));
    }

    private static List<Privilege> privileges(CatalogObject object, Permissions user) {
        return object.privileges().stream()
                .filter(privilege -> user.has(privilege, object))
                .toList();
    }

    private void listSchemas() {
        for (String name : SearchPath.BUILT_IN) {
            schemas.put(
                    name, new Schema(CATALOG_OID + schemas.size(), name, ownedBy(Grantees.BUILT_IN), Optional.empty()));
        }
        Oids oids = new Oids();
        directory
                .schemas()
                .sorted(Comparator.comparingLong(CatalogObject::id))
                .forEachOrdered(schema -> schemas.put(
                        schema.name(),
                        new Schema(
                                schema.equals(CatalogObject.PUBLIC) ? PUBLIC_OID : oids.next(schema.id()),
                                schema.name(),
                                visibleDetails(schema),
                                Optional.of(schema))));
        viewer.temporarySchema()
                .ifPresent(name -> schemas.put(
                        name,
                        new Schema(
                                oids.next(name.hashCode()),
                                name,
                                ownedBy(viewer.account().id()),
                                Optional.empty())));
    }

    private void listStoredRelations() {
        Oids oids = new Oids();
        for (CatalogObject object : directory
                .relations()
                .sorted(Comparator.comparingLong(CatalogObject::id))
                .toList()) {
            long oid = oids.next(object.id());
            RelationName name = RelationName.of(object.name());
            Table table = directory.definition(object);
            List<Long> indexOids = table.indexes().stream()
                    .map(index -> oids.next((object.id() + " " + index.name()).hashCode()))
                    .toList();
            if (object.kind() == CatalogObject.Kind.FUNCTION) {
                if (directory.schema(name.schema()).stream()
                        .allMatch(schema -> permissions.has(Privilege.USAGE, schema))) {
                    functions.add(new ListedFunction(
                            oid,
                            schemaOid(name),
                            Objects.requireNonNull(state.views().get(object.name())),
                            directory.details(object)));
                }
            } else if (!viewer.isForeign(name) && permissions.knows(object)) {
                if (permissions.isUnderPolicies(object)) {
                    underPolicies.add(object.id());
                }
                relations.add(new ListedRelation(
                        oid,
                        name,
                        schemaOid(name),
                        kindOf(object),
                        table,
                        visibleDetails(object),
                        Optional.of(object)));
                for (int at = 0; at < indexOids.size(); at++) {
                    listIndex(
                            indexOids.get(at),
                            relations.getLast(),
                            table.indexes().get(at));
                }
            }
        }
        listSequences(oids);
    }

    private void listSequences(Oids oids) {
        Map<Long, ListedRelation> tables = new HashMap<>();
        relations.forEach(table -> table.stored().ifPresent(stored -> tables.put(stored.id(), table)));
        for (IdentitySequence sequence : IdentitySequence.all(directory)) {
            long oid = oids.next((sequence.table().id() + " sequence").hashCode());
            ListedRelation table = tables.get(sequence.table().id());
            if (table != null) {
                sequences.add(new Sequence(
                        new ListedRelation(
                                oid,
                                sequence.name(),
                                table.schemaOid(),
                                ListedRelation.Kind.SEQUENCE,
                                new Table(oid, sequence.name().key(), IdentitySequence.COLUMNS, List.of(), 1),
                                ownedBy(table.details().owner()),
                                Optional.empty()),
                        table,
                        sequence));
            }
        }
    }

    private ListedRelation.Kind kindOf(CatalogObject object) {
        StoredView view = state.views().get(object.name());
        if (view != null) {
            return view.materialization().isPresent()
                    ? ListedRelation.Kind.MATERIALIZED_VIEW
                    : ListedRelation.Kind.VIEW;
        }
        return directory.details(object).files().isPresent()
                ? ListedRelation.Kind.FOREIGN_TABLE
                : ListedRelation.Kind.TABLE;
    }

    private void listIndex(long oid, ListedRelation table, Index index) {
        RelationName name = new RelationName(table.name().schema(), index.name());
        Table columns = new Table(
                oid,
                name.key(),
                index.columns().stream()
                        .map(ordinal -> table.table().column(ordinal).orNull())
                        .toList(),
                List.of(),
                1);
        indexes.add(new Indexed(
                new ListedRelation(
                        oid,
                        name,
                        table.schemaOid(),
                        ListedRelation.Kind.INDEX,
                        columns,
                        ownedBy(table.details().owner()),
                        Optional.empty()),
                table,
                index));
    }

    private void listBuiltIn(Table table, long oid, boolean isTable) {
        RelationName name = RelationName.of(table.name());
        ListedRelation.Kind kind = isTable ? ListedRelation.Kind.TABLE : ListedRelation.Kind.VIEW;
        relations.add(new ListedRelation(
                oid, name, schemaOid(name), kind, table, ownedBy(Grantees.BUILT_IN), Optional.empty()));
    }

    private long schemaOid(RelationName name) {
        return Objects.requireNonNull(schemas.get(name.schema())).oid();
    }

    /** An owner sees all the grants on an object, and anyone else those that reach them. The owner's own are shown too, or a dump would revoke them. */
    private Details visibleDetails(CatalogObject object) {
        Details all = NameConstants.respelled(directory.details(object), state);
        return permissions.owns(object)
                ? all
                : all.withGrants(all.grants().stream()
                                .filter(grant -> grant.grantee() == all.owner() || permissions.actsAs(grant.grantee()))
                                .toList())
                        .withGuards(guards -> guards.keepingColumnGrants(
                                listed -> permissions.actsAs(listed.grant().grantee())));
    }

    private static Details ownedBy(long owner) {
        return Details.of(owner, List.of());
    }
}
