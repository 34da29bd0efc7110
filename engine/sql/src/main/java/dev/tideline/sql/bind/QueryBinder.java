package dev.tideline.sql.bind;

import dev.tideline.columns.Column;
import dev.tideline.columns.table.Privilege;
import dev.tideline.columns.table.Table;
import dev.tideline.plan.Expression;
import dev.tideline.plan.Plan;
import dev.tideline.sql.tree.QueryNode;
import dev.tideline.sql.tree.QueryNode.Locking;
import dev.tideline.sql.tree.QueryNode.Ordered;
import dev.tideline.sql.tree.QueryNode.Select;
import dev.tideline.sql.tree.QueryNode.SetOperation;
import dev.tideline.sql.tree.QueryNode.ValuesList;
import dev.tideline.sql.tree.QueryNode.With;
import dev.tideline.sql.typing.ArrayTerms;
import dev.tideline.sql.typing.Coercions;
import java.util.ArrayList;
import java.util.List;

/** Binds a query of any form. This is where to start reading. */
public final class QueryBinder {
    private QueryBinder() {}

    public static Plan plan(Binding binding, QueryNode query) {
        return output(bind(Scope.top(binding, query), query));
    }

    /** For a new view. Its readers take its outputs further, so it may have only those that a subquery may. */
    public static Plan planView(Binding binding, QueryNode query) {
        Result result = bind(Scope.top(binding, query), query);
        result.terms().forEach(ArrayTerms::refuseLowerBound);
        return output(result);
    }

    private static Plan output(Result result) {
        return Ordering.forOutput(result.relation()).project(result.values(), result.names(), "a query");
    }

    /** Binds the query, but gives no type to an output that is only a parameter. */
    public static void rehearse(Binding binding, QueryNode query) {
        bind(Scope.top(binding, query), query);
    }

    /**
     * The rows for an INSERT, with all of the table's columns.
     *
     * @param targets the table column that each output goes to
     * @param allNeeded whether the query must have an output for each target
     */
    public static Plan rowsFor(
            Binding binding, QueryNode query, Namespace.Target target, List<Integer> targets, boolean allNeeded) {
        if (query instanceof ValuesList values
                && target.access().rowTests(Privilege.INSERT, Access.Rows.NEW).isEmpty()
                && ParameterRows.bind(binding, values, target, targets).orElse(null) instanceof Plan rows) {
            targets.forEach(ordinal -> target.access().require(Privilege.INSERT, ordinal));
            return rows;
        }
        Result stored = storedRows(Scope.top(binding, query), query, target, targets, allNeeded, false)
                .rows();
        return stored.relation().project(stored.values(), stored.names(), "INSERT");
    }

    /** @param givenColumns how many outputs the query has. The other columns have their defaults. */
    record StoredRows(Result rows, int givenColumns) {}

    /** @param keepsOrder whether they will be put {@link Ordering#forWrite in order} */
    static StoredRows storedRows(
            Scope scope,
            QueryNode query,
            Namespace.Target target,
            List<Integer> targets,
            boolean allNeeded,
            boolean keepsOrder) {
        if (query instanceof With with) {
            return storedRows(
                    CommonTables.declare(scope, with, List.of()), with.body(), target, targets, allNeeded, keepsOrder);
        }
        Binding binding = scope.binding();
        Table table = target.table();
        List<Column> columns = targets.stream().map(table.columns()::get).toList();
        Result result = query instanceof ValuesList listed
                ? ValuesBinder.bind(
                        scope, listed, columns, keepsOrder, output -> Defaults.of(binding, target, targets.get(output)))
                : bind(scope, query);
        int given = result.fields().size();
        if (given > targets.size() || allNeeded && given < targets.size()) {
            throw Syntax.syntaxError(
                    "INSERT has %d expressions for %d target columns".formatted(given, targets.size()));
        }
        List<Expression> values = new ArrayList<>();
        for (Column column : table.columns()) {
            int output = targets.subList(0, given).indexOf(values.size());
            values.add(
                    output < 0
                            ? Defaults.of(binding, target, values.size())
                            : Coercions.store(result.fields().get(output).term(), column));
        }
        targets.subList(0, given).forEach(ordinal -> target.access().require(Privilege.INSERT, ordinal));
        Block block = new Block(result.relation());
        RowPolicies.checkNew(
                block, table, values, Expression.TRUE, target.access().rowTests(Privilege.INSERT, Access.Rows.NEW));
        return new StoredRows(
                Result.of(
                        block.relation(),
                        table.columns().stream().map(Column::name).toList(),
                        values),
                given);
    }

    static Result bind(Scope scope, QueryNode query) {
        return bind(scope, query, Ordering.NONE);
    }

    private static Result bind(Scope scope, QueryNode query, Ordering ordering) {
        return switch (query) {
            case Select select -> SelectBinder.bind(scope, select, ordering);
            case With with -> bind(CommonTables.declare(scope, with, ordering.keys()), with.body(), ordering);
            case Ordered ordered ->
                bind(
                        scope,
                        ordered.query(),
                        ordering.and(
                                Ordering.of(ordered, scope.binding().lookups().isInView())));
            case ValuesList values -> ordering.apply(scope, ValuesBinder.bind(scope, values));
            case SetOperation union
            when OrderedUnion.isUnionAll(union) -> ordering.apply(scope, OrderedUnion.bind(scope, union));
            case SetOperation operation ->
                ordering.apply(
                        scope,
                        SetOperations.of(operation, bind(scope, operation.left()), bind(scope, operation.right())));
            case Locking locking ->
                throw Syntax.unsupported(
                        locking.span(), "FOR " + locking.strength().name().replace('_', ' '));
        };
    }
}
