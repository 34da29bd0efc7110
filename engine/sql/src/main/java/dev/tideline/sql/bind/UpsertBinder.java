package dev.tideline.sql.bind;

import dev.tideline.columns.Column;
import dev.tideline.columns.SqlException;
import dev.tideline.columns.SqlState;
import dev.tideline.columns.table.Index;
import dev.tideline.columns.table.Privilege;
import dev.tideline.columns.table.RelationName;
import dev.tideline.columns.table.Table;
import dev.tideline.plan.Expression;
import dev.tideline.plan.Plan;
import dev.tideline.sql.tree.Correction;
import dev.tideline.sql.tree.ExpressionNode;
import dev.tideline.sql.tree.OnConflict;
import dev.tideline.sql.tree.QueryNode;
import dev.tideline.sql.tree.SelectItem;
import dev.tideline.sql.typing.Coercions;
import dev.tideline.sql.typing.Conditions;
import dev.tideline.sql.typing.Literals;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Binds an INSERT ... ON CONFLICT, as a query for the proposed rows and what is done with each. */
public final class UpsertBinder {
    /**
     * The rows are in order, and have all of the table's columns.
     *
     * @param givenColumns how many outputs the statement's query has
     */
    public record Upsert(Plan rows, ConflictAction action, int givenColumns) {}

    private final Scope outer;
    private final String name;
    private final OnConflict clause;
    private final boolean hasClause;
    private final Namespace.Target target;
    private final Table table;
    private int givenColumns;

    /** The parts hold the source, the clause, any RETURNING and any WITH. */
    public UpsertBinder(Binding binding, QueryNode parts, String name, Optional<OnConflict> clause) {
        this.outer = CommonTables.ofWrite(binding, parts);
        this.name = name;
        this.hasClause = clause.isPresent();
        this.clause = clause.orElse(new OnConflict(Optional.empty(), List.of(), Optional.empty(), List.of(), null));
        this.target = binding.lookups().target(name, Privilege.INSERT);
        this.table = target.table();
    }

    public Upsert bind(QueryNode source, List<String> listed, List<SelectItem> returning) {
        boolean readsRows = !clause.columns().isEmpty() || clause.constraint().isPresent() || readsColumn(returning);
        Plan rows = rows(source, listed, readsRows ? sight() : List.of());
        List<Index> arbiters = arbiters();
        if (!clause.columns().isEmpty() || clause.constraint().isPresent()) {
            arbiters.getFirst().columns().forEach(ordinal -> require(Privilege.SELECT, ordinal));
        }
        Optional<ConflictAction.Update> update =
                clause.assignments().isEmpty() ? Optional.empty() : Optional.of(update());
        if (returning.isEmpty()) {
            return new Upsert(rows, new ConflictAction(arbiters, update, List.of(), List.of()), givenColumns);
        }
        RowFormulas formulas = new RowFormulas(outer.binding(), table.columns(), "this RETURNING");
        List<Field> fields = formulas.fields(formulas.scope(outer, namesOf(formulas.variables())), returning);
        List<Expression> values = formulas.overRow(
                fields.stream().map(field -> field.term().value()).toList());
        List<Column> columns = IntStream.range(0, fields.size())
                .mapToObj(index ->
                        new Column(fields.get(index).name(), values.get(index).type(), true))
                .toList();
        return new Upsert(rows, new ConflictAction(arbiters, update, values, columns), givenColumns);
    }

    /** Only binding tells, and only a policy for SELECT needs to know. */
    private boolean readsColumn(List<SelectItem> returning) {
        if (returning.isEmpty() || sight().isEmpty()) {
            return false;
        }
        RowFormulas formulas = new RowFormulas(outer.binding(), table.columns(), "this RETURNING");
        Names names = namesOf(formulas.variables());
        Set<Integer> read = Returning.requireWhenRead(outer.binding(), target, names.columns());
        formulas.fields(formulas.scope(outer, names), returning);
        return !read.isEmpty();
    }

    /** @param sight what a proposed row must pass beside the policies for INSERT */
    private Plan rows(QueryNode source, List<String> listed, List<Access.RowTest> sight) {
        List<Integer> ordinals = ColumnLists.ordinals(listed, table);
        Optional<Plan> constants = source instanceof QueryNode.ValuesList values
                        && tests(Privilege.INSERT, Access.Rows.NEW).isEmpty()
                ? ParameterRows.bind(outer.binding(), values, target, ordinals)
                : Optional.empty();
        if (constants.isPresent()) {
            ordinals.forEach(ordinal -> target.access().require(Privilege.INSERT, ordinal));
            givenColumns = ordinals.size();
            return constants.get();
        }
        QueryBinder.StoredRows given = QueryBinder.storedRows(outer, source, target, ordinals, !listed.isEmpty(), true);
        givenColumns = given.givenColumns();
        Result stored = given.rows();
        Block block = new Block(stored.relation());
        RowPolicies.checkNew(block, table, stored.values(), Expression.TRUE, sight);
        return Ordering.forWrite(block.relation()).project(stored.values(), stored.names(), "INSERT");
    }

    private List<Index> arbiters() {
        if (clause.columns().isEmpty() && clause.constraint().isEmpty()) {
            return hasClause ? table.keys() : List.of();
        }
        if (clause.constraint().isPresent()) {
            String constraint = clause.constraint().get();
            return List.of(table.keys().stream()
                    .filter(key -> key.isConstraint() && key.name().equals(constraint))
                    .findFirst()
                    .orElseThrow(() -> new SqlException(
                            SqlState.UNDEFINED_OBJECT,
                            "constraint \"%s\" for table \"%s\" does not exist".formatted(constraint, name))));
        }
        Set<Integer> named = Set.copyOf(
                ColumnLists.ordinals(clause.columns().stream().distinct().toList(), table));
        List<Index> matching = table.keys().stream()
                .filter(key -> Set.copyOf(key.columns()).equals(named))
                .toList();
        if (matching.isEmpty()) {
            throw new SqlException(
                    SqlState.INVALID_COLUMN_REFERENCE,
                    "there is no unique or exclusion constraint matching the ON CONFLICT specification");
        }
        return matching;
    }

    private ConflictAction.Update update() {

        int width = table.columns().size();
        RowFormulas formulas = new RowFormulas(
                outer.binding(),
                Collections.nCopies(2, table.columns()).stream()
                        .flatMap(List::stream)
                        .toList(),
                tests(Privilege.UPDATE, Access.Rows.EXISTING).isEmpty()
                        ? "ON CONFLICT DO UPDATE"
                        : "ON CONFLICT DO UPDATE, or in a policy that it must pass,");
        List<Expression> old = formulas.variables().subList(0, width);
        List<Field> proposed = Returning.columnsOf(table, formulas.variables().subList(width, 2 * width));
        Scope scope = formulas.scope(outer, namesOf(old).plus(Names.ofRelation("excluded", "excluded", proposed)));
        List<Expression> values = new ArrayList<>();
        table.columns().forEach(column -> values.add(new Expression.Literal(null, column.type())));
        table.visibleOrdinals().forEach(ordinal -> values.set(ordinal, old.get(ordinal)));
        assigned(formulas, scope).forEach(values::set);
        Expression where =
                clause.where() == null ? Expression.TRUE : formulas.condition(scope, clause.where(), "WHERE");
        values.add(underPolicies(where, old, values, scope.block()));
        List<Expression> all = formulas.overRow(values);
        return new ConflictAction.Update(all.getLast(), all.subList(0, width));
    }

    private Map<Integer, Expression> assigned(RowFormulas formulas, Scope scope) {
        Map<Integer, Expression> values = new HashMap<>();
        for (Correction.Assignment assignment : clause.assignments()) {
            if (assignment.query() != null) {
                throw formulas.notPlain();
            }
            if (assignment.values().size() != assignment.columns().size()) {
                throw Syntax.syntaxError("number of columns does not match number of values");
            }
            for (int index = 0; index < assignment.columns().size(); index++) {
                int ordinal = ColumnLists.ordinals(List.of(assignment.columns().get(index)), table)
                        .getFirst();
                require(Privilege.UPDATE, ordinal);
                ExpressionNode node = assignment.values().get(index);
                Expression value = node instanceof ExpressionNode.DefaultValue
                        ? Defaults.of(outer.binding(), target, ordinal)
                        : Coercions.store(formulas.term(scope, node), table.column(ordinal));
                if (values.put(ordinal, value) != null) {
                    throw Syntax.syntaxError("multiple assignments to same column \"%s\""
                            .formatted(table.column(ordinal).name()));
                }
            }
        }
        return values;
    }

    private Names namesOf(List<Expression> row) {
        List<Field> fields = Returning.columnsOf(table, row);
        Returning.requireWhenRead(outer.binding(), target, fields);
        RelationName relation = RelationName.of(table.name());
        return Names.ofRelation(
                clause.alias().orElse(relation.name()), clause.alias().orElse(relation.qualified()), fields);
    }

    private void require(Privilege needed, int ordinal) {
        target.access().require(needed, ordinal);
    }

    /** Unlike PostgreSQL, it tests the row that is there before the WHERE, which would tell what a hidden row holds. */
    private Expression underPolicies(Expression where, List<Expression> old, List<Expression> changed, Block block) {
        List<Access.RowTest> ofOld = Stream.concat(
                        tests(Privilege.UPDATE, Access.Rows.EXISTING).stream(), sight().stream())
                .toList();
        if (ofOld.isEmpty()) {
            return where;
        }
        List<Access.RowTest> ofNew = Stream.concat(tests(Privilege.UPDATE, Access.Rows.NEW).stream(), sight().stream())
                .toList();
        Expression mayChange = RowPolicies.verdict(block, table, old, ofOld, Access.Rows.EXISTING);
        Expression mayStore =
                RowPolicies.verdict(block, table, Returning.asStored(table, changed), ofNew, Access.Rows.NEW);
        return Conditions.choose(mayChange, Conditions.choose(where, mayStore, Literals.FALSE), Literals.FALSE);
    }

    private List<Access.RowTest> sight() {
        return tests(Privilege.SELECT, Access.Rows.EXISTING);
    }

    private List<Access.RowTest> tests(Privilege command, Access.Rows rows) {
        return target.access().rowTests(command, rows);
    }
}
