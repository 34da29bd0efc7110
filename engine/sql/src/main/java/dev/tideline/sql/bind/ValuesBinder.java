package dev.tideline.sql.bind;

import dev.tideline.columns.Column;
import dev.tideline.columns.Type;
import dev.tideline.plan.Expression;
import dev.tideline.plan.Expression.Literal;
import dev.tideline.plan.Expressions;
import dev.tideline.plan.Function;
import dev.tideline.plan.Plan;
import dev.tideline.plan.Plans;
import dev.tideline.sql.tree.ExpressionNode;
import dev.tideline.sql.tree.QueryNode.ValuesList;
import dev.tideline.sql.typing.Coercions;
import dev.tideline.sql.typing.Literals;
import dev.tideline.sql.typing.TypedExpression;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.IntStream;

/** Binds VALUES. */
final class ValuesBinder {
    private ValuesBinder() {}

    static Result bind(Scope outer, ValuesList values) {
        return bind(outer, values, List.of(), false, _ -> {
            throw new IllegalStateException("Only an INSERT has defaults");
        });
    }

    /**
     * @param targets the columns that an INSERT stores the values in, if it is one
     * @param isNumbered whether that INSERT depends on the order of its rows
     * @param defaults theirs, by position
     */
    static Result bind(
            Scope outer,
            ValuesList values,
            List<Column> targets,
            boolean isNumbered,
            IntFunction<Expression> defaults) {
        Binding binding = outer.binding();
        Relation unit = Relation.unit(binding);
        List<Relation> sources = new ArrayList<>();
        List<List<TypedExpression>> rows = new ArrayList<>();
        for (List<ExpressionNode> row : values.rows()) {
            Scope scope = outer.inside(new Block(unit), Names.NONE);
            rows.add(binding.within(
                    scope.block(),
                    () -> IntStream.range(0, row.size())
                            .mapToObj(index ->
                                    row.get(index) instanceof ExpressionNode.DefaultValue && index < targets.size()
                                            ? TypedExpression.of(defaults.apply(index))
                                            : new ExpressionBinder(scope).term(row.get(index)))
                            .toList()));
            sources.add(scope.block().relation());
            if (rows.getLast().size() != rows.getFirst().size()) {
                throw Syntax.syntaxError("VALUES lists must all be the same length");
            }
        }
        binding.lookups().checkOutputs(rows.getFirst().size());
        List<List<Expression>> columns = new ArrayList<>();
        for (int index : Plans.positions(0, rows.getFirst().size())) {
            List<TypedExpression> terms =
                    rows.stream().map(row -> row.get(index)).toList();
            List<Expression> column = index < targets.size()
                    ? terms.stream()
                            .map(term -> Coercions.store(term, targets.get(index)))
                            .toList()
                    : Coercions.unify(terms, "VALUES");
            columns.add(column.stream().map(binding::fold).toList());
        }
        if (sources.stream().allMatch(unit::equals)
                && !columns.stream().flatMap(List::stream).allMatch(unit::covers)) {
            return correlated(values, binding, columns);
        }
        if (isNumbered && rows.size() > 1) {
            columns.add(numbers(rows.size()));
            Result numbered = Result.of(binding, plan(binding, sources, columns));
            WindowStep.Key number = WindowStep.Key.ascending(numbered.values().getLast());
            return new Result(
                    numbered.relation().withOrder(ImpliedOrder.written(List.of(number))),
                    numbered.fields().subList(0, columns.size() - 1));
        }
        Result plain = Result.of(binding, plan(binding, sources, columns));
        return rows.size() == 1 || !targets.isEmpty() ? plain : inOrder(values, plain, sources, columns);
    }

    /** A union cannot read an enclosing query, so each of some numbered rows chooses its values. */
    private static Result correlated(ValuesList values, Binding binding, List<List<Expression>> columns) {
        int count = columns.getFirst().size();
        Relation numbers = Relation.of(
                binding,
                new Plan.Rows(
                        List.of(new Column("row", Type.BIGINT, false)),
                        IntStream.range(0, count)
                                .mapToObj(row -> List.<Object>of((long) row))
                                .toList()));
        Expression number = numbers.variables().getFirst();
        List<Field> fields = new ArrayList<>();
        for (List<Expression> column : columns) {
            List<Expression> choices = new ArrayList<>();
            for (int row = 0; row < count - 1; row++) {
                choices.add(Expressions.test(Function.EQUAL, number, Literals.bigint(row)));
                choices.add(column.get(row));
            }
            choices.add(column.getLast());
            Expression value = count == 1
                    ? column.getLast()
                    : new Expression.Call(
                            Function.CASE, choices, column.getLast().type());
            fields.add(new Field("column" + (fields.size() + 1), TypedExpression.of(value)));
        }
        Result plain = new Result(numbers, List.copyOf(fields));
        fields.add(new Field("row", TypedExpression.of(number)));
        return binding.naturalOrders().of(values, plain, () -> new Result(numbers, fields), false);
    }

    private static Result inOrder(
            ValuesList values, Result plain, List<Relation> sources, List<List<Expression>> columns) {
        Binding binding = plain.relation().binding();
        columns.add(numbers(sources.size()));
        return binding.naturalOrders()
                .of(values, plain, () -> Result.of(binding, plan(binding, sources, columns)), false);
    }

    private static List<Expression> numbers(int count) {
        return IntStream.range(0, count).<Expression>mapToObj(Literals::bigint).toList();
    }

    /** Rows of constants are listed together. Any other row is a branch of a union. */
    private static Plan plan(Binding binding, List<Relation> sources, List<List<Expression>> columns) {
        List<Column> described = new ArrayList<>();
        for (List<Expression> column : columns) {
            boolean nullable =
                    column.stream().anyMatch(value -> value instanceof Literal literal && literal.value() == null);
            described.add(new Column(
                    "column" + (described.size() + 1), column.getFirst().type(), nullable));
        }
        List<List<Expression>> constants = new ArrayList<>();
        List<Plan> branches = new ArrayList<>();
        for (int index : Plans.positions(0, sources.size())) {
            List<Expression> row =
                    columns.stream().map(column -> column.get(index)).toList();
            if (row.stream().allMatch(Literal.class::isInstance)) {
                constants.add(row);
            } else {
                branches.add(sources.get(index)
                        .project(row, described.stream().map(Column::name).toList(), "VALUES"));
            }
        }
        if (!constants.isEmpty()) {
            Plan.Rows listed = new Plan.Rows(
                    described, constants.stream().map(ValuesBinder::valuesOf).toList());
            branches.addFirst(binding.library()
                    .scales()
                    .map(scales -> scales.marked(listed, constants))
                    .orElse(listed));
        }
        return SetOperations.unionAll(branches);
    }

    private static List<Object> valuesOf(List<Expression> literals) {
        return literals.stream().map(value -> ((Literal) value).value()).toList();
    }
}
