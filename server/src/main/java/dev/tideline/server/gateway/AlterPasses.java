package dev.tideline.server.gateway;

import dev.tideline.catalog.state.CatalogObject;
import dev.tideline.catalog.state.Directory;
import dev.tideline.columns.Column;
import dev.tideline.columns.SqlException;
import dev.tideline.sql.ObjectStatement;
import dev.tideline.sql.TableConstraint;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/**
 * Takes the actions of one ALTER in PostgreSQL's order, and not as they are written: drops, changes of type, new columns, NOT NULL,
 * defaults, constraints, and then the rest. Unlike there, a new column can lose its default, NOT NULL or identity at once.
 */
record AlterPasses(
        ColumnChanges columns,
        ConstraintChanges constraints,
        TypeChanges types,
        WriteStatement write,
        CatalogObject relation) {
    /** @param single takes one action by itself */
    void run(List<ObjectStatement.Action> actions, Consumer<ObjectStatement.Action> single) {
        List<ObjectStatement.Action> left = new ArrayList<>(actions);
        List<ObjectStatement.SetType> retyped = take(left, ObjectStatement.SetType.class);
        List<ObjectStatement.AddColumn> added = take(left, ObjectStatement.AddColumn.class);
        List<ObjectStatement.Action> drops =
                left.stream().filter(AlterPasses::isDrop).toList();
        left.removeIf(AlterPasses::isDrop);
        List<ObjectStatement.SetDefault> defaults = take(left, ObjectStatement.SetDefault.class);

        if (!retyped.isEmpty()) {
            types.fill(retyped);
        }
        List<ObjectStatement.Action> afterAdding = new ArrayList<>();
        for (ObjectStatement.Action drop : drops) {
            if (drop instanceof ObjectStatement.DropColumn column
                    && !added.isEmpty()
                    && isOnlyColumn(column.column())) {
                afterAdding.add(setAside(column, added));
            } else if (columnLoosenedBy(drop)
                    .filter(name -> !directory().hasColumn(relation, name))
                    .filter(name -> actions.stream().noneMatch(action -> undoes(action, drop, name)))
                    .isPresent()) {
                // Last, since an identity or a key comes with the constraints.
                left.add(drop);
            } else {
                single.accept(drop);
            }
        }
        if (!retyped.isEmpty()) {
            types.finish(
                    defaults.stream().map(ObjectStatement.SetDefault::column).collect(Collectors.toSet()));
        }
        List<TableConstraint> fresh = new ArrayList<>();
        added.forEach(column -> fresh.addAll(add(column)));
        afterAdding.forEach(single);
        take(left, ObjectStatement.SetNotNull.class).forEach(single);
        defaults.forEach(single);
        take(left, ObjectStatement.AddConstraint.class).forEach(action -> fresh.add(action.constraint()));
        constraints.addAll(relation, fresh);
        left.forEach(single);
    }

    /** Returns its constraints, which may name a column that is yet to come. */
    private List<TableConstraint> add(ObjectStatement.AddColumn add) {
        if (add.ifNotExists() && directory().hasColumn(relation, add.column().name())) {
            return List.of();
        }
        if (add.constraints().stream().anyMatch(TableConstraint.Identity.class::isInstance)
                && ConstraintChanges.holdRows(relation, write)) {
            throw SqlException.notSupported("Adding an identity column to a table with rows");
        }
        columns.alter(relation, add);
        return add.constraints();
    }

    private boolean isOnlyColumn(String name) {
        return directory().definition(relation).visibleColumns().stream()
                .map(Column::name)
                .allMatch(name::equals);
    }

    /** A table cannot be without columns even for a moment. So its last one waits, under another name if a new one wants its own. */
    private ObjectStatement.DropColumn setAside(
            ObjectStatement.DropColumn drop, List<ObjectStatement.AddColumn> added) {
        if (added.stream().noneMatch(add -> add.column().name().equals(drop.column()))) {
            return drop;
        }
        String aside = drop.column() + " (old)";
        columns.alter(relation, new ObjectStatement.RenameColumn(drop.column(), aside));
        return new ObjectStatement.DropColumn(aside, false, drop.dependents());
    }

    private static boolean isDrop(ObjectStatement.Action action) {
        return action instanceof ObjectStatement.DropColumn
                || action instanceof ObjectStatement.DropConstraint
                || columnLoosenedBy(action).isPresent();
    }

    /** Then the order would matter, so the drop is refused as in PostgreSQL. */
    private static boolean undoes(ObjectStatement.Action action, ObjectStatement.Action drop, String column) {
        return switch (action) {
            case ObjectStatement.SetNotNull set ->
                drop instanceof ObjectStatement.DropNotNull && set.column().equals(column);
            case ObjectStatement.SetDefault set ->
                drop instanceof ObjectStatement.SetDefault
                        && set.text().isPresent()
                        && set.column().equals(column);
            default -> false;
        };
    }

    private static Optional<String> columnLoosenedBy(ObjectStatement.Action action) {
        return switch (action) {
            case ObjectStatement.DropNotNull drop -> Optional.of(drop.column());
            case ObjectStatement.DropIdentity drop -> Optional.of(drop.column());
            case ObjectStatement.SetDefault set when set.text().isEmpty() -> Optional.of(set.column());
            default -> Optional.empty();
        };
    }

    private static <T> List<T> take(List<ObjectStatement.Action> actions, Class<T> kind) {
        List<T> taken =
                actions.stream().filter(kind::isInstance).map(kind::cast).toList();
        actions.removeIf(kind::isInstance);
        return taken;
    }

    private Directory directory() {
        return write.view().names().viewer().directory();
    }
}
