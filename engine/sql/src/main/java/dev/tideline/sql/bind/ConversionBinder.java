package dev.tideline.sql.bind;

import dev.tideline.columns.Column;
import dev.tideline.columns.table.RelationName;
import dev.tideline.columns.table.RowChanges;
import dev.tideline.columns.table.Table;
import dev.tideline.plan.Expression;
import dev.tideline.plan.Plan;
import dev.tideline.plan.Plans;
import dev.tideline.sql.tree.ExpressionNode;
import dev.tideline.sql.tree.QueryNode;
import dev.tideline.sql.typing.Coercions;
import java.util.ArrayList;
import java.util.List;

/** Binds the conversions of an ALTER TABLE, as {@link RowChanges} that replace every row. No privilege, policy or check applies. */
public final class ConversionBinder {
    private ConversionBinder() {}

    /**
     * Each value reads the old row.
     *
     * @param after has a further column for each of the targets, which are named as their user knows them
     * @param values one row, with a value for each target
     */
    public static Plan plan(
            Binding binding, Table before, Table after, List<Column> targets, QueryNode.ValuesList values) {
        Scope top = Scope.top(binding, values);
        int width = after.columns().size();
        Result scan = Result.of(binding, new Plan.Scan(after, Plans.positions(0, width + Table.HIDDEN.size())));
        List<Expression> old = scan.values();
        RelationName name = RelationName.of(before.name());
        Block block = new Block(scan.relation());
        Scope scope =
                top.inside(block, Names.ofRelation(name.name(), name.qualified(), Returning.columnsOf(before, old)));
        return binding.within(block, () -> {
            List<Expression> row = new ArrayList<>();
            before.columns().forEach(column -> row.add(new Expression.Literal(null, column.type())));
            before.visibleOrdinals().forEach(ordinal -> row.set(ordinal, old.get(ordinal)));
            for (ExpressionNode value : values.rows().getFirst()) {
                Column target = targets.get(row.size() - before.columns().size());
                row.add(Coercions.fitted(Coercions.store(new ExpressionBinder(scope).term(value), target), target));
            }
            row.addAll(List.of(
                    old.get(after.ordinalOf(Table.SEGMENT)),
                    old.get(after.ordinalOf(Table.POSITION)),
                    Expression.TRUE));
            return block.relation()
                    .project(
                            row,
                            RowChanges.of(after).columns().stream()
                                    .map(Column::name)
                                    .toList(),
                            "USING");
        });
    }
}
