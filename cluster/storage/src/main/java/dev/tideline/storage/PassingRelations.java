package dev.tideline.storage;

import dev.tideline.catalog.state.CatalogState;
import dev.tideline.catalog.state.Command;
import dev.tideline.catalog.state.Refusal;
import dev.tideline.catalog.state.TransactionStep;
import java.util.List;
import java.util.Optional;

/**
 * The tables and views that a repeat makes and that the catalog lacks, such as a staging table. The repeat saves
 * nothing, but its later statements name them. For all else it sees what its first attempt left.
 */
record PassingRelations(CatalogState committed) {
    /** What is left of a command for them. A DROP may also name what the first attempt has dropped. */
    Optional<Command> partOf(Command command) {
        return switch (command) {
            case Command.CreateTable create when isAbsent(create.name()) -> Optional.of(command);
            case Command.CreateView create when isAbsent(create.view().name()) -> Optional.of(command);
            case Command.DropTable drop -> among(drop.names()).map(names -> new Command.DropTable(names, true, true));
            case Command.DropView drop -> among(drop.names()).map(names -> new Command.DropView(names, true, true));
            default -> Optional.empty();
        };
    }

    /** Steps from before the transaction was known for a repeat may concern anything. */
    CatalogState preview(CatalogState from, List<TransactionStep> steps) {
        CatalogState state = from;
        for (TransactionStep step : steps) {
            try {
                state = state.preview(partOf(step, state).stream().toList());
            } catch (Refusal _) {
                // It rests on a step that was left out, and a repeat does not fail for what it would not save.
            }
        }
        return state;
    }

    private Optional<TransactionStep> partOf(TransactionStep step, CatalogState state) {
        return switch (step) {
            case TransactionStep.Append append ->
                Optional.of(step).filter(_ -> committed.table(append.table()).isEmpty());
            case TransactionStep.Define define ->
                partOf(define.command()).map(part -> TransactionStep.Define.of(part, state, define::id));
        };
    }

    private Optional<List<String>> among(List<String> names) {
        return Optional.of(names.stream().filter(this::isAbsent).toList()).filter(absent -> !absent.isEmpty());
    }

    private boolean isAbsent(String name) {
        return committed.table(name).isEmpty() && !committed.views().containsKey(name);
    }
}
