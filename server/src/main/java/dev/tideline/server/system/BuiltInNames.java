package dev.tideline.server.system;

import dev.tideline.server.access.SearchPath;
import dev.tideline.sql.bind.Namespace;
import java.util.Optional;

/** The system's own tables and views, by names with their schemas. Finding one does not read the catalog. */
public record BuiltInNames() implements Namespace {
    @Override
    public Optional<Found> find(String written) {
        // As in PostgreSQL, pg_catalog may be left out.
        String name =
                written.startsWith("pg_") && !written.contains(".") ? SearchPath.CATALOG + "." + written : written;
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
