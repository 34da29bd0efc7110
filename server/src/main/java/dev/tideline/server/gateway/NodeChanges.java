package dev.tideline.server.gateway;

import dev.tideline.catalog.Catalog;
import dev.tideline.catalog.state.CatalogState;
import dev.tideline.catalog.state.Command;
import dev.tideline.catalog.state.Member;
import dev.tideline.catalog.state.Revisions;
import dev.tideline.columns.SqlException;
import dev.tideline.columns.SqlState;
import dev.tideline.sql.Statement;
import java.util.List;

/** {@code ALTER NODE}. It only records the wish; the maintenance loops and the catalog's leader do the work. */
record NodeChanges(Catalog catalog) {
    String run(Statement.AlterNode statement, WriteStatement write) {
        if (!write.alone().getAsBoolean()) {
            throw new SqlException(
                    SqlState.ACTIVE_TRANSACTION,
                    "ALTER NODE cannot run inside a transaction block. Send it by itself.");
        }
        write.submit(statement.drain() ? drain(statement.node()) : new Command.Resume(statement.node()));
        return "ALTER NODE";
    }

    /** The catalog counts the nodes that would be left, so that two drains cannot count on each other. It must be told who is down. */
    private Command drain(int leaver) {
        CatalogState state = catalog.read();
        List<Integer> down = state.members().stream()
                .filter(Member::isActive)
                .map(Member::number)
                .filter(node -> !catalog.isUp(node))
                .toList();
        Command drain = new Command.Drain(leaver, down);
        if (Revisions.refusal(state, drain).isEmpty()) {
            return drain;
        }
        // Draining is the way to be rid of a node that cannot be upgraded, so until then the rule is applied here.
        state.apply(drain, state.clockMillis()).outcome().orThrow();
        return new Command.Drain(leaver);
    }
}
