package dev.tideline.server.system;

import dev.tideline.catalog.state.CatalogLock;
import dev.tideline.catalog.state.Details;
import dev.tideline.catalog.state.StoredView;
import dev.tideline.columns.table.RelationName;
import dev.tideline.columns.table.Table;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The rows of the tables of pg_catalog. {@code catalog-relations.txt} has their columns. */
final class CatalogTables {
    /** The column is zero for the object itself. */
    record Comment(String catalog, long object, int column, String text) {}

    private record Membership(long group, long member) {}

    record Default(long oid, ListedRelation.Attribute column) {}

    private static final long OWNER = VisibleRoles.BUILT_IN_OID;
    private static final long BTREE = 403;
    private static final long DATABASE = 5;
    private static final long TABLESPACE = 1663;
    private static final int UTF8 = 6;
    private static final int PAGE_BYTES = 8192;

    private CatalogTables() {}

    static List<List<@Nullable Object>> rows(Table shape, Viewer viewer) {
        return rows(RelationName.of(shape.name()).name(), viewer).shapedAs(shape);
    }

    private static CatalogRows<?> rows(String name, Viewer viewer) {
        return switch (name) {
            case "pg_class" -> {
                CatalogConstraints constraints = new CatalogConstraints(viewer);
                Map<Long, Long> checks = constraints.counts("c");
                Set<Long> linked = constraints.linkedTables();
                yield classes(viewer.objects())
                        .with("relchecks", relation -> checks.getOrDefault(relation.oid(), 0L))
                        .with("relhastriggers", relation -> linked.contains(relation.oid()));
            }
            case "pg_attribute" -> attributes(viewer.objects());
            case "pg_attrdef" -> defaults(viewer.objects());
            case "pg_namespace" -> schemas(viewer);
            case "pg_index" -> indexes(viewer.objects());
            case "pg_type" -> types(viewer);
            case "pg_enum" -> new CatalogEnums(viewer).labels();
            case "pg_proc" -> CatalogProcedures.rows(viewer);
            case "pg_roles" ->
                roles(Stream.concat(viewer.objects().roles().all(), DefaultPrivileges.anyCreator(viewer)));
            case "pg_authid" -> roles(viewer.objects().roles().all());
            case "pg_default_acl" -> DefaultPrivileges.rows(viewer);
            case "pg_sequence" -> sequences(viewer.objects());
            case "pg_auth_members" -> memberships(viewer.objects().roles());
            case "pg_policy" -> ListedPolicies.rows(viewer);
            case "pg_depend" -> CatalogDependencies.of(viewer);
            case "pg_description" ->
                CatalogRows.of(comments(viewer.objects()))
                        .with("objoid", Comment::object)
                        .with("classoid", comment -> PostgresCatalog.oidOf(comment.catalog()))
                        .with("objsubid", Comment::column)
                        .with("description", Comment::text);
            // A view's rule has the view's own OID.
            case "pg_rewrite" ->
                CatalogRows.of(viewer.objects()
                                .relations()
                                .filter(relation -> relation.kind().hasQuery()
                                        && relation.stored().isPresent()))
                        .with("oid", ListedRelation::oid)
                        .with("ev_class", ListedRelation::oid)
                        .always("rulename", "_RETURN")
                        .always("ev_type", "1")
                        .always("ev_enabled", "O")
                        .always("is_instead", true);
            case "pg_constraint" -> new CatalogConstraints(viewer).rows();
            case "pg_locks" -> locks(viewer);
            case "pg_aggregate" -> DumpedDefinitions.aggregates(viewer);
            case "pg_foreign_table" -> DumpedDefinitions.foreignTables(viewer);
            case "pg_foreign_server" ->
                named("srvname", Map.of(CatalogDependencies.FILES, "files"))
                        .always("srvowner", OWNER)
                        .always("srvfdw", CatalogDependencies.FILES);
            case "pg_foreign_data_wrapper" ->
                named("fdwname", Map.of(CatalogDependencies.FILES, "files")).always("fdwowner", OWNER);
            case "pg_settings" ->
                CatalogRows.of(viewer.settings().entrySet().stream())
                        .with("name", Map.Entry::getKey)
                        .with("setting", Map.Entry::getValue)
                        .always("context", "user")
                        .always("vartype", "string")
                        .always("pending_restart", false);
            case "pg_database" ->
                named("datname", Map.of(DATABASE, "tideline"))
                        .always("datdba", OWNER)
                        .always("encoding", UTF8)
                        .always("datlocprovider", "c")
                        .always("datallowconn", true)
                        .always("datconnlimit", -1)
                        .always("dattablespace", TABLESPACE)
                        .always("datcollate datctype", "C");
            case "pg_tablespace" ->
                named("spcname", Map.of(TABLESPACE, "pg_default")).always("spcowner", OWNER);
            case "pg_am" -> named("amname", Map.of(BTREE, "btree")).always("amtype", "i");
            case "pg_language" ->
                named(
                                "lanname",
                                Map.of(
                                        CatalogProcedures.INTERNAL_LANGUAGE,
                                        "internal",
                                        CatalogProcedures.SQL_LANGUAGE,
                                        "sql"))
                        .always("lanowner", OWNER);
            case "pg_collation" ->
                named("collname", Map.of(CatalogTypes.DEFAULT_COLLATION, "default", 950L, "C", 951L, "POSIX"))
                        .always("collnamespace", VisibleObjects.CATALOG_OID)
                        .always("collowner", OWNER)
                        .always("collprovider", "c")
                        .always("collisdeterministic", true)
                        .always("collencoding", -1)
                        .always("collcollate collctype", "C");
            case "pg_extension" ->
                named("extname", Map.of(CatalogDependencies.EXTENSION, "tideline"))
                        .always("extowner", OWNER)
                        .always("extnamespace", VisibleObjects.CATALOG_OID)
                        .always("extversion", "1.0");
            default -> CatalogRows.of(Stream.empty());
        };
    }

    static Stream<Comment> comments(VisibleObjects objects) {
        Stream<Comment> ofFunctions = objects.functions()
                .flatMap(function -> Stream.ofNullable(
                                function.details().comments().get(Details.WHOLE))
                        .map(text -> new Comment("pg_proc", function.oid(), 0, text)));
        return Stream.concat(
                Stream.concat(
                        ofFunctions,
                        objects.schemas()
                                .flatMap(schema -> Stream.ofNullable(
                                                schema.details().comments().get(Details.WHOLE))
                                        .map(text -> new Comment("pg_namespace", schema.oid(), 0, text)))),
                objects.relations()
                        .flatMap(relation -> relation.details().comments().entrySet().stream()
                                .map(comment -> new Comment(
                                        "pg_class",
                                        relation.oid(),
                                        relation.table().visibleOrdinals().indexOf(comment.getKey()) + 1,
                                        comment.getValue()))));
    }

    private static CatalogRows<?> named(String column, Map<Long, String> byOid) {
        return CatalogRows.of(new TreeMap<>(byOid).entrySet().stream())
                .with("oid", Map.Entry::getKey)
                .with(column, Map.Entry::getValue);
    }

    private static CatalogRows<?> schemas(Viewer viewer) {
        VisibleObjects objects = viewer.objects();
        VisibleRoles roles = objects.roles();
        Map<Long, List<String>> accessLists = new HashMap<>();
        objects.schemas()
                .filter(schema -> schema.stored().isPresent())
                .forEach(schema -> accessLists.put(schema.oid(), DefaultPrivileges.accessListOf(schema, viewer)));
        return CatalogRows.of(objects.schemas())
                .with("oid", VisibleObjects.Schema::oid)
                .with("nspname", VisibleObjects.Schema::name)
                .with("nspowner", schema -> roles.oidOf(schema.details().owner()))
                .with("nspacl", schema -> accessLists.get(schema.oid()));
    }

    private static CatalogRows<ListedRelation> classes(VisibleObjects objects) {
        VisibleRoles roles = objects.roles();
        return CatalogRows.of(objects.classes())
                .with("oid", ListedRelation::oid)
                .with("relname", relation -> relation.name().name())
                .with("relnamespace", ListedRelation::schemaOid)
                .with("relowner", relation -> roles.oidOf(relation.details().owner()))
                .with("relam", relation -> relation.kind() == ListedRelation.Kind.INDEX ? BTREE : 0)
                .with(
                        "relpages",
                        relation -> Math.min(Math.ceilDiv(objects.bytesOf(relation), PAGE_BYTES), Integer.MAX_VALUE))
                .with("reltuples", relation ->
                        (double) objects.rowsOf(relation).orElse(-1L).floatValue())
                .with("relhasindex", relation -> !relation.table().indexes().isEmpty())
                .with("relpersistence", relation -> relation.name().isTemporary() ? "t" : "p")
                .with("relkind", relation -> relation.kind().letter)
                .with("relnatts", relation -> relation.table().visibleOrdinals().size())
                .with("relhasrules", relation -> relation.kind().hasQuery())
                .with(
                        "relreplident",
                        relation -> (relation.kind() == ListedRelation.Kind.TABLE
                                                || relation.kind() == ListedRelation.Kind.MATERIALIZED_VIEW)
                                        && relation.stored().isPresent()
                                ? "d"
                                : "n")
                .with("relacl", relation -> roles.accessList(relation.details(), relation.stored()))
                .with("relrowsecurity", relation -> relation.details().guards().hasRowSecurity())
                .with(
                        "relforcerowsecurity",
                        relation -> relation.details().guards().isForced())
                .with(
                        "relispopulated",
                        relation -> objects.viewOf(relation)
                                .flatMap(StoredView::materialization)
                                .map(how -> how.isFresh() || how.table().isPresent())
                                .orElse(true));
    }

    /** An identity has no bounds but its type's, so it is listed with PostgreSQL's usual ones. */
    private static CatalogRows<?> sequences(VisibleObjects objects) {
        ToLongFunction<VisibleObjects.Sequence> greatest = entry -> Long.MAX_VALUE
                >> (Long.SIZE
                        - Byte.SIZE
                                * CatalogTypes.of(entry.column().column())
                                        .type()
                                        .bytes());
        Predicate<VisibleObjects.Sequence> rises =
                entry -> entry.definition().identity().step() > 0;
        return CatalogRows.of(objects.sequences())
                .with("seqrelid", entry -> entry.relation().oid())
                .with(
                        "seqtypid",
                        entry -> CatalogTypes.of(entry.column().column()).type().oid())
                .with("seqstart", entry -> entry.definition().identity().start())
                .with("seqincrement", entry -> entry.definition().identity().step())
                .with("seqmax", entry -> rises.test(entry) ? greatest.applyAsLong(entry) : -1L)
                .with("seqmin", entry -> rises.test(entry) ? 1L : -greatest.applyAsLong(entry) - 1)
                .always("seqcache", 1L);
    }

    private static CatalogRows<?> attributes(VisibleObjects objects) {
        VisibleRoles roles = objects.roles();
        return CatalogRows.of(objects.classes().flatMap(ListedRelation::attributes))
                .with("attacl", entry -> roles.accessList(entry.relation().details(), entry.ordinal()))
                .with("attrelid", entry -> entry.relation().oid())
                .with("attname", entry -> entry.column().name())
                .with(
                        "atttypid",
                        entry -> CatalogTypes.of(entry.column()).type().oid())
                .with("attlen", entry -> CatalogTypes.of(entry.column()).type().bytes())
                .with("attnum", ListedRelation.Attribute::number)
                .with("attndims", entry -> entry.column().type().isArray() ? 1 : 0)
                .with("atttypmod", entry -> CatalogTypes.modifier(entry.column()))
                .with("attalign", entry -> CatalogTypes.of(entry.column()).alignment())
                .with("attstorage", entry -> CatalogTypes.of(entry.column()).storage())
                .with("attnotnull", entry -> !entry.column().nullable())
                .with(
                        "attidentity",
                        entry -> entry.relation()
                                .details()
                                .identity()
                                .filter(identity -> identity.column() == entry.ordinal())
                                .map(identity -> identity.isAlways() ? "a" : "d")
                                .orElse(""))
                .with("atthasdef", ListedRelation.Attribute::hasDefault)
                .with("attcollation", entry -> CatalogTypes.of(entry.column()).collation())
                .always("attstattarget attcacheoff", -1)
                .always("attislocal", true);
    }

    static Stream<Default> listDefaults(VisibleObjects objects) {
        Oids oids = new Oids();
        return objects.relations()
                .filter(relation -> !relation.details().defaults().isEmpty())
                .flatMap(ListedRelation::attributes)
                .filter(ListedRelation.Attribute::hasDefault)
                .map(column ->
                        new Default(oids.next(column.relation().oid() * Short.MAX_VALUE + column.ordinal()), column));
    }

    private static CatalogRows<?> defaults(VisibleObjects objects) {
        return CatalogRows.of(listDefaults(objects))
                .with("oid", Default::oid)
                .with("adrelid", entry -> entry.column().relation().oid())
                .with("adnum", entry -> entry.column().number())
                .with("adbin", entry -> entry.column().defaultText());
    }

    private static CatalogRows<?> indexes(VisibleObjects objects) {
        CatalogRows.Cell<VisibleObjects.Indexed> zeros =
                entry -> Collections.nCopies(entry.definition().columns().size(), 0);
        return CatalogRows.of(objects.indexes())
                .with("indexrelid", entry -> entry.index().oid())
                .with("indrelid", entry -> entry.table().oid())
                .with("indnatts", entry -> entry.definition().columns().size())
                .with("indnkeyatts", entry -> entry.definition().columns().size())
                .with(
                        "indkey",
                        entry -> entry.definition().columns().stream()
                                .map(ordinal ->
                                        entry.table().table().visibleOrdinals().indexOf(ordinal) + 1)
                                .toList())
                .with(
                        "indcollation",
                        entry -> entry.index().table().columns().stream()
                                .map(column -> CatalogTypes.of(column).collation())
                                .toList())
                .with("indisunique", entry -> entry.definition().isKey())
                .with("indisprimary", entry -> entry.definition().isPrimaryKey())
                .with("indclass", zeros)
                .with("indoption", zeros)
                .always("indimmediate indisvalid indisready indislive", true);
    }

    /** Those on tables that the user may not know of are left out. */
    private static CatalogRows<?> locks(Viewer viewer) {
        Map<Long, Long> oids = new HashMap<>();
        viewer.objects()
                .relations()
                .forEach(relation -> relation.stored().ifPresent(stored -> oids.put(stored.id(), relation.oid())));
        Predicate<CatalogLock> isOfTable = lock -> lock.kind() == CatalogLock.Kind.TABLE;
        return CatalogRows.of(viewer.get().locks().stream()
                        .filter(isOfTable.negate().or(lock -> oids.containsKey(lock.key()))))
                .with("locktype", lock -> isOfTable.test(lock) ? "relation" : "advisory")
                .with("relation", lock -> isOfTable.test(lock) ? oids.get(lock.key()) : null)
                .with("classid", lock -> isOfTable.test(lock) ? null : (Object) (lock.key() >>> Integer.SIZE))
                .with("objid", lock -> isOfTable.test(lock) ? null : (Object) Integer.toUnsignedLong((int) lock.key()))
                .with(
                        "objsubid",
                        lock -> isOfTable.test(lock)
                                ? null
                                : (Object) (lock.kind() == CatalogLock.Kind.ADVISORY ? 1 : 2))
                .with("pid", CatalogLock::pid)
                .with("mode", lock -> switch (lock.mode()) {
                    case WRITE -> "RowExclusiveLock";
                    case SHARE -> "ShareLock";
                    case EXCLUSIVE -> "ExclusiveLock";
                    case ACCESS_EXCLUSIVE -> "AccessExclusiveLock";
                    case READ -> "AccessShareLock";
                })
                .with("granted", CatalogLock::isGranted)
                .always("database", DATABASE)
                .always("fastpath", false);
    }

    private static CatalogRows<?> types(Viewer viewer) {
        return CatalogRows.of(new CatalogEnums(viewer).allTypes())
                .with("oid", row -> row.entry().type().oid())
                .with("typname", row -> row.entry().type().shortName())
                .with("typlen", row -> row.entry().type().bytes())
                .with(
                        "typbyval",
                        row -> row.entry().type().bytes() > 0
                                && row.entry().type().bytes() <= Long.BYTES)
                .with(
                        "typtype",
                        row -> row.entry().type().category() == 'P'
                                        || row.entry().type().category() == 'X'
                                ? "p"
                                : row.entry().type().category() == 'E' ? "e" : "b")
                .with("typcategory", row -> String.valueOf(row.entry().type().category()))
                .with("typelem", row -> row.entry().element())
                .with("typarray", row -> row.entry().type().arrayOid())
                .with("typinput", row -> CatalogProcedures.ofType(row.entry(), "in"))
                .with("typoutput", row -> CatalogProcedures.ofType(row.entry(), "out"))
                .with("typreceive", row -> CatalogProcedures.ofType(row.entry(), "recv"))
                .with("typsend", row -> CatalogProcedures.ofType(row.entry(), "send"))
                .with("typalign", row -> row.entry().alignment())
                .with("typstorage", row -> row.entry().storage())
                .with("typcollation", row -> row.entry().collation())
                .with("typnamespace", CatalogEnums.TypeRow::schema)
                .with("typowner", CatalogEnums.TypeRow::owner)
                .always("typisdefined", true)
                .always("typdelim", ",")
                .always("typtypmod", -1);
    }

    private static CatalogRows<?> roles(Stream<VisibleRoles.Role> roles) {
        return CatalogRows.of(roles)
                .with("oid", VisibleRoles.Role::oid)
                .with("rolname", VisibleRoles.Role::name)
                .with("rolsuper", VisibleRoles.Role::isAdmin)
                .with("rolcreaterole", VisibleRoles.Role::isAdmin)
                .with("rolcanlogin", VisibleRoles.Role::canLogIn)
                .always("rolinherit", true)
                .with("rolbypassrls", role -> role.profile().bypassesPolicies())
                .with("rolvaliduntil", role -> role.profile().validUntil().orElse(null))
                .always("rolcreatedb rolreplication", false)
                .with("rolconnlimit", VisibleRoles.Role::connectionLimit)
                .always("rolpassword", "********");
    }

    private static CatalogRows<?> memberships(VisibleRoles roles) {
        return CatalogRows.of(roles.all()
                        .flatMap(role ->
                                role.memberOf().stream().map(group -> new Membership(roles.oidOf(group), role.oid()))))
                .with("roleid", Membership::group)
                .with("member", Membership::member)
                .always("grantor", OWNER);
    }
}
