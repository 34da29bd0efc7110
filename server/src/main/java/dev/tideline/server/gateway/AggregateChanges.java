package dev.tideline.server.gateway;

import dev.tideline.algebra.AggregateFunction.Defined;
import dev.tideline.algebra.defined.Definition;
import dev.tideline.catalog.state.Command;
import dev.tideline.catalog.state.ObjectChange;
import dev.tideline.columns.SqlException;
import dev.tideline.columns.SqlState;
import dev.tideline.columns.table.RelationName;
import dev.tideline.server.session.Database.Caller;
import dev.tideline.server.system.SavedAggregate;
import dev.tideline.solver.ProverProcess;
import dev.tideline.sql.Statement;
import dev.tideline.sql.bind.UserAggregates;
import java.time.Duration;

/** Runs CREATE AGGREGATE and DROP AGGREGATE. */
final class AggregateChanges {
    private static final Duration PROOF_LIMIT = Duration.ofSeconds(30);

    private AggregateChanges() {}

    static String create(Definition definition, String text, WriteStatement write) {
        if (UserAggregates.isBuiltIn(definition.name(), write.view().names())
                || !write.view()
                        .names()
                        .functions(RelationName.PUBLIC + "." + definition.name())
                        .isEmpty()) {
            throw new SqlException(
                    SqlState.DUPLICATE_FUNCTION, "function \"" + definition.name() + "\" already exists");
        }
        Caller caller = write.caller();
        Defined function = ProverProcess.prove(definition, PROOF_LIMIT, caller.interruption()::beforeWaiting);
        SavedAggregate saved = new SavedAggregate(text, function);
        write.step(new Command.CreateAggregate(definition.name(), saved.encode()));
        write.step(new ObjectChange.ClaimAggregate(definition.name()));
        write.endSteps();
        caller.client().notice(saved.verdict());
        return "CREATE AGGREGATE";
    }

    static String drop(Statement.DropAggregate drop, WriteStatement write) {
        if (write.view().names().viewer().aggregate(drop.name()).isPresent()) {
            write.step(new ObjectChange.ReleaseAggregate(drop.name()));
        }
        write.step(new Command.DropAggregate(drop.name(), drop.ifExists()));
        write.endSteps();
        return "DROP AGGREGATE";
    }
}
