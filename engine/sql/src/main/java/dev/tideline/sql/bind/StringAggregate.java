package dev.tideline.sql.bind;

import dev.tideline.algebra.AggregateFunction.BuiltIn;
import dev.tideline.columns.SqlException;
import dev.tideline.columns.SqlState;
import dev.tideline.columns.Type;
import dev.tideline.plan.Expression;
import dev.tideline.plan.Expression.Call;
import dev.tideline.plan.Expression.Literal;
import dev.tideline.plan.Function;
import dev.tideline.sql.tree.ExpressionNode;
import dev.tideline.sql.tree.ExpressionNode.FunctionCall;
import dev.tideline.sql.tree.SortItem;
import dev.tideline.sql.typing.Coercions;
import dev.tideline.sql.typing.Literals;
import dev.tideline.sql.typing.TypedExpression;
import java.util.ArrayList;
import java.util.List;

/** Reads {@code string_agg(text, delimiter ORDER BY ...)}. Its sort keys become one text, so the aggregate always has three arguments. */
final class StringAggregate {
    private static final Literal UNORDERED = Literals.text("");
    private static final int LEADING_CHARACTERS = 32;

    private StringAggregate() {}

    static List<Expression> arguments(FunctionCall call, Scope scope, List<WindowStep.Key> windowOrder) {
        List<ExpressionNode> operands = call.arguments();
        if (operands.size() != 2) {
            throw new SqlException(SqlState.UNDEFINED_FUNCTION, "string_agg takes a text and a delimiter");
        }
        ExpressionBinder binder = new ExpressionBinder(scope);
        Expression text = asText(binder.term(operands.get(0)).value());
        TypedExpression between = binder.term(operands.get(1));
        Expression delimiter = between instanceof TypedExpression.Untyped untyped
                        && text.type().equals(Type.BYTEA)
                ? untyped.as(Type.BYTEA)
                : asText(between.value());
        if (!List.of(Type.TEXT, Type.BYTEA).contains(text.type())
                || !delimiter.type().equals(text.type())) {
            throw new SqlException(SqlState.UNDEFINED_FUNCTION, "string_agg takes texts. An explicit cast may help.");
        }
        // Sorting by the delimiter also keeps a NULL one distinct from an empty one.
        Expression order = order(call, scope, windowOrder, List.of(text, delimiter));
        return List.of(
                text,
                new Call(Function.COALESCE, List.of(delimiter, new Literal("", text.type())), text.type()),
                order);
    }

    private static Expression asText(Expression given) {
        return given.type().kind() == Type.Kind.BPCHAR || given.type().isVarchar()
                ? Coercions.cast(given, Type.TEXT)
                : given;
    }

    /** A text that sorts as the rows of a call must. As in PostgreSQL, DISTINCT sorts by its arguments. */
    static Expression order(
            FunctionCall call, Scope scope, List<WindowStep.Key> windowOrder, List<Expression> arguments) {
        List<Expression> distinct = call.distinct()
                ? arguments.stream()
                        .map(TypedExpression::of)
                        .map(Coercions::sortable)
                        .toList()
                : List.of();
        List<WindowStep.Key> keys = new ArrayList<>(windowOrder);
        for (SortItem item : call.order()) {
            keys.add(Ordering.key(item, new ExpressionBinder(scope).term(item.value())));
            if (call.distinct() && !distinct.contains(keys.getLast().value())) {
                throw new SqlException(
                        SqlState.INVALID_COLUMN_REFERENCE,
                        "in an aggregate with DISTINCT, ORDER BY expressions must appear in argument list");
            }
        }
        if (call.distinct()) {
            distinct.stream().map(WindowStep.Key::ascending).forEach(keys::add);
        } else {
            ImpliedOrder implied = scope.block().relation().order();
            keys = (keys.isEmpty() ? implied : implied.asWritten()).breakingTiesOf(keys);
            scope.binding().naturalOrders().need(keys);
        }
        return keys.stream()
                .map(StringAggregate::spelled)
                .reduce((left, right) -> new Call(Function.CONCAT, List.of(left, right), Type.TEXT))
                .orElse(UNORDERED);
    }

    /**
     * A call alone settles ties by its text. Calls side by side with the same order must settle them alike, or the third
     * name would not belong to the third amount. They go by the start of the first call's text, and then by a digest of
     * all the texts, since those themselves would multiply what a group must hold.
     */
    static Measure linedUp(Measure measure, List<Measure> all) {
        if (!keepsRepeats(measure)) {
            return measure;
        }
        Expression order = measure.arguments().getLast();
        List<Expression> texts = all.stream()
                .filter(other ->
                        keepsRepeats(other) && other.arguments().getLast().equals(order))
                .map(other -> other.arguments().getFirst())
                .distinct()
                .toList();
        if (texts.size() < 2) {
            return measure;
        }
        Expression start = text(Function.LEFT, texts.getFirst(), Literals.bigint(LEADING_CHARACTERS));
        Expression digests = texts.stream()
                .map(text -> text(Function.COALESCE, text(Function.MD5, text), Literals.text("-")))
                .reduce((left, right) -> text(Function.CONCAT, left, right))
                .orElseThrow();
        Expression ties = text(Function.CONCAT, spelled(WindowStep.Key.ascending(start)), text(Function.MD5, digests));
        List<Expression> arguments = new ArrayList<>(measure.arguments());
        arguments.set(arguments.size() - 1, text(Function.CONCAT, order, ties));
        return new Measure(measure.function(), arguments);
    }

    static boolean keepsRepeats(Measure measure) {
        return measure.function() == BuiltIn.STRING_AGG && !measure.distinct();
    }

    private static Expression text(Function function, Expression... arguments) {
        return new Call(function, List.of(arguments), Type.TEXT);
    }

    private static Expression spelled(WindowStep.Key key) {
        return new Call(
                Function.SORT_KEY,
                List.of(
                        key.value(),
                        key.descending() ? Expression.TRUE : Literals.FALSE,
                        key.nullsFirst() ? Expression.TRUE : Literals.FALSE),
                Type.TEXT);
    }
}
