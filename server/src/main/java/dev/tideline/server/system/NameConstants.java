package dev.tideline.server.system;

import dev.tideline.catalog.state.CatalogObject;
import dev.tideline.catalog.state.CatalogState;
import dev.tideline.catalog.state.Details;
import dev.tideline.catalog.state.Directory;
import dev.tideline.catalog.state.NameConstant;
import dev.tideline.catalog.state.NameConstant.Kind;
import dev.tideline.catalog.state.ViewSource;
import dev.tideline.columns.SqlException;
import dev.tideline.columns.SqlState;
import dev.tideline.columns.table.RelationName;
import dev.tideline.columns.wire.Dialects;
import dev.tideline.plan.function.CatalogFunctions;
import dev.tideline.plan.function.QuotingFunctions;
import dev.tideline.server.access.SearchPath;
import dev.tideline.sql.bind.Namespace;
import dev.tideline.sql.syntax.TableNames;
import dev.tideline.sql.tree.Span;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** Ties the {@link NameLiteral}s of a view or a default to their objects, and spells them with the names that those have now. */
public final class NameConstants {
    static final String BEFORE_DEFAULT = "SELECT ";

    private NameConstants() {}

    /** Fails if one of them names nothing. */
    public static List<NameConstant> inQuery(String query, Viewer viewer) {
        return NameLiteral.in(query).stream()
                .flatMap(literal -> meaning(literal, viewer).stream())
                .distinct()
                .toList();
    }

    public static List<NameConstant> inDefault(String text, Viewer viewer) {
        return inQuery(BEFORE_DEFAULT + text, viewer);
    }

    public static String respelled(Details.ColumnDefault saved, CatalogState state) {
        return respelled(BEFORE_DEFAULT + StoredDefaults.text(saved), saved.constants(), state)
                .substring(BEFORE_DEFAULT.length());
    }

    /** The same details, with the defaults as they are to be shown. One whose object has gone is left out, since no dump could restore it. */
    static Details respelled(Details details, CatalogState state) {
        Details shown = details;
        for (Map.Entry<Integer, Details.ColumnDefault> entry :
                details.defaults().entrySet()) {
            Details.ColumnDefault saved = entry.getValue();
            if (saved.constants().stream()
                    .anyMatch(constant -> nameNow(constant, state).isEmpty())) {
                shown = shown.withDefault(entry.getKey(), Optional.empty());
            } else if (!saved.constants().isEmpty()
                    || !StoredDefaults.text(saved).equals(saved.text())) {
                shown = shown.withDefault(
                        entry.getKey(),
                        Optional.of(new Details.ColumnDefault(
                                respelled(saved, state), Dialects.CURRENT, saved.timeZone(), saved.constants())));
            }
        }
        return shown;
    }

    static String respelled(String query, List<NameConstant> constants, CatalogState state) {
        if (constants.isEmpty()) {
            return query;
        }
        Map<List<String>, String> names = new HashMap<>();
        constants.forEach(constant -> names.put(
                List.of(constant.type(), constant.written()),
                nameNow(constant, state).orElseGet(() -> nameOfDropped(constant))));
        StringBuilder text = new StringBuilder(query);
        for (NameLiteral literal : NameLiteral.in(query)) {
            String name = names.get(List.of(literal.type(), literal.text().value()));
            if (name != null) {
                Span span = literal.text().span();
                text.replace(span.start(), span.end(), QuotingFunctions.literal(name));
            }
        }
        return text.toString();
    }

    /** Empty for a schema of the system's, whose name cannot change. */
    static Optional<NameConstant> meaning(NameLiteral literal, Viewer viewer) {
        String written = literal.text().value();
        List<String> path = CatalogFunctions.nameParts(written);
        if (literal.type().equals("regclass")) {
            return Optional.of(relation(written, TableNames.of(path), viewer));
        }
        String name = String.join(".", path);
        if (literal.type().equals("regrole")) {
            long id = viewer.directory()
                    .grantee(name)
                    .orElseThrow(
                            () -> new SqlException(SqlState.UNDEFINED_OBJECT, "role \"" + name + "\" does not exist"));
            return Optional.of(new NameConstant(Kind.ROLE, written, id, name));
        }
        return SearchPath.BUILT_IN.contains(name) || name.startsWith(RelationName.TEMPORARY)
                ? Optional.empty()
                : Optional.of(new NameConstant(
                        Kind.SCHEMA,
                        written,
                        viewer.directory().existingSchema(name).id(),
                        name));
    }

    private static NameConstant relation(String written, String name, Viewer viewer) {
        String bare = RelationName.of(name).name();
        Optional<RelationName> relation = viewer.resolve(name);
        for (String schema : viewer.schemasOf(name)) {
            if (relation.equals(Optional.of(new RelationName(schema, bare)))) {
                break;
            }
            Optional<CatalogObject> table = viewer.directory().tableOfIndex(schema, bare);
            if (table.isPresent()) {
                return new NameConstant(Kind.INDEX, written, table.get().id(), bare);
            }
        }
        RelationName found = relation.orElseThrow(() -> Namespace.undefined(name));
        return viewer.directory()
                .relation(found.key())
                .map(stored -> new NameConstant(Kind.RELATION, written, stored.id(), bare))
                .orElseGet(() ->
                        new NameConstant(Kind.BUILT_IN_RELATION, written, ViewSource.BUILT_IN, found.qualified()));
    }

    private static Optional<String> nameNow(NameConstant constant, CatalogState state) {
        Directory directory = state.directory();
        Optional<CatalogObject> object = directory.find(constant.id());
        return switch (constant.kind()) {
            case BUILT_IN_RELATION -> Optional.of(constant.name());
            case RELATION -> object.map(relation -> CatalogFacts.quoted(RelationName.of(relation.name())));
            case INDEX ->
                object.filter(table -> directory.definition(table).indexes().stream()
                                .anyMatch(index -> index.name().equals(constant.name())))
                        .map(table -> CatalogFacts.quoted(
                                new RelationName(RelationName.of(table.name()).schema(), constant.name())));
            case SCHEMA -> object.map(schema -> QuotingFunctions.name(schema.name()));
            case ROLE ->
                directory
                        .grantee(constant.name())
                        .filter(id -> id == constant.id())
                        .map(_ -> QuotingFunctions.name(constant.name()));
        };
    }

    /** Nothing has such a name, so the constant fails as any missing name does, even if its own has been taken again. */
    private static String nameOfDropped(NameConstant constant) {
        return "pg_dropped." + QuotingFunctions.name(constant.name());
    }
}
