package dev.tideline.server.gateway;

import dev.tideline.catalog.state.CatalogObject;
import dev.tideline.catalog.state.CatalogObject.Kind;
import dev.tideline.catalog.state.CatalogState;
import dev.tideline.catalog.state.Command;
import dev.tideline.catalog.state.Details;
import dev.tideline.catalog.state.Directory;
import dev.tideline.catalog.state.ObjectChange;
import dev.tideline.catalog.state.Safeguards;
import dev.tideline.catalog.state.StoredView;
import dev.tideline.columns.SqlException;
import dev.tideline.columns.SqlState;
import dev.tideline.columns.table.RelationName;
import dev.tideline.columns.table.Table;
import dev.tideline.server.access.SearchPath;
import dev.tideline.server.system.IdentitySequence;
import dev.tideline.sql.ObjectStatement;
import dev.tideline.sql.bind.Namespace;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** Runs the statements about schemas, owners, privileges and comments, and ALTER. It finds the objects; the catalog's rules do the rest. */
record ObjectChanges(
        ColumnChanges columns,
        PolicyChanges policies,
        FunctionChanges functions,
        ConstraintChanges constraints,
        RowCorrections corrections,
        WriteStatement write) {
    /** Returns the command tag. */
    String run(ObjectStatement statement) {
        String tag = switch (statement) {
            case ObjectStatement.CreateSchema create -> createSchema(create);
            case ObjectStatement.DropSchema drop -> dropSchemas(drop);
            case ObjectStatement.Alter alter -> alter(alter);
            case ObjectStatement.CreateIndex create -> new IndexChanges(constraints, write).create(create);
            case ObjectStatement.DropIndex drop -> new IndexChanges(constraints, write).drop(drop);
            case ObjectStatement.AboutPolicy policy -> policies.run(policy);
            case ObjectStatement.AboutEnum type -> new EnumChanges(write).run(type);
            case ObjectStatement.AboutFunction function -> functions.run(function);
            case ObjectStatement.SetSequence set -> setSequence(set);
            case ObjectStatement.Comment comment -> comment(comment);
            case ObjectStatement.Grant grant -> grant(grant);
            case ObjectStatement.SetAggregateOwner(ObjectStatement.AggregateName name, String owner) -> {
                if (!AggregateChanges.exists(name, write)) {
                    throw AggregateChanges.undefined(name);
                }
                write.step(new ObjectChange.SetAggregateOwner(name.name(), names().grantee(owner)));
                yield "ALTER AGGREGATE";
            }
            case ObjectStatement.ReassignOwned(List<String> from, String to) -> {
                from.forEach(owner ->
                        write.step(new ObjectChange.ReassignOwned(names().grantee(owner), names().grantee(to))));
                yield "REASSIGN OWNED";
            }
        };
        write.endSteps();
        return tag;
    }

    private String createSchema(ObjectStatement.CreateSchema create) {
        String name = unreserved(
                switch (create.name()) {
                    case ObjectStatement.CURRENT_USER ->
                        write.caller().account().name();
                    case ObjectStatement.SESSION_USER ->
                        write.caller().account().login().name();
                    default -> create.name();
                });
        if (!create.ifNotExists() || directory().schema(name).isEmpty()) {
            write.step(new ObjectChange.CreateSchema(name, names().grantee(create.owner())));
        }
        return "CREATE SCHEMA";
    }

    private String dropSchemas(ObjectStatement.DropSchema drop) {
        List<CatalogObject> schemas = drop.names().stream()
                .distinct()
                .filter(name -> !drop.ifExists()
                        || SearchPath.BUILT_IN.contains(name)
                        || directory().schema(name).isPresent())
                .map(this::schema)
                .toList();
        schemas.forEach(names().viewer().permissions()::requireOwner);
        if (drop.cascade() && !schemas.isEmpty()) {
            // All the tables go first and at once, since a table that is still there loses a policy with what that
            // reads.
            write.step(new Command.DropTable(keysIn(schemas, Kind.TABLE), false, true));
            write.step(new Command.DropView(keysIn(schemas, Kind.VIEW), false, true));
            write.step(new Command.DropView(keysIn(schemas, Kind.FUNCTION), false, true));
            schemas.forEach(new EnumChanges(write)::dropAllIn);
        }
        schemas.forEach(schema -> write.step(new ObjectChange.DropSchema(schema.id())));
        return "DROP SCHEMA";
    }

    private List<String> keysIn(List<CatalogObject> schemas, Kind kind) {
        return schemas.stream()
                .flatMap(schema -> directory().relationsIn(schema.name()).stream())
                .filter(relation -> relation.kind() == kind)
                .map(CatalogObject::name)
                .toList();
    }

    private String setSequence(ObjectStatement.SetSequence set) {
        IdentitySequence sequence = IdentitySequence.find(set.name(), names().viewer())
                .orElseThrow(() -> names().viewer().resolve(set.name()).isPresent()
                        ? new SqlException(SqlState.WRONG_OBJECT_TYPE, "\"" + set.name() + "\" is not a sequence")
                        : Namespace.undefined(set.name()));
        CatalogObject table =
                names().existing(RelationName.of(sequence.table().name()).qualified());
        names().viewer().permissions().requireOwner(table);
        new IdentityChanges(write).setNext(table, sequence.identity(), sequence.nextAfter(set.value(), set.isCalled()));
        return "SELECT 1";
    }

    private String alter(ObjectStatement.Alter alter) {
        Optional<CatalogObject> found = alter.kind() == ObjectStatement.Kind.SCHEMA
                ? Optional.of(schema(alter.name()))
                : names().relation(alter.name(), alter.ifExists());
        found.ifPresent(object -> {
            names().viewer().permissions().requireOwner(object);
            // As in PostgreSQL, ALTER TABLE takes a view too.
            if (alter.kind() != ObjectStatement.Kind.TABLE) {
                requireKind(object, alter.kind(), write);
            }
            if (write.view().mayBeOld()) {
                // It may find nothing to do, and so take no step, only because the snapshot is old.
                write.view()
                        .changes()
                        .expectDefinition(object.id(), write.view().state());
            }
            new AlterPasses(
                            columns,
                            constraints,
                            new TypeChanges(columns, constraints, corrections, write, object),
                            write,
                            object)
                    .run(alter.actions(), action -> alter(object, action));
        });
        return "ALTER " + alter.kind().words();
    }

    private void alter(CatalogObject object, ObjectStatement.Action action) {
        switch (action) {
            case ObjectStatement.Rename(String name)
            when object.kind() == Kind.SCHEMA -> write.step(new ObjectChange.Rename(object.id(), unreserved(name)));
            case ObjectStatement.Rename(String name) -> move(object, new RelationName(object.schema(), name));
            case ObjectStatement.SetSchema(String schema) -> {
                if (!schema.equals(object.schema())) {
                    move(
                            object,
                            new RelationName(
                                    schema, RelationName.of(object.name()).name()));
                }
            }
            case ObjectStatement.SetOwner(String owner) ->
                write.step(new ObjectChange.SetOwner(object.id(), names().grantee(owner)));
            case ObjectStatement.EnableRowSecurity(boolean isEnabled) -> policies.enable(object, isEnabled);
            case ObjectStatement.ForceRowSecurity(boolean isForced) -> policies.force(object, isForced);
            case ObjectStatement.ColumnAction column -> columns.alter(object, column);
            case ObjectStatement.IdentityAction identity -> new IdentityChanges(write).alter(object, identity);
            case ObjectStatement.SetType _ -> throw new IllegalStateException("Changes of type are made together");
            case ObjectStatement.ConstraintAction constraint -> constraints.alter(object, constraint);
        }
    }

    private void move(CatalogObject relation, RelationName to) {
        write.step(new ObjectChange.Rename(
                relation.id(), names().placeFor(to.qualified()).key()));
    }

    private String comment(ObjectStatement.Comment comment) {
        CatalogObject object = comment.kind() == ObjectStatement.Kind.SCHEMA
                ? schema(comment.name())
                : names().existing(comment.name());
        names().viewer().permissions().requireOwner(object);
        if (comment.column().isEmpty()) {
            requireKind(object, comment.kind(), write);
        }
        int column = comment.column()
                .map(name -> ColumnChanges.ordinal(directory().definition(object), name))
                .orElse(Details.WHOLE);
        write.step(new ObjectChange.Comment(object.id(), column, comment.text()));
        return "COMMENT";
    }

    private String grant(ObjectStatement.Grant grant) {
        List<Details.Grant> grants = grant.grantees().stream()
                .map(names()::grantee)
                .flatMap(grantee -> grant.privileges().stream().map(privilege -> new Details.Grant(grantee, privilege)))
                .distinct()
                .toList();
        Consumer<Stream<CatalogObject>> onAll = objects -> {
            List<CatalogObject> all = objects.distinct().toList();
            write.step(new ObjectChange.SetGrants(
                    all.stream().map(CatalogObject::id).toList(), grants, grant.granted()));
            if (!grant.onColumns().isEmpty()) {
                all.forEach(relation -> grantOnColumns(grant, relation));
            }
        };
        switch (grant.on()) {
            case ObjectStatement.Relations(List<String> names) ->
                onAll.accept(names.stream().map(names()::existing));
            case ObjectStatement.Schemas(List<String> names) ->
                onAll.accept(names.stream().map(this::schema));
            case ObjectStatement.PresentRelations(List<String> schemas) ->
                onAll.accept(schemas.stream()
                        .flatMap(name -> directory().relationsIn(schema(name).name()).stream())
                        .filter(relation -> relation.kind() != Kind.FUNCTION));
            case ObjectStatement.FutureRelations(List<String> schemas, List<String> creators) -> {
                schemas.forEach(name -> creators.forEach(creator -> write.step(new ObjectChange.SetFutureGrants(
                        schema(name).id(), names().grantee(creator), grants, grant.granted()))));
                return "ALTER DEFAULT PRIVILEGES";
            }
        }
        return grant.granted() ? "GRANT" : "REVOKE";
    }

    private void grantOnColumns(ObjectStatement.Grant grant, CatalogObject relation) {
        Table table = directory().definition(relation);
        List<Safeguards.ColumnGrant> grants = grant.grantees().stream()
                .map(names()::grantee)
                .flatMap(grantee -> grant.onColumns().stream()
                        .map(on -> new Safeguards.ColumnGrant(
                                ColumnChanges.ordinal(table, on.column()), new Details.Grant(grantee, on.privilege()))))
                .toList();
        write.step(new ObjectChange.SetColumnGrants(relation.id(), grants, grant.granted()));
    }

    private CatalogObject schema(String name) {
        if (SearchPath.BUILT_IN.contains(name)) {
            throw new SqlException(
                    SqlState.NO_PRIVILEGE, "permission denied: \"" + name + "\" is the system's own schema");
        }
        return directory().existingSchema(name);
    }

    private static String unreserved(String schema) {
        if (schema.startsWith("pg_")) {
            throw new SqlException(
                    SqlState.RESERVED_NAME,
                    "unacceptable schema name \"" + schema + "\". The prefix pg_ is for the system's own.");
        }
        if (SearchPath.BUILT_IN.contains(schema)) {
            throw new SqlException(SqlState.DUPLICATE_SCHEMA, "schema \"" + schema + "\" already exists");
        }
        if (schema.contains(".") && !schema.matches("[^@]+@[^@]+")) {
            throw SqlException.notSupported("A dot in the name of a schema, unless that is an e-mail address,");
        }
        return schema;
    }

    static void requireKind(CatalogObject object, ObjectStatement.Kind kind, WriteStatement write) {
        CatalogState state = write.view().state();
        boolean fits = switch (kind) {
            case TABLE, VIEW, SCHEMA -> object.kind().name().equals(kind.name());
            case FOREIGN_TABLE -> state.directory().details(object).files().isPresent();
            case MATERIALIZED_VIEW ->
                Optional.ofNullable(state.views().get(object.name()))
                        .flatMap(StoredView::materialization)
                        .isPresent();
        };
        if (!fits) {
            throw new SqlException(
                    SqlState.WRONG_OBJECT_TYPE,
                    "\"%s\" is not a %s".formatted(object.name(), kind.words().toLowerCase(Locale.ROOT)));
        }
    }

    private StatementNames names() {
        return write.view().names();
    }

    private Directory directory() {
        return names().viewer().directory();
    }
}
