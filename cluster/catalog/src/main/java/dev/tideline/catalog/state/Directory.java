package dev.tideline.catalog.state;

import static java.util.Objects.requireNonNull;

import dev.tideline.columns.Column;
import dev.tideline.columns.SqlState;
import dev.tideline.columns.table.RelationName;
import dev.tideline.columns.table.Table;
import java.util.Collection;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/** One state's schemas, tables and views, by name and by id. Immutable. */
public final class Directory {
    final Tables tables;
    final Views views;
    final Registry registry;
    final Users users;
    final LookupListener listener;
    final Optional<LatestGrants> latest;

    Directory(Tables tables, Views views, Registry registry, Users users) {
        this(tables, views, registry, users, LookupListener.NONE, Optional.empty());
    }

    private Directory(
            Tables tables,
            Views views,
            Registry registry,
            Users users,
            LookupListener listener,
            Optional<LatestGrants> latest) {
        this.listener = listener;
        this.latest = latest;
        this.tables = tables;
        this.views = views;
        this.registry = registry;
        this.users = users;
    }

    /**
     * The same, for one statement.
     *
     * @param latest empty if this is as new as the statement
     */
    public Directory forStatement(LookupListener listener, Optional<LatestGrants> latest) {
        return new Directory(tables, views, registry, users, listener, latest);
    }

    /** One of {@link Grantees}. */
    public Optional<Long> grantee(String name) {
        note(NameLookup.Kind.GRANTEE, name);
        return Grantees.find(name, users);
    }

    public Optional<CatalogObject> schema(String name) {
        note(NameLookup.Kind.SCHEMA, name);
        return name.equals(RelationName.PUBLIC)
                ? Optional.of(CatalogObject.PUBLIC)
                : Optional.ofNullable(registry.schemas().get(name))
                        .map(id -> new CatalogObject(CatalogObject.Kind.SCHEMA, id, name));
    }

    /** Fails with 3F000 if there is none. */
    public CatalogObject existingSchema(String name) {
        return schema(name)
                .orElseThrow(() -> new Refusal(SqlState.UNDEFINED_SCHEMA, "schema \"" + name + "\" does not exist"));
    }

    /** Without the temporary ones. */
    public Stream<CatalogObject> schemas() {
        return Stream.concat(
                Stream.of(CatalogObject.PUBLIC),
                registry.schemas().entrySet().stream()
                        .map(schema ->
                                new CatalogObject(CatalogObject.Kind.SCHEMA, schema.getValue(), schema.getKey())));
    }

    public Optional<CatalogObject> relation(String key) {
        note(NameLookup.Kind.RELATION, key);
        return Optional.ofNullable(tables.ids().get(key))
                .map(id -> new CatalogObject(CatalogObject.Kind.TABLE, id, key))
                .or(() -> Optional.ofNullable(views.byName().get(key)).map(CatalogObject::of));
    }

    public Optional<StoredView> function(long id) {
        return find(id).filter(found -> found.kind() == CatalogObject.Kind.FUNCTION)
                .map(found -> views.byName().get(found.name()));
    }

    /** Those of one name, whatever their parameters. */
    public List<StoredView> functions(RelationName name) {
        List<StoredView> found = views.functions(name.key());
        found.forEach(function -> note(NameLookup.Kind.RELATION, function.name()));
        return found;
    }

    /** The tables, and then the views and functions. */
    public Stream<CatalogObject> relations() {
        return Stream.concat(
                tables.ids().entrySet().stream()
                        .map(table -> new CatalogObject(CatalogObject.Kind.TABLE, table.getValue(), table.getKey())),
                views.byName().values().stream().map(CatalogObject::of));
    }

    /** The keys of the tables and views that have been made, dropped, renamed, or given other owners, grants or guards since. */
    @SuppressWarnings("ReferenceEquality") // What has not changed is shared.
    public List<String> relationsChangedSince(Directory before) {
        if (tables.ids() == before.tables.ids()
                && views == before.views
                && registry.details() == before.registry.details()) {
            return List.of();
        }
        return Stream.concat(relationsUnlike(before), before.relationsUnlike(this))
                .filter(relation -> relation.kind() != CatalogObject.Kind.FUNCTION)
                .map(CatalogObject::name)
                .filter(key -> !KeptPast.DroppedTable.isHiddenName(key))
                .distinct()
                .toList();
    }

    @SuppressWarnings("ReferenceEquality")
    private Stream<CatalogObject> relationsUnlike(Directory other) {
        return relations()
                .filter(relation -> !(other.tables.ids().containsKey(relation.name())
                                || other.views.byName().containsKey(relation.name()))
                        || (details(relation) != other.details(relation)
                                && !details(relation).equals(other.details(relation))));
    }

    public List<CatalogObject> relationsIn(String schema) {
        note(NameLookup.Kind.SCHEMA_CONTENT, schema);
        return relations().filter(relation -> relation.schema().equals(schema)).toList();
    }

    public Optional<CatalogObject> tableOfIndex(String schema, String index) {
        note(NameLookup.Kind.INDEX, new RelationName(schema, index).key());
        return relations()
                .filter(relation -> relation.kind() == CatalogObject.Kind.TABLE
                        && relation.schema().equals(schema)
                        && definition(relation).indexes().stream()
                                .anyMatch(own -> own.name().equals(index)))
                .findFirst();
    }

    /** Whether a table, a view or an index of the schema has it. */
    public boolean hasName(String schema, String name) {
        return relation(new RelationName(schema, name).key()).isPresent()
                || tableOfIndex(schema, name).isPresent();
    }

    public Optional<CatalogObject> find(long id) {
        if (id == CatalogObject.PUBLIC.id()) {
            return Optional.of(CatalogObject.PUBLIC);
        }
        Optional<CatalogObject> relation = Optional.ofNullable(tables.byId().get(id))
                .map(stored -> CatalogObject.of(stored.table()))
                .or(() -> views.byName().values().stream()
                        .filter(view -> view.id() == id)
                        .findFirst()
                        .map(CatalogObject::of));
        relation.ifPresent(found -> note(NameLookup.Kind.RELATION, found.name()));
        return relation.or(() -> schemas().filter(schema -> schema.id() == id).findFirst());
    }

    /** An object of another state, as this one has it. Trying its name first spares a search of the views. */
    Optional<CatalogObject> same(CatalogObject other) {
        return (other.kind() == CatalogObject.Kind.SCHEMA ? schema(other.name()) : relation(other.name()))
                .filter(found -> found.id() == other.id())
                .or(() -> find(other.id()));
    }

    /** A view's is made up: it has the view's id, name and columns. */
    public Table definition(CatalogObject relation) {
        StoredView view = views.byName().get(relation.name());
        return view == null
                ? requireNonNull(tables.byId().get(relation.id())).table()
                : new Table(
                        view.id(),
                        view.name(),
                        view.columns().stream().map(Column::orNull).toList(),
                        List.of(),
                        1);
    }

    public boolean hasColumn(CatalogObject relation, String name) {
        boolean found = definition(relation).visibleColumns().stream()
                .anyMatch(column -> column.name().equals(name));
        note(found ? NameLookup.Kind.RELATION : NameLookup.Kind.COLUMNS, relation.name());
        return found;
    }

    /** Those that UNDROP can bring back, oldest first. */
    public List<KeptPast.DroppedTable> droppedTables() {
        return registry.past().map(KeptPast::dropped).orElse(List.of());
    }

    public boolean isDropped(long table) {
        return registry.past().isPresent() && droppedTables().stream().anyMatch(dropped -> dropped.id() == table);
    }

    /** False for a policy's condition that lost a table or a column while its own table was dropped. */
    public boolean hasAllThatIsRead(StoredView condition) {
        return condition.sources().stream()
                .allMatch(source -> source.id() == ViewSource.BUILT_IN
                        || (!isDropped(source.id())
                                && find(source.id())
                                        .filter(relation -> ViewSources.hasColumns(definition(relation), source))
                                        .isPresent()));
    }

    public Details details(CatalogObject object) {
        return registry.of(object.id());
    }

    /** A table's checks and foreign keys. */
    public List<Constraint> constraints(CatalogObject relation) {
        return details(relation).constraints().stream()
                .filter(constraint -> !(constraint instanceof Constraint.ForeignKey key)
                        || key.targetIn(this).isPresent())
                .toList();
    }

    /** For a statement that holds rows to them. What they mean depends on their columns' types. */
    public List<Constraint.Check> checks(CatalogObject table) {
        List<Constraint.Check> checks = details(table).constraints().stream()
                .flatMap(constraint -> constraint instanceof Constraint.Check check ? Stream.of(check) : Stream.empty())
                .toList();
        if (!checks.isEmpty()) {
            note(NameLookup.Kind.CHECKED_TYPES, table.name());
        }
        return checks;
    }

    /** A foreign key, and the table that has it. */
    public record Reference(CatalogObject from, Constraint.ForeignKey key) {}

    public List<Reference> referencesTo(CatalogObject table) {
        note(NameLookup.Kind.REFERENCES, table.name());
        return relations()
                .flatMap(from -> constraints(from).stream()
                        .flatMap(constraint ->
                                constraint instanceof Constraint.ForeignKey key && key.target() == table.id()
                                        ? Stream.of(new Reference(from, key))
                                        : Stream.empty()))
                .filter(reference -> !isDropped(reference.from().id()))
                .toList();
    }

    /** A relation, and the text of its query or of one of its defaults, policies or checks. */
    public record Text(CatalogObject relation, String sql) {}

    /** All that may name the type, and some that do not. Dropped tables' are among them. */
    public List<Text> textsMentioning(String type) {
        note(NameLookup.Kind.MENTIONS, type);
        // A quote in a name is written twice, and a name can be written in escapes.
        String stem = type.split("\"", -1)[0].toLowerCase(Locale.ROOT);
        return relations()
                .flatMap(relation -> textsOf(relation).map(sql -> new Text(relation, sql)))
                .filter(text -> Stream.of(stem, "u&\"").anyMatch(text.sql().toLowerCase(Locale.ROOT)::contains))
                .toList();
    }

    private Stream<String> textsOf(CatalogObject relation) {
        Details details = details(relation);
        return Stream.of(
                        Stream.ofNullable(views.byName().get(relation.name())).map(StoredView::query),
                        details.defaults().values().stream().map(Details.ColumnDefault::text),
                        details.guards().policies().stream()
                                .flatMap(Policy::conditions)
                                .map(StoredView::query),
                        details.constraints().stream()
                                .flatMap(constraint -> constraint instanceof Constraint.Check check
                                        ? Stream.of(String.join(" 0 ", check.pieces()))
                                        : Stream.empty()))
                .flatMap(texts -> texts);
    }

    public boolean hasConstraint(CatalogObject relation, String name) {
        return constraints(relation).stream()
                        .anyMatch(constraint -> constraint.name().equals(name))
                || definition(relation).keys().stream()
                        .anyMatch(key -> key.isConstraint() && key.name().equals(name));
    }

    public long ownerOfAggregate(String name) {
        return registry.aggregateOwners().getOrDefault(name, Grantees.BUILT_IN);
    }

    public List<StoredEnum> enums() {
        return registry.enums();
    }

    public Optional<StoredEnum> enumNamed(String name) {
        note(NameLookup.Kind.TYPE, name);
        return enums().stream()
                .filter(stored -> stored.type().name().equals(name))
                .findFirst();
    }

    public Collection<FileLocation> locations() {
        return registry.locations().values();
    }

    /** Fails with 42704 if there is none. */
    public FileLocation location(String name) {
        return findLocation(name)
                .orElseThrow(() -> new Refusal(SqlState.UNDEFINED_OBJECT, "location \"" + name + "\" does not exist"));
    }

    public Optional<FileLocation> findLocation(String name) {
        note(NameLookup.Kind.LOCATION, name);
        return locations().stream()
                .filter(location -> location.name().equals(name))
                .findFirst();
    }

    public FileLocation location(long id) {
        return Optional.ofNullable(registry.locations().get(id))
                .orElseThrow(() -> new Refusal(SqlState.UNDEFINED_OBJECT, "the location has been dropped"));
    }

    public List<Details.Grant> grantsOn(FileLocation location) {
        return registry.of(location.id()).grants();
    }

    /** Takes one of {@link Grantees}. */
    public Permissions permissionsOf(long grantee) {
        return new Permissions(this, grantee);
    }

    CatalogObject existing(long id) {
        return find(id).orElseThrow(() ->
                new Refusal(SqlState.CONCURRENT_CHANGE, "something that the statement names has been dropped"));
    }

    Directory with(Tables changed) {
        return new Directory(changed, views, registry, users);
    }

    Directory with(Views changed) {
        return new Directory(tables, changed, registry, users);
    }

    Directory with(Registry changed) {
        return new Directory(tables, views, changed, users);
    }

    Directory withDetails(long object, UnaryOperator<Details> change) {
        return with(registry.with(object, change.apply(registry.of(object))));
    }

    private void note(NameLookup.Kind kind, String name) {
        listener.names().accept(new NameLookup(kind, name));
    }
}
