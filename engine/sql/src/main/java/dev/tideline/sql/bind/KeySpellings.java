package dev.tideline.sql.bind;

import dev.tideline.columns.SqlException;
import dev.tideline.plan.Expression;
import dev.tideline.plan.Expression.Literal;
import dev.tideline.plan.Expressions;
import dev.tideline.sql.tree.ExpressionNode;
import dev.tideline.sql.tree.ExpressionNode.ColumnName;
import dev.tideline.sql.tree.ExpressionNode.FunctionCall;
import dev.tideline.sql.tree.SyntaxNode;
import dev.tideline.sql.tree.TreeCopy;
import dev.tideline.sql.typing.TypedExpression;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * Keys of grouping sets are known by their values, in which a call of a SQL function has become its body. PostgreSQL knows them by their
 * texts, and gives NULL for just one of two. So where a SQL function makes the two ways disagree, the query is refused.
 */
final class KeySpellings {
    /** A text, with its columns' meanings in place of their names. */
    private record Spelling(ExpressionNode shape, List<TypedExpression> columns) {}

    /** Empty for a key that calls no SQL function. */
    private final Map<Expression, Optional<Spelling>> spellingOfKey = new HashMap<>();

    private final Map<Spelling, Expression> keyOfSpelling = new HashMap<>();

    void add(ExpressionNode key, Expression value, Scope scope) {
        Optional<Spelling> spelling = spelling(key, scope);
        if ((value instanceof Literal && spelling.isPresent()) || isSpelledOtherwise(value, spelling)) {
            throw ambiguous();
        }
        requireNoOtherKey(spelling, value);
        spellingOfKey.put(value, spelling);
        spelling.ifPresent(text -> keyOfSpelling.put(text, value));
    }

    /** For a text that has the value of a key. A function that only hands on a column is rightly worked out from that. */
    void requireAlike(ExpressionNode text, Expression value, Scope scope) {
        Optional<Spelling> spelling = spelling(text, scope);
        if (value instanceof Expression.Call && isSpelledOtherwise(value, spelling)) {
            throw ambiguous();
        }
        requireNoOtherKey(spelling, value);
    }

    /** Whether a built-in function in the text drops a column, as {@code pg_typeof} does. Texts that differ in that column then have one value. */
    static boolean ignoresAColumn(ExpressionNode text, Expression value, Scope scope) {
        if (Syntax.hasSubquery(text)
                || WholeRows.mayOccurIn(text)
                || spelling(text, scope).isPresent()) {
            return false;
        }
        BitSet ignored = new BitSet();
        for (SyntaxNode name : Syntax.find(text, ColumnName.class::isInstance)) {
            if (WholeRows.column(scope, (ColumnName) name) instanceof TypedExpression.Typed(Expression read)) {
                Expressions.addColumnsUsed(read, ignored);
            }
        }
        ignored.andNot(Expressions.columnsUsed(value));
        return !ignored.isEmpty();
    }

    private boolean isSpelledOtherwise(Expression value, Optional<Spelling> spelling) {
        return !spellingOfKey.getOrDefault(value, spelling).equals(spelling);
    }

    private void requireNoOtherKey(Optional<Spelling> spelling, Expression value) {
        if (spelling.map(keyOfSpelling::get).filter(key -> !key.equals(value)).isPresent()) {
            throw ambiguous();
        }
    }

    private static Optional<Spelling> spelling(ExpressionNode text, Scope scope) {
        if (Syntax.find(text, node -> node instanceof FunctionCall call && call.body() != FunctionCall.Body.NONE)
                .isEmpty()) {
            return Optional.empty();
        }
        if (Syntax.hasSubquery(text) || WholeRows.mayOccurIn(text)) {
            return Optional.of(new Spelling(text, List.of()));
        }
        TreeCopy unnamed =
                new TreeCopy(node -> node instanceof ColumnName name ? new ColumnName(List.of(), name.span()) : node);
        return Optional.of(new Spelling(
                unnamed.of(text),
                Syntax.find(text, ColumnName.class::isInstance).stream()
                        .map(name -> WholeRows.column(scope, (ColumnName) name))
                        .toList()));
    }

    private static SqlException ambiguous() {
        return SqlException.notSupported(
                "In grouping sets, a SQL function that is a constant, or the same as another expression (work it out in a subquery)");
    }
}
