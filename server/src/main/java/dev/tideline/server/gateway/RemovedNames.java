package dev.tideline.server.gateway;

import dev.tideline.catalog.state.Load.Removals;
import dev.tideline.columns.table.RelationName;
import dev.tideline.server.access.SearchPath;
import dev.tideline.server.system.Viewer;
import dev.tideline.sql.ObjectStatement;
import dev.tideline.sql.Statement;
import java.util.stream.Stream;

/** The names from which a definition could take rows away, whether or not they mean anything yet. See {@link Removals}. */
record RemovedNames(Viewer viewer, SearchPath path) {
    Stream<String> of(Statement.Defines statement) {
        return switch (statement) {
            case Statement.DropTable drop -> drop.names().stream().flatMap(this::ofTable);
            case Statement.ChangeObjects(ObjectStatement change) -> ofChange(change);
            case Statement.CreateTable _,
                    Statement.CreateTableLike _,
                    Statement.CreateForeignTable _,
                    Statement.UndropTable _,
                    Statement.CreateView _,
                    Statement.DropView _,
                    Statement.CreateMaterializedView _,
                    Statement.RefreshMaterializedView _,
                    Statement.DropMaterializedView _,
                    Statement.CreateAggregate _,
                    Statement.DropAggregate _ -> Stream.empty();
        };
    }

    private Stream<String> ofChange(ObjectStatement change) {
        return switch (change) {
            case ObjectStatement.DropSchema drop -> drop.names().stream().map(Removals::schema);
            case ObjectStatement.Alter alter -> alter.actions().stream().flatMap(action -> ofAction(alter, action));
            case ObjectStatement.CreateSchema _,
                    ObjectStatement.CreateIndex _,
                    ObjectStatement.DropIndex _,
                    ObjectStatement.Comment _,
                    ObjectStatement.Grant _,
                    ObjectStatement.SetAggregateOwner _,
                    ObjectStatement.ReassignOwned _ -> Stream.empty();
        };
    }

    private Stream<String> ofAction(ObjectStatement.Alter alter, ObjectStatement.Action action) {
        Stream<String> whole = alter.kind() == ObjectStatement.Kind.SCHEMA
                ? Stream.of(Removals.schema(alter.name()))
                : ofTable(alter.name());
        return switch (action) {
            case ObjectStatement.Rename rename -> whole.flatMap(name -> Removals.renamed(name, rename.name()));
            case ObjectStatement.SetSchema move ->
                whole.flatMap(table -> Removals.renamed(table, Removals.schema(move.schema())));
            case ObjectStatement.SetRetention set ->
                whole.flatMap(table -> Removals.retention(table, set.column(), set.period()));
            case ObjectStatement.DropColumn drop -> whole.map(table -> Removals.column(table, drop.column()));
            case ObjectStatement.RenameColumn rename ->
                whole.flatMap(table -> Removals.renamed(Removals.column(table, rename.column()), rename.name()));
            case ObjectStatement.SetOwner _,
                    ObjectStatement.AddColumn _,
                    ObjectStatement.SetType _,
                    ObjectStatement.ResetRetention _,
                    ObjectStatement.DropNotNull _,
                    ObjectStatement.SetDefault _ -> Stream.empty();
        };
    }

    /** What it means, or else all that it may come to mean. Also the name with its path, whose schemas may come and go. */
    private Stream<String> ofTable(String written) {
        RelationName found = written.contains(".")
                ? RelationName.of(written)
                : viewer.resolve(written).orElse(null);
        if (found != null && found.isTemporary()) {
            return Stream.empty();
        }
        Stream<RelationName> meant = found != null
                ? Stream.of(found)
                : viewer.schemasOf(written).stream()
                        .filter(schema -> !SearchPath.BUILT_IN.contains(schema))
                        .map(schema -> new RelationName(schema, written))
                        .filter(name -> !name.isTemporary());
        return Stream.concat(
                meant.map(RelationName::key),
                written.contains(".") ? Stream.empty() : Stream.of(Removals.onPath(written, path.listed())));
    }
}
