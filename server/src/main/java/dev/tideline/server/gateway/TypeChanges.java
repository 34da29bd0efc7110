package dev.tideline.server.gateway;

import dev.tideline.catalog.state.CatalogObject;
import dev.tideline.catalog.state.Constraint;
import dev.tideline.catalog.state.Details;
import dev.tideline.catalog.state.Directory;
import dev.tideline.catalog.state.ObjectChange;
import dev.tideline.catalog.state.Safeguards;
import dev.tideline.columns.Column;
import dev.tideline.columns.SqlException;
import dev.tideline.columns.table.Index;
import dev.tideline.columns.table.Table;
import dev.tideline.columns.table.Widening;
import dev.tideline.plan.Plan;
import dev.tideline.plan.function.QuotingFunctions;
import dev.tideline.sql.ObjectStatement;
import dev.tideline.sql.bind.ColumnLists;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Set;

/**
 * Runs all the changes of type in one ALTER TABLE. A wider type touches no row. Any other is a new column. One pass fills all those
 * from the old rows, and constraints are tested only once the table is whole again.
 */
final class TypeChanges {
    /** @param successor the new column, unless the old one is only widened */
    private record Change(int ordinal, Column old, Column to, OptionalInt successor) {}

    private final ColumnChanges columns;
    private final ConstraintChanges constraints;
    private final RowCorrections corrections;
    private final WriteStatement write;
    private final CatalogObject relation;
    private final List<Change> changes = new ArrayList<>();

    TypeChanges(
            ColumnChanges columns,
            ConstraintChanges constraints,
            RowCorrections corrections,
            WriteStatement write,
            CatalogObject relation) {
        this.columns = columns;
        this.constraints = constraints;
        this.corrections = corrections;
        this.write = write;
        this.relation = relation;
    }

    /** Call first, since a conversion may read a column that the statement drops. */
    void fill(List<ObjectStatement.SetType> actions) {
        Table before = table();
        List<Column> targets = new ArrayList<>();
        List<String> values = new ArrayList<>();
        for (ObjectStatement.SetType action : actions) {
            Column to = new EnumChanges(write).resolved(action.column());
            int ordinal = ColumnChanges.ordinal(before, to.name());
            Column old = before.column(ordinal);
            if (changes.stream().anyMatch(change -> change.ordinal() == ordinal)) {
                throw SqlException.notSupported("Altering the type of column \"" + to.name() + "\" twice");
            }
            if (relation.kind() != CatalogObject.Kind.TABLE
                    || (action.using().isEmpty() && Widening.holdsAllOf(old, to))) {
                changes.add(new Change(ordinal, old, to, OptionalInt.empty()));
                continue;
            }
            requireConvertible(before, ordinal);
            int added = table().columns().size();
            ConstraintChanges.holdRows(relation, write);
            write.step(new ObjectChange.AddColumn(
                    before.id(), added, to.named("(converted " + added + ")"), Optional.empty()));
            changes.add(new Change(ordinal, old, to, OptionalInt.of(added)));
            targets.add(to);
            values.add(action.using().orElse(QuotingFunctions.delimited(old.name())));
        }
        if (!targets.isEmpty()) {
            write.view().changes().prepareToDelete();
            try {
                Plan plan = columns.planner()
                        .planConversion(
                                before, table(), targets, values, write.view().context(columns.request()));
                corrections.rewrite(table(), plan, columns.request(), write);
            } catch (SqlException failure) {
                // Its position would be one among the values.
                throw failure.at(0);
            }
        }
    }

    /**
     * Call after the drops.
     *
     * @param newDefaults the names of the columns whose defaults the statement sets
     */
    void finish(Set<String> newDefaults) {
        Table before = table();
        Details details = directory().details(relation);
        changes.forEach(this::giveType);
        Table after = table();
        for (Change change : changes) {
            int ordinal = ColumnChanges.ordinal(after, change.old().name());
            if (!before.column(change.ordinal()).nullable()) {
                constraints.refuseNulls(relation, ordinal);
            }
            Details.ColumnDefault saved = details.defaults().get(change.ordinal());
            if (saved != null && !newDefaults.contains(change.old().name())) {
                keepDefault(saved, change, ordinal);
            }
        }
        for (Constraint constraint : details.constraints()) {
            if (constraint instanceof Constraint.Check check
                    && (isAffected(check) || comparesOtherwise(check, before, after))) {
                Constraint.Check typed = new KeptMeanings(columns, before, after).of(check);
                write.step(new ObjectChange.DropConstraint(relation.id(), check.name()));
                constraints.addCheck(relation, typed);
            }
        }
        for (Index index : before.indexes()) {
            if (after.indexes().stream().noneMatch(kept -> kept.name().equals(index.name()))) {
                addAgain(index, before);
            }
        }
    }

    private void requireConvertible(Table table, int ordinal) {
        if (table.partitionKey().contains(ordinal)) {
            throw SqlException.notSupported("Storing other values in a column of the partition key");
        }
        Safeguards guards = directory().details(relation).guards();
        if (!guards.policies().isEmpty() || guards.isForced()) {
            throw SqlException.notSupported("Converting a column of a table with row policies");
        }
    }

    private void giveType(Change change) {
        Table table = table();
        // The statement may have dropped it.
        int ordinal = ColumnChanges.ordinal(table, change.old().name());
        change.successor()
                .ifPresentOrElse(
                        successor -> {
                            write.step(new ObjectChange.MoveReferences(table.id(), ordinal, successor));
                            write.step(new ObjectChange.ReplaceColumn(table.id(), ordinal, successor));
                        },
                        () -> write.step(new ObjectChange.WidenColumn(
                                table.id(),
                                ordinal,
                                change.old().declaredType(),
                                change.to().declaredType(),
                                change.to().longest(),
                                table.columns().size())));
    }

    private void keepDefault(Details.ColumnDefault saved, Change change, int ordinal) {
        Details.ColumnDefault typed = KeptMeanings.of(
                saved,
                change.old().type(),
                change.to().type(),
                write.caller().settings().timeZone());
        if (change.successor().isPresent()) {
            columns.requireFits(typed, change.to());
        }
        if (!typed.equals(saved)) {
            write.step(new ObjectChange.SetDefault(relation.id(), ordinal, Optional.of(typed)));
        }
    }

    /** Even the same value may break a condition under another type, as by a division. */
    private boolean isAffected(Constraint.Check check) {
        return changes.stream()
                .anyMatch(change -> check.columns().contains(change.ordinal())
                        && (change.successor().isPresent()
                                || !change.old().type().isDeclaredAs(change.to().type())));
    }

    /** Between VARCHAR and TEXT, only a comparison with a CHAR changes. */
    private boolean comparesOtherwise(Constraint.Check check, Table before, Table after) {
        return changes.stream()
                        .anyMatch(change -> check.columns().contains(change.ordinal())
                                && change.old()
                                        .declaredType()
                                        .isMarkedUnlike(change.to().declaredType()))
                && !constraints
                        .bind(check, before)
                        .isBroken()
                        .equals(constraints.bind(check, after).isBroken());
    }

    private void addAgain(Index index, Table before) {
        List<String> names = index.columns().stream()
                .map(column -> before.column(column).name())
                .toList();
        index.uniqueness()
                .ifPresentOrElse(
                        uniqueness -> constraints.addKey(relation, Optional.of(index.name()), names, uniqueness),
                        () -> write.step(new ObjectChange.CreateIndex(
                                relation.id(), new Index(index.name(), ColumnLists.ordinals(names, table())))));
    }

    private Table table() {
        return directory().definition(relation);
    }

    private Directory directory() {
        return write.view().state().directory();
    }
}
