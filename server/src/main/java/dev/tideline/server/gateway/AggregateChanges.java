package dev.tideline.server.gateway;

import dev.tideline.algebra.AggregateFunction.Defined;
import dev.tideline.algebra.defined.Definition;
import dev.tideline.catalog.Catalog;
import dev.tideline.catalog.state.CatalogState;
import dev.tideline.catalog.state.Command;
import dev.tideline.catalog.state.Member;
import dev.tideline.catalog.state.Rights;
import dev.tideline.catalog.state.StoredView;
import dev.tideline.columns.Batch;
import dev.tideline.columns.Column;
import dev.tideline.columns.SqlException;
import dev.tideline.columns.SqlState;
import dev.tideline.columns.Type;
import dev.tideline.columns.table.Table;
import dev.tideline.columns.table.TableSnapshot;
import dev.tideline.columns.wire.Dialects;
import dev.tideline.dataflow.gateway.RunningQuery;
import dev.tideline.plan.Plan;
import dev.tideline.server.access.Account;
import dev.tideline.server.access.UserChanges;
import dev.tideline.server.copy.BatchFrames;
import dev.tideline.server.copy.ColumnMapping;
import dev.tideline.server.copy.CopyMemory;
import dev.tideline.server.copy.PacedRecords;
import dev.tideline.server.session.Database.Caller;
import dev.tideline.server.session.Request;
import dev.tideline.server.session.Rows;
import dev.tideline.server.system.PostgresCatalog;
import dev.tideline.server.system.QueryLog;
import dev.tideline.server.system.SavedAggregate;
import dev.tideline.server.system.SystemTables;
import dev.tideline.solver.ProverProcess;
import dev.tideline.sql.ColumnLists;
import dev.tideline.sql.Planner;
import dev.tideline.sql.Statement;
import dev.tideline.sql.Statement.AboutUsers;
import java.io.IOException;
import java.io.InputStream;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.function.BooleanSupplier;

/** Runs CREATE AGGREGATE and DROP AGGREGATE. */
final class AggregateChanges { private static final Duration PROOF_LIMIT = Duration.ofSeconds(30);

 private AggregateChanges() {}

    static String create(Definition definition, String text, WriteStatement write) {
        Caller caller = write.caller();
        Defined function = ProverProcess.prove(definition, PROOF_LIMIT, caller.interruption()::beforeWaiting);
        SavedAggregate saved = new SavedAggregate(text, function);
        write.define(new Command.CreateAggregate(definition.name(), saved.encode()));
        caller.client().notice(saved.verdict());
        return "CREATE AGGREGATE";
    }

 static String drop(Statement.DropAggregate drop, WriteStatement write) { write.define(new Command.DropAggregate(drop.name(), drop.ifExists())); return "DROP AGGREGATE"; }
}
