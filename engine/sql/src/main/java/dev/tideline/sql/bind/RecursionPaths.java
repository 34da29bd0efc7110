package dev.tideline.sql.bind;

import dev.tideline.columns.Column;
import dev.tideline.plan.Expression;
import dev.tideline.plan.Expressions;
import dev.tideline.plan.Function;
import dev.tideline.plan.Plan;
import dev.tideline.plan.Plans;
import dev.tideline.sql.tree.CommonTable;
import dev.tideline.sql.tree.ComparisonOperator;
import dev.tideline.sql.typing.ArrayTerms;
import dev.tideline.sql.typing.Coercions;
import dev.tideline.sql.typing.Conditions;
import dev.tideline.sql.typing.Literals;
import dev.tideline.sql.typing.TypedExpression;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/**
 * SEARCH and CYCLE. Each adds columns that a row works out from its own values and from those columns of the row that it is
 * derived from. As in PostgreSQL, a path is an array of records.
 */
final class RecursionPaths {
    private final Scope scope;
    private final CommonTable table;
    private final List<String> names;

    private RecursionPaths(Scope scope, CommonTable table, List<String> names) {
        this.scope = scope;
        this.table = table;
        this.names = names;
    }

    static boolean areAskedFor(CommonTable table) {
        return table.search() != null || table.cycle() != null;
    }

    /** The recursive term may name the columns that are added. */
    static List<Column> seenByStep(Scope scope, CommonTable table, List<Column> own) {
        List<Column> all = new ArrayList<>(own);
        List<String> names = own.stream().map(Column::name).toList();
        new RecursionPaths(scope, table, names)
                .added(Expressions.references(own), List.of())
                .forEach(field -> all.add(new Column(
                        Field.unstarred(field.name()), field.term().value().type(), true)));
        return all;
    }

    static Result addedTo(Scope scope, CommonTable table, Plan.Recursion plain, Result seed) {
        if (plain.distinct()) {
            throw Syntax.unsupported(table.span(), "SEARCH or CYCLE with UNION (write UNION ALL)");
        }
        CommonTable.Search search = table.search();
        if (search != null && !search.depthFirst()) {
            throw Syntax.unsupported(
                    search.span(), "SEARCH BREADTH FIRST (count the depth in a column, and sort by that)");
        }
        return new RecursionPaths(scope, table, seed.names()).extend(plain, seed);
    }

    private Result extend(Plan.Recursion plain, Result seed) {
        List<Field> fields = new ArrayList<>(seed.fields());
        fields.addAll(added(seed.values(), List.of()));
        Result first = new Result(seed.relation(), fields);
        if (Set.copyOf(first.names()).size() < Set.copyOf(names).size() + fields.size() - names.size()) {
            throw Syntax.syntaxError("a column that SEARCH or CYCLE adds has the name of another");
        }
        List<Column> columns = new ArrayList<>(plain.columns());
        fields.stream()
                .skip(names.size())
                .forEach(field -> columns.add(
                        new Column(field.name(), field.term().value().type(), true)));
        List<Expression> row = Expressions.references(columns);
        Plan step = Plans.transformUp(
                Depths.carrying(plain.step(), plain.id(), columns.subList(names.size(), columns.size())),
                rows -> rows instanceof Plan.WorkTable found && found.id() == plain.id()
                        ? withoutCycles(found, row)
                        : rows);
        List<Expression> next = new ArrayList<>(row.subList(0, names.size()));
        added(row, row.subList(names.size(), row.size()))
                .forEach(field -> next.add(field.term().value()));
        Plan.Recursion all = new Plan.Recursion(
                plain.id(),
                first.relation().project(first.values(), first.names(), "a recursion"),
                new Plan.Project(step, next, columns),
                false,
                columns);
        return Depths.inOrder(table, all, first);
    }

    private Plan withoutCycles(Plan found, List<Expression> row) {
        CommonTable.Cycle cycle = table.cycle();
        return cycle != null
                ? new Plan.Filter(
                        found,
                        Conditions.compare(
                                Function.NOT_EQUAL,
                                TypedExpression.of(row.get(row.size() - 2)),
                                TypedExpression.of(marks(cycle).getFirst())))
                : found;
    }

    /** @param parent what was added to the row that this one is derived from, or nothing for a row of the seed */
    private List<Field> added(List<Expression> row, List<Expression> parent) {
        List<Field> added = new ArrayList<>();
        CommonTable.Search search = table.search();
        if (search != null) {
            added.add(
                    new Field(search.orderColumn(), path(parent.stream().findFirst(), record(search.columns(), row))));
        }
        CommonTable.Cycle cycle = table.cycle();
        if (cycle != null) {
            TypedExpression here = record(cycle.columns(), row);
            Optional<Expression> before = parent.reversed().stream().findFirst();
            List<Expression> marks = marks(cycle);
            Expression mark = before.map(path -> Conditions.choose(
                            ArrayTerms.any(here, ComparisonOperator.EQUAL, path), marks.getFirst(), marks.getLast()))
                    .orElse(marks.getLast());
            added.add(new Field(cycle.markColumn(), TypedExpression.of(mark)));
            added.add(new Field(cycle.pathColumn(), path(before, here)));
        }
        return added;
    }

    private TypedExpression path(Optional<Expression> before, TypedExpression here) {
        return before.map(
                        path -> scope.binding().library().call("array_append", List.of(TypedExpression.of(path), here)))
                .orElseGet(() -> TypedExpression.of(ArrayTerms.of(List.of(here))));
    }

    private TypedExpression record(List<String> columns, List<Expression> row) {
        List<TypedExpression> fields = new ArrayList<>();
        for (String column : columns) {
            if (!names.contains(column)) {
                throw Syntax.syntaxError("column \"" + column + "\" is not in the WITH query's column list");
            }
            fields.add(TypedExpression.of(row.get(names.indexOf(column))));
        }
        return scope.binding().library().call("row", fields);
    }

    /** That of a row which closes a cycle, and that of any other. */
    private List<Expression> marks(CommonTable.Cycle cycle) {
        ExpressionBinder binder =
                new ExpressionBinder(scope.inside(new Block(Relation.unit(scope.binding())), Names.NONE));
        return cycle.marks().isEmpty()
                ? List.of(Expression.TRUE, Literals.FALSE)
                : Coercions.unify(cycle.marks().stream().map(binder::term).toList(), "CYCLE");
    }
}
