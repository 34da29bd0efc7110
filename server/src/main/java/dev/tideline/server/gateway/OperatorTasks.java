package dev.tideline.server.gateway;

import dev.tideline.catalog.Catalog;
import dev.tideline.columns.SqlException;
import dev.tideline.columns.SqlState;
import dev.tideline.columns.table.Privilege;
import dev.tideline.columns.table.TableSnapshot;
import dev.tideline.server.session.Database.Caller;
import dev.tideline.server.session.Rows;
import dev.tideline.server.system.AuditTable;
import dev.tideline.sql.OperatorTask;
import dev.tideline.storage.Storage;
import dev.tideline.storage.upkeep.SegmentRecovery;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Runs each {@link OperatorTask} to its end, on the session's thread. */
record OperatorTasks(Catalog catalog, Storage storage, Clocks.Source clocks, AuditTrail audit) {
    Rows run(OperatorTask task, StatementSnapshot view, Caller caller) {
        return Rows.of(task.columns(), caller.interruption().whileWatching(() -> {
            try {
                return switch (task) {
                    case OperatorTask.SalvageTable salvage -> salvage(salvage, view);
                    case OperatorTask.OnBackups backup ->
                        new BackupTasks(catalog, storage.backups(), clocks, caller).run(backup);
                };
            } catch (IOException failure) {
                throw new SqlException(SqlState.UNREACHABLE, failure.toString(), failure);
            } catch (InterruptedException interrupted) {
                throw new SqlException(SqlState.CANCELLED, "The statement was cancelled.", interrupted);
            }
        }));
    }

    private List<List<?>> salvage(OperatorTask.SalvageTable task, StatementSnapshot view) throws IOException {
        // Errors call the trail by its stored name.
        Optional<TableSnapshot> trail = view.state()
                .table(AuditTable.STORED)
                .filter(_ -> List.of(AuditTable.NAME, AuditTable.STORED).contains(task.table()));
        List<SegmentRecovery.Unreadable> unreadable = storage.recovery()
                .salvage(
                        trail.orElseGet(() -> view.names().content(task.table(), Privilege.DELETE)),
                        task.acceptsLoss(),
                        found -> {
                            if (trail.isPresent()) {
                                audit.noteLoss(found.rowsLost(), AuditTable.keptUntilMicros(found.segment()));
                            }
                        });
        return unreadable.stream()
                .<List<?>>map(found -> Arrays.<@Nullable Long>asList(
                        found.segment().id(),
                        found.segment().isFresh()
                                ? null
                                : Long.valueOf(found.segment().partition()),
                        (long) found.rowsLeft(),
                        (long) found.rowsLost()))
                .toList();
    }
}
