package dev.tideline.server.gateway;

import dev.tideline.catalog.state.CatalogObject;
import dev.tideline.catalog.state.Constraint;
import dev.tideline.catalog.state.Directory;
import dev.tideline.catalog.state.ObjectChange;
import dev.tideline.catalog.state.Premise;
import dev.tideline.columns.Column;
import dev.tideline.columns.PaddedTextType;
import dev.tideline.columns.SqlException;
import dev.tideline.columns.SqlState;
import dev.tideline.columns.Type;
import dev.tideline.columns.Zone;
import dev.tideline.columns.table.Index;
import dev.tideline.columns.table.Privilege;
import dev.tideline.columns.table.RelationName;
import dev.tideline.columns.table.Table;
import dev.tideline.columns.table.TableSnapshot;
import dev.tideline.columns.table.TextLimits;
import dev.tideline.columns.wire.Dialects;
import dev.tideline.plan.Expression;
import dev.tideline.plan.Expressions;
import dev.tideline.plan.Function;
import dev.tideline.plan.function.QuotingFunctions;
import dev.tideline.server.keys.KeyValues;
import dev.tideline.server.keys.TableChecks;
import dev.tideline.server.session.Request;
import dev.tideline.server.system.NameConstants;
import dev.tideline.sql.ObjectStatement;
import dev.tideline.sql.Planner;
import dev.tideline.sql.TableConstraint;
import dev.tideline.sql.bind.ColumnLists;
import dev.tideline.sql.bind.Namespace;
import dev.tideline.sql.typing.Coercions;
import dev.tideline.sql.typing.Conditions;
import dev.tideline.sql.typing.TypedExpression;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/** Adds, checks and drops a table's constraints. */
record ConstraintChanges(Planner planner, TableProbes probes, Request request, WriteStatement write) {
    void alter(CatalogObject relation, ObjectStatement.ConstraintAction action) {
        switch (action) {
            case ObjectStatement.AddConstraint(TableConstraint constraint) -> addAll(relation, List.of(constraint));
            case ObjectStatement.DropConstraint(String name, boolean ifExists, boolean cascade) -> {
                if (!ifExists || directory().hasConstraint(relation, name)) {
                    releaseIfKey(relation, name, cascade);
                    write.step(new ObjectChange.DropConstraint(relation.id(), name));
                }
            }
            case ObjectStatement.RenameConstraint(String name, String newName) ->
                write.step(new ObjectChange.RenameConstraint(relation.id(), name, newName));
            case ObjectStatement.ValidateConstraint(String name) -> validate(relation, name);
            case ObjectStatement.SetNotNull(String column) ->
                refuseNulls(relation, ColumnChanges.ordinal(tableOf(relation), column));
        }
    }

    /** The primary key comes first, since it may partition the table, and foreign keys last, since they may name its keys. */
    void addAll(CatalogObject relation, List<TableConstraint> constraints) {
        Comparator<TableConstraint> order = Comparator.comparingInt(
                constraint -> constraint instanceof TableConstraint.Key key ? key.isPrimary() ? 0 : 1 : 2);
        for (TableConstraint constraint : constraints.stream().sorted(order).toList()) {
            switch (constraint) {
                case TableConstraint.Key key ->
                    addKey(
                            relation,
                            key.name(),
                            key.columns(),
                            key.isPrimary() ? Index.Uniqueness.PRIMARY_KEY : Index.Uniqueness.UNIQUE_CONSTRAINT);
                case TableConstraint.Check check -> {
                    Table table = tableOf(relation);
                    List<String> distinct = check.columns().stream().distinct().toList();
                    addCheck(
                            relation,
                            new Constraint.Check(
                                    check.name()
                                            .orElseGet(() -> new ConstraintNames(write, relation)
                                                    .ofConstraint(
                                                            distinct.size() == 1 ? distinct : List.of(), "check")),
                                    check.pieces(),
                                    check.columns().stream()
                                            .map(column -> ColumnChanges.ordinal(table, column))
                                            .toList(),
                                    Dialects.CURRENT,
                                    write.caller().settings().timeZone().saved(),
                                    check.isValidated()));
                }
                case TableConstraint.ForeignKey key -> addForeignKey(relation, key);
                case TableConstraint.Identity identity ->
                    new IdentityChanges(write).add(relation, identity.column(), identity.clause());
            }
        }
    }

    void addKey(CatalogObject relation, Optional<String> given, List<String> names, Index.Uniqueness uniqueness) {
        List<Integer> columns = ColumnLists.ordinals(names, tableOf(relation));
        ConstraintNames made = new ConstraintNames(write, relation);
        String name = given.orElseGet(() -> switch (uniqueness) {
            case PRIMARY_KEY -> made.ofIndex(List.of(), "pkey");
            case UNIQUE_CONSTRAINT -> made.ofIndex(names, "key");
            case UNIQUE_INDEX -> made.ofIndex(names, "idx");
        });
        if (uniqueness == Index.Uniqueness.PRIMARY_KEY) {
            columns.forEach(column -> refuseNulls(relation, column));
        }
        boolean hasRows = holdRows(relation, write);
        write.step(new ObjectChange.CreateIndex(relation.id(), new Index(name, columns, Optional.of(uniqueness))));
        Table table = tableOf(relation);
        Optional<Object> twice =
                hasRows ? probes.anyDuplicate(table, columns, write.view(), write.caller()) : Optional.empty();
        if (twice.isPresent()) {
            throw new SqlException(
                    write.caller().loadIdOfCommit().isEmpty()
                            ? SqlState.UNIQUE_VIOLATION
                            : SqlState.INTEGRITY_VIOLATION,
                    "could not create unique index \"%s\". %s is duplicated."
                            .formatted(
                                    name,
                                    write.view().names().viewer().permissions().isUnderPolicies(relation)
                                            ? "A key"
                                            : "Key " + KeyValues.print(table, columns, twice.get())));
        }
        if (hasRows) {
            columns.forEach(column -> refuseLastSpaces(table, column));
        }
    }

    private void refuseLastSpaces(Table table, int ordinal) {
        Column column = table.column(ordinal);
        if (!PaddedTextType.holdsSpaces(column.type().element())) {
            return;
        }
        if (column.type().isArray()) {
            throw SqlException.notSupported("Adding a key to a BPCHAR[] that has rows (write CHAR(n)[] or TEXT[])");
        }
        TypedExpression value = TypedExpression.of(new Expression.Reference(ordinal, column.type()));
        Expression endsInSpace = Expressions.test(
                Function.NOT_EQUAL, Coercions.withPadding(value).value(), Coercions.cast(value.value(), Type.TEXT));
        if (probes.anyRow(table, endsInSpace, write.view(), write.caller())) {
            throw new SqlException(SqlState.NOT_SUPPORTED, TextLimits.spacesInKey(column));
        }
    }

    void addCheck(CatalogObject relation, Constraint.Check check) {
        Table table = tableOf(relation);
        Expression isBroken = bind(check, table).isBroken();
        if (!NameConstants.inDefault(
                        check.text(table, QuotingFunctions::delimited),
                        write.view().names().viewer())
                .isEmpty()) {
            // It would go by the search path of each writer.
            throw SqlException.notSupported("A quoted name of a relation, a schema or a role in a check constraint");
        }
        write.step(new ObjectChange.AddConstraint(relation.id(), check));
        if (check.isValidated()
                && holdRows(relation, write)
                && probes.anyRow(table, isBroken, write.view(), write.caller())) {
            throw new SqlException(
                    SqlState.CHECK_VIOLATION,
                    "check constraint \"%s\" of relation \"%s\" is violated by some row"
                            .formatted(check.name(), table.name()));
        }
    }

    /** For a statement that writes to the table. */
    TableChecks checksOf(Table table) {
        return new TableChecks(
                table,
                directory().checks(CatalogObject.of(table)).stream()
                        .map(check -> bind(check, table))
                        .toList());
    }

    static Namespace.Default written(Constraint.Check check, Table table) {
        return new Namespace.Default(check.text(table, QuotingFunctions::delimited), Zone.ofSaved(check.timeZone()));
    }

    private TableChecks.Condition bind(Constraint.Check check, Table table) {
        return new TableChecks.Condition(
                check.name(),
                Conditions.not(planner.conditionOf(
                        written(check, table), table, write.view().context(request))));
    }

    /** Call before a constraint or an index is dropped. */
    void releaseIfKey(CatalogObject relation, String name, boolean cascade) {
        if (tableOf(relation).keys().stream().anyMatch(key -> key.name().equals(name))) {
            write.step(new ObjectChange.ReleaseKey(relation.id(), name, cascade));
        }
    }

    private void validate(CatalogObject relation, String name) {
        Constraint constraint = directory().constraints(relation).stream()
                .filter(each -> each.name().equals(name))
                .findFirst()
                .orElseThrow(() -> new SqlException(
                        directory().hasConstraint(relation, name)
                                ? SqlState.WRONG_OBJECT_TYPE
                                : SqlState.UNDEFINED_OBJECT,
                        "relation \"%s\" has no check constraint \"%s\"".formatted(relation.name(), name)));
        if (!(constraint instanceof Constraint.Check check)) {
            throw SqlException.notSupported("Validating a foreign key, which is only declared,");
        }
        if (!check.isValidated()) {
            write.step(new ObjectChange.DropConstraint(relation.id(), name));
            addCheck(relation, check.validated());
        }
    }

    void refuseNulls(CatalogObject relation, int ordinal) {
        Table table = tableOf(relation);
        Column column = table.column(ordinal);
        if (!column.nullable()) {
            return;
        }
        Expression isNull = Expressions.test(Function.IS_NULL, new Expression.Reference(ordinal, column.type()));
        if (holdRows(relation, write) && probes.anyRow(table, isNull, write.view(), write.caller())) {
            throw new SqlException(
                    SqlState.NOT_NULL_VIOLATION,
                    "column \"%s\" of relation \"%s\" contains null values".formatted(column.name(), table.name()));
        }
        write.step(new ObjectChange.RefuseNulls(relation.id(), ordinal));
    }

    private void addForeignKey(CatalogObject relation, TableConstraint.ForeignKey key) {
        // A session's first temporary table is not yet on its statement's search path.
        boolean isOwn = relation.isTemporary()
                && key.target().equals(RelationName.of(relation.name()).name());
        CatalogObject other = isOwn ? relation : write.view().names().existing(key.target());
        write.view().names().viewer().permissions().require(Privilege.SELECT, other);
        if (other.kind() != CatalogObject.Kind.TABLE) {
            throw new SqlException(
                    SqlState.WRONG_OBJECT_TYPE, "referenced relation \"" + other.name() + "\" is not a table");
        }
        Table target = tableOf(other);
        List<Integer> columns = ColumnLists.ordinals(key.columns(), tableOf(relation));
        List<Integer> targetColumns = key.targetColumns().isEmpty()
                ? target.keys().stream()
                        .filter(Index::isPrimaryKey)
                        .map(Index::columns)
                        .findFirst()
                        .orElseThrow(() -> new SqlException(
                                SqlState.UNDEFINED_OBJECT,
                                "there is no primary key for referenced table \"" + target.name() + "\""))
                : ColumnLists.ordinals(key.targetColumns(), target);
        if (columns.size() != targetColumns.size()) {
            throw new SqlException(
                    SqlState.INVALID_FOREIGN_KEY,
                    "number of referencing and referenced columns for foreign key disagree");
        }
        String name =
                key.name().orElseGet(() -> new ConstraintNames(write, relation).ofConstraint(key.columns(), "fkey"));
        write.step(new ObjectChange.AddConstraint(
                relation.id(), new Constraint.ForeignKey(name, columns, target.id(), targetColumns, key.clauses())));
        write.caller()
                .client()
                .notice("The foreign key \"" + name + "\" is declared, but neither it nor its actions are enforced.");
    }

    /** Has the commit refused if others add rows to the table meanwhile. Returns whether it has any now. */
    static boolean holdRows(CatalogObject relation, WriteStatement write) {
        StatementSnapshot view = write.view();
        view.stageRowsOf(Set.of(relation.name()));
        Optional<TableSnapshot> content = view.state().table(relation.id());
        content.ifPresent(found -> view.changes().expect(new Premise.NoNewRows(relation.name(), found.arrivals())));
        view.changes().keepExpectations();
        return content.filter(found -> found.segmentCount() > 0).isPresent();
    }

    private Table tableOf(CatalogObject relation) {
        return write.view().state().directory().definition(relation);
    }

    private Directory directory() {
        return write.view().names().viewer().directory();
    }
}
