package dev.tideline.sql.bind;

import dev.tideline.columns.SqlException;
import dev.tideline.columns.SqlState;
import dev.tideline.plan.Expression;
import dev.tideline.sql.tree.ExpressionNode;
import dev.tideline.sql.tree.ExpressionNode.FunctionCall;
import dev.tideline.sql.tree.ExpressionNode.Over;
import dev.tideline.sql.tree.ExpressionNode.Star;
import dev.tideline.sql.tree.QueryNode.Select;
import dev.tideline.sql.tree.SelectItem;
import dev.tideline.sql.tree.SortItem;
import dev.tideline.sql.tree.Span;
import dev.tideline.sql.tree.SyntaxNode;
import dev.tideline.sql.typing.ArrayTerms;
import dev.tideline.sql.typing.Coercions;
import dev.tideline.sql.typing.TypedExpression;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Binds one SELECT, clause by clause in the order in which they take effect. */
final class SelectBinder {
    /** An output: either an expression in the text, or a column that a star stood for, with a node made up for it. */
    record Item(Supplier<String> naming, ExpressionNode node, TypedExpression expanded) {
        static Item of(Field column) {
            return new Item(column::name, new Star(List.of(), Span.NONE), column.term());
        }

        String name() {
            return naming.get();
        }

        TypedExpression bind(Scope scope) {
            return expanded == null || scope.block().alreadyBound(node).isPresent()
                    ? new ExpressionBinder(scope).term(node)
                    : expanded.map(scope.block()::overGroups);
        }
    }

    private SelectBinder() {}

    static Result bind(Scope outer, Select select, Ordering ordering) {
        if (select.items().isEmpty()) {
            throw Syntax.unsupported(select.span(), "A SELECT without outputs");
        }
        if (select.distinctSets()) {
            throw Syntax.unsupported(select.groupBy().getFirst().span(), "GROUP BY DISTINCT");
        }
        FromBinder.Source from = select.from().isEmpty()
                ? new FromBinder.Source(Relation.unit(outer.binding()), Names.NONE)
                : new FromBinder(outer).list(select.from());
        Scope scope = outer.inside(new Block(from.relation()), from.names());
        Result result = outer.binding().within(scope.block(), () -> bindClauses(scope, select, ordering));
        if (scope.block().hasDrawn() && result.isCorrelated()) {
            throw RandomDraws.inCorrelatedSubquery();
        }
        return result;
    }

    private static Result bindClauses(Scope scope, Select select, Ordering ordering) {
        if (select.where() != null) {
            new Subqueries(scope).restrict(select.where(), "WHERE");
        }
        List<Item> items = items(scope, select);
        List<SyntaxNode> later = Stream.of(
                        select.items().stream(),
                        Stream.ofNullable(select.having()),
                        Stream.ofNullable(select.qualify()),
                        select.windows().stream().map(Select.NamedWindow::window),
                        ordering.keys().stream())
                .<SyntaxNode>flatMap(clause -> clause)
                .toList();
        List<FunctionCall> aggregates = later.stream()
                .flatMap(clause -> AggregateCalls.find(clause, scope.binding()).stream())
                .toList();
        if (!select.groupBy().isEmpty() || select.having() != null || !aggregates.isEmpty()) {
            new RowsInOutputs(scope).expandKeys(select.groupBy(), items);
            new GroupBy(scope, items).apply(select.groupBy(), aggregates, later);
        }
        if (select.having() != null) {
            new Subqueries(scope).restrict(select.having(), "HAVING");
        }
        List<Over> windowCalls = Stream.of(
                        select.items().stream(), Stream.ofNullable(select.qualify()), ordering.keys().stream())
                .<SyntaxNode>flatMap(clause -> clause)
                .flatMap(item -> Syntax.find(item, Over.class::isInstance).stream())
                .map(Over.class::cast)
                .toList();
        new WindowBinder(scope, select.windows()).apply(windowCalls);
        if (select.qualify() != null) {
            qualify(scope, select.qualify(), items);
        }
        return bindOutputs(scope, select, items, ordering);
    }

    /** A name that no column of the FROM has may be an output's. */
    private static void qualify(Scope scope, ExpressionNode condition, List<Item> items) {
        for (SyntaxNode node : Syntax.find(condition, ExpressionNode.ColumnName.class::isInstance)) {
            Syntax.bareName((ExpressionNode) node)
                    .filter(name -> Names.find(scope.names().columns(), name).isEmpty())
                    .flatMap(name -> Names.find(
                            items.stream()
                                    .filter(item -> item.name().equals(name))
                                    .map(item -> new Field(name, item.bind(scope)))
                                    .toList(),
                            name))
                    .ifPresent(output -> scope.block()
                            .remember(
                                    Map.of((ExpressionNode) node, output.term().value())));
        }
        new Subqueries(scope).restrict(condition, "QUALIFY");
    }

    private static Result bindOutputs(Scope scope, Select select, List<Item> items, Ordering written) {
        Relation unexpanded = scope.block().relation();
        List<Expression> places = new RowsInOutputs(scope)
                .expand(Stream.<SyntaxNode>concat(select.items().stream(), written.keys().stream())
                        .toList());
        List<Field> fields = items.stream()
                .map(item -> {
                    TypedExpression value = item.bind(scope);
                    return new Field(item.name(), value);
                })
                .toList();
        fields.forEach(field -> ArrayTerms.refuseAsOutput(field.term()));
        List<TypedExpression> sortValues =
                new ArrayList<>(written.values(fields, key -> sortValue(key, scope, items, fields)));
        // PostgreSQL sorts before it calls such functions, so the rows that come from one row stay in their order.
        int tieBreakers = written.keys().isEmpty() || select.distinct() ? 0 : places.size();
        places.subList(0, tieBreakers).forEach(place -> sortValues.add(TypedExpression.of(place)));
        Ordering ordering = written.withMoreKeys(tieBreakers);
        if (!select.distinctOn().isEmpty()) {
            Ordering on = new Ordering(
                    select.distinctOn().stream().map(SortItem::ascending).toList(), null, null, 0);
            List<Expression> partition = on.values(fields, key -> sortValue(key, scope, items, fields)).stream()
                    .map(Coercions::sortable)
                    .toList();
            // Here PostgreSQL would call them only after it had chosen the rows.
            if (tieBreakers > 0
                    && partition.stream().allMatch(unexpanded::covers)
                    && sortValues.stream()
                            .limit(written.keys().size())
                            .allMatch(key -> unexpanded.covers(key.value()))) {
                throw Syntax.unsupported(
                        select.span(), "A set-returning function beside a sorted DISTINCT ON (put that in a subquery)");
            }
            Relation rows = scope.block().relation();
            ImpliedOrder implied = rows.order().asWritten();
            List<WindowStep.Key> order = implied.breakingTiesOf(ordering.keys(sortValues));
            scope.block()
                    .replace(WindowStep.firstRows(rows, partition, order, 0, 1)
                            .withOrder(implied.resorted(partition, List.of())));
        }
        Result result = new Result(scope.block().relation(), fields);
        return select.distinct()
                ? distinct(scope, result, sortValues, ordering)
                : ordering.apply(scope, result, sortValues);
    }

    /** A key that repeats an output's text sorts by that output, and does not draw or run a subquery afresh. */
    private static TypedExpression sortValue(ExpressionNode key, Scope scope, List<Item> items, List<Field> fields) {
        TypedExpression value = IntStream.range(
                        0, RandomDraws.occursIn(key) || Syntax.hasSubquery(key) ? items.size() : 0)
                .filter(index -> key.equals(items.get(index).node()))
                .mapToObj(index -> fields.get(index).term())
                .findFirst()
                .orElseGet(() -> new ExpressionBinder(scope).term(key));
        scope.binding().spelling().ifPresent(text -> text.noteRepeat(key, () -> new ExpressionBinder(scope).term(key)));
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

    private static List<Item> items(Scope scope, Select select) {
        List<Item> items = new ArrayList<>();
        for (SelectItem item : select.items()) {
            if (item.value() instanceof Star star) {
                if (select.from().isEmpty() && star.table().isEmpty()) {
                    throw Syntax.syntaxError("SELECT * with no tables specified is not valid");
                }
                scope.binding().spelling().ifPresent(text -> text.noteOutputs(star, scope));
                for (Field field : scope.star(star.table())) {
                    scope.binding().starNames().putIfAbsent(star, field.name());
                    items.add(Item.of(field));
                }
            } else {
                items.add(new Item(() -> new OutputNames(scope.binding()).of(item), item.value(), null));
            }
            scope.binding().lookups().checkOutputs(items.size());
        }
        return items;
    }
}
