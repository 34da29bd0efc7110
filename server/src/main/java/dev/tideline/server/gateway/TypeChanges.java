package dev.tideline.server.gateway;

import dev.tideline.catalog.state.CatalogObject;
import dev.tideline.catalog.state.Constraint;
import dev.tideline.catalog.state.Details;
import dev.tideline.catalog.state.ObjectChange;
import dev.tideline.columns.Column;
import dev.tideline.columns.SqlException;
import dev.tideline.columns.table.Index;
import dev.tideline.columns.table.RelationName;
import dev.tideline.columns.table.Table;
import dev.tideline.columns.table.Widening;
import dev.tideline.plan.function.QuotingFunctions;
import dev.tideline.server.session.Request;
import dev.tideline.sql.ObjectStatement;
import dev.tideline.sql.Statement;
import dev.tideline.sql.Statements;
import dev.tideline.sql.bind.ColumnLists;
import java.util.List;
import java.util.Optional;

/** Runs ALTER COLUMN ... TYPE. A wider type touches no row. Any other is a new column, which an UPDATE fills. */
record TypeChanges(
        ColumnChanges columns, ConstraintChanges constraints, RowCorrections corrections, WriteStatement write) {
    void alter(CatalogObject relation, ObjectStatement.SetType change) {
        Table table = tableOf(relation);
        Column to = new EnumChanges(write).resolved(change.column());
        int ordinal = ColumnChanges.ordinal(table, to.name());
        Column old = table.column(ordinal);
        if (relation.kind() != CatalogObject.Kind.TABLE || (change.using().isEmpty() && Widening.holdsAllOf(old, to))) {
            write.step(new ObjectChange.WidenColumn(
                    table.id(),
                    ordinal,
                    old.type(),
                    to.type(),
                    to.longest(),
                    table.columns().size()));
            if (!old.type().isDeclaredAs(to.type())) {
                checkAgain(relation, tableOf(relation).successor(ordinal));
            }
            return;
        }
        Details details = write.view().state().directory().details(relation);
        if (table.partitionKey().contains(ordinal)) {
            throw SqlException.notSupported("Storing other values in a column of the partition key");
        }
        if (!details.guards().policies().isEmpty() || details.guards().isForced()) {
            throw SqlException.notSupported("Converting a column of a table with row policies");
        }
        int added = table.columns().size();
        String name = "(converted " + added + ")";
        constraints.holdRows(relation);
        write.step(new ObjectChange.AddColumn(table.id(), added, to.named(name), Optional.empty()));
        fill(relation, name, change.using().orElse(QuotingFunctions.delimited(old.name())));
        write.step(new ObjectChange.ReplaceColumn(table.id(), ordinal, added));
        if (!old.nullable()) {
            constraints.refuseNulls(relation, added);
        }
        Optional.ofNullable(details.defaults().get(ordinal)).ifPresent(saved -> columns.requireFits(saved, to));
        checkAgain(relation, added);
        indexAgain(relation, table, ordinal);
    }

    private void fill(CatalogObject relation, String column, String value) {
        RelationName table = RelationName.of(relation.name());
        String text = "UPDATE %s.%s SET %s = (%s)"
                .formatted(
                        table.isTemporary() ? RelationName.TEMPORARY : QuotingFunctions.delimited(table.schema()),
                        QuotingFunctions.delimited(table.name()),
                        QuotingFunctions.delimited(column),
                        value);
        Statement.Correct update = (Statement.Correct) Statements.parse(text);
        write.view().changes().prepareToDelete();
        try (StatementSnapshot view = write.view().again(write.caller())) {
            corrections.correct(
                    update,
                    new Request(text, update, List.of()),
                    new WriteStatement(
                            write.catalog(),
                            view,
                            write.keys(),
                            write.identities(),
                            () -> false,
                            write.caller(),
                            write.rights()));
        } catch (SqlException failure) {
            // Its position would be one in the UPDATE.
            throw failure.at(0);
        }
    }

    /** Even the same value may break a condition under another type, as by a division. */
    private void checkAgain(CatalogObject relation, int column) {
        for (Constraint constraint : write.view().state().directory().constraints(relation)) {
            if (constraint instanceof Constraint.Check check && check.columns().contains(column)) {
                write.step(new ObjectChange.DropConstraint(relation.id(), check.name()));
                constraints.addCheck(relation, check);
            }
        }
    }

    private void indexAgain(CatalogObject relation, Table before, int ordinal) {
        for (Index index : before.indexes()) {
            if (index.columns().contains(ordinal)) {
                List<String> names = index.columns().stream()
                        .map(column -> before.column(column).name())
                        .toList();
                index.uniqueness()
                        .ifPresentOrElse(
                                uniqueness ->
                                        constraints.addKey(relation, Optional.of(index.name()), names, uniqueness),
                                () -> write.step(new ObjectChange.CreateIndex(
                                        relation.id(),
                                        new Index(index.name(), ColumnLists.ordinals(names, tableOf(relation))))));
            }
        }
    }

    private Table tableOf(CatalogObject relation) {
        return write.view().state().directory().definition(relation);
    }
}
