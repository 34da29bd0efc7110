package dev.tideline.server.gateway;

import dev.tideline.catalog.state.CatalogState;
import dev.tideline.columns.RowHash;
import dev.tideline.columns.SqlException;
import dev.tideline.columns.SqlState;
import dev.tideline.columns.table.PastPoint;
import dev.tideline.columns.table.RelationName;
import dev.tideline.columns.table.Snapshot;
import dev.tideline.columns.table.Table;
import dev.tideline.columns.table.TableSnapshot;
import dev.tideline.server.session.Interruption;
import dev.tideline.sql.bind.Namespace;
import dev.tideline.sql.bind.SqlFunction;
import dev.tideline.storage.PinnedSnapshot;
import dev.tideline.storage.Storage;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;

/**
 * The tables that one statement reads AS OF earlier commits. Each joins the statement's snapshot under a name and an id of
 * its own, so the planner and the engine take it for just another table.
 */
final class PastTables implements AutoCloseable {
    private final Storage storage;
    private final Interruption interruption;
    private final Function<CatalogState, HeldCatalogs.Hold> holding;
    private final Map<PastPoint, PinnedSnapshot> pinned = new HashMap<>();
    private final List<HeldCatalogs.Hold> holds = new ArrayList<>();
    private final Map<String, TableSnapshot> tables = new HashMap<>();

    PastTables(Storage storage, Interruption interruption, Function<CatalogState, HeldCatalogs.Hold> holding) {
        this.storage = storage;
        this.interruption = interruption;
        this.holding = holding;
    }

    boolean isEmpty() {
        return pinned.isEmpty();
    }

    /** @param names says what names meant in a state */
    Namespace at(PastPoint point, Function<CatalogState, Namespace> names) {
        if (point instanceof PastPoint.AtTime time
                && time.micros() > ChronoUnit.MICROS.between(Instant.EPOCH, interruption.statementStart())) {
            throw new SqlException(SqlState.INVALID_PARAMETER, "the time after AS OF has not come yet");
        }
        CatalogState then = pinned.computeIfAbsent(
                        point, _ -> interruption.whileWatching(() -> storage.pinSnapshotAt(point)))
                .state();
        holds.add(holding.apply(then));
        return within(then, names.apply(then));
    }

    Map<String, TableSnapshot> addedTo(Snapshot now) {
        Map<String, TableSnapshot> all = new HashMap<>(now.tables());
        all.putAll(tables);
        return all;
    }

    @Override
    public void close() {
        holds.forEach(HeldCatalogs.Hold::close);
        pinned.values().forEach(PinnedSnapshot::close);
        holds.clear();
        pinned.clear();
        tables.clear();
    }

    /** The same names, with stand-ins for their tables. */
    Namespace within(CatalogState then, Namespace names) {
        return new Namespace() {
            @Override
            public Optional<Found> find(String written) {
                return names.find(written).map(found -> within(then, found));
            }

            @Override
            public List<SqlFunction> functions(String written) {
                return names.functions(written).stream()
                        .map(function -> new SqlFunction(
                                function.key(), function.name(), function.head(), function.hasQuery(), user ->
                                        (View) within(then, function.body().apply(user))))
                        .toList();
            }
        };
    }

    private Namespace.Found within(CatalogState then, Namespace.Found found) {
        return switch (found) {
            case Namespace.Guarded guarded -> new Namespace.Guarded(within(then, guarded.relation()), guarded.access());
            case Namespace.Scanned table ->
                new Namespace.Scanned(table.name(), standIn(then, table.table()), table.ordinals(), table.columns());
            case Namespace.View view ->
                new Namespace.View(
                        view.name(),
                        view.query(),
                        view.columns(),
                        view.hasOldGrammar(),
                        view.writtenIn(),
                        within(then, view.inside()),
                        view.columnsToday(),
                        view.aggregates(),
                        view.opaque(),
                        view.asker());
        };
    }

    private Table standIn(CatalogState then, Table table) {
        if (then.directory()
                .relation(table.name())
                .filter(found -> then.directory().details(found).files().isEmpty())
                .isEmpty()) {
            throw SqlException.notSupported("AS OF for a system table or a foreign table");
        }
        // No session has this schema, so no table has the name.
        String name = RelationName.TEMPORARY + "_commit_" + then.version() + "_"
                + RelationName.of(table.name()).qualified();
        long id = Table.STAND_IN_BIT | RowHash.mix(RowHash.mix(table.id()) + then.version());
        Table past = new Table(
                id,
                name,
                table.columns(),
                table.partitionKey(),
                table.partitions(),
                table.alterations(),
                table.indexes(),
                table.sortKey());
        return tables.computeIfAbsent(
                        name, _ -> then.table(table.id()).orElseThrow().as(past))
                .table();
    }
}
