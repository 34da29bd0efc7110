package dev.tideline.sql.bind;

import dev.tideline.columns.Column;
import dev.tideline.columns.SqlException;
import dev.tideline.columns.table.RelationName;
import dev.tideline.columns.table.Table;
import dev.tideline.plan.Expression;
import dev.tideline.plan.Expressions;
import dev.tideline.plan.Plan;
import dev.tideline.sql.tree.ExpressionNode;
import dev.tideline.sql.tree.QueryNode;
import dev.tideline.sql.tree.SelectItem;
import dev.tideline.sql.typing.SessionZone;
import dev.tideline.sql.typing.TypedExpression;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.UnaryOperator;

/** Binds expressions that are evaluated on a table's rows as they are written, outside any query. */
public final class RowFormulas {
    /** The positions in a check's tree count this too. */
    public static final String BEFORE_CHECK = "VALUES (";

    private final String purpose;
    private final Plan rows;
    private final Block block;
    private final List<Expression> variables;

    RowFormulas(Binding binding, List<Column> columns, String purpose) {
        this.purpose = purpose;
        this.rows = new Plan.Rows(columns.stream().map(Column::orNull).toList(), List.of());
        this.block = new Block(Relation.of(binding, rows));
        this.variables = List.copyOf(block.relation().variables());
    }

    /** The condition of a CHECK, over all the table's columns. */
    public static Expression check(Binding binding, Namespace.Default saved, Table table) {
        return condition(binding, saved, table, UnaryOperator.identity(), columns -> new Names(columns, Map.of()));
    }

    /** The WHERE of a COPY. It is not stored, so it may name its table, and call the users' functions that are resolved. */
    public static Expression filter(
            Binding binding, Namespace.Default where, Table table, UnaryOperator<QueryNode> resolve) {
        RelationName name = RelationName.of(table.name());
        return condition(
                binding, where, table, resolve, columns -> Names.ofRelation(name.name(), name.qualified(), columns));
    }

    private static Expression condition(
            Binding binding,
            Namespace.Default saved,
            Table table,
            UnaryOperator<QueryNode> resolve,
            java.util.function.Function<List<Field>, Names> naming) {
        QueryNode.ValuesList tree =
                (QueryNode.ValuesList) resolve.apply(binding.lookups().parse(BEFORE_CHECK + saved.text() + ")"));
        RowFormulas formulas = new RowFormulas(binding, table.columns(), "a CHECK or the WHERE of a COPY");
        Names names = naming.apply(Returning.columnsOf(table, formulas.variables));
        Scope scope = formulas.scope(Scope.top(binding, tree), names);
        try {
            return SessionZone.inView(
                    Optional.of(saved.writtenIn()),
                    () -> formulas.overRow(List.of(formulas.condition(
                                    scope, tree.rows().getFirst().getFirst(), "CHECK")))
                            .getFirst());
        } catch (LocatedError insideCheck) {
            throw insideCheck.error();
        }
    }

    List<Expression> variables() {
        return variables;
    }

    Scope scope(Scope outer, Names names) {
        return outer.inside(block, names);
    }

    Expression condition(Scope scope, ExpressionNode node, String clause) {
        requirePlain(node);
        return scope.binding().within(block, () -> new ExpressionBinder(scope).condition(node, clause));
    }

    TypedExpression term(Scope scope, ExpressionNode node) {
        requirePlain(node);
        return scope.binding().within(block, () -> new ExpressionBinder(scope).term(node));
    }

    List<Field> fields(Scope scope, List<SelectItem> items) {
        items.forEach(item -> requirePlain(item.value()));
        return scope.binding().within(block, () -> Returning.fields(scope, items));
    }

    /** The same values, in terms of the columns' positions. */
    List<Expression> overRow(List<Expression> values) {
        Plan plan = block.relation().project(values, Collections.nCopies(values.size(), ""), purpose);
        List<Expression> inlined = ((Plan.Project) plan).expressions();
        for (Plan input = plan.inputs().getFirst();
                !input.equals(rows);
                input = input.inputs().getFirst()) {
            if (!(input instanceof Plan.Project step)) {
                throw notPlain();
            }
            inlined = inlined.stream()
                    .map(value -> Expressions.substitute(value, step.expressions()))
                    .toList();
        }
        return inlined;
    }

    SqlException notPlain() {
        return SqlException.notSupported("A subquery or a random value in " + purpose);
    }

    private void requirePlain(ExpressionNode node) {
        if (Syntax.hasSubquery(node) || RandomDraws.occursIn(node)) {
            throw notPlain();
        }
    }
}
