package dev.tideline.server.gateway;

import dev.tideline.catalog.Catalog;
import dev.tideline.catalog.state.CatalogObject;
import dev.tideline.catalog.state.Command;
import dev.tideline.catalog.state.Constraint;
import dev.tideline.catalog.state.Details;
import dev.tideline.catalog.state.Directory;
import dev.tideline.catalog.state.KeptPast;
import dev.tideline.catalog.state.Member;
import dev.tideline.catalog.state.ObjectChange;
import dev.tideline.columns.Column;
import dev.tideline.columns.SqlException;
import dev.tideline.columns.SqlState;
import dev.tideline.columns.table.Index;
import dev.tideline.columns.table.Privilege;
import dev.tideline.columns.table.RelationName;
import dev.tideline.columns.table.RowChanges;
import dev.tideline.columns.table.Table;
import dev.tideline.plan.Plan;
import dev.tideline.server.session.Request;
import dev.tideline.server.system.Viewer;
import dev.tideline.sql.ObjectStatement;
import dev.tideline.sql.Planner;
import dev.tideline.sql.Statement;
import dev.tideline.sql.bind.ColumnLists;
import dev.tideline.sql.typing.DeclaredScales;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;

/** Runs CREATE TABLE and DROP TABLE. */
record TableChanges(Catalog catalog, Planner planner, RowWrites rows, TableProbes probes, TemporarySchemas temporary) {
    private static final int KEYLESS_PARTITIONS_PER_NODE = 4;

    String create(Statement.CreateTable create, Request request, WriteStatement write) {
        return create(create, List.of(), request, write);
    }

    String create(Statement.CreateTableLike create, Request request, WriteStatement write) {
        Statement.CreateTable rest = create.rest();
        Viewer viewer = write.view().names().viewer();
        List<Column> columns = new ArrayList<>(rest.columns());
        List<Consumer<CatalogObject>> copies = new ArrayList<>();
        ConstraintChanges constraints = new ConstraintChanges(planner, probes, request, write);
        for (Statement.CreateTableLike.Like like : create.likes()) {
            CatalogObject model = write.view().names().existing(like.table());
            viewer.permissions().require(Privilege.SELECT, model);
            Table table = viewer.directory().definition(model);
            Details details = viewer.directory().details(model);
            List<Column> declared = Optional.ofNullable(
                            write.view().state().views().get(model.name()))
                    .map(view -> ViewColumns.declared(view, planner, request, write.view()))
                    .orElse(table.columns());
            int next = like.position() + columns.size() - rest.columns().size();
            int first = next;
            copies.add(made -> copyConstraints(like, table, details, first, made, constraints, write));
            for (int ordinal : table.visibleOrdinals()) {
                int copy = next++;
                columns.add(
                        copy, declared.get(ordinal).named(table.column(ordinal).name()));
                Details.ColumnDefault value = details.defaults().get(ordinal);
                if (like.withDefaults() && value != null) {
                    copies.add(made -> write.step(new ObjectChange.SetDefault(made.id(), copy, Optional.of(value))));
                }
                String text = details.comments().get(ordinal);
                if (like.withComments() && text != null) {
                    copies.add(made -> write.step(new ObjectChange.Comment(made.id(), copy, Optional.of(text))));
                }
            }
        }
        ColumnLists.positions(columns.stream().map(Column::name).toList(), columns, rest.name());
        List<Integer> key = ColumnLists.positions(create.partitionKey(), columns, rest.name());
        return create(
                new Statement.CreateTable(
                        rest.name(),
                        rest.ifNotExists(),
                        columns,
                        key,
                        rest.partitions(),
                        rest.defaults(),
                        rest.constraints(),
                        rest.sortKey()),
                copies,
                request,
                write);
    }

    /** @param first the ordinal that the copy of its first column has */
    private static void copyConstraints(
            Statement.CreateTableLike.Like like,
            Table model,
            Details details,
            int first,
            CatalogObject made,
            ConstraintChanges constraints,
            WriteStatement write) {
        UnaryOperator<List<Integer>> copied = columns -> columns.stream()
                .map(column -> first + model.visibleOrdinals().indexOf(column))
                .toList();
        for (Constraint constraint : like.withChecks() ? details.constraints() : List.<Constraint>of()) {
            if (constraint instanceof Constraint.Check check) {
                constraints.addCheck(made, check.validated().with(check.name(), copied.apply(check.columns())));
            }
        }
        details.identity()
                .filter(_ -> like.withIdentity())
                .ifPresent(identity -> new IdentityChanges(write)
                        .begin(
                                made,
                                identity.in(
                                        copied.apply(List.of(identity.column())).getFirst()),
                                identity.start()));
        if (like.withIndexes() && !model.sortKey().isEmpty()) {
            write.step(new ObjectChange.SetSortKey(made.id(), copied.apply(model.sortKey())));
        }
        for (Index index : like.withIndexes() ? model.indexes() : List.<Index>of()) {
            List<String> names = index.columns().stream()
                    .map(column -> model.column(column).name())
                    .toList();
            index.uniqueness()
                    .ifPresentOrElse(
                            uniqueness -> constraints.addKey(made, Optional.empty(), names, uniqueness),
                            () -> write.step(new ObjectChange.CreateIndex(
                                    made.id(),
                                    new Index(
                                            new ConstraintNames(write, made).ofIndex(names, "idx"),
                                            copied.apply(index.columns())))));
        }
    }

    /** @param details further changes to the new table */
    private String create(
            Statement.CreateTable create,
            List<Consumer<CatalogObject>> details,
            Request request,
            WriteStatement write) {
        String name = keyFor(write.view().names().placeFor(create.name()), write);
        List<Column> columns =
                create.columns().stream().map(new EnumChanges(write)::resolved).toList();
        Command.CreateTable definition = definition(name, columns, create.partitionKey(), create.partitions());
        if (create.defaults().isEmpty()
                && create.constraints().isEmpty()
                && details.isEmpty()
                && create.sortKey().isEmpty()) {
            unlessItExists(create, () -> write.define(definition));
        } else if (unlessItExists(create, () -> write.step(definition))) {
            Table made = write.view().state().table(name).orElseThrow().table();
            new TreeMap<>(create.defaults()).forEach((column, text) -> {
                int ordinal = ColumnChanges.ordinal(made, column);
                new ColumnChanges(planner, request, write)
                        .setDefault(made.id(), ordinal, made.column(ordinal), Optional.of(text));
            });
            details.forEach(change -> change.accept(CatalogObject.of(made)));
            sort(made, create.sortKey(), write);
            new ConstraintChanges(planner, probes, request, write).addAll(CatalogObject.of(made), create.constraints());
            unlessItExists(create, write::endSteps);
        }
        return "CREATE TABLE";
    }

    private static void sort(Table made, List<String> sortKey, WriteStatement write) {
        if (!sortKey.isEmpty()) {
            ColumnChanges.setSortKey(made, sortKey, write);
        }
    }

    /** False if the name is taken, and the statement allows for that. */
    private static boolean unlessItExists(Statement.CreateTable create, Runnable change) {
        try {
            change.run();
            return true;
        } catch (SqlException e) {
            if (e.state() != SqlState.DUPLICATE_TABLE || !create.ifNotExists()) {
                throw e;
            }
            return false;
        }
    }

    /** The catalog's key for a new table or view. */
    String keyFor(RelationName place, WriteStatement write) {
        return place.isTemporary()
                ? new RelationName(write.caller().settings().temporarySchema().claim(temporary::lease), place.name())
                        .key()
                : place.key();
    }

    String create(Statement.CreateTableAs create, Request request, WriteStatement write) throws IOException {
        StatementSnapshot view = write.view();
        String name = keyFor(view.names().placeFor(create.name()), write);
        Plan stored;
        try {
            if (view.state().table(name).isPresent()) {
                throw new SqlException(SqlState.DUPLICATE_TABLE, "relation \"" + create.name() + "\" already exists");
            }
            Planner.Context context = view.context(request);
            Plan plan = planner.plan(create.query(), context);
            ConstantErrors.raise(create.query(), context);
            List<Column> columns = planner.columns(create, view.context(request)).stream()
                    .map(new EnumChanges(write)::ofToday)
                    .toList();
            write.step(definition(name, create, columns));
            sort(view.state().table(name).orElseThrow().table(), create.sortKey(), write);
            stored = DeclaredScales.asStored(plan, columns);
        } catch (SqlException e) {
            if (e.state() == SqlState.DUPLICATE_TABLE && create.ifNotExists()) {
                return "CREATE TABLE AS";
            }
            throw e;
        }
        return "SELECT " + rows.addResult(view.state().table(name).orElseThrow(), request, stored, write);
    }

    String drop(Statement.DropTable drop, WriteStatement write) {
        List<String> keys = write.view().names().keys(drop.names(), drop.ifExists());
        Command command =
                new Command.DropTable(keys, drop.ifExists(), drop.dependents() == ObjectStatement.Dependents.CASCADE);
        if (drop.kind() == ObjectStatement.Kind.TABLE && drop.dependents() != ObjectStatement.Dependents.RESTRICT) {
            write.define(command);
            return "DROP TABLE";
        }
        Directory directory = write.view().names().viewer().directory();
        List<CatalogObject> tables =
                keys.stream().flatMap(key -> directory.relation(key).stream()).toList();
        tables.forEach(table -> ObjectChanges.requireKind(table, drop.kind(), write));
        if (drop.dependents() == ObjectStatement.Dependents.RESTRICT) {
            new ForeignKeys(write).requireNoneTo(tables);
        }
        // As a step, it is tied to the tables that were looked at.
        write.step(command);
        write.endSteps();
        return "DROP " + drop.kind().words();
    }

    String undrop(Statement.UndropTable undrop, WriteStatement write) {
        StatementNames names = write.view().names();
        KeptPast.DroppedTable table = names.viewer().schemasOf(undrop.name()).stream()
                .map(schema ->
                        new RelationName(schema, RelationName.of(undrop.name()).name()).key())
                .flatMap(key -> names.viewer().directory().droppedTables().reversed().stream()
                        .filter(dropped -> dropped.name().equals(key)))
                .findFirst()
                .orElseThrow(() -> new SqlException(
                        SqlState.UNDEFINED_TABLE,
                        "no table \"" + undrop.name() + "\" was dropped within keep_history"));
        String name =
                undrop.newName().map(written -> names.placeFor(written).key()).orElse(table.name());
        write.define(new Command.ChangeObjects(new ObjectChange.Undrop(table.id(), name)));
        return "UNDROP TABLE";
    }

    /** For EXPLAIN: the table in which a statement would store this plan's rows. It changes nothing. */
    Optional<Table> targetOf(Statement statement, Plan plan, StatementSnapshot view) {
        if (statement instanceof Statement.CreateTableAs create) {
            Command.CreateTable made = definition(
                    create.name(),
                    create,
                    plan.columns().stream().map(Column::orNull).toList());
            return Optional.of(new Table(0, made.name(), made.columns(), made.partitionKey(), made.partitions()));
        }
        if (statement instanceof Statement.Correct correct
                && correct.correction().addsRows()
                && correct.correction().returning().isEmpty()) {
            return Optional.of(RowChanges.of(view.names()
                    .target(correct.table(), correct.correction().privileges().getFirst())
                    .table()));
        }
        return statement instanceof Statement.Insert insert
                        && !insert.returnsRows()
                        && insert.onConflict().isEmpty()
                ? Optional.of(
                        view.names().target(insert.table(), Privilege.INSERT).table())
                : Optional.empty();
    }

    private Command.CreateTable definition(String name, Statement.CreateTableAs create, List<Column> columns) {
        if (new HashSet<>(columns.stream().map(Column::name).toList()).size() < columns.size()) {
            throw new SqlException(SqlState.DUPLICATE_COLUMN, "the query has two columns of the same name");
        }
        List<Integer> key = ColumnLists.positions(create.partitionKey(), columns, create.name());
        return definition(name, columns, key, create.partitions());
    }

    Command.CreateTable definition(String name, List<Column> columns, List<Integer> key, int partitions) {

        ColumnLists.checkWidth(columns);
        int nodes = (int)
                catalog.local().members().stream().filter(Member::isActive).count();
        int spread = KEYLESS_PARTITIONS_PER_NODE * nodes;
        return new Command.CreateTable(name, columns, key, key.isEmpty() ? spread : partitions);
    }
}
