package dev.tideline.catalog.state;

import dev.tideline.columns.table.Segment;
import java.util.List;

/**
 * The commands that a stream of small commits is made of. They change only uploads and fresh segments, which a query spells out
 * to whichever node needs them. So a node that has no part in them may hear of them late.
 */
final class Routine {
    private Routine() {}

    /** For a command that has been saved, and so is well formed. */
    static boolean is(Command command) {
        return switch (command) {
            case Command.BeginUpload _, Command.AbortUpload _ -> true;
            case Command.SharedCommit shared ->
                addsOnlyFreshSegments(shared.rows().steps());
            case Command.MergeSegments merges ->
                merges.merges().stream().allMatch(merge -> merge.merged().isFresh());
            default -> false;
        };
    }

    /** A wider kind: whether it surely left all that a statement is bound by as it was, locks included. */
    @SuppressWarnings("ReferenceEquality")
    static boolean keptDefinitions(Command command, CatalogState before, CatalogState after) {
        return after.registry == before.registry && after.sharesDefinitionsWith(before) && altersNoTable(command);
    }

    private static boolean altersNoTable(Command command) {
        return switch (command) {
            case Command.OnBehalf behalf -> altersNoTable(behalf.command());
            case Command.SharedCommit shared -> altersNoTable(shared.rows());
            case Command.CommitTransaction commit ->
                commit.steps().stream().noneMatch(TransactionStep.Define.class::isInstance);
            case Command.BeginUpload _, Command.AbortUpload _, Command.ExpireUpload _, Command.NoteOriginals _ -> true;
            case Command.MergeSegments _, Command.DealSegments _, Command.ChangeReplicas _ -> true;
            case Command.Withdraw _, Command.Nothing _ -> true;
            default -> false;
        };
    }

    private static boolean addsOnlyFreshSegments(List<TransactionStep> steps) {
        for (TransactionStep step : steps) {
            if (step instanceof TransactionStep.Delete
                    || step instanceof TransactionStep.Define
                    || !step.segments().stream().allMatch(Segment::isFresh)) {
                return false;
            }
        }
        return true;
    }
}
