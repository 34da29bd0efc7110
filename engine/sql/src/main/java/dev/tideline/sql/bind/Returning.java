package dev.tideline.sql.bind;

import dev.tideline.columns.table.Privilege;
import dev.tideline.columns.table.RelationName;
import dev.tideline.columns.table.Table;
import dev.tideline.plan.Expression;
import dev.tideline.plan.Plan;
import dev.tideline.sql.tree.ExpressionNode;
import dev.tideline.sql.tree.QueryNode;
import dev.tideline.sql.tree.SelectItem;
import dev.tideline.sql.typing.ArrayTerms;
import dev.tideline.sql.typing.Coercions;
import dev.tideline.sql.typing.TypedExpression;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;

/** Binds the RETURNING of a write. */
public final class Returning {
    private Returning() {}

    /** As {@link QueryBinder#rowsFor}, with the items after the table's columns. The parts hold the source, the items and any WITH. */
    public static Plan ofInsert(
            Binding binding,
            QueryNode parts,
            QueryNode source,
            List<SelectItem> items,
            String name,
            List<String> listed) {
        Namespace.Target target = binding.lookups().target(name, Privilege.INSERT);
        Table table = target.table();
        Scope outer = CommonTables.ofWrite(binding, parts);
        Result rows = QueryBinder.storedRows(
                        outer, source, target, ColumnLists.ordinals(listed, table), !listed.isEmpty(), true)
                .rows()
                .computed();
        List<Field> columns = columnsOf(table, asStored(table, rows.values()));
        Set<Integer> read = requireWhenRead(binding, target, columns);
        RelationName relation = RelationName.of(table.name());
        Names names = Names.ofRelation(relation.name(), relation.qualified(), columns);
        Block block = new Block(rows.relation());
        return binding.within(block, () -> {
            List<Field> fields = new ArrayList<>(rows.fields());
            fields.addAll(fields(outer.inside(block, names), items));
            if (!read.isEmpty()) {
                RowPolicies.checkNew(
                        block,
                        table,
                        rows.values(),
                        Expression.TRUE,
                        target.access().rowTests(Privilege.SELECT, Access.Rows.EXISTING));
            }
            Result all = new Result(block.relation(), fields);
            return Ordering.forWrite(all.relation()).project(all.values(), all.names(), "INSERT");
        });
    }

    /** Takes a target's {@link #columnsOf columns}. Returns the ordinals of those that have been read, as they come to be. */
    static Set<Integer> requireWhenRead(Binding binding, Namespace.Target target, List<Field> columns) {
        Set<Integer> read = new HashSet<>();
        List<Integer> ordinals = target.table().visibleOrdinals();
        IntStream.range(0, columns.size())
                .forEach(at -> binding.lookups().whenRead(columns.get(at), () -> {
                    target.access().require(Privilege.SELECT, ordinals.get(at));
                    read.add(ordinals.get(at));
                }));
        return read;
    }

    /** Storing a row cuts spaces from its texts, and comes after RETURNING has been worked out. */
    static List<Expression> asStored(Table table, List<Expression> row) {
        return IntStream.range(0, row.size())
                .mapToObj(ordinal -> Coercions.fitted(row.get(ordinal), table.column(ordinal)))
                .toList();
    }

    /** The visible columns of a row, which is given by ordinal. */
    static List<Field> columnsOf(Table table, List<Expression> row) {
        return table.visibleOrdinals().stream()
                .map(ordinal -> new Field(table.column(ordinal).name(), TypedExpression.of(row.get(ordinal))))
                .toList();
    }

    static List<Field> fields(Scope scope, List<SelectItem> items) {
        List<Field> fields = new ArrayList<>();
        for (SelectItem item : items) {
            if (item.value() instanceof ExpressionNode.Star star) {
                fields.addAll(scope.star(star.table()));
            } else {
                TypedExpression value = new ExpressionBinder(scope).term(item.value());
                fields.add(new Field(new OutputNames(scope.binding()).of(item), value));
            }
            scope.binding().lookups().checkOutputs(fields.size());
        }
        fields.forEach(field -> ArrayTerms.refuseAsOutput(field.term()));
        return fields;
    }
}
