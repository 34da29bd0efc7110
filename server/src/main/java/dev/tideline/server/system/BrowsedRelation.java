package dev.tideline.server.system;

import dev.tideline.catalog.state.CatalogState;
import dev.tideline.columns.table.RelationName;
import dev.tideline.plan.function.QuotingFunctions;
import dev.tideline.server.access.Account;
import dev.tideline.server.access.SearchPath;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;

/** A table or a view as the console lists it. Each name is spelled as SQL needs it, under the usual search path. */
public record BrowsedRelation(String sql, boolean isView, List<Heading> columns) {
    public record Heading(String sql, String type) {}

    /** Those that the account may know of, and then the system tables. */
    public static List<BrowsedRelation> all(CatalogState state, Account account) {
        VisibleObjects objects = new Viewer(
                        () -> state,
                        account,
                        new SearchPath(List.of("$user", RelationName.PUBLIC), Optional.empty()),
                        Map::of)
                .objects();
        return objects.relations()
                .filter(relation -> relation.stored().isPresent() || relation.schemaOid() == VisibleObjects.SYSTEM_OID)
                .sorted(Comparator.comparing(
                                (ListedRelation relation) -> relation.stored().isEmpty())
                        .thenComparing(relation -> relation.name().key()))
                .map(relation -> new BrowsedRelation(
                        objects.shortestName(relation),
                        relation.kind().hasQuery(),
                        relation.table().visibleColumns().stream()
                                .map(column -> new Heading(
                                        QuotingFunctions.name(column.name()),
                                        column.type().toString().toLowerCase(Locale.ROOT)))
                                .toList()))
                .toList();
    }
}
