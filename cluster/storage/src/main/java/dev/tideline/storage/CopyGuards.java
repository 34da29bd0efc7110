package dev.tideline.storage;

import dev.tideline.catalog.state.CatalogState;
import dev.tideline.catalog.state.Command;
import dev.tideline.catalog.state.ObjectChange;
import dev.tideline.catalog.state.Premise;
import dev.tideline.catalog.state.Revisions;
import dev.tideline.catalog.state.TransactionStep;
import dev.tideline.catalog.state.TransactionStep.Define;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * A transaction that writes rows, and then drops a table or a column, may have copied it. PostgreSQL makes that safe by a
 * lock, from the table's first ALTER or DROP. Here the commit requires that its rows have not changed since that statement.
 */
final class CopyGuards {
    /** Before it, a table could only be dropped, and only gain rows, which the DROP's own premise covers. */
    private static final int REVISION = 6;

    /** A step that alters or drops a table, and the rows that it saw there. */
    private record Touch(int step, Premise.SameRows seen, boolean dropsWhatMayBeCopied) {}

    private final List<Touch> touches = new ArrayList<>();

    /** @param index the step's among its transaction's */
    void note(int index, Define step, CatalogState before, boolean hasWritten) {
        if (!Revisions.allHave(before, REVISION)) {
            return;
        }
        boolean drops = step.command() instanceof Command.DropTable
                || step.command() instanceof Command.ChangeObjects(ObjectChange.DropColumn _);
        Stream<Long> tables = step.command() instanceof Command.ChangeObjects(ObjectChange.ColumnChange change)
                ? Stream.of(change.relation())
                : step.displaced();
        tables.flatMap(table -> before.table(table).stream())
                .forEach(content -> touches.add(new Touch(index, Premise.SameRows.of(content), drops && hasWritten)));
    }

    void forgetFrom(int step) {
        touches.removeIf(touch -> touch.step() >= step);
    }

    /** The steps to commit. */
    List<TransactionStep> addedTo(List<TransactionStep> steps) {
        Set<Long> unguarded = touches.stream()
                .filter(Touch::dropsWhatMayBeCopied)
                .map(touch -> touch.seen().table())
                .collect(Collectors.toCollection(HashSet::new));
        List<TransactionStep> guarded = new ArrayList<>(steps);
        for (Touch touch : touches) {
            if (unguarded.remove(touch.seen().table()) && guarded.get(touch.step()) instanceof Define first) {
                List<Premise> premises = Stream.concat(first.premises().stream(), Stream.of(touch.seen()))
                        .toList();
                guarded.set(touch.step(), new Define(first.command(), first.id(), premises));
            }
        }
        return List.copyOf(guarded);
    }
}
