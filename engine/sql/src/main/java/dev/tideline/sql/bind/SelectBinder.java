package dev.tideline.sql.bind;

import dev.tideline.columns.SqlException;
import dev.tideline.columns.SqlState;
import dev.tideline.plan.Expression;
import dev.tideline.sql.syntax.Respelling;
import dev.tideline.sql.typing.Coercions;
import dev.tideline.sql.typing.TypedExpression;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.calcite.sql.SqlCall;
import org.apache.calcite.sql.SqlIdentifier;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.SqlNodeList;
import org.apache.calcite.sql.SqlSelect;
import org.apache.calcite.sql.parser.SqlParserPos;
import org.apache.calcite.util.Litmus;

/** Binds one SELECT, clause by clause in the order in which they take effect. */
final class SelectBinder {
    /** An output: either an expression in the text, or a column that a star stood for, with a node made up for it. */
    record Item(String name, SqlNode node, TypedExpression expanded) {
        static Item of(Field column) {
            return new Item(column.name(), SqlIdentifier.star(SqlParserPos.ZERO), column.term());
        }

        TypedExpression bind(Scope scope) {
            return expanded == null || scope.block().alreadyBound(node).isPresent()
                    ? new ExpressionBinder(scope).term(node)
                    : expanded.map(scope.block()::overGroups);
        }
    }

    private SelectBinder() {}

    static Result bind(Scope outer, SqlSelect select, Ordering ordering) {
        FromBinder.Source from = lacksFrom(select)
                ? new FromBinder.Source(Relation.unit(outer.binding()), Names.NONE)
                : new FromBinder(outer).list(select.getFrom());
        Scope scope = outer.inside(new Block(from.relation()), from.names());
        Result result = outer.binding().within(scope.block(), () -> bindClauses(scope, select, ordering));
        if (scope.block().hasDrawn() && result.isCorrelated()) {
            throw RandomDraws.inCorrelatedSubquery();
        }
        return result;
    }

    private static Result bindClauses(Scope scope, SqlSelect select, Ordering ordering) {
        if (select.getWhere() != null) {
            new Subqueries(scope).restrict(select.getWhere(), "WHERE");
        }
        List<Item> items = items(scope, select);
        List<SqlNode> aggregates = Stream.of(
                        select.getSelectList(), select.getHaving(), select.getWindowList(), ordering.keys())
                .filter(Objects::nonNull)
                .flatMap(clause -> AggregateCalls.find(clause, scope.binding()).stream())
                .toList();
        if (select.getGroup() != null || select.getHaving() != null || !aggregates.isEmpty()) {
            // The parser gives GROUP BY () as an empty list.
            new GroupBy(scope, items).apply(select.getGroup() == null ? List.of() : select.getGroup(), aggregates);
        }
        if (select.getHaving() != null) {
            new Subqueries(scope).restrict(select.getHaving(), "HAVING");
        }
        List<SqlNode> windowCalls = Stream.of(select.getSelectList(), ordering.keys())
                .flatMap(clause -> Syntax.find(clause, node -> node.getKind() == SqlKind.OVER).stream())
                .toList();
        new WindowBinder(scope, select.getWindowList()).apply(windowCalls);
        return bindOutputs(scope, select, items, ordering);
    }

    private static Result bindOutputs(Scope scope, SqlSelect select, List<Item> items, Ordering ordering) {
        List<Field> fields = items.stream()
                .map(item -> new Field(item.name(), item.bind(scope)))
                .toList();
        List<TypedExpression> sortValues = ordering.values(fields, key -> sortValue(key, scope, items, fields));
        if (isDistinctOn(select.getSelectList().getFirst())) {
            Ordering on = new Ordering(
                    SqlNodeList.of(
                            SqlParserPos.ZERO,
                            Syntax.children(select.getSelectList().getFirst())),
                    null,
                    null);
            List<Expression> partition = on.values(fields, key -> sortValue(key, scope, items, fields)).stream()
                    .map(Coercions::sortable)
                    .toList();
            Relation rows = scope.block().relation();
            ImpliedOrder implied = rows.order().asWritten();
            List<WindowStep.Key> order = implied.breakingTiesOf(ordering.keys(sortValues));
            scope.block()
                    .replace(WindowStep.firstRows(rows, partition, order, 0, 1)
                            .withOrder(implied.resorted(partition, List.of())));
        }
        Result result = new Result(scope.block().relation(), fields);
        return select.isDistinct()
                ? distinct(scope, result, sortValues, ordering)
                : ordering.apply(scope, result, sortValues);
    }

    /** A key that repeats an output's text sorts by that output, and does not draw or run a subquery afresh. */
    private static TypedExpression sortValue(SqlNode key, Scope scope, List<Item> items, List<Field> fields) {
        TypedExpression value = IntStream.range(
                        0, RandomDraws.occursIn(key) || Syntax.hasSubquery(key) ? items.size() : 0)
                .filter(index -> key.equalsDeep(items.get(index).node(), Litmus.IGNORE))
                .mapToObj(index -> fields.get(index).term())
                .findFirst()
                .orElseGet(() -> new ExpressionBinder(scope).term(key));
        if (value instanceof TypedExpression.Typed(Expression bound)) {
            scope.block().rememberKey(key, bound);
        }
        return value;
    }

    private static Result distinct(Scope scope, Result result, List<TypedExpression> sortValues, Ordering ordering) {
        List<Expression> values = result.values();
        Relation.With groups = Aggregation.byValue(result.relation(), values, List.of());
        List<TypedExpression> sortKeys = new ArrayList<>();
        for (TypedExpression sortValue : sortValues) {
            int output = values.indexOf(sortValue.value());
            if (output < 0) {
                throw new SqlException(
                        SqlState.INVALID_COLUMN_REFERENCE,
                        "for SELECT DISTINCT, ORDER BY expressions must appear in the select list");
            }
            sortKeys.add(TypedExpression.of(groups.values().get(output)));
        }
        return ordering.apply(scope, Result.of(groups.relation(), result.names(), groups.values()), sortKeys);
    }

    private static boolean lacksFrom(SqlSelect select) {
        return select.getFrom() == null
                || select.getFrom() instanceof SqlIdentifier name && name.names.equals(List.of(Respelling.NO_TABLE));
    }

    private static boolean isDistinctOn(SqlNode item) {
        return Syntax.functionName(item).equals(Respelling.DISTINCT_ON);
    }

    private static List<Item> items(Scope scope, SqlSelect select) {
        List<Item> items = new ArrayList<>();
        for (SqlNode node : select.getSelectList()) {
            if (AggregateCalls.isStar(node)) {
                if (lacksFrom(select) && ((SqlIdentifier) node).names.size() == 1) {
                    throw Syntax.syntaxError("SELECT * with no tables specified is not valid");
                }
                scope.star(((SqlIdentifier) node).names).forEach(field -> items.add(Item.of(field)));
            } else if (!isDistinctOn(node)) {
                SqlNode expression = node.getKind() == SqlKind.AS ? ((SqlCall) node).operand(0) : node;
                items.add(new Item(OutputNames.of(node), expression, null));
            }
            scope.binding().lookups().checkOutputs(items.size());
        }
        return items;
    }
}
