package dev.tideline.sql.parse;

import dev.tideline.sql.syntax.Token;
import dev.tideline.sql.syntax.Tokens;
import dev.tideline.sql.tree.ExpressionNode;
import dev.tideline.sql.tree.ExpressionNode.NumberLiteral;
import dev.tideline.sql.tree.QueryNode;
import dev.tideline.sql.tree.QueryNode.Locking;
import dev.tideline.sql.tree.QueryNode.Ordered;
import dev.tideline.sql.tree.SortItem;
import java.math.BigDecimal;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The clauses at the end of a query: ORDER BY, LIMIT or FETCH, OFFSET, and FOR UPDATE. */
final class OrderGrammar {
    /** @param count null for LIMIT ALL */
    private record Limit(@Nullable ExpressionNode count, boolean withTies) {}

    private OrderGrammar() {}

    /** The query, with any such clauses that come next. */
    static QueryNode clausesAfter(QueryNode query, Tokens tokens) {

        Token first = tokens.peek();
        List<SortItem> keys = orderBy(tokens);
        if (tokens.sees("for")) {
            return limited(locked(query, tokens), keys, first, tokens);
        }
        return locked(limited(query, keys, first, tokens), tokens);
    }

    /** No keys, unless ORDER BY comes next. */
    static List<SortItem> orderBy(Tokens tokens) {
        if (!tokens.accept("order")) {
            return List.of();
        }
        tokens.expect("by");
        return tokens.separated(() -> key(tokens));
    }

    private static SortItem key(Tokens tokens) {
        Token first = tokens.peek();
        ExpressionNode value = ExpressionGrammar.expression(tokens);
        Token direction = tokens.peek();
        String operator = tokens.accept("using") ? ExpressionGrammar.operator(tokens) : null;
        boolean descending = operator == null && !tokens.accept("asc") && tokens.accept("desc");
        boolean nullsFirst = tokens.accept("nulls", "first") || (!tokens.accept("nulls", "last") && descending);
        return new SortItem(
                value,
                descending,
                nullsFirst,
                operator,
                operator == null ? Spans.from(first, tokens) : Spans.from(value, direction, tokens));
    }

    private static QueryNode limited(QueryNode query, List<SortItem> keys, Token first, Tokens tokens) {
        Limit limit = limit(tokens);
        ExpressionNode offset = null;
        if (tokens.accept("offset")) {
            offset = ExpressionGrammar.expression(tokens);
            acceptRows(tokens);
            limit = limit == null ? limit(tokens) : limit;
        }
        if (keys.isEmpty() && offset == null && (limit == null || limit.count() == null)) {
            return query;
        }
        boolean withTies = limit != null && limit.withTies();
        return new Ordered(
                query, keys, offset, limit == null ? null : limit.count(), withTies, Spans.from(query, first, tokens));
    }

    private static @Nullable Limit limit(Tokens tokens) {
        Token first = tokens.peek();
        if (tokens.accept("limit")) {
            return new Limit(tokens.accept("all") ? null : ExpressionGrammar.expression(tokens), false);
        }
        if (!tokens.accept("fetch")) {
            return null;
        }
        tokens.expect(tokens.sees("next") ? "next" : "first");
        ExpressionNode count = tokens.sees("row") || tokens.sees("rows")
                ? new NumberLiteral(BigDecimal.ONE, true, Spans.from(first, tokens))
                : ExpressionGrammar.tighterThan(Precedence.SIGN, tokens);
        if (!acceptRows(tokens)) {
            throw tokens.peek().syntaxError();
        }
        boolean withTies = tokens.accept("with");
        tokens.expect(withTies ? "ties" : "only");
        return new Limit(count, withTies);
    }

    private static boolean acceptRows(Tokens tokens) {
        return tokens.accept("rows") || tokens.accept("row");
    }

    private static QueryNode locked(QueryNode unlocked, Tokens tokens) {
        QueryNode query = unlocked;
        if (tokens.accept("for", "read", "only")) {
            return query;
        }
        for (int length = 1; tokens.sees("for"); length++) {
            tokens.checkChain(length);
            Token first = tokens.next();
            Locking.Strength strength = tokens.acceptOneOf(Locking.Strength.values())
                    .orElseThrow(() -> tokens.peek().syntaxError());
            List<List<String>> tables = tokens.accept("of") ? tokens.separated(tokens::dottedName) : List.of();
            Locking.IfLocked ifLocked = tokens.acceptOneOf(Locking.IfLocked.NOWAIT, Locking.IfLocked.SKIP_LOCKED)
                    .orElse(Locking.IfLocked.WAIT);
            query = new Locking(query, strength, tables, ifLocked, Spans.from(query, first, tokens));
        }
        return query;
    }
}
