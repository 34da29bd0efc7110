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
