package dev.tideline.catalog.state;

import dev.tideline.columns.Column;
import dev.tideline.columns.SqlState;
import dev.tideline.columns.Type;
import dev.tideline.columns.table.Segment;
import dev.tideline.columns.table.Table;
import dev.tideline.columns.table.TableSnapshot;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.pcollections.PSortedMap;
import org.pcollections.TreePMap;

/**
 * Every table. Immutable.
 *
 * @param definitionBytes the {@link Footprint} of them all, without their segments
 */
record Tables(PSortedMap<Long, StoredTable> byId, PSortedMap<String, Long> ids, long definitionBytes) {
    static final Tables EMPTY = new Tables(TreePMap.empty(), TreePMap.empty(), 0);

    Tables create(Table table) {
        return with(StoredTable.of(new TableSnapshot(table, List.of()), 0));
    }

    Tables with(StoredTable stored) {
        Table table = stored.table();
        long added = byId.containsKey(table.id()) ? 0 : Footprint.of(table);
        return new Tables(byId.plus(table.id(), stored), ids.plus(table.name(), table.id()), definitionBytes + added);
    }

    /** Gives the table of that id another name, or other columns. */
    Tables redefine(Table table) {
        StoredTable stored = byId.get(table.id());
        Table old = stored.table();
        // Structs are equal whatever their fields, and a VARCHAR equals a TEXT.
        boolean isSame = table.equals(old)
                && IntStream.range(0, table.columns().size())
                        .allMatch(at -> table.column(at)
                                        .type()
                                        .isDeclaredAs(old.column(at).type())
                                && !table.column(at)
                                        .type()
                                        .isMarkedUnlike(old.column(at).type()));
        return isSame
                ? this
                : new Tables(
                        byId.plus(
                                table.id(),
                                new StoredTable(stored.snapshot().as(table), stored.index(), stored.removals())),
                        ids.minus(old.name()).plus(table.name(), table.id()),
                        definitionBytes - Footprint.of(old) + Footprint.of(table));
    }

    Tables withColumns(long id, List<Column> columns) {
        return redefine(byId.get(id).table().withColumns(columns));
    }

    boolean hasSegments(long table) {
        return byId.get(table).snapshot().segmentCount() > 0;
    }

    Tables declareScale(Command.DeclareScale command) {
        if (!ids.containsKey(command.table())) {
            throw new Refusal(SqlState.UNDEFINED_TABLE, "table \"" + command.table() + "\" does not exist");
        }
        Table table = byId.get(ids.get(command.table())).table();
        Column old = table.columns().stream()
                .filter(column -> column.name().equals(command.column()))
                .findFirst()
                .orElseThrow(() -> new Refusal(
                        SqlState.UNDEFINED_COLUMN,
                        "column \"%s\" of relation \"%s\" does not exist".formatted(command.column(), table.name())));
        if (old.type().kind() != Type.Kind.DECIMAL || !old.type().equals(command.type())) {
            throw new Refusal(
                    SqlState.NOT_SUPPORTED,
                    "ALTER TABLE can only declare the digits that a DECIMAL has, and \"%s\" is of type %s. For another type, make the table again with a cast."
                            .formatted(old.name(), old.type()));
        }
        Column declared = new Column(old.name(), old.type(), old.nullable());
        return withColumns(
                table.id(),
                table.columns().stream()
                        .map(column -> column.equals(old) ? declared : column)
                        .toList());
    }

    Tables drop(long table) {
        Table dropped = byId.get(table).table();
        return new Tables(byId.minus(table), ids.minus(dropped.name()), definitionBytes - Footprint.of(dropped));
    }

    Optional<StoredTable> owner(long segment) {
        return byId.values().stream().filter(stored -> stored.has(segment)).findFirst();
    }

    /** Null if there is none. */
    Segment segment(long id) {
        return owner(id).flatMap(stored -> stored.segment(id)).orElse(null);
    }

    Tables append(long table, List<Segment> added) {
        ColumnRules.checkOlderRows(byId.get(table).table(), added);
        return added.isEmpty() ? this : with(byId.get(table).append(added));
    }
}
