package dev.tideline.server.gateway;

import dev.tideline.catalog.Catalog;
import dev.tideline.columns.SqlException;
import dev.tideline.columns.SqlState;
import dev.tideline.columns.table.Privilege;
import dev.tideline.server.session.Database.Caller;
import dev.tideline.server.session.Rows;
import dev.tideline.sql.OperatorTask;
import dev.tideline.storage.Storage;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Runs each {@link OperatorTask} to its end, on the session's thread. */
record OperatorTasks(Catalog catalog, Storage storage, Clocks.Source clocks) {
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
        return storage
                .recovery()
                .salvage(view.names().content(task.table(), Privilege.DELETE), task.acceptsLoss())
                .stream()
                .<List<?>>map(found -> Arrays.<@Nullable Long>asList(
                        found.segment().id(),
                        found.segment().isFresh()
                                ? null
                                : Long.valueOf(found.segment().partition()),
                        (long) found.rowsLeft(),
                        (long) found.segment().liveRows() - found.rowsLeft()))
                .toList();
    }
}
