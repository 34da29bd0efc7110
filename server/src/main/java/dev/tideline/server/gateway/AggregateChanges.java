package dev.tideline.server.gateway;

import dev.tideline.algebra.AggregateFunction.Defined;
import dev.tideline.algebra.defined.Definition;
import dev.tideline.catalog.state.Command;
import dev.tideline.catalog.state.ObjectChange;
import dev.tideline.columns.Column;
import dev.tideline.columns.SqlException;
import dev.tideline.columns.SqlState;
import dev.tideline.columns.Type;
import dev.tideline.columns.table.RelationName;
import dev.tideline.server.session.Database.Caller;
import dev.tideline.server.system.SavedAggregate;
import dev.tideline.solver.ProverProcess;
import dev.tideline.sql.ObjectStatement;
import dev.tideline.sql.Statement;
import dev.tideline.sql.bind.UserAggregates;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;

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
        String name = drop.name().name();
        if (exists(drop.name(), write)) {
            write.step(new ObjectChange.ReleaseAggregate(name));
            write.step(new Command.DropAggregate(name, drop.ifExists()));
        } else if (!drop.ifExists()) {
            throw undefined(drop.name());
        }
        write.endSteps();
        return "DROP AGGREGATE";
    }

    /** As in PostgreSQL, a precision is no part of a parameter's type. */
    static boolean exists(ObjectStatement.AggregateName name, WriteStatement write) {
        return write.view()
                .names()
                .viewer()
                .aggregate(name.name())
                .filter(saved -> name.types().isEmpty()
                        || oids(name.types().stream())
                                .equals(oids(saved.function().definition().parameters().stream()
                                        .map(Column::type))))
                .isPresent();
    }

    static SqlException undefined(ObjectStatement.AggregateName name) {
        return new SqlException(
                SqlState.UNDEFINED_FUNCTION,
                "aggregate \"%s\" does not exist%s"
                        .formatted(name.name(), name.types().isEmpty() ? "" : " for the types " + name.types()));
    }

    private static List<Integer> oids(Stream<Type> types) {
        return types.map(type -> type.postgres().oid()).toList();
    }
}
