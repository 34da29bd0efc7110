package dev.tideline.server.system;

import dev.tideline.sql.bind.Namespace;
import java.util.Optional;

/** The system's own tables and views, by names with their schemas. Finding one does not read the catalog. */
public record BuiltInNames() implements Namespace {
    @Override
    public Optional<Found> find(String written) {
        return SystemTables.find(written).<Found>map(Scanned::of).or(() -> PostgresCatalog.view(written));
    }
}
