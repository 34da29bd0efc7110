package dev.tideline.server.system;

import dev.tideline.columns.table.RelationName;
import dev.tideline.server.access.SearchPath;
import dev.tideline.sql.bind.Namespace;
import java.util.Optional;

/** The system's own tables and views, as its own views name them. Finding one does not read the catalog. */
public record BuiltInNames() implements Namespace {
    @Override
    public Optional<Found> find(String written) {
        return named(written.contains(".") ? RelationName.of(written) : new RelationName(SearchPath.CATALOG, written));
    }

    /** Takes a name whose schema is settled. */
    public static Optional<Found> named(RelationName relation) {
        String name = relation.qualified();
        if (isOfPostgres(name)) {
            return PostgresCatalog.find(name);
        }
        return name.equals("system.types")
                ? CatalogOfOldViews.find(name)
                : SystemTables.find(name).map(Scanned::of);
    }

    static boolean isOfPostgres(String name) {
        return name.startsWith("pg_catalog.") || name.startsWith("information_schema.");
    }
}
