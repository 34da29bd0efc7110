package dev.tideline.server.gateway;

import dev.tideline.catalog.Catalog;
import dev.tideline.catalog.CatalogSettings;
import dev.tideline.catalog.state.Command;
import dev.tideline.catalog.state.Member;
import dev.tideline.columns.SqlException;
import dev.tideline.columns.SqlState;
import dev.tideline.sql.Statement;
import java.util.List;
import java.util.function.Consumer;

/** {@code ALTER NODE}. It only records the wish; the maintenance loops and the catalog's leader do the work. */
record NodeChanges(Catalog catalog, Consumer<Command> submit) {
    String run(Statement.AlterNode statement) {
        if (statement.drain()) {
            requireEnoughUp(statement.node());
        }
        submit.accept(statement.drain() ? new Command.Drain(statement.node()) : new Command.Resume(statement.node()));
        return "ALTER NODE";
    }

    /** The catalog counts the nodes that would be left too, but its rules cannot know which of them are up. */
    private void requireEnoughUp(int leaver) {
        List<Integer> active = catalog.read().members().stream()
                .filter(Member::isActive)
                .map(Member::number)
                .toList();
        long left = active.stream()
                .filter(node -> node != leaver && catalog.isUp(node))
                .count();
        if (active.contains(leaver) && left < CatalogSettings.VOTERS) {
            throw new SqlException(
                    SqlState.WRONG_STATE,
                    "draining node %d would leave %d nodes that are up, and a cluster needs five; add a node first"
                            .formatted(leaver, left));
        }
    }
}
