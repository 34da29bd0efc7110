package dev.tideline.storage;

import dev.tideline.catalog.Catalog;
import dev.tideline.catalog.state.Budget;
import dev.tideline.catalog.state.CatalogState;
import dev.tideline.catalog.state.Command;
import dev.tideline.catalog.state.Footprint;
import dev.tideline.catalog.state.Load;
import dev.tideline.catalog.state.ObjectChange;
import dev.tideline.catalog.state.Outcome;
import dev.tideline.catalog.state.Premise;
import dev.tideline.catalog.state.Refusal;
import dev.tideline.catalog.state.Revisions;
import dev.tideline.catalog.state.Rights;
import dev.tideline.catalog.state.TransactionStep;
import dev.tideline.catalog.state.TransactionStep.Append;
import dev.tideline.catalog.state.TransactionStep.Define;
import dev.tideline.catalog.state.Upload;
import dev.tideline.catalog.state.Vouching;
import dev.tideline.columns.Cancellation;
import dev.tideline.columns.SqlException;
import dev.tideline.columns.SqlState;
import dev.tideline.columns.table.DeletedRows;
import dev.tideline.columns.table.RelationName;
import dev.tideline.columns.table.RowChecksum;
import dev.tideline.columns.table.Segment;
import dev.tideline.columns.table.Table;
import dev.tideline.columns.table.TableSnapshot;
import dev.tideline.storage.cluster.Leases;
import dev.tideline.storage.deletes.PendingDeletes;
import dev.tideline.storage.ingest.FreshPolicy;
import dev.tideline.storage.ingest.LoadMemory;
import dev.tideline.storage.ingest.StagedFiles;
import dev.tideline.storage.ingest.Staging;
import dev.tideline.storage.upkeep.EarlyPurges;
import java.lang.ref.WeakReference;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.locks.LockSupport;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.pcollections.HashTreePMap;
import org.pcollections.PMap;

/** The checksums of what a transaction has written, by the name of the table, for its load id. Immutable. */
record TableChecksums(PMap<String, RowChecksum> byName) {
    static final TableChecksums NONE = new TableChecksums(HashTreePMap.empty());

    /** The rows of materialized views do not count. */
    TableChecksums inserting(Table table, RowChecksum rows) {
        return rows.rows() == 0 || RelationName.of(table.name()).holdsViewRows() ? this : plus(table, rows);
    }

    /** The table counts as changed even if there are no rows. */
    TableChecksums plus(Table table, RowChecksum rows) {
        return new TableChecksums(byName.plus(table.name(), byName.getOrDefault(table.name(), RowChecksum.EMPTY).plus(rows)));
    }

    TableChecksums dropping(List<String> names) {
        return new TableChecksums(byName.minusAll(names));
    }

    TableChecksums renamed(CatalogState before, CatalogState after) {
        Map<String, RowChecksum> renamed = new HashMap<>();
        byName.forEach((name, rows) -> renamed.merge(
                before.table(name)
                        .flatMap(old -> after.table(old.table().id()))
                        .map(now -> now.table().name())
                        .orElse(name),
                rows,
                RowChecksum::plus));
        return new TableChecksums(HashTreePMap.from(renamed));
    }
}
