package dev.tideline.storage;

import dev.tideline.catalog.state.CatalogState;
import dev.tideline.catalog.state.Command;
import dev.tideline.catalog.state.ObjectChange;
import dev.tideline.catalog.state.Premise;
import dev.tideline.catalog.state.SourceChange;
import dev.tideline.catalog.state.TransactionStep;
import dev.tideline.catalog.state.TransactionStep.Define;
import dev.tideline.columns.table.TableSnapshot;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * A transaction may have copied a table if it writes rows, and also renames the table or a column of it, or later drops
 * either or deletes from it. PostgreSQL makes that safe by a lock, from the table's first ALTER or DROP. Here the commit
 * requires that its rows have not changed since that statement.
 *
 * <p>So does that of a TRUNCATE, where rows that it did not see must not stay: if the transaction fills the table again or
 * has a source read anew, or if they may have been saved before the statement.
 */
final class CopyGuards {
    /** A step that alters or drops a table, and the rows that it saw there. */
    private record Touch(int step, Premise.SameRows seen) {}

    /** A step after which only a copy may be left under the old names. */
    private record Removal(int step, long table) {}

    private record Truncation(int step, Premise.SameRows seen, boolean mayBeOld) {}

    private final List<Truncation> truncations = new ArrayList<>();
    private final List<Touch> touches = new ArrayList<>();
    private final List<Removal> removals = new ArrayList<>();

    /** Notes a step, which has this index among its transaction's. */
    void note(int index, Define step, CatalogState before, boolean hasWritten) {
        boolean removes = switch (step.command()) {
            case Command.DropTable _, Command.ChangeObjects(ObjectChange.DropColumn _) -> hasWritten;
            case Command.ChangeObjects(ObjectChange.Rename _), Command.ChangeObjects(ObjectChange.RenameColumn _) ->
                true;
            default -> false;
        };
        Stream<Long> tables = step.command() instanceof Command.ChangeObjects(ObjectChange.ColumnChange change)
                ? Stream.of(change.relation())
                : step.displaced();
        tables.flatMap(table -> before.table(table).stream()).forEach(content -> {
            touches.add(new Touch(index, Premise.SameRows.of(content)));
            if (removes) {
                noteRemoval(index, content.table().id());
            }
        });
    }

    void noteRemoval(int index, long table) {
        removals.add(new Removal(index, table));
    }

    void noteTruncation(int index, TableSnapshot content, boolean mayBeOld) {
        truncations.add(new Truncation(index, Premise.SameRows.of(content), mayBeOld));
    }

    void forgetFrom(int step) {
        truncations.removeIf(truncation -> truncation.step() >= step);
        touches.removeIf(touch -> touch.step() >= step);
        removals.removeIf(removal -> removal.step() >= step);
    }

    /** The steps to commit. */
    List<TransactionStep> addedTo(List<TransactionStep> steps, boolean hasWritten) {
        List<TransactionStep> guarded = new ArrayList<>(steps);
        if (hasWritten) {
            guardCopies(guarded);
        }
        for (Truncation truncation : truncations.reversed()) {
            if (truncation.mayBeOld()
                    || steps.stream().anyMatch(CopyGuards::readsTopicAnew)
                    || addsRows(
                            steps.subList(truncation.step(), steps.size()),
                            truncation.seen().table())) {
                guarded.add(truncation.step(), new TransactionStep.Expect(truncation.seen()));
            }
        }
        return List.copyOf(guarded);
    }

    private static boolean readsTopicAnew(TransactionStep step) {
        return step instanceof Define define
                && define.command() instanceof Command.ChangeSources(SourceChange change)
                && (change instanceof SourceChange.CreateSource || change instanceof SourceChange.Restart);
    }

    private static boolean addsRows(List<TransactionStep> steps, long table) {
        return steps.stream()
                .anyMatch(step -> step instanceof TransactionStep.Append append && append.table() == table);
    }

    private void guardCopies(List<TransactionStep> guarded) {
        Set<Long> unguarded = removals.stream().map(Removal::table).collect(Collectors.toCollection(HashSet::new));
        for (Touch touch : touches) {
            if (unguarded.remove(touch.seen().table()) && guarded.get(touch.step()) instanceof Define first) {
                List<Premise> premises = Stream.concat(first.premises().stream(), Stream.of(touch.seen()))
                        .toList();
                guarded.set(
                        touch.step(),
                        new Define(first.command(), first.id(), premises, first.missing(), first.asker()));
            }
        }
    }
}
