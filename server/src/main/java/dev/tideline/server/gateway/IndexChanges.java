package dev.tideline.server.gateway;

import dev.tideline.catalog.state.CatalogObject;
import dev.tideline.catalog.state.ObjectChange;
import dev.tideline.columns.SqlException;
import dev.tideline.columns.SqlState;
import dev.tideline.columns.table.Index;
import dev.tideline.columns.table.RelationName;
import dev.tideline.columns.table.Table;
import dev.tideline.server.system.Viewer;
import dev.tideline.sql.ObjectStatement;
import java.util.List;
import java.util.Optional;

/** Runs CREATE INDEX and DROP INDEX. Each returns its command tag. */
record IndexChanges(ConstraintChanges constraints, WriteStatement write) {
    String create(ObjectStatement.CreateIndex create) {
        CatalogObject relation = write.view().names().existing(create.table());
        viewer().permissions().requireOwner(relation);
        Table table = viewer().directory().definition(relation);
        List<Integer> columns = create.columns().stream()
                .distinct()
                .map(column -> ColumnChanges.ordinal(table, column))
                .toList();
        String name =
                create.name().orElseGet(() -> new ConstraintNames(write, relation).ofIndex(create.columns(), "idx"));
        if (create.ifNotExists() && viewer().directory().hasName(relation.schema(), name)) {
            return "CREATE INDEX";
        }
        if (create.isUnique()) {
            constraints.addKey(
                    relation,
                    Optional.of(name),
                    create.columns().stream().distinct().toList(),
                    Index.Uniqueness.UNIQUE_INDEX);
        } else {
            write.step(new ObjectChange.CreateIndex(relation.id(), new Index(name, columns)));
        }
        return "CREATE INDEX";
    }

    String drop(ObjectStatement.DropIndex drop) {
        for (String written : drop.names().stream().distinct().toList()) {
            String name = RelationName.of(written).name();
            Optional<CatalogObject> table = viewer().schemasOf(written).stream()
                    .flatMap(schema -> viewer().directory().tableOfIndex(schema, name).stream())
                    .findFirst();
            if (table.isPresent()) {
                constraints.releaseIfKey(table.get(), name, drop.cascade());
                write.step(new ObjectChange.DropIndex(table.get().id(), name));
            } else if (viewer().resolve(written).isPresent()) {
                throw new SqlException(SqlState.WRONG_OBJECT_TYPE, "\"" + name + "\" is not an index");
            } else if (!drop.ifExists()) {
                throw new SqlException(SqlState.UNDEFINED_OBJECT, "index \"" + name + "\" does not exist");
            }
        }
        return "DROP INDEX";
    }

    private Viewer viewer() {
        return write.view().names().viewer();
    }
}
