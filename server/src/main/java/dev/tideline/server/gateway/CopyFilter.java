package dev.tideline.server.gateway;

import dev.tideline.columns.Batch;
import dev.tideline.columns.Column;
import dev.tideline.columns.table.BadRowException;
import dev.tideline.columns.table.Table;
import dev.tideline.operators.expression.Evaluator;
import dev.tideline.plan.Expression;
import dev.tideline.plan.Expressions;
import dev.tideline.sql.typing.Coercions;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** The WHERE of a COPY. It sees values as they would be stored, before any constraint does. */
final class CopyFilter implements Consumer<Batch> {
    private final Evaluator condition;
    private final Consumer<Batch> out;

    CopyFilter(Expression condition, Table table, Consumer<Batch> out) {
        List<Expression> given = Expressions.references(
                table.columns().stream().map(Column::orNull).toList());
        List<Expression> stored = IntStream.range(0, given.size())
                .mapToObj(ordinal -> Coercions.fitted(given.get(ordinal), table.column(ordinal)))
                .toList();
        this.condition = Evaluator.of(Expressions.substitute(condition, stored));
        this.out = out;
    }

    @Override
    public void accept(Batch rows) {
        int[] kept = new int[rows.size()];
        int count = condition.select(rows, kept);
        try {
            if (count > 0) {
                out.accept(rows.gather(kept, count));
            }
        } catch (BadRowException bad) {
            throw new BadRowException(bad.state(), bad.getMessage(), kept[bad.row()], bad.column());
        }
    }
}
