package dev.tideline.sql.bind;

import dev.tideline.columns.Column;
import dev.tideline.columns.SqlException;
import dev.tideline.plan.Expression;
import dev.tideline.plan.Expression.Literal;
import dev.tideline.sql.tree.ExpressionNode;
import dev.tideline.sql.tree.QueryNode.ValuesList;
import dev.tideline.sql.typing.Coercions;
import dev.tideline.sql.typing.SessionZone;
import dev.tideline.sql.typing.TypedExpression;
import java.util.Optional;
import java.util.function.Function;

/** Binds columns' defaults. Each has one value for a whole statement, so a task that runs twice writes the same rows. */
public final class Defaults {
    private Defaults() {}

    /** What a column gets when a statement gives it nothing, of the column's type. */
    public static Expression of(Binding binding, Namespace.Target target, int ordinal) {
        Column column = target.table().columns().get(ordinal);
        Namespace.Default saved = target.defaults().get(ordinal);
        return saved == null ? new Literal(null, column.type()) : bind(binding, saved, column);
    }

    public static Expression bind(Binding binding, Namespace.Default saved, Column column) {
        return bind(binding, saved, term -> Coercions.store(term, column));
    }

    static Expression bind(Binding binding, Namespace.Default saved, Function<TypedExpression, Expression> conversion) {
        ValuesList tree = (ValuesList) binding.lookups().parse("VALUES (" + saved.text() + ")");
        ExpressionNode node = tree.rows().getFirst().getFirst();
        if (Syntax.hasSubquery(node) || RandomDraws.occursIn(node)) {
            throw SqlException.notSupported("A default with a subquery, or with another value in each row,");
        }
        Scope scope = Scope.top(binding, tree).inside(new Block(Relation.unit(binding)), Names.NONE);
        try {
            return SessionZone.inView(
                    Optional.of(saved.writtenIn()),
                    () -> binding.fold(conversion.apply(new ExpressionBinder(scope).term(node))));
        } catch (LocatedError insideDefault) {
            throw insideDefault.error();
        }
    }
}
