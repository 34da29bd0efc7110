package dev.tideline.catalog.state;

import dev.tideline.columns.Batches;
import dev.tideline.columns.Column;
import dev.tideline.columns.SqlState;
import dev.tideline.columns.Type;
import dev.tideline.columns.table.Alteration;
import dev.tideline.columns.table.Segment;
import dev.tideline.columns.table.SortMarks;
import dev.tideline.columns.table.Table;
import dev.tideline.columns.table.Widening;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The rules for the columns of one relation. None touches a file: see {@link Alteration}. Each gives the directory after it. */
final class ColumnRules {
    private final Directory directory;
    private final CatalogObject relation;
    private final Table table;
    private final long version;
    private final long clockMillis;

    ColumnRules(Directory before, CatalogObject relation, long version, long clockMillis) {
        this.directory =
                before.with(ViewSources.noted(before, Set.of(relation.name())).withLossAt(version));
        this.relation = relation;
        this.table = before.definition(relation);
        this.version = version;
        this.clockMillis = clockMillis;
    }

    Directory apply(ObjectChange.ColumnChange change) {
        if (relation.kind() != CatalogObject.Kind.TABLE && !(change instanceof ObjectChange.RenameColumn)) {
            throw new Refusal(SqlState.WRONG_OBJECT_TYPE, "\"" + relation.name() + "\" is not a table");
        }
        return switch (change) {
            case ObjectChange.AddColumn add -> add(add);
            case ObjectChange.DropColumn drop ->
                drop(drop.ordinal(), drop.cascade(), drop.mayBeCopied(), drop.defaultTerm());
            case ObjectChange.RenameColumn rename -> rename(rename.ordinal(), rename.name());
            case ObjectChange.WidenColumn widen -> widen(widen);
            case ObjectChange.AllowNulls allow -> allowNulls(allow.ordinal());
            case ObjectChange.RefuseNulls refuse -> {
                Column old = requireVisible(table, refuse.ordinal());
                yield redefined(table.withColumns(replaced(table.columns(), refuse.ordinal(), old.notNull())));
            }
            case ObjectChange.SetIdentity set -> setIdentity(set.identity());
            case ObjectChange.ReplaceColumn replace -> replace(replace.ordinal(), replace.successor());
            case ObjectChange.SetRetention set -> {
                set.retention().ifPresent(retention -> requireTimes(requireVisible(table, retention.column())));
                yield directory.withDetails(table.id(), details -> details.withRetention(set.retention()));
            }
            case ObjectChange.SetSortKey set -> setSortKey(set.columns());
            case ObjectChange.SetDefault set -> {
                requireVisible(table, set.ordinal());
                requireNoIdentity(set.ordinal());
                yield directory.withDetails(table.id(), details -> details.withDefault(set.ordinal(), set.value()));
            }
        };
    }

    /** A statement found the column, so it is another transaction that has dropped or replaced it. */
    static Column requireVisible(Table table, int ordinal) {
        if (!table.visibleOrdinals().contains(ordinal)) {
            throw changed(table);
        }
        return table.columns().get(ordinal);
    }

    /**
     * A writer that began before a column was added gives it no value, and it may need one. One that began before a column
     * was copied and dropped would lose its values. One that began before SET NOT NULL may have NULLs.
     */
    static void checkOlderRows(Table table, List<Segment> segments) {
        for (int column = 0; column < table.columns().size(); column++) {
            int written = column;
            if (!table.columns().get(table.successor(column)).nullable()
                    && segments.stream().anyMatch(segment -> hasNulls(table, segment, written))) {
                throw changed(table);
            }
        }
        for (Alteration alteration : table.alterations()) {
            if (alteration instanceof Alteration.Added(int column, Object value, long _)
                    && value == null
                    && segments.stream()
                            .anyMatch(segment -> segment.statistics().size() <= column)
                    && !table.columns().get(table.successor(column)).nullable()) {
                throw changed(table);
            }
            if (alteration instanceof Alteration.Dropped dropped
                    && dropped.mayBeCopied()
                    && IntStream.rangeClosed(0, dropped.column())
                            .filter(column -> table.successor(column) == dropped.column())
                            .anyMatch(column -> segments.stream().anyMatch(segment -> hasValues(segment, column)))) {
                throw changed(table);
            }
        }
    }

    /** A file that has a widened column's successor has only NULLs in the column itself. */
    private static boolean hasNulls(Table table, Segment segment, int column) {
        int width = segment.statistics().size();
        return column < width
                && segment.statistics().get(column).nulls() > 0
                && table.alterations().stream()
                        .noneMatch(change -> change instanceof Alteration.Widened(int wider, int from)
                                && from == column
                                && wider < width);
    }

    private static boolean hasValues(Segment segment, int column) {
        return column < segment.statistics().size()
                && segment.statistics().get(column).hasValues();
    }

    private Directory setSortKey(List<Integer> key) {
        key.forEach(column -> requireVisible(table, column));
        Refusal.require(Set.copyOf(key).size() == key.size(), "a sort key has a column twice");
        if (key.size() > SortMarks.MOST_COLUMNS) {
            throw new Refusal(
                    SqlState.RESOURCE_LIMIT, "A sort key may have at most " + SortMarks.MOST_COLUMNS + " columns.");
        }
        return redefined(table.withSortKey(key));
    }

    private Directory setIdentity(Optional<IdentityColumn> given) {
        given.ifPresent(identity -> {
            Column column = requireVisible(table, identity.column());
            requireCountable(column.type());
            if (column.nullable() || directory.details(relation).defaults().containsKey(identity.column())) {
                throw new Refusal(
                        SqlState.WRONG_STATE,
                        "column \"%s\" must be NOT NULL, and have no default, to be an identity column"
                                .formatted(column.name()));
            }
        });
        Optional<IdentityColumn> old = directory.details(relation).identity();
        Optional<IdentityColumn> kept = given.map(identity -> old.filter(same -> same.generation()
                                == identity.generation()
                        && (identity.step() > 0 ? same.next() > identity.next() : same.next() < identity.next()))
                .map(same -> new IdentityColumn(
                        identity.column(),
                        identity.isAlways(),
                        identity.start(),
                        identity.step(),
                        same.next(),
                        same.generation()))
                .orElse(identity));
        return directory.withDetails(table.id(), details -> details.withIdentity(kept));
    }

    private static void requireCountable(Type type) {
        if (!type.isInteger()) {
            throw new Refusal(SqlState.INVALID_PARAMETER, "identity column type must be smallint, integer, or bigint");
        }
    }

    private boolean isIdentity(int ordinal) {
        return directory
                .details(relation)
                .identity()
                .filter(identity -> identity.column() == ordinal)
                .isPresent();
    }

    private void requireNoIdentity(int ordinal) {
        if (isIdentity(ordinal)) {
            throw new Refusal(
                    SqlState.SYNTAX_ERROR,
                    "column \"%s\" is an identity column. Use DROP IDENTITY first."
                            .formatted(table.column(ordinal).name()));
        }
    }

    private Directory replace(int ordinal, int successor) {
        Column old = requireVisible(table, ordinal);
        Column added = requireVisible(table, successor);
        Refusal.require(successor > ordinal, "a column's successor is older than it");
        requireOutsideKey(ordinal, "Storing other values in");
        requireUnread(ordinal);
        if (isIdentity(ordinal)) {
            requireCountable(added.type());
        }
        if (directory
                .details(relation)
                .retention()
                .filter(kept -> kept.column() == ordinal)
                .isPresent()) {
            requireTimes(added);
        }
        return redefined(table.withColumns(
                        replaced(retired(ordinal), successor, added.named(old.name())),
                        new Alteration.Dropped(ordinal, clockMillis, true, 0, successor)))
                .withDetails(table.id(), details -> details.withColumnMoved(ordinal, successor));
    }

    private Directory allowNulls(int ordinal) {
        requireNoIdentity(ordinal);
        Column column = requireVisible(table, ordinal);
        if (table.keys().stream()
                .anyMatch(key -> key.isPrimaryKey() && key.columns().contains(ordinal))) {
            throw new Refusal(
                    SqlState.INVALID_TABLE_DEFINITION, "column \"" + column.name() + "\" is in a primary key");
        }
        return redefined(table.withColumns(replaced(table.columns(), ordinal, column.orNull())));
    }

    private Directory add(ObjectChange.AddColumn add) {
        Column column = add.column();
        requireFree(column.name());
        if (add.ordinal() != table.columns().size()) {
            throw changed(table);
        }
        if (!column.nullable() && add.value().isEmpty() && directory.tables.hasSegments(table.id())) {
            throw new Refusal(
                    SqlState.NOT_NULL_VIOLATION,
                    "column \"%s\" of relation \"%s\" contains null values. Give it a DEFAULT."
                            .formatted(column.name(), table.name()));
        }
        Object value = add.value().orElse(null);
        // Raises for a value of another type, which would otherwise fail every scan.
        Batches.constant(column.type(), value, 1);
        return redefined(table.withColumns(
                appended(table.columns(), column), new Alteration.Added(add.ordinal(), value, add.id())));
    }

    private Directory drop(int ordinal, boolean cascade, boolean mayBeCopied, long defaultTerm) {
        Column column = requireVisible(table, ordinal);
        requireOutsideKey(ordinal, "Dropping");
        if (table.visibleOrdinals().size() == 1) {
            throw new Refusal(SqlState.NOT_SUPPORTED, "A table without columns is not supported");
        }
        String what = "column %s of %s".formatted(column.name(), relation);
        Views left =
                directory.views.withoutUsers(view -> view.reads(table.id(), ordinal), cascade ? null : what, version);
        return redefined(table.withColumns(
                        retired(ordinal), new Alteration.Dropped(ordinal, clockMillis, mayBeCopied, defaultTerm, 0)))
                .with(left)
                .withDetails(table.id(), details -> details.withoutColumn(ordinal));
    }

    private Directory rename(int ordinal, String name) {
        requireVisible(table, ordinal);
        requireFree(name);
        StoredView view = directory.views.byName().get(relation.name());
        List<Column> columns = view == null ? table.columns() : view.columns();
        Column old = columns.get(ordinal);
        List<Column> renamed = replaced(columns, ordinal, old.named(name));
        return view == null
                ? redefined(table.withColumns(renamed))
                : directory.with(directory.views.with(view.withColumns(renamed)));
    }

    private Directory widen(ObjectChange.WidenColumn widen) {
        int ordinal = widen.ordinal();
        Column old = requireVisible(table, ordinal);
        if (!old.type().equals(widen.from()) || table.columns().size() != widen.width()) {
            throw changed(table);
        }
        if (isIdentity(ordinal)) {
            requireCountable(widen.to());
        }
        Widening widening = new Widening(old.type(), widen.to());

        if (!Widening.holdsAllOf(old, new Column(old.name(), widen.to(), true, widen.longest()))) {
            throw new Refusal(
                    SqlState.NOT_SUPPORTED,
                    "ALTER TABLE only widens a column, and the new type does not hold every value of \"%s\", which is %s. Make the table again with a cast."
                            .formatted(old.name(), old.type()));
        }
        // The commands of earlier builds mark no VARCHAR, and so are replayed as they ran.
        if (!old.type().isDeclaredAs(widen.to()) || widen.from().isMarkedUnlike(widen.to())) {
            requireUnread(ordinal);
        }
        Column wider = new Column(old.name(), widen.to(), old.nullable(), widen.longest());
        if (widening.keepsBits()) {
            return redefined(table.withColumns(replaced(table.columns(), ordinal, wider)));
        }
        requireOutsideKey(ordinal, "Storing other numbers in");
        return redefined(table.withColumns(
                        appended(retired(ordinal), wider), new Alteration.Widened(widen.width(), ordinal)))
                .withDetails(table.id(), details -> details.withColumnMoved(ordinal, widen.width()));
    }

    private static void requireTimes(Column column) {
        if (!List.of(Type.DATE, Type.TIMESTAMP, Type.TIMESTAMPTZ).contains(column.type())) {
            throw new Refusal(
                    SqlState.TYPE_MISMATCH,
                    "Retention goes by a DATE, TIMESTAMP or TIMESTAMPTZ, and \"%s\" is of type %s"
                            .formatted(column.name(), column.type()));
        }
    }

    private void requireUnread(int ordinal) {
        for (StoredView view : directory.views.byName().values()) {
            if (view.reads(table.id(), ordinal)) {
                throw new Refusal(
                        SqlState.NOT_SUPPORTED,
                        "cannot alter type of a column used by a view. Drop the view %s first.".formatted(view.name()));
            }
        }
    }

    private void requireOutsideKey(int ordinal, String doing) {
        if (table.partitionKey().contains(ordinal)) {
            throw new Refusal(
                    SqlState.NOT_SUPPORTED,
                    doing + " a column of the partition key is not supported, since rows would have to move");
        }
    }

    private void requireFree(String name) {
        if (table.visibleColumns().stream().anyMatch(column -> column.name().equals(name))) {
            throw new Refusal(
                    SqlState.DUPLICATE_COLUMN,
                    "column \"%s\" of relation \"%s\" already exists".formatted(name, table.name()));
        }
    }

    private Directory redefined(Table altered) {
        return directory.with(directory.tables.redefine(altered));
    }

    /** The columns, once one of them has no name that a statement could use, and takes NULL from then on. */
    private List<Column> retired(int ordinal) {
        return replaced(
                table.columns(),
                ordinal,
                new Column(
                        "(dropped " + ordinal + ")",
                        table.columns().get(ordinal).type(),
                        true));
    }

    private static List<Column> replaced(List<Column> columns, int ordinal, Column successor) {
        List<Column> changed = new ArrayList<>(columns);
        changed.set(ordinal, successor);
        return List.copyOf(changed);
    }

    private static List<Column> appended(List<Column> columns, Column last) {
        if (columns.size() >= Table.MOST_COLUMNS) {
            throw new Refusal(
                    SqlState.RESOURCE_LIMIT,
                    "A table may have at most %d columns, counting those that were dropped or replaced."
                            .formatted(Table.MOST_COLUMNS));
        }
        return Stream.concat(columns.stream(), Stream.of(last)).toList();
    }

    private static Refusal changed(Table table) {
        return new Refusal(SqlState.CONCURRENT_CHANGE, "the columns of \"" + table.name() + "\" have changed");
    }
}
