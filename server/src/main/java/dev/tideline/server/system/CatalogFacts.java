package dev.tideline.server.system;

import dev.tideline.catalog.state.Grantees;
import dev.tideline.catalog.state.Permissions;
import dev.tideline.catalog.state.Safeguards;
import dev.tideline.catalog.state.User;
import dev.tideline.columns.PackedArray;
import dev.tideline.columns.SqlException;
import dev.tideline.columns.SqlState;
import dev.tideline.columns.Type;
import dev.tideline.columns.table.Privilege;
import dev.tideline.columns.table.RelationName;
import dev.tideline.columns.text.ValueText;
import dev.tideline.plan.function.QuotingFunctions;
import dev.tideline.sql.parse.Keywords;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** What the functions of {@code catalog-functions.sql} know, for one statement of one user. Keys and values are texts. */
public final class CatalogFacts {
    private static final String PRIVILEGES = " privileges of ";
    private static final String DATABASE = "tideline";

    private final Viewer viewer;
    private final Map<String, Map<String, String>> known = new HashMap<>();

    CatalogFacts(Viewer viewer) {
        this.viewer = viewer;
    }

    public Map<String, String> about(String subject) {
        return known.computeIfAbsent(subject, _ -> {
            Map<String, String> facts = new LinkedHashMap<>();
            list(subject, (key, value) -> facts.put(key.toString(), value.toString()));
            return facts;
        });
    }

    /** A subject about the session takes no snapshot. */
    private void list(String subject, BiConsumer<Object, Object> out) {
        switch (subject) {
            case "setting" ->
                viewer.settings().forEach((name, value) -> out.accept(name.toLowerCase(Locale.ROOT), value));
            case "search path" ->
                Stream.of(true, false)
                        .forEach(implicit -> out.accept(
                                implicit,
                                ValueText.format(
                                        Type.TEXT_ARRAY,
                                        PackedArray.of(viewer.searchPath(implicit))
                                                .toString())));
            case "keywords" -> {
                List<String> words = QuotingFunctions.KEYWORDS.stream().sorted().toList();
                out.accept("words", String.join(" ", words));
                out.accept(
                        "categories",
                        words.stream()
                                .map(word -> String.valueOf(Keywords.category(word)))
                                .collect(Collectors.joining(" ")));
            }
            case "constraint" ->
                new CatalogConstraints(viewer).all().forEach(each -> out.accept(each.oid(), each.definition()));
            case "regtype oid" -> {
                new CatalogEnums(viewer).listSpellings(out);
                CatalogTypes.spellings().forEach(out);
            }
            case "regtype name" -> {
                new CatalogEnums(viewer).listNames(out);
                CatalogTypes.all()
                        .forEach(entry ->
                                out.accept(entry.type().oid(), entry.type().longName()));
            }
            case "enum is on path" -> new CatalogEnums(viewer).listWhetherOnPath(out);
            case "regproc oid" ->
                CatalogProcedures.all(viewer).forEach(function -> {
                    out.accept(function.name(), function.oid());
                    out.accept(function.schema() + "." + function.name(), function.oid());
                });
            case "regproc name" ->
                CatalogProcedures.all(viewer).forEach(function -> out.accept(function.oid(), function.name()));
            case "function result" ->
                CatalogProcedures.all(viewer)
                        .forEach(function -> out.accept(
                                function.oid(),
                                function.users()
                                        .map(ListedFunction::result)
                                        .orElseGet(() -> typeNames(List.of(function.result())))));
            case "function arguments", "function identity" ->
                CatalogProcedures.all(viewer)
                        .forEach(function -> out.accept(
                                function.oid(),
                                function.users()
                                        .map(listed -> listed.arguments(subject.endsWith("arguments")))
                                        .orElseGet(() -> typeNames(function.parameters()))));
            default -> listObjects(subject, viewer.objects(), out);
        }
    }

    private void listObjects(String subject, VisibleObjects objects, BiConsumer<Object, Object> out) {
        switch (subject) {
            case "regnamespace oid" ->
                objects.schemas().forEach(schema -> {
                    out.accept(schema.name(), schema.oid());
                    out.accept(asWritten(schema.name()), schema.oid());
                });
            case "regnamespace name" ->
                objects.schemas().forEach(schema -> out.accept(schema.oid(), QuotingFunctions.name(schema.name())));
            case "sees" -> {
                out.accept("all roles", viewer.permissions().has(User.Role.ADMIN));
                out.accept("a dump", viewer.isDumping());
            }
            case "regrole oid" -> objects.roles().all().forEach(role -> out.accept(role.name(), role.oid()));
            case "regrole name" ->
                objects.roles().all().forEach(role -> out.accept(role.oid(), QuotingFunctions.name(role.name())));
            case "role" -> objects.roles().all().forEach(role -> out.accept(role.oid(), role.name()));
            case "role in access list" ->
                objects.roles().all().forEach(role -> out.accept(role.oid(), VisibleRoles.inAccessList(role.name())));
            case "regclass oid" ->
                objects.classes()
                        .forEach(relation -> spellings(relation).forEach(name -> out.accept(name, relation.oid())));
            case "regclass name" ->
                objects.classes().forEach(relation -> out.accept(relation.oid(), objects.shortestName(relation)));
            case "is on path" ->
                objects.classes().forEach(relation -> out.accept(relation.oid(), objects.isOnPath(relation)));

            case "view" ->
                objects.relations()
                        .forEach(relation -> objects.viewOf(relation)
                                .ifPresent(
                                        view -> out.accept(relation.oid(), new ViewDefinition(view, viewer).text())));
            case "function body" ->
                objects.functions().forEach(function -> out.accept(function.oid(), function.body(viewer)));
            case "function" ->
                objects.functions().forEach(function -> out.accept(function.oid(), function.definition(viewer)));
            case "struct" ->
                objects.relations()
                        .flatMap(relation -> relation.attributes())
                        .map(ListedRelation.Attribute::column)
                        .filter(column -> !column.type().fields().isEmpty())
                        .forEach(column ->
                                out.accept(CatalogTypes.modifier(column), QuotingFunctions.declaration(column.type())));
            case "sequence" ->
                objects.sequences()
                        .forEach(entry -> out.accept(
                                entry.table().oid() + " "
                                        + entry.column().column().name(),
                                quoted(entry.relation().name())));
            case "last value" ->
                objects.sequences()
                        .filter(entry -> objects.contentOf(entry.table()).isPresent()
                                && viewer.permissions()
                                        .has(
                                                Privilege.SELECT,
                                                entry.definition().table()))
                        .forEach(entry -> entry.definition()
                                .lastValue()
                                .ifPresent(last -> out.accept(entry.relation().oid(), last)));
            case "index" -> objects.indexes().forEach(index -> listIndex(index, out));
            case "comment" ->
                CatalogTables.comments(objects)
                        .forEach(comment -> out.accept(
                                comment.catalog() + " " + comment.object() + " " + comment.column(), comment.text()));
            case "row security" ->
                objects.classes()
                        .forEach(relation -> out.accept(
                                relation.oid(),
                                relation.stored()
                                        .filter(viewer.permissions()::isUnderPolicies)
                                        .isPresent()));
            case "rows" ->
                objects.classes()
                        .forEach(relation -> out.accept(
                                relation.oid(), objects.rowsOf(relation).orElse(0L)));
            case "bytes" -> {
                objects.classes().forEach(relation -> out.accept(relation.oid(), objects.bytesOf(relation)));
                out.accept(
                        DATABASE,
                        objects.relations().mapToLong(objects::bytesOf).sum());
            }
            default ->
                listPrivileges(
                        subject.substring(0, subject.indexOf(PRIVILEGES)),
                        subject.substring(subject.indexOf(PRIVILEGES) + PRIVILEGES.length()),
                        out);
        }
    }

    private void listPrivileges(String kind, String userName, BiConsumer<Object, Object> out) {
        VisibleObjects objects = viewer.objects();
        long id = Grantees.find(userName, viewer.get().users())
                .orElseThrow(
                        () -> new SqlException(SqlState.UNDEFINED_OBJECT, "role \"" + userName + "\" does not exist"));
        Permissions user = viewer.directory().permissionsOf(id);
        if (kind.equals("role") && !viewer.permissions().actsAs(id)) {
            throw new SqlException(
                    SqlState.NO_PRIVILEGE, "permission denied: only an admin may ask about another user's roles");
        }
        switch (kind) {
            case "relation" ->
                objects.classes()
                        .forEach(relation -> out.accept(relation.oid(), names(objects.privileges(relation, user))));
            case "column" ->
                objects.relations().forEach(relation -> {
                    out.accept(relation.oid(), onColumn(relation, Safeguards.ANY_COLUMN, user));
                    relation.attributes().forEach(column -> {
                        String held = onColumn(relation, column.ordinal(), user);
                        out.accept(relation.oid() + " " + column.number(), held);
                        out.accept(relation.oid() + " named " + column.column().name(), held);
                    });
                });
            case "schema" ->
                objects.schemas().forEach(schema -> out.accept(schema.oid(), names(objects.privileges(schema, user))));
            case "role" ->
                objects.roles()
                        .all()
                        .forEach(role -> out.accept(role.oid(), user.actsAs(role.id()) ? "USAGE,MEMBER" : ""));
            case "database" ->
                out.accept(DATABASE, "CONNECT,TEMP,TEMPORARY" + (user.has(User.Role.WRITER) ? ",CREATE" : ""));
            default -> throw new IllegalArgumentException("No privileges are kept on a " + kind);
        }
    }

    private static String onColumn(ListedRelation relation, int ordinal, Permissions user) {
        return names(Stream.of(Privilege.values())
                .filter(privilege -> privilege.isForColumns()
                        && relation.stored()
                                .map(object -> user.has(privilege, object, ordinal))
                                .orElse(privilege == Privilege.SELECT))
                .toList());
    }

    private static void listIndex(VisibleObjects.Indexed entry, BiConsumer<Object, Object> out) {
        ListedRelation index = entry.index();
        List<String> columns = index.table().columns().stream()
                .map(column -> QuotingFunctions.name(column.name()))
                .toList();
        out.accept(
                index.oid() + " 0",
                "CREATE %sINDEX %s ON %s USING btree (%s)"
                        .formatted(
                                entry.definition().isKey() ? "UNIQUE " : "",
                                QuotingFunctions.name(index.name().name()),
                                quoted(entry.table().name()),
                                String.join(", ", columns)));
        for (int at = 0; at < columns.size(); at++) {
            out.accept(index.oid() + " " + (at + 1), columns.get(at));
        }
    }

    private Stream<String> spellings(ListedRelation relation) {
        RelationName name = relation.name();
        return Stream.of(
                name.qualified(),
                DATABASE + "." + name.qualified(),
                asWritten(name.schema()) + "." + name.name(),
                viewer.objects().isOnPath(relation) ? name.name() : name.qualified());
    }

    private static String asWritten(String schema) {
        return schema.startsWith(RelationName.TEMPORARY) ? RelationName.TEMPORARY : schema;
    }

    static String quoted(RelationName name) {
        return QuotingFunctions.name(name.schema()) + "." + QuotingFunctions.name(name.name());
    }

    private static String names(List<Privilege> privileges) {
        return privileges.stream().map(Privilege::name).collect(Collectors.joining(","));
    }

    private static String typeNames(List<Integer> oids) {
        return oids.stream().map(oid -> CatalogTypes.of(oid).type().longName()).collect(Collectors.joining(", "));
    }
}
