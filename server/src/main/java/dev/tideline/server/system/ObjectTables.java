package dev.tideline.server.system;

import static dev.tideline.columns.Type.BIGINT;
import static dev.tideline.columns.Type.BOOLEAN;
import static dev.tideline.columns.Type.INTEGER;
import static dev.tideline.columns.Type.TEXT;

import dev.tideline.catalog.state.CatalogObject;
import dev.tideline.catalog.state.Details;
import dev.tideline.catalog.state.Grantees;
import dev.tideline.catalog.state.User;
import dev.tideline.catalog.state.Users;
import dev.tideline.columns.Column;
import dev.tideline.columns.Type;
import dev.tideline.columns.table.ColumnStatistics;
import dev.tideline.columns.table.Privilege;
import dev.tideline.columns.table.RelationName;
import dev.tideline.columns.table.TableSnapshot;
import dev.tideline.server.system.ListedRelation.Attribute;
import dev.tideline.server.system.VisibleObjects.Indexed;
import dev.tideline.server.system.VisibleObjects.Schema;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The system tables of schemas, relations, columns, grants and groups, as far as their reader may know of them. */
final class ObjectTables {
    /** The privileges are the reader's. */
    private record SchemaRow(Schema schema, String owner, List<Privilege> privileges) {}

    private record RelationRow(ListedRelation relation, boolean isOnPath, String owner, List<Privilege> privileges) {}

    private record Granted(CatalogObject object, String owner, String grantee, Privilege privilege) {}

    private record GrantedColumn(
            ListedRelation relation, String column, String owner, String grantee, Privilege privilege) {}

    private record IndexRow(Indexed entry, Optional<TableSnapshot> known) {
        String columnNames() {
            return entry.index().table().columns().stream().map(Column::name).collect(Collectors.joining(", "));
        }

        @Nullable
        Long segmentsToIndex() {
            return known.map(this::segmentsToIndex).orElse(null);
        }

        private long segmentsToIndex(TableSnapshot content) {
            return content.pages()
                    .filter(page -> !isIn(page::statistics))
                    .flatMap(page -> page.segments().stream())
                    .filter(segment -> !isIn(segment.statistics()::get))
                    .count();
        }

        private boolean isIn(IntFunction<ColumnStatistics> statistics) {
            return entry.definition().columns().stream()
                    .allMatch(column -> statistics.apply(column).has(ColumnStatistics.INDEXED));
        }
    }

    private record Membership(String group, User member) {}

    private ObjectTables() {}

    static Stream<SystemTable<?>> all() {
        return Stream.of(
                new SystemTable<SchemaRow>(
                                "system.schemas",
                                (_, viewer) -> viewer.objects()
                                        .schemas()
                                        .map(schema -> new SchemaRow(
                                                schema,
                                                owner(schema.details(), viewer),
                                                viewer.objects().privileges(schema, viewer.permissions()))))
                        .column("schema_id", BIGINT, row -> row.schema().oid())
                        .column("schema_name", TEXT, row -> row.schema().name())
                        .column("owner", TEXT, SchemaRow::owner)
                        .column("privileges", TEXT, row -> names(row.privileges()))
                        .column(
                                "comment",
                                TEXT,
                                row -> row.schema().details().comments().get(Details.WHOLE)),
                new SystemTable<RelationRow>(
                                "system.relations",
                                (_, viewer) -> relations(viewer)
                                        .map(relation -> new RelationRow(
                                                relation,
                                                viewer.objects().isOnPath(relation),
                                                owner(relation.details(), viewer),
                                                viewer.objects().privileges(relation, viewer.permissions()))))
                        .column("relation_id", BIGINT, row -> row.relation().oid())
                        .column(
                                "schema_name",
                                TEXT,
                                row -> row.relation().name().schema())
                        .column(
                                "relation_name",
                                TEXT,
                                row -> row.relation().name().name())
                        .column("is_view", BOOLEAN, row -> row.relation().kind().hasQuery())
                        .column("full_name", TEXT, row -> row.relation().name().key())
                        .column("is_on_path", BOOLEAN, RelationRow::isOnPath)
                        .column(
                                "is_temporary",
                                BOOLEAN,
                                row -> row.relation().name().isTemporary())
                        .column("owner", TEXT, RelationRow::owner)
                        .column("privileges", TEXT, row -> names(row.privileges()))
                        .column(
                                "comment",
                                TEXT,
                                row -> row.relation().details().comments().get(Details.WHOLE)),
                new SystemTable<Attribute>(
                                "system.attributes",
                                (_, viewer) -> relations(viewer).flatMap(ListedRelation::attributes))
                        .column("relation_id", BIGINT, entry -> entry.relation().oid())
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
                        .column("column_comment", TEXT, Attribute::comment),
                new SystemTable<Attribute>(
                                "system.columns", (_, viewer) -> stored(viewer).flatMap(ListedRelation::attributes))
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
                                "is_identity",
                                BOOLEAN,
                                entry -> entry.relation()
                                        .details()
                                        .identity()
                                        .filter(identity -> identity.column() == entry.ordinal())
                                        .isPresent())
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
                new SystemTable<IndexRow>("system.indexes", (_, viewer) -> indexes(viewer))
                        .column(
                                "schema_name",
                                TEXT,
                                row -> row.entry().table().name().schema())
                        .column(
                                "table_name",
                                TEXT,
                                row -> row.entry().table().name().name())
                        .column(
                                "index_name",
                                TEXT,
                                row -> row.entry().definition().name())
                        .column("column_names", TEXT, IndexRow::columnNames)
                        .column("segments_to_index", BIGINT, IndexRow::segmentsToIndex),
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
                new SystemTable<GrantedColumn>("system.column_grants", (_, viewer) -> columnGrants(viewer))
                        .column(
                                "schema_name",
                                TEXT,
                                grant -> grant.relation().name().schema())
                        .column(
                                "relation_name",
                                TEXT,
                                grant -> grant.relation().name().name())
                        .column("column_name", TEXT, GrantedColumn::column)
                        .column("owner", TEXT, GrantedColumn::owner)
                        .column("grantee", TEXT, GrantedColumn::grantee)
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

    /** Those of pg_catalog and information_schema are listed only there. */
    private static Stream<ListedRelation> relations(Viewer viewer) {
        return viewer.objects()
                .relations()
                .filter(relation -> relation.stored().isPresent() || relation.schemaOid() == VisibleObjects.SYSTEM_OID);
    }

    private static Stream<ListedRelation> stored(Viewer viewer) {
        return viewer.objects().relations().filter(relation -> relation.stored().isPresent());
    }

    private static Stream<IndexRow> indexes(Viewer viewer) {
        return viewer.objects()
                .indexes()
                .map(entry -> new IndexRow(entry, viewer.objects().contentOf(entry.table())));
    }

    private static String owner(Details details, Viewer viewer) {
        return Grantees.name(details.owner(), viewer.get().users());
    }

    private static String names(List<Privilege> privileges) {
        return privileges.stream().map(Privilege::name).collect(Collectors.joining(", "));
    }

    private static Stream<Granted> grants(Viewer viewer) {
        return Stream.concat(
                viewer.objects().schemas().flatMap(schema -> grants(schema.stored(), schema.details(), viewer)),
                stored(viewer).flatMap(relation -> grants(relation.stored(), relation.details(), viewer)));
    }

    private static Stream<Granted> grants(Optional<CatalogObject> stored, Details details, Viewer viewer) {
        return stored.stream()
                .flatMap(object -> details.grants().stream()
                        .map(grant -> new Granted(
                                object,
                                owner(details, viewer),
                                Grantees.name(grant.grantee(), viewer.get().users()),
                                grant.privilege())));
    }

    private static Stream<GrantedColumn> columnGrants(Viewer viewer) {
        return stored(viewer)
                .flatMap(relation -> relation.details().guards().columnGrants().stream()
                        .map(listed -> new GrantedColumn(
                                relation,
                                relation.table().column(listed.column()).name(),
                                owner(relation.details(), viewer),
                                Grantees.name(
                                        listed.grant().grantee(), viewer.get().users()),
                                listed.grant().privilege())));
    }

    private static Stream<Membership> memberships(Users users) {
        return users.byName().values().stream()
                .flatMap(user -> users.groupsOf(user).map(group -> new Membership(Grantees.name(group, users), user)));
    }

    private static String kind(Column column) {
        Type element = column.type().element();
        String name = (element.isNumeric() ? Type.Kind.DECIMAL : element.kind())
                .name()
                .toLowerCase(Locale.ROOT);
        return column.longest() > 0 ? "varchar" : column.type().isArray() ? name + "[]" : name;
    }
}
