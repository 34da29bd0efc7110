package dev.tideline.storage;

import dev.tideline.catalog.state.CatalogState;
import dev.tideline.catalog.state.Command;
import dev.tideline.catalog.state.Refusal;
import dev.tideline.catalog.state.TransactionStep;
import java.util.List;

/**
 * The tables and views that a repeat makes and that the catalog lacks, such as a staging table. The repeat saves
 * nothing, but its later statements name them. For all else it sees what its first attempt left.
 */
record PassingRelations(CatalogState committed) {
    boolean include(Command command) {
        return switch (command) {
            case Command.CreateTable create -> isAbsent(create.name());
            case Command.CreateView create -> isAbsent(create.view().name());
            case Command.DropTable drop -> drop.names().stream().allMatch(this::isAbsent);
            case Command.DropView drop -> drop.names().stream().allMatch(this::isAbsent);
            default -> false;
        };
    }

    /** Steps from before the transaction was known for a repeat may concern anything. */
    CatalogState preview(CatalogState from, List<TransactionStep> steps) {
        CatalogState state = from;
        for (TransactionStep step : steps) {
            try {
                state = include(step) ? state.preview(List.of(step)) : state;
            } catch (Refusal _) {
                // It rests on a step that was left out, and a repeat does not fail for what it would not save.
            }
        }
        return state;
    }

    private boolean include(TransactionStep step) {
        return switch (step) {
            case TransactionStep.Append append ->
                committed.table(append.table()).isEmpty();
            case TransactionStep.Define define -> include(define.command());
        };
    }

    private boolean isAbsent(String name) {
        return committed.table(name).isEmpty() && !committed.views().containsKey(name);
    }
}
