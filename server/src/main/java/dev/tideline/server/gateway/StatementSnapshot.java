package dev.tideline.server.gateway;

import dev.tideline.algebra.AggregateFunction.Defined;
import dev.tideline.catalog.Catalog;
import dev.tideline.catalog.state.CatalogState;
import dev.tideline.catalog.state.StoredView;
import dev.tideline.columns.Column;
import dev.tideline.columns.table.Snapshot;
import dev.tideline.columns.table.Table;
import dev.tideline.columns.table.TableSnapshot;
import dev.tideline.server.session.Database.Caller;
import dev.tideline.server.session.Interruption;
import dev.tideline.server.session.Request;
import dev.tideline.server.system.PostgresCatalog;
import dev.tideline.server.system.SavedAggregate;
import dev.tideline.server.system.SystemTables;
import dev.tideline.sql.Planner;
import dev.tideline.storage.PinnedSnapshot;
import dev.tideline.storage.Storage;
import java.time.Instant;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ThreadLocalRandom;

/**
 * The one snapshot that a statement sees. It is taken when the first table is named, so a statement
 * that names none, or only asks which nodes are up, works even while the catalog cannot be reached.
 */
final class StatementSnapshot implements AutoCloseable {
    private static final Snapshot NO_TABLES = new Snapshot(0, Map.of());

    private final Catalog catalog;
    private final Storage storage;
    private final Interruption interruption;
    private final String user;
    private PinnedSnapshot pinned;
    private Map<String, byte[]> aggregates;

    StatementSnapshot(Catalog catalog, Storage storage, Caller caller) {
        this.catalog = catalog;
        this.storage = storage;
        this.interruption = caller.interruption();
        this.user = caller.account().name();
    }

    Planner.Context context(Request request) {
        return new Planner.Context(
                name -> SystemTables.find(name).or(() -> table(name)),
                name -> SystemTables.find(name).isPresent()
                        ? Optional.empty()
                        : PostgresCatalog.view(name).or(() -> storedView(name).map(StatementSnapshot::forPlanner)),
                this::aggregate,
                request.parameters(),
                user,
                Instant.now(),
                ThreadLocalRandom.current().nextLong());
    }

    Optional<Table> table(String name) {
        return Optional.ofNullable(take().tables().get(name)).map(TableSnapshot::table);
    }

    Optional<StoredView> storedView(String name) {
        return Optional.ofNullable(views().get(name));
    }

    Map<String, StoredView> views() {
        take();
        return pinned.views();
    }

    private static Planner.View forPlanner(StoredView view) {
        return new Planner.View(
                view.query(), view.columns().stream().map(Column::name).toList());
    }

    /** For a load, which reads no rows and which every node may be starting at once. It takes no snapshot. */
    CatalogState unhurried() {
        return interruption.whileWatching(catalog::readUnhurried);
    }

    private Optional<Defined> aggregate(String name) {
        if (aggregates == null) {
            aggregates = interruption.whileWatching(catalog::read).aggregates();
        }
        return Optional.ofNullable(aggregates.get(name))
                .map(SavedAggregate::decode)
                .map(SavedAggregate::function);
    }

    Snapshot take() {
        if (pinned == null) {
            pinned = interruption.whileWatching(storage::pinSnapshot);
        }
        return pinned.snapshot();
    }

    /** The snapshot if it has been taken, and otherwise an empty one. */
    Snapshot taken() {
        return pinned == null ? NO_TABLES : pinned.snapshot();
    }

    @Override
    public void close() {
        if (pinned != null) {
            pinned.close();
        }
    }
}
