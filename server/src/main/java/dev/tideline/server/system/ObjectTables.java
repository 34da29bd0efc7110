package dev.tideline.server.system;

import static dev.tideline.columns.Type.BIGINT;
import static dev.tideline.columns.Type.BOOLEAN;
import static dev.tideline.columns.Type.INTEGER;
import static dev.tideline.columns.Type.TEXT;

import dev.tideline.catalog.state.CatalogObject;
import dev.tideline.catalog.state.Details;
import dev.tideline.catalog.state.Directory;
import dev.tideline.catalog.state.Grantees;
import dev.tideline.catalog.state.User;
import dev.tideline.catalog.state.Users;
import dev.tideline.columns.Column;
import dev.tideline.columns.Type;
import dev.tideline.columns.table.ColumnStatistics;
import dev.tideline.columns.table.Index;
import dev.tideline.columns.table.Privilege;
import dev.tideline.columns.table.RelationName;
import dev.tideline.columns.table.Table;
import dev.tideline.columns.table.TableSnapshot;
import dev.tideline.server.access.SearchPath;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The system tables of schemas, relations, columns, grants and groups, as far as their reader may know of them. */
final class ObjectTables {
    /** The numbers that tools know these schemas by. */
    private static final Map<String, Long> SCHEMA_OIDS =
            Map.of(SearchPath.CATALOG, 11L, "information_schema", 12L, "system", 13L, RelationName.PUBLIC, 2200L);

    /** What a schema and a relation have alike. The privileges are the reader's. */
    private record Listing(long oid, String owner, String privileges, Map<Integer, String> comments) {
        static Listing of(CatalogObject object, Viewer viewer) {
            Details details = viewer.directory().details(object);
            return new Listing(
                    object.equals(CatalogObject.PUBLIC) ? schemaOid(object.name()) : oidOf(Long.toString(object.id())),
                    Grantees.name(details.owner(), viewer.get().users()),
                    object.privileges().stream()
                            .filter(privilege -> viewer.permissions().has(privilege, object))
                            .map(Privilege::name)
                            .collect(Collectors.joining(", ")),
                    details.comments());
        }
    }

    private record Schema(String name, Listing listing) {}

    /** A system table counts as a view, so that tools keep it apart from data. */
    private record Relation(
            RelationName name,
            Table table,
            boolean isView,
            boolean isOnPath,
            Listing listing,
            Map<Integer, Details.ColumnDefault> defaults) {}

    private record Attribute(Relation relation, int number, int ordinal) {
        Column column() {
            return relation.table().column(ordinal);
        }

        @Nullable
        String defaultText() {
            Details.ColumnDefault saved = relation.defaults().get(ordinal);
            return saved == null ? null : saved.text();
        }
    }

    private record Granted(CatalogObject object, String owner, String grantee, Privilege privilege) {}

    private record Indexed(RelationName table, TableSnapshot content, Index index) {
        String columnNames() {
            return index.columns().stream()
                    .map(column -> content.table().column(column).name())
                    .collect(Collectors.joining(", "));
        }

        long segmentsToIndex() {
            return content.pages()
                    .filter(page -> !isIn(page::statistics))
                    .flatMap(page -> page.segments().stream())
                    .filter(segment -> !isIn(segment.statistics()::get))
                    .count();
        }

        private boolean isIn(IntFunction<ColumnStatistics> statistics) {
            return index.columns().stream()
                    .allMatch(column -> statistics.apply(column).has(ColumnStatistics.INDEXED));
        }
    }

    private record Membership(String group, User member) {}

    private ObjectTables() {}

    static Stream<SystemTable<?>> all() {
        return Stream.of(
                new SystemTable<Schema>("system.schemas", (_, viewer) -> schemas(viewer))
                        .column("schema_id", BIGINT, schema -> schema.listing().oid())
                        .column("schema_name", TEXT, Schema::name)
                        .column("owner", TEXT, schema -> schema.listing().owner())
                        .column("privileges", TEXT, schema -> schema.listing().privileges())
                        .column(
                                "comment",
                                TEXT,
                                schema -> schema.listing().comments().get(Details.WHOLE)),
                new SystemTable<Relation>("system.relations", (_, viewer) -> relations(viewer))
                        .column(
                                "relation_id",
                                BIGINT,
                                relation -> relation.listing().oid())
                        .column("schema_name", TEXT, relation -> relation.name().schema())
                        .column(
                                "relation_name",
                                TEXT,
                                relation -> relation.name().name())
                        .column("is_view", BOOLEAN, Relation::isView)
                        .column("full_name", TEXT, relation -> relation.name().key())
                        .column("is_on_path", BOOLEAN, Relation::isOnPath)
                        .column(
                                "is_temporary",
                                BOOLEAN,
                                relation -> relation.name().isTemporary())
                        .column("owner", TEXT, relation -> relation.listing().owner())
                        .column(
                                "privileges",
                                TEXT,
                                relation -> relation.listing().privileges())
                        .column(
                                "comment",
                                TEXT,
                                relation -> relation.listing().comments().get(Details.WHOLE)),
                new SystemTable<Attribute>(
                                "system.attributes",
                                (_, viewer) -> relations(viewer).flatMap(ObjectTables::attributes))
                        .column(
                                "relation_id",
                                BIGINT,
                                entry -> entry.relation().listing().oid())
                        .column("ordinal_position", INTEGER, Attribute::number)
                        .column("column_name", TEXT, entry -> entry.column().name())
                        .column("kind", TEXT, entry -> kind(entry.column()))
                        .column(
                                "digits",
                                INTEGER,
                                entry -> entry.column().type().element().precision())
                        .column(
                                "decimals",
                                INTEGER,
                                entry -> entry.column().type().element().scale())
                        .column(
                                "longest",
                                INTEGER,
                                entry -> Math.max(0, entry.column().longest()))
                        .column("nullable", BOOLEAN, entry -> entry.column().nullable())
                        .column("column_default", TEXT, Attribute::defaultText)
                        .column(
                                "column_comment",
                                TEXT,
                                entry -> entry.relation().listing().comments().get(entry.ordinal())),
                new SystemTable<Attribute>(
                                "system.columns", (_, viewer) -> stored(viewer).flatMap(ObjectTables::attributes))
                        .column(
                                "table_name",
                                TEXT,
                                entry -> entry.relation().name().key())
                        .column("ordinal_position", INTEGER, Attribute::number)
                        .column("column_name", TEXT, entry -> entry.column().name())
                        .column(
                                "data_type",
                                TEXT,
                                entry -> entry.column().longest() > 0
                                        ? "CHARACTER VARYING(" + entry.column().longest() + ")"
                                        : entry.column().type().toString())
                        .column(
                                "kind",
                                TEXT,
                                entry -> entry.column().type().kind().name())
                        .column(
                                "digits",
                                INTEGER,
                                entry -> entry.column().type().element().precision())
                        .column(
                                "decimals",
                                INTEGER,
                                entry -> entry.column().type().element().scale())
                        .column("nullable", BOOLEAN, entry -> entry.column().nullable())
                        .column(
                                "refuses_rounding",
                                BOOLEAN,
                                entry -> entry.column().refusesRounding())
                        .column("column_default", TEXT, Attribute::defaultText)
                        .column(
                                "element_kind",
                                TEXT,
                                entry -> entry.column().type().isArray()
                                        ? entry.column().type().element().kind().name()
                                        : null),
                new SystemTable<Indexed>("system.indexes", (_, viewer) -> indexes(viewer))
                        .column("schema_name", TEXT, entry -> entry.table().schema())
                        .column("table_name", TEXT, entry -> entry.table().name())
                        .column("index_name", TEXT, entry -> entry.index().name())
                        .column("column_names", TEXT, Indexed::columnNames)
                        .column("segments_to_index", BIGINT, Indexed::segmentsToIndex),
                new SystemTable<Granted>("system.grants", (_, viewer) -> grants(viewer))
                        .column("schema_name", TEXT, grant -> grant.object().schema())
                        .column(
                                "relation_name",
                                TEXT,
                                grant -> grant.object().kind() == CatalogObject.Kind.SCHEMA
                                        ? null
                                        : RelationName.of(grant.object().name()).name())
                        .column("owner", TEXT, Granted::owner)
                        .column("grantee", TEXT, Granted::grantee)
                        .column("privilege", TEXT, grant -> grant.privilege().name()),
                new SystemTable<Membership>(
                                "system.members",
                                (_, viewer) -> memberships(viewer.get().users()))
                        .column("group_name", TEXT, Membership::group)
                        .column(
                                "user_name",
                                TEXT,
                                membership -> membership.member().name())
                        .ownedBy(membership -> membership.member().id()),
                new SystemTable<User>(
                                "system.old_writers",
                                (_, viewer) -> viewer.get().users().byName().values().stream()
                                        .filter(User::ownsPublic))
                        .column("user_name", TEXT, User::name)
                        .ownedBy(User::id));
    }

    /** The same on every node and after any rename. Its 53 bits survive JavaScript. */
    private static long oidOf(String identity) {
        return UUID.nameUUIDFromBytes(identity.getBytes(StandardCharsets.UTF_8)).getLeastSignificantBits()
                & ((1L << 53) - 1);
    }

    private static long schemaOid(String name) {
        return SCHEMA_OIDS.getOrDefault(name, oidOf(name));
    }

    private static Stream<Schema> schemas(Viewer viewer) {
        return Stream.of(
                        SearchPath.BUILT_IN.stream()
                                .map(name -> new Schema(
                                        name, new Listing(schemaOid(name), Grantees.BUILT_IN_NAME, "USAGE", Map.of()))),
                        viewer.directory()
                                .schemas()
                                .map(schema -> new Schema(schema.name(), Listing.of(schema, viewer))),
                        viewer.temporarySchema().stream()
                                .map(name -> new Schema(
                                        name,
                                        new Listing(
                                                schemaOid(name),
                                                viewer.account().name(),
                                                "USAGE, CREATE",
                                                Map.of()))))
                .flatMap(schemas -> schemas);
    }

    private static Stream<Relation> relations(Viewer viewer) {
        return Stream.concat(stored(viewer), SystemTables.definitions().map(table -> {
            RelationName name = RelationName.of(table.name());
            Listing listing = new Listing(oidOf(table.name()), Grantees.BUILT_IN_NAME, "SELECT", Map.of());
            return new Relation(name, table, true, isOnPath(name, viewer), listing, Map.of());
        }));
    }

    private static Stream<Relation> stored(Viewer viewer) {
        Directory directory = viewer.directory();
        return known(viewer).map(relation -> {
            RelationName name = RelationName.of(relation.name());
            return new Relation(
                    name,
                    directory.definition(relation),
                    relation.kind() == CatalogObject.Kind.VIEW,
                    isOnPath(name, viewer),
                    Listing.of(relation, viewer),
                    directory.details(relation).defaults());
        });
    }

    private static Stream<Indexed> indexes(Viewer viewer) {
        return known(viewer)
                .flatMap(relation -> viewer.get().table(relation.id()).stream())
                .flatMap(content -> content.table().indexes().stream()
                        .map(index ->
                                new Indexed(RelationName.of(content.table().name()), content, index)));
    }

    private static Stream<CatalogObject> known(Viewer viewer) {
        return viewer.directory()
                .relations()
                .filter(relation -> !viewer.isForeign(RelationName.of(relation.name()))
                        && viewer.permissions().knows(relation));
    }

    private static boolean isOnPath(RelationName name, Viewer viewer) {
        return viewer.resolve(name.name()).equals(Optional.of(name));
    }

    private static Stream<Attribute> attributes(Relation relation) {
        List<Integer> ordinals = relation.table().visibleOrdinals();
        return IntStream.range(0, ordinals.size())
                .mapToObj(index -> new Attribute(relation, index + 1, ordinals.get(index)));
    }

    /** An owner sees all the grants on an object, and anyone else those that reach them. */
    private static Stream<Granted> grants(Viewer viewer) {
        Users users = viewer.get().users();
        return Stream.concat(viewer.directory().schemas(), known(viewer)).flatMap(object -> {
            Details details = viewer.directory().details(object);
            return details.grants().stream()
                    .filter(grant -> viewer.permissions().owns(object)
                            || viewer.permissions().actsAs(grant.grantee()))
                    .map(grant -> new Granted(
                            object,
                            Grantees.name(details.owner(), users),
                            Grantees.name(grant.grantee(), users),
                            grant.privilege()));
        });
    }

    private static Stream<Membership> memberships(Users users) {
        return users.byName().values().stream()
                .flatMap(user ->
                        user.groups().stream().map(group -> new Membership(Grantees.name(group, users), user)));
    }

    private static String kind(Column column) {
        Type element = column.type().element();
        String name = (element.isNumeric() ? Type.Kind.DECIMAL : element.kind())
                .name()
                .toLowerCase(Locale.ROOT);
        return column.longest() > 0 ? "varchar" : column.type().isArray() ? name + "[]" : name;
    }
}
