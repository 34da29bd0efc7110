package dev.tideline.server.gateway;

import dev.tideline.catalog.state.CatalogObject;
import dev.tideline.catalog.state.Details;
import dev.tideline.catalog.state.IdentityColumn;
import dev.tideline.catalog.state.ObjectChange;
import dev.tideline.columns.Batch;
import dev.tideline.columns.Batches;
import dev.tideline.columns.Column;
import dev.tideline.columns.Interval;
import dev.tideline.columns.IntervalText;
import dev.tideline.columns.SqlException;
import dev.tideline.columns.SqlState;
import dev.tideline.columns.Tentative;
import dev.tideline.columns.Type;
import dev.tideline.columns.Vector;
import dev.tideline.columns.Zone;
import dev.tideline.columns.table.RowChecks;
import dev.tideline.columns.table.RowChecksum;
import dev.tideline.columns.table.Table;
import dev.tideline.columns.wire.Dialects;
import dev.tideline.operators.expression.Evaluator;
import dev.tideline.plan.Expression;
import dev.tideline.plan.Plans;
import dev.tideline.server.session.Request;
import dev.tideline.server.system.NameConstants;
import dev.tideline.server.system.StoredDefaults;
import dev.tideline.sql.ObjectStatement;
import dev.tideline.sql.Planner;
import dev.tideline.sql.bind.ColumnLists;
import dev.tideline.sql.bind.Namespace;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.UnaryOperator;

/** Runs the parts of ALTER TABLE that are about columns, and works out columns' defaults. */
record ColumnChanges(Planner planner, Request request, WriteStatement write) {
    void alter(CatalogObject relation, ObjectStatement.ColumnAction action) {
        Table table = write.view().state().directory().definition(relation);
        long id = table.id();
        switch (action) {
            case ObjectStatement.AddColumn add -> add(table, add);
            case ObjectStatement.DropColumn(String column, boolean ifExists, ObjectStatement.Dependents dependents) -> {
                if (!ifExists || has(relation, column)) {
                    if (dependents == ObjectStatement.Dependents.RESTRICT) {
                        new ForeignKeys(write).requireNoneTo(relation, ordinal(table, column));
                    }
                    write.step(new ObjectChange.DropColumn(
                            id,
                            ordinal(table, column),
                            dependents == ObjectStatement.Dependents.CASCADE,
                            write.view().changes().hasWritten(),
                            defaultTerm(relation, table, ordinal(table, column))));
                }
            }
            case ObjectStatement.RenameColumn(String column, String name) ->
                write.step(new ObjectChange.RenameColumn(id, ordinal(table, column), name));
            case ObjectStatement.SetRetention(String column, Interval period) -> {
                if (relation.isTemporary()) {
                    throw SqlException.notSupported("Retention for a temporary table");
                }
                write.step(new ObjectChange.SetRetention(
                        id, Optional.of(new Details.Retention(ordinal(table, column), IntervalText.format(period)))));
            }
            case ObjectStatement.ResetRetention _ -> write.step(new ObjectChange.SetRetention(id, Optional.empty()));
            case ObjectStatement.SetSortKey(List<String> columns) -> setSortKey(table, columns, write);
            case ObjectStatement.DropNotNull(String column) ->
                write.step(new ObjectChange.AllowNulls(id, ordinal(table, column)));
            case ObjectStatement.SetDefault(String column, Optional<String> text) -> {
                int ordinal = ordinal(table, column);
                setDefault(id, ordinal, table.column(ordinal), text);
            }
        }
    }

    static void setSortKey(Table table, List<String> columns, WriteStatement write) {
        write.step(new ObjectChange.SetSortKey(
                table.id(),
                columns.stream().map(column -> ordinal(table, column)).toList()));
    }

    /** It is bound now, so that a mistake in it shows now. */
    void setDefault(long table, int ordinal, Column column, Optional<String> text) {
        Zone zone = write.caller().settings().timeZone();
        text.ifPresent(given -> planner.valueOf(
                new Namespace.Default(given, zone), column, write.view().context(request)));
        write.step(new ObjectChange.SetDefault(
                table,
                ordinal,
                text.map(given -> new Details.ColumnDefault(
                        given,
                        Dialects.CURRENT,
                        zone.saved(),
                        NameConstants.inDefault(given, write.view().names().viewer())))));
    }

    /** Fails if a default cannot be stored in its column's new type. */
    void requireFits(Details.ColumnDefault saved, Column column) {
        planner.valueOf(
                new Namespace.Default(
                        NameConstants.respelled(saved, write.view().state()), Zone.ofSaved(saved.timeZone())),
                column,
                write.view().context(request));
    }

    /** For a load that gives only some columns: the whole table's batch, from one with those. */
    UnaryOperator<Batch> completing(Namespace.Target target, List<Integer> given) {
        return completing(target, given, true);
    }

    /** @param areAllAdded if not, see {@link Identities#discounting} */
    UnaryOperator<Batch> completing(Namespace.Target target, List<Integer> given, boolean areAllAdded) {
        List<Column> columns = target.table().columns();
        if (given.equals(Plans.positions(0, columns.size()))) {
            return UnaryOperator.identity();
        }
        Optional<IdentityColumn> identity =
                Identities.of(target.table(), write.view().state()).filter(own -> !given.contains(own.column()));
        UnaryOperator<Batch> numbering = identity.map(own ->
                        write.identities().filling(target.table(), own, Identities.ANY_NUMBER, areAllAdded, write))
                .orElse(UnaryOperator.identity());
        record Constant(Type type, Optional<Object> value) {}
        // A table may have 1,600 columns, and those with equal constants share one vector.
        List<Constant> constants = new ArrayList<>();
        List<Integer> sources = new ArrayList<>();
        for (Column column : columns) {
            int position = given.indexOf(sources.size());
            Optional<Object> value = Optional.ofNullable(
                            position < 0 ? target.defaults().get(sources.size()) : null)
                    .flatMap(saved -> valueOf(saved, column));
            if (position < 0
                    && value.isEmpty()
                    && !column.nullable()
                    && identity.filter(own -> own.column() == sources.size()).isEmpty()) {
                throw new SqlException(
                        SqlState.NOT_NULL_VIOLATION, "column \"" + column.name() + "\" is NOT NULL, but is not given");
            }
            Constant constant = new Constant(column.type(), value);
            if (position < 0 && !constants.contains(constant)) {
                constants.add(constant);
            }
            sources.add(position < 0 ? given.size() + constants.indexOf(constant) : position);
        }
        return rows -> {
            List<Vector> all = new ArrayList<>(rows.columns());
            constants.forEach(constant ->
                    all.add(Batches.constant(constant.type(), constant.value().orElse(null), rows.size())));
            return numbering.apply(
                    new Batch(rows.size(), sources.stream().map(all::get).toList()));
        };
    }

    static int ordinal(Table table, String column) {
        return ColumnLists.ordinals(List.of(column), table).getFirst();
    }

    private void add(Table table, ObjectStatement.AddColumn add) {
        Column column = new EnumChanges(write).resolved(add.column());

        Zone zone = write.caller().settings().timeZone();
        Optional<Object> value = add.defaultText().flatMap(text -> valueOf(new Namespace.Default(text, zone), column));
        write.step(new ObjectChange.AddColumn(
                table.id(), table.columns().size(), column, value.map(given -> admitted(table, column, given))));
        if (add.defaultText().isPresent()) {
            setDefault(table.id(), table.columns().size(), column, add.defaultText());
        }
    }

    /** So that a load which left the column to its default still knows its repeat. */
    private long defaultTerm(CatalogObject relation, Table table, int ordinal) {
        Details.ColumnDefault saved =
                write.view().state().directory().details(relation).defaults().get(ordinal);
        // What a default names may be gone, and that must not hold up the drop.
        if (saved == null || !saved.constants().isEmpty()) {
            return 0;
        }
        Column column = table.column(ordinal);
        Namespace.Default written = new Namespace.Default(StoredDefaults.text(saved), Zone.ofSaved(saved.timeZone()));
        return Tentative.value(() -> valueOf(written, column)
                        .map(value -> RowChecksum.termOf(table, ordinal, admitted(table, column, value)))
                        .orElse(0L))
                .orElse(0L);
    }

    /** No write will check it, since the old rows are never written again. */
    private static Object admitted(Table table, Column column, Object value) {
        Table alone = new Table(table.id(), table.name(), List.of(column), List.of(), 1);
        return RowChecks.admit(alone, new Batch(1, List.of(Batches.constant(column.type(), value, 1))))
                .column(0)
                .get(0);
    }

    Optional<Object> valueOf(Namespace.Default saved, Column column) {
        Expression value = planner.valueOf(saved, column, write.view().context(request));
        return Optional.ofNullable(
                Evaluator.of(value).evaluate(new Batch(1, List.of())).get(0));
    }

    private boolean has(CatalogObject relation, String column) {
        return write.view().names().viewer().directory().hasColumn(relation, column);
    }
}
